package org.skyshard.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.coordinator.job.store.JobRequests;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.query.QueryMemory;
import org.skyshard.coordinator.query.ReleasableBatches;

/**
 * The uploads of one attempt of a job. Planning needs their rows in the heap. A scan can wait for hours, so it leaves large ones
 * in their files on the workers, from which each stage that scans one reads it.
 */
final class JobUploads {
    final List<AttachedTable> tables = new ArrayList<>();

    private final JobStorage storage;
    private final JobRecord record;
    private final List<ReleasableBatches> batchLists = new ArrayList<>();
    private final long byteCount;

    JobUploads(JobStorage storage, JobRecord record, JobRequest request) {
        this.storage = storage;
        this.record = record;
        byteCount = JobRequests.sumUploadBytes(request);
        for (AttachedTable table : JobRequests.readUploads(storage.files(), request)) {
            TableSchema schema = table.schema();
            batchLists.add(new ReleasableBatches(table.batches(), () -> readBatches(schema), () -> {}));
            tables.add(new AttachedTable(schema, batchLists.getLast()));
        }
    }

    /** Drops the rows of large uploads, and returns their share of {@code memory}. */
    void releaseLargeUploads(QueryMemory memory) {
        if (byteCount > ReleasableBatches.MAXIMUM_RETAINED_BYTES) {
            batchLists.forEach(ReleasableBatches::releaseBatches);
            memory.releaseUploadMemory();
        }
    }

    private List<Batch> readBatches(TableSchema schema) {
        // A repair may have moved the files.
        JobRecord current = storage.store().findRecord(record.getId()).orElse(record);
        return JobRequests.readUpload(storage.files(), storage.files().readRequest(current), schema)
                .batches();
    }
}
