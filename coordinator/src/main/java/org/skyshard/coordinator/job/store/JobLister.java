package org.skyshard.coordinator.job.store;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.coordinator.protocol.JobRecord;

/** Lists a user's jobs, newest first, with every change that was acknowledged before the call. The records are abbreviated. */
public record JobLister(MetadataStore metadata, JobStore store) {
    private static final int CONCURRENT_DIRECTORY_COUNT = 16;

    public List<JobRecord> listJobs(String user, int limit) {
        metadata.awaitWriteBarrier();
        List<JobRecord> records = new ArrayList<>();
        for (List<String> minutePaths :
                Lists.partition(store.listPaths(JobIds.getUserPath(user)), CONCURRENT_DIRECTORY_COUNT)) {
            if (records.size() >= limit) {
                break;
            }
            Concurrency.mapInParallel(
                            minutePaths,
                            path -> readRecords(
                                    user, store.listPaths(path).stream().map(JobIds::getId)))
                    .forEach(records::addAll);
        }
        return selectNewest(records.stream(), limit);
    }

    public List<JobRecord> listActiveJobs(String user) {
        metadata.awaitWriteBarrier();
        // One pass over the owners can miss a job that moves to an owner that it has already listed.
        Stream<String> ids = Stream.generate(store::listOwners)
                .limit(2)
                .flatMap(List::stream)
                .flatMap(owner -> store.listOwnedJobs(owner).stream())
                .distinct();
        String userPath = JobIds.getUserPath(user);
        return selectNewest(
                readRecords(user, ids.filter(id -> JobIds.getRecordPath(id).startsWith(userPath))).stream()
                        .filter(JobStore::isActive),
                Integer.MAX_VALUE);
    }

    private List<JobRecord> readRecords(String user, Stream<String> ids) {
        return ids.flatMap(id -> store.findRecord(id).stream())
                .filter(record -> JobStore.isVisible(record) && record.getUser().equals(user))
                .map(JobRequests::abbreviateRecord)
                .toList();
    }

    private static List<JobRecord> selectNewest(Stream<JobRecord> records, int limit) {
        return records.sorted(
                        Comparator.comparingLong(JobRecord::getCreationTime).reversed())
                .limit(limit)
                .toList();
    }
}
