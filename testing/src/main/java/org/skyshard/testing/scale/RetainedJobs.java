package org.skyshard.testing.scale;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.protocol.JobRequest;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.coordinator.protocol.Payload;
import org.skyshard.coordinator.protocol.StoredColumn;
import org.skyshard.ingest.generator.HollisSchema;

/** Writes the records of completed jobs directly to the metadata store, many in each commit. */
final class RetainedJobs {
    private static final int USER_COUNT = 10_000;
    private static final int OPERATIONS_PER_COMMIT = 1000;
    private static final Duration MAXIMUM_AGE = Duration.ofDays(7);
    /** Keeps the records out of the directories that running coordinators create. */
    private static final Duration MINIMUM_AGE = Duration.ofMinutes(5);

    private final MetadataStore metadata;
    private final List<String> workerIds;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<MetadataOperation> operations = new ArrayList<>();
    private long byteCount;

    RetainedJobs(MetadataStore metadata, List<String> workerIds) {
        this.metadata = metadata;
        this.workerIds = workerIds;
    }

    /**
     * Spreads the jobs over the retention period and over users by Zipf's law, and returns the size of the records. The
     * user with the most jobs is {@code anonymous}, as whom the load test calls.
     */
    long writeJobs(int jobCount) {
        double harmonicSum = IntStream.rangeClosed(1, USER_COUNT)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        double share = 0;
        long writtenCount = 0;
        for (int rank = 1; rank <= USER_COUNT; rank++) {
            share += 1.0 / rank / harmonicSum;
            long userJobCount = Math.round(share * jobCount) - writtenCount;
            writeUserJobs(rank == 1 ? "anonymous" : "user-" + rank, userJobCount);
            writtenCount += userJobCount;
        }
        metadata.commit(operations);
        return byteCount;
    }

    private void writeUserJobs(String user, long jobCount) {
        long millis = System.currentTimeMillis();
        Set<String> directories = new HashSet<>();
        for (long creationMillis : random.longs(
                        jobCount, millis - MAXIMUM_AGE.toMillis(), millis - MINIMUM_AGE.toMillis())
                .sorted()
                .toArray()) {
            JobRecord record = createRecord(user, creationMillis);
            String path = JobIds.getRecordPath(record.getId());
            String directory = path.substring(0, path.lastIndexOf('/'));
            if (directories.add(directory)) {
                operations.add(new MetadataOperation.Create(directory, new byte[0]));
            }
            operations.add(new MetadataOperation.Create(path, record.toByteArray()));
            byteCount += record.getSerializedSize();
            if (operations.size() >= OPERATIONS_PER_COMMIT) {
                metadata.commit(operations);
                operations.clear();
            }
        }
    }

    private JobRecord createRecord(String user, long creationMillis) {
        String id = JobIds.createId(user, creationMillis);
        int firstHolder = random.nextInt(workerIds.size());
        JobResult.Builder result = JobResult.newBuilder()
                .addParts(FileReferenceMessage.newBuilder()
                        .setName("jobs/" + id + "/result-1/" + UUID.randomUUID())
                        .setSizeBytes(100_000)
                        .setChecksum(random.nextInt())
                        .addAllHolderIds(IntStream.range(firstHolder, firstHolder + 3)
                                .mapToObj(index -> workerIds.get(index % workerIds.size()))
                                .toList()));
        HollisSchema.OBJECT.columns().stream()
                .limit(3)
                .forEach(column -> result.addColumns(StoredColumn.newBuilder()
                        .setName(column.name())
                        .setType(column.type().name())
                        .setUnit(column.unit())
                        .setUcd(column.ucd())
                        .setDescription(column.description())));
        JobRequest request = JobRequest.newBuilder()
                .putParameters("LANG", "ADQL")
                .putParameters("QUERY", "SELECT object_id, ra, dec FROM object WHERE ra * dec > " + random.nextDouble())
                .build();
        return JobRecord.newBuilder()
                .setFormatVersion(1)
                .setId(id)
                .setUser(user)
                .setPhase(JobRecord.Phase.COMPLETED)
                .setRequest(Payload.newBuilder().setInline(request.toByteString()))
                .setResult(Payload.newBuilder().setInline(result.build().toByteString()))
                .setCreationTime(creationMillis)
                .setStartTime(creationMillis)
                .setEndTime(creationMillis + 60_000)
                .setDestructionTime(creationMillis + MAXIMUM_AGE.toMillis())
                .setOwner("coordinator-0-0123456789abc")
                .setEpoch(1)
                .setRelease(SyntheticRelease.NAME)
                .setManifestHash("0".repeat(64))
                .setRowCount(5000)
                .setUnitCount(200_000)
                .putCounters("first_worker_millis", 50_000)
                .putCounters("half_chunks_millis", 30_000)
                .putCounters("ninety_percent_chunks_millis", 55_000)
                .putCounters("finish_millis:worker-100", 60_000)
                .putCounters("finish_millis:worker-101", 59_000)
                .putCounters("finish_millis:worker-102", 58_000)
                .putCounters("last_worker_millis", 60_000)
                .setWriteId(random.nextLong())
                .build();
    }
}
