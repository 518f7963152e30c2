package org.skyshard.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.job.store.JobLease;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.exchange.protocol.Partial;

/**
 * One job that matches a personal table by position, while the table is replaced under its name, the metadata store has outages,
 * and owners and workers are lost, also during planning. Everything follows from the seed.
 */
final class MatchSimulation {
    static final String TABLE_NAME = "mydb.targets";
    static final int CHUNK_COUNT = 24;
    static final int ROUTING_UNIT_COUNT = 3;
    static final int ROW_COUNT = 60;
    private static final String JOB_ID = "00000000-0000000-000000000000000000000000";
    private static final long TIMEOUT_MILLIS = 1_000_000;

    /** A row of one version of the table, and a chunk in which it has a match. */
    record Pair(int tableVersion, int row, int chunk) {}

    final Random random;
    final SimulatedClock clock = new SimulatedClock();
    final JobStore store;
    final Map<String, MatchWorker> workers = new TreeMap<>();
    final List<List<String>> replicas = new ArrayList<>();

    /** In ascending order. A row near a border has several. */
    final List<int[]> chunksByRow = new ArrayList<>();

    final Map<String, List<Pair>> pairsByPartial = new HashMap<>();
    final Map<String, Checkpointer.SavedState> checkpoints = new HashMap<>();
    final LongAdder adoptedChunkCount = new LongAdder();
    int tableVersion;
    int failedPlanningCount;
    List<Partial> result;

    private long outageEndMillis;
    private MatchOwner owner;

    MatchSimulation(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        MetadataStore metadata = new SimulatedMetadataStore(random);
        store = new JobStore(
                Reflection.newProxy(MetadataStore.class, (_, method, arguments) -> {
                    if (!hasQuorum()) {
                        throw new SkyshardException(ErrorCode.UNAVAILABLE, "no metadata quorum is reachable");
                    }
                    try {
                        return method.invoke(metadata, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }),
                null,
                null);
        IntStream.range(0, 4 + random.nextInt(3))
                .forEach(index -> workers.put("worker-" + index, new MatchWorker(this)));
        for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
            List<String> ids = new ArrayList<>(workers.keySet());
            Collections.shuffle(ids, random);
            replicas.add(ids.subList(0, 3));
        }
        for (int row = 0; row < ROW_COUNT; row++) {
            chunksByRow.add(random.ints(1 + random.nextInt(3), 0, CHUNK_COUNT)
                    .distinct()
                    .sorted()
                    .toArray());
        }
    }

    /** The version of the table is the last part of the ID of the job that created it. */
    static String formatTableJobId(int version) {
        return "00000000-0000001-%024d".formatted(version);
    }

    static int parseTableVersion(String jobId) {
        return Integer.parseInt(jobId.substring(jobId.lastIndexOf('-') + 1));
    }

    boolean hasQuorum() {
        return clock.getMillis() >= outageEndMillis;
    }

    /** Runs the job to its end, and verifies that it has each pair of the version that its record names once. */
    void run() {
        store.createRecord(JobRecord.newBuilder()
                .setFormatVersion(JobStore.FORMAT_VERSION)
                .setId(JOB_ID)
                .setPhase(JobRecord.Phase.QUEUED)
                .setOwner("coordinator-1")
                .setEpoch(1)
                .build());
        owner = new MatchOwner(this, store.findRecord(JOB_ID).orElseThrow());
        for (int count = random.nextInt(10); count > 0; count--) {
            // Planning takes up to a second.
            clock.schedule(random.nextInt(random.nextBoolean() ? 1000 : 15_000), this::injectFault);
        }
        while (result == null) {
            assertThat(clock.getMillis()).as("the job ends").isLessThan(TIMEOUT_MILLIS);
            clock.runNextEvent();
        }
        JobRecord record = store.findRecord(JOB_ID).orElseThrow();
        List<Pair> pairs = result.stream()
                .flatMap(partial -> pairsByPartial.get(partial.getName()).stream())
                .toList();
        assertThat(pairs.stream()
                        .map(pair -> formatTableJobId(pair.tableVersion()))
                        .distinct())
                .as("the versions of the table in the result")
                .containsExactly(record.getResultJobIdsOrDefault(TABLE_NAME, "none"));
        assertThat(pairs.stream().distinct().count()).as("distinct pairs").isEqualTo(pairs.size());
        assertThat(pairs)
                .hasSize(chunksByRow.stream().mapToInt(chunks -> chunks.length).sum());
    }

    private void injectFault() {
        switch (random.nextInt(4)) {
            case 0 -> outageEndMillis = Math.max(outageEndMillis, clock.getMillis() + random.nextInt(8000));
            case 1 -> runWithQuorum(() -> tableVersion++);
            case 2 -> replaceOwner(random.nextBoolean());
            default -> {
                MatchWorker worker = workers.get("worker-" + random.nextInt(workers.size()));
                if (workers.values().stream().allMatch(MatchWorker::isAlive)) {
                    worker.kill();
                    clock.schedule(random.nextInt(14_000), worker::start);
                }
            }
        }
    }

    private void replaceOwner(boolean crashes) {
        MatchOwner former = owner;
        former.stop(crashes ? Long.MAX_VALUE : clock.getMillis() + 6000 + random.nextInt(3000));
        clock.schedule(
                6000,
                () -> runWithQuorum(() -> {
                    String name = "coordinator-" + random.nextInt(1_000_000);
                    JobRecord record = JobLease.takeOver(store, JOB_ID, former.getLocalNodeId(), name);
                    if (record.getOwner().equals(name)) {
                        owner = new MatchOwner(this, record);
                    }
                }));
    }

    private void runWithQuorum(Runnable action) {
        if (hasQuorum()) {
            action.run();
        } else {
            clock.schedule(1 + random.nextInt(500), () -> runWithQuorum(action));
        }
    }
}
