package org.skyshard.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;

class PlacementTest {
    static List<NodeInfo> createWorkers(int workerCount, int workersPerDomain) {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> new NodeInfo(
                        "worker-" + index, NodeRole.WORKER, 0, "", 0, "host-" + index / workersPerDomain, 1, 0, ""))
                .toList();
    }

    static long[] createUnitBytes(int unitCount, long seed) {
        return new Random(seed).longs(unitCount, 1_000_000, 4_000_000).toArray();
    }

    static Map<String, Long> sumStoredBytes(Placement placement, long[] unitBytes) {
        Map<String, Long> bytes = new HashMap<>();
        IntStream.range(0, unitBytes.length)
                .forEach(
                        unit -> placement.getReplicas(unit).forEach(id -> bytes.merge(id, unitBytes[unit], Long::sum)));
        return bytes;
    }

    private static Map<String, Long> sumScanBytes(Placement placement, long[] unitBytes, String failedId) {
        Map<String, Long> bytes = new HashMap<>();
        IntStream.range(0, unitBytes.length)
                .forEach(unit -> bytes.merge(
                        placement.getReplicas(unit).stream()
                                .filter(id -> !id.equals(failedId))
                                .findFirst()
                                .orElseThrow(),
                        unitBytes[unit],
                        Long::sum));
        return bytes;
    }

    private static double computeImbalance(Map<String, Long> bytes) {
        LongSummaryStatistics statistics =
                bytes.values().stream().mapToLong(Long::longValue).summaryStatistics();
        return statistics.getMax() / statistics.getAverage();
    }

    static long countCopysets(Placement placement) {
        return IntStream.range(0, placement.getUnitCount())
                .mapToObj(unit -> Set.copyOf(placement.getReplicas(unit)))
                .distinct()
                .count();
    }

    static long countMovedReplicas(Placement before, Placement after) {
        return IntStream.range(0, before.getUnitCount())
                .mapToLong(unit -> after.getReplicas(unit).stream()
                        .filter(id -> !before.getReplicas(unit).contains(id))
                        .count())
                .sum();
    }

    static void assertDistinctDomains(Placement placement, List<NodeInfo> workers) {
        Map<String, String> domains = workers.stream().collect(Collectors.toMap(NodeInfo::id, NodeInfo::failureDomain));
        assertThat(IntStream.range(0, placement.getUnitCount())
                        .filter(unit -> placement.getReplicas(unit).stream()
                                        .map(domains::get)
                                        .distinct()
                                        .count()
                                != placement.getReplicaCount()))
                .isEmpty();
    }

    @Test
    void balancesProductionSize() {
        for (int workerCount : new int[] {300, 1000}) {
            List<NodeInfo> workers = createWorkers(workerCount, 10);
            long[] unitBytes = createUnitBytes(200_000, 1);
            Placement placement = Placement.parseBytes(
                    PlacementPlanner.createPlacement(unitBytes, workers, 3).toBytes());
            assertDistinctDomains(placement, workers);
            assertThat(computeImbalance(sumStoredBytes(placement, unitBytes))).isLessThan(1.02);
            assertThat(computeImbalance(sumScanBytes(placement, unitBytes, ""))).isLessThan(1.02);
            for (int failed = 0; failed < 10; failed++) {
                assertThat(computeImbalance(sumScanBytes(placement, unitBytes, "worker-" + failed)))
                        .isLessThan(1.10);
            }
            assertThat(countCopysets(placement)).isLessThan(workerCount * 4L);
        }
    }

    @Test
    void movesOnlyTheShareOfAnAddedOrLostWorker() {
        List<NodeInfo> workers = createWorkers(301, 3);
        long[] unitBytes = createUnitBytes(60_000, 2);
        SimulatedReplicas growing = new SimulatedReplicas(unitBytes, workers.subList(0, 300), 3);
        Placement initial = growing.moves.current();
        growing.finishAllMoves();
        assertThat(growing.moves.current()).isSameAs(initial);

        growing.addWorker(workers.getLast());
        growing.finishAllMoves();
        Placement grown = growing.moves.current();
        assertDistinctDomains(grown, workers);
        assertThat(countMovedReplicas(initial, grown)).isEqualTo(grown.findUnits("worker-300").length);
        assertThat(sumStoredBytes(grown, unitBytes).get("worker-300"))
                .isCloseTo(LongStream.of(unitBytes).sum() * 3 / 301, Percentage.withPercentage(3));
        assertThat(computeImbalance(sumScanBytes(grown, unitBytes, ""))).isLessThan(1.05);

        SimulatedReplicas shrinking = new SimulatedReplicas(unitBytes, workers.subList(0, 300), 3);
        shrinking.downIds.add("worker-0");
        shrinking.finishAllMoves();
        Placement repaired = shrinking.moves.current();
        assertDistinctDomains(repaired, workers);
        assertThat(repaired.getWorkerIds()).doesNotContain("worker-0");
        assertThat(countMovedReplicas(initial, repaired)).isEqualTo(initial.findUnits("worker-0").length);
        assertThat(computeImbalance(sumStoredBytes(repaired, unitBytes))).isLessThan(1.05);
        assertThat(countCopysets(repaired)).isLessThan(countCopysets(initial) + 60);
    }
}
