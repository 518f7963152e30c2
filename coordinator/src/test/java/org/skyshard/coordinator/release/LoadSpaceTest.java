package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.ingest.proto.DiskUsage;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.shuffle.Peers;

class LoadSpaceTest {
    private static final long DISK_UNIT_BYTES = 1L << 40;

    /** What the default reserves leave to replicas. */
    private static final double REPLICA_FRACTION = 0.9;

    private final Map<String, Long> storedBytes = new HashMap<>();

    private static List<NodeInfo> createWorkers(int workersPerDomain, double... weights) {
        return IntStream.range(0, weights.length)
                .mapToObj(index -> new NodeInfo(
                                "worker-" + index,
                                NodeRole.WORKER,
                                1,
                                "",
                                0,
                                "rack-" + index / workersPerDomain,
                                1,
                                0,
                                "")
                        .withWeight(weights[index]))
                .toList();
    }

    private long getAvailableBytes(NodeInfo worker) {
        return (long) (worker.weight() * DISK_UNIT_BYTES * REPLICA_FRACTION)
                - storedBytes.getOrDefault(worker.id(), 0L);
    }

    private LoadSpace measureSpace(List<NodeInfo> workers, Map<String, Map<Integer, Long>> chunkBytes) {
        return new LoadSpace(
                workers,
                Maps.transformValues(
                        Maps.uniqueIndex(workers, NodeInfo::id),
                        worker -> DiskUsage.newBuilder()
                                .setAvailableBytes(getAvailableBytes(worker))
                                .putAllChunkBytes(chunkBytes.getOrDefault(worker.id(), Map.of()))
                                .build()));
    }

    private LoadSettings createSettings(List<NodeInfo> workers) {
        LoadSettings.Builder settings = LoadSettings.newBuilder();
        workers.forEach(worker -> settings.addWorkers(Peers.toPeer(worker).toBuilder()
                .setWeight(worker.weight())
                .setStoredBytes(storedBytes.getOrDefault(worker.id(), 0L))));
        return settings.build();
    }

    private static long[] createUnitBytes(Random random, int unitCount, double totalBytes) {
        double[] sizes = random.doubles(unitCount, 1, 4).toArray();
        double scale = totalBytes / Arrays.stream(sizes).sum();
        return Arrays.stream(sizes).mapToLong(size -> (long) (size * scale)).toArray();
    }

