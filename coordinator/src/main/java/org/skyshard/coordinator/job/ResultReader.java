package org.skyshard.coordinator.job;

import java.util.Iterator;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.job.store.ResultBlocks;
import org.skyshard.coordinator.job.store.ResultLocations;
import org.skyshard.coordinator.job.store.ResultRowGroups;
import org.skyshard.coordinator.job.store.SectionRequests;
import org.skyshard.coordinator.job.store.StoredTables;
import org.skyshard.coordinator.job.store.TableDirectory;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.query.StreamedResult;
import org.skyshard.exchange.partial.RowGroupMeasurer;
import org.skyshard.exchange.protocol.MeasuredRowGroup;

/** Reads the results of completed jobs. Thread-safe. */
record ResultReader(JobStore store, JobFiles files, Membership membership, RpcChannels channels) {
    QueryResult openResult(String jobId) {
        JobRecord recent = store.getRecentRecord(jobId);
        JobRecord record = recent.getPhase() == JobRecord.Phase.COMPLETED ? recent : store.getCurrentRecord(jobId);
        if (record.getPhase() != JobRecord.Phase.COMPLETED) {
            throw JobUpdater.createPhaseConflict(record, "read the result of");
        }
        String createdName = TableDirectory.getCreatedName(record);
        if (!createdName.isEmpty()) {
            return StatementResults.describeCreation(record, createdName);
        }
        JobResult result = files.readResult(record);
        ResultLocations locations = new ResultLocations(store, files, jobId);
        return new StreamedResult(
                        record.getRelease(),
                        StoredTables.decodeColumns(result.getColumnsList()),
                        record.getRowCount(),
                        result.getOverflow(),
                        (firstRow, rowCount) -> ResultBlocks.openRows(locations, result, firstRow, rowCount),
                        ResultRowGroups.findRowGroups(result, locations),
                        () -> {})
                .setByteCount(record.getByteCount());
    }

    boolean mayHaveEarlierEncoding(String jobId) {
        return store.getRecentRecord(jobId).getResultEncodingVersion() != RowGroupMeasurer.ENCODING_VERSION;
    }

    Iterator<MeasuredRowGroup> measureRowGroups(
            String jobId, long firstRow, long rowCount, int segmentBytes, long sectionRowCount) {
        return new SectionRequests(membership, channels, files.readResult(store.getCurrentRecord(jobId)), segmentBytes)
                .measureRows(firstRow, rowCount, sectionRowCount);
    }
}
