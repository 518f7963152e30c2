package org.skyshard.coordinator.job.table;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.skyshard.cluster.proto.CatalogOwner;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultBlocks;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.release.PersonalCatalogs;
import org.skyshard.planner.api.TableChange;

/**
 * The durable but uncommitted result of a statement's query.
 *
 * @param byteCount the size of {@code result} without compression
 * @param completion completes the job's record, other than with its result
 * @param interactiveSlotRelease must run before a load, which can take minutes even for one row
 */
public record TableOutput(
        JobFiles files,
        JobLease lease,
        JobResult result,
        long rowCount,
        long byteCount,
        Consumer<JobRecord.Builder> completion,
        PartWriter partWriter,
        Runnable interactiveSlotRelease) {
    /** Writes further parts in the job's directory. */
    public interface PartWriter {
        JobResult writeRows(long byteCount, Supplier<BatchSource> rows) throws InterruptedException;
    }

    /** Returns the change that completes the job with {@code stored} as its result. */
    public Consumer<JobRecord.Builder> prepareCompletion(JobResult stored) {
        Payload payload = files.writeResult(lease.key().getId(), stored, true);
        return completion.andThen(record -> record.setResult(payload));
    }

    /** As {@link #prepareCompletion} for a record that lasts as long as its table, and therefore releases the job's uploads. */
    public Consumer<JobRecord.Builder> prepareTable(TableChange change, JobResult stored) {
        JobRequest request = files.readRequest(lease.updateRecord(_ -> {}));
        Payload remainingRequest = files.writePayload(
                lease.key().getId(), request.toBuilder().clearUploads().build());
        return prepareCompletion(stored).andThen(record -> {
            JobFiles.addFormerHolders(record, record.getRequest().getFile().getHolderIdsList());
            record.setFormatVersion(JobStore.TABLE_FORMAT_VERSION)
                    .setTableName(change.tableName())
                    .setObjectType(change.objectType().ordinal())
                    .setRequest(remainingRequest);
        });
    }

    /** Returns the result of a job whose rows are in a catalog. The workers delete the parts that it does not list. */
    public JobResult removeParts() {
        return result.toBuilder().clearParts().clearPartIndexes().build();
    }

    /** Records the name of the catalog that the job will load, and so abandons that of an earlier attempt. */
    public String reserveCatalogName() {
        String name = PersonalCatalogs.createName();
        lease.updateRecord(record -> record.setCatalogName(name));
        return name;
    }

    public CatalogOwner describeOwner(String user, TableChange change) {
        return CatalogOwner.newBuilder()
                .setUser(user)
                .setTableName(change.tableName())
                .setJobId(lease.key().getId())
                .build();
    }

    public PersonalCatalogs.Rows describeRows() {
        return new PersonalCatalogs.Rows(
                ResultTables.decodeColumns(result), new ResultBlocks(result), rowCount, byteCount);
    }
}
