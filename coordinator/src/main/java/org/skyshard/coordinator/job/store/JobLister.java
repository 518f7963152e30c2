package org.skyshard.coordinator.job.store;

import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.coordinator.api.JobPhase;
import org.skyshard.coordinator.protocol.JobRecord;

/** Lists a user's jobs, newest first, with every change that was acknowledged before the call. The records are abbreviated. */
public record JobLister(MetadataStore metadata, JobStore store) {
    private static final int CONCURRENT_DIRECTORY_COUNT = 16;
    private static final int RECORDS_PER_REQUEST = 32;

    /** The newest jobs of one user that a list considers. */
    private static final int MAXIMUM_READ_COUNT = 100_000;

    /** Reads no directory beyond the last match, and holds only the matches. */
    public List<JobRecord> listJobs(String user, Predicate<JobPhase> acceptsPhase, Instant after, int limit) {
        metadata.awaitWriteBarrier();
        List<JobRecord> records = new ArrayList<>();
        Iterator<List<JobRecord>> batches = streamDirectories(user, after).iterator();
        int readCount = 0;
        while (records.size() < limit && readCount < MAXIMUM_READ_COUNT && batches.hasNext()) {
            List<JobRecord> batch = batches.next();
            readCount += batch.size();
            batch.stream()
                    .filter(record -> acceptsPhase.test(JobViews.getPhase(record))
                            && Instant.ofEpochMilli(record.getCreationTime()).isAfter(after))
                    .forEach(records::add);
        }
        return selectNewest(records.stream(), limit);
    }

    /** Lazily reads the directories that may have jobs from later than {@code after}, newest first, several for each element. */
    Stream<List<JobRecord>> streamDirectories(String user, Instant after) {
        List<String> paths = store.listPaths(JobIds.getUserPath(user)).stream()
                .takeWhile(path -> JobIds.getDirectoryEndTime(path).isAfter(after))
                .toList();
        return Lists.partition(paths, CONCURRENT_DIRECTORY_COUNT).stream()
                .map(batch -> Concurrency.mapInParallel(
                                batch,
                                path -> readRecords(
                                        user, store.listPaths(path).stream().map(JobIds::getId)))
                        .stream()
                        .flatMap(List::stream)
                        .toList());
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
        return ids.gather(Gatherers.windowFixed(RECORDS_PER_REQUEST))
                .flatMap(batch -> store.findRecords(batch).stream())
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