    /** The estimates of each release are wrong by a factor of up to 1.4, and those of each unit by another 5%. */
    @Test
    void fills85PercentOfDisksOf1And2And4Units() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            storedBytes.clear();
            int replicationFactor = 1 + random.nextInt(3);
            int workersPerDomain = 1 + random.nextInt(3);
            List<NodeInfo> workers = createWorkers(
                    workersPerDomain,
                    IntStream.range(0, 3 * workersPerDomain * random.nextInt(2, 5))
                            .mapToDouble(index -> 1 << index % 3)
                            .toArray());
            double capacityBytes =
                    workers.stream().mapToDouble(NodeInfo::weight).sum() * DISK_UNIT_BYTES;
            for (long releaseBytes :
                    createUnitBytes(random, 1 + random.nextInt(6), 0.85 * capacityBytes / replicationFactor)) {
                long[] unitBytes =
                        createUnitBytes(random, workers.size() * random.nextInt(32, 128), (double) releaseBytes);
                double error = random.nextDouble(1 / 1.4, 1.4);
                long[] estimates = Arrays.stream(unitBytes)
                        .map(bytes -> (long) (bytes * error * random.nextDouble(0.95, 1.05)))
                        .toArray();
                LoadSpace space = measureSpace(workers, Map.of());
                space.checkDemand(
                        "dr1",
                        new LoadSpace.Demand((double) releaseBytes, (double) releaseBytes, false, replicationFactor));
                Placement placement =
                        LoadPlacement.createPlacement(estimates, createSettings(workers), space, replicationFactor);
                for (int unit = 0; unit < unitBytes.length; unit++) {
                    assertDistinctDomains(placement, unit, workers, replicationFactor);
                    for (String workerId : placement.getReplicas(unit)) {
                        storedBytes.merge(workerId, unitBytes[unit], Long::sum);
                    }
                }
            }
            assertThat(workers).as("seed %d", seed).allMatch(worker -> getAvailableBytes(worker) >= 0);
        }
    }

    private static void assertDistinctDomains(Placement placement, int unit, List<NodeInfo> workers, int count) {
        assertThat(workers.stream()
                        .filter(worker -> placement.isAssigned(unit, worker.id()))
                        .map(NodeInfo::failureDomain)
                        .distinct()
                        .count())
                .isEqualTo(count);
    }

    @Test
    void resumedLoadKeepsWrittenReplicasAndPutsTheOthersOnAddedWorkers() {
        List<NodeInfo> workers = createWorkers(1, 1, 1, 1, 1, 1, 1);
        List<NodeInfo> original = workers.subList(0, 3);
        LoadSettings settings = createSettings(original);
        long[] unitBytes = createUnitBytes(new Random(1), 300, 1.5 * DISK_UNIT_BYTES);
        Map<String, Map<Integer, Long>> chunkBytes = new HashMap<>();
        for (NodeInfo worker : original) {
            Map<Integer, Long> chunks = chunkBytes.computeIfAbsent(worker.id(), _ -> new HashMap<>());
            for (int unit = 0; getAvailableBytes(worker) >= unitBytes[unit]; unit++) {
                chunks.put(unit, unitBytes[unit]);
                storedBytes.merge(worker.id(), unitBytes[unit], Long::sum);
            }
        }
        int writtenCount = chunkBytes.get("worker-0").size();
        // An interrupted copy.
        chunkBytes.get("worker-2").put(writtenCount - 1, 1L);

        Placement placement = LoadPlacement.createPlacement(unitBytes, settings, measureSpace(workers, chunkBytes), 3);

        for (int unit = 0; unit < unitBytes.length; unit++) {
            assertDistinctDomains(placement, unit, workers, 3);
            for (String workerId : placement.getReplicas(unit)) {
                if (chunkBytes.getOrDefault(workerId, Map.of()).getOrDefault(unit, 0L) != unitBytes[unit]) {
                    storedBytes.merge(workerId, unitBytes[unit], Long::sum);
                }
            }
        }
        assertThat(workers).allMatch(worker -> getAvailableBytes(worker) >= 0);
        assertThat(IntStream.range(0, writtenCount - 1).mapToObj(placement::getReplicas))
                .allSatisfy(ids -> assertThat(ids).containsOnly("worker-0", "worker-1", "worker-2"));
    }

    @Test
    void refusesWhatTheSmallestRequiredFailureDomainCannotHold() {
        LoadSpace space = measureSpace(createWorkers(1, 4, 1, 2), Map.of());
        assertThatThrownBy(() -> space.checkDemand("dr1", new LoadSpace.Demand(DISK_UNIT_BYTES, 0, false, 3)))
                .hasMessageContaining("worker worker-1 needs " + DISK_UNIT_BYTES + " bytes and has "
                        + (long) (REPLICA_FRACTION * DISK_UNIT_BYTES));
        assertThatCode(() -> space.checkDemand("dr1", new LoadSpace.Demand(2.5 * DISK_UNIT_BYTES, 0, false, 2)))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> space.checkDemand("dr1", new LoadSpace.Demand(2.5 * DISK_UNIT_BYTES, 0, true, 2)))
                .hasMessageContaining("temporary files");
    }

    @Test
    void limitsTemporaryFilesOnlyWhereSpaceIsScarce() {
        List<NodeInfo> workers = createWorkers(1, 1, 2, 4, 4);
        storedBytes.put("worker-3", getAvailableBytes(workers.get(3)));
        LoadSpace space = measureSpace(workers, Map.of());
        assertThat(space.limitUnitCounts(70, new LoadSpace.Demand(0, 1e9, true, 2)))
                .isEqualTo(Map.of("worker-0", 70, "worker-1", 70, "worker-2", 70, "worker-3", 0));
        Map<String, Integer> limits = space.limitUnitCounts(70, new LoadSpace.Demand(0, 4 * DISK_UNIT_BYTES, true, 1));
        assertThat(limits.values().stream().mapToInt(Integer::intValue).sum()).isEqualTo(70);
        assertThat(limits.get("worker-0")).isBetween(9, 11);
        assertThat(limits.get("worker-3")).isZero();
    }
}
