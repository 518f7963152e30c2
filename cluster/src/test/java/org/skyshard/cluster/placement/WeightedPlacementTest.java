package org.skyshard.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.cluster.placement.PlacementTest.assertDistinctDomains;
import static org.skyshard.cluster.placement.PlacementTest.countCopysets;
import static org.skyshard.cluster.placement.PlacementTest.countMovedReplicas;
import static org.skyshard.cluster.placement.PlacementTest.createUnitBytes;
import static org.skyshard.cluster.placement.PlacementTest.createWorkers;
import static org.skyshard.cluster.placement.PlacementTest.sumStoredBytes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;

class WeightedPlacementTest {
    private static List<NodeInfo> assignWeights(List<NodeInfo> workers, IntToDoubleFunction weights) {
        return IntStream.range(0, workers.size())
                .mapToObj(index -> workers.get(index).withWeight(weights.applyAsDouble(index)))
                .toList();
    }

    private static List<NodeInfo> createUnequalWorkers(int workerCount, int workersPerDomain) {
        return assignWeights(createWorkers(workerCount, workersPerDomain), index -> 1 << index % 3);
    }

    /** Returns the fraction of all disks that is filled when the first one is full. */
    private static double computeUsableFraction(Map<String, Long> bytes, List<NodeInfo> workers) {
        return bytes.values().stream().mapToDouble(Long::doubleValue).sum()
                / workers.stream().mapToDouble(NodeInfo::weight).sum()
                / workers.stream()
                        .mapToDouble(worker -> bytes.getOrDefault(worker.id(), 0L) / worker.weight())
                        .max()
                        .orElseThrow();
    }

    @Test
    void followsWeightsAtProductionSizeWithFewCopysets() {
        List<NodeInfo> workers = createUnequalWorkers(450, 10);
        long[] unitBytes = createUnitBytes(200_000, 1);
        Placement placement = PlacementPlanner.createPlacement(unitBytes, workers, 3);
        assertDistinctDomains(placement, workers);
        assertThat(computeUsableFraction(sumStoredBytes(placement, unitBytes), workers))
                .isGreaterThan(0.98);
        assertThat(countCopysets(placement)).isLessThan(workers.size() * 4L);
    }

    @Test
    void followsWeightsAcrossReleasesOfOneUnit() {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            List<NodeInfo> workers = createUnequalWorkers(6 + 3 * random.nextInt(3), 1);
            Map<String, Long> bytes = new HashMap<>();
            for (int release = 0; release < 500; release++) {
                long[] unitBytes = createUnitBytes(1, random.nextLong());
                SimulatedReplicas cluster = new SimulatedReplicas(
                        unitBytes, workers, PlacementPlanner.createPlacement(unitBytes, workers, 2, bytes));
                cluster.planAfter(Duration.ZERO);
                assertThat(cluster.moves.isEmpty()).as("seed %d", seed).isTrue();
                sumStoredBytes(cluster.moves.current(), unitBytes)
                        .forEach((id, size) -> bytes.merge(id, size, Long::sum));
            }
            assertThat(computeUsableFraction(bytes, workers))
                    .as("seed %d", seed)
                    .isGreaterThan(0.95);
        }
    }

    @Test
    void limitsAFailureDomainToOneReplica() {
        List<NodeInfo> workers = assignWeights(createWorkers(4, 1), index -> new double[] {1, 1, 2, 100}[index]);
        long[] unitBytes = createUnitBytes(1000, 1);
        SimulatedReplicas cluster = new SimulatedReplicas(unitBytes, workers, 2);
        cluster.finishAllMoves();
        assertThat(cluster.copyCount).isZero();
        assertThat(cluster.moves.current().findUnits("worker-3").length).isGreaterThan(970);
        assertThat(cluster.moves.current().findUnits("worker-2").length).isBetween(475, 525);
    }

    @Test
    void movesOnlyTheShareOfAnAddedOrRemovedWorker() {
        for (int seed = 0; seed < 30; seed++) {
            Random random = new Random(seed);
            List<NodeInfo> workers = createUnequalWorkers(13 + random.nextInt(30), 1 + random.nextInt(2));
            NodeInfo changed = workers.get(random.nextInt(workers.size()));
            List<NodeInfo> others = new ArrayList<>(workers);
            others.remove(changed);
            long[] unitBytes = createUnitBytes(3000, seed);

            SimulatedReplicas growing = new SimulatedReplicas(unitBytes, others, 3);
            growing.addWorker(changed);
            growing.finishAllMoves();
            Placement grown = growing.moves.current();
            assertDistinctDomains(grown, workers);
            assertThat(growing.copyCount).as("seed %d", seed).isEqualTo(grown.findUnits(changed.id()).length);
            assertThat(computeUsableFraction(sumStoredBytes(grown, unitBytes), workers))
                    .as("seed %d", seed)
                    .isGreaterThan(0.9);

            SimulatedReplicas shrinking = new SimulatedReplicas(unitBytes, workers, 3);
            Placement initial = shrinking.moves.current();
            (random.nextBoolean() ? shrinking.downIds : shrinking.drainingIds).add(changed.id());
            shrinking.finishAllMoves();
            Placement shrunk = shrinking.moves.current();
            assertDistinctDomains(shrunk, workers);
            assertThat(shrinking.copyCount).as("seed %d", seed).isEqualTo(initial.findUnits(changed.id()).length);
            assertThat(computeUsableFraction(sumStoredBytes(shrunk, unitBytes), others))
                    .as("seed %d", seed)
                    .isGreaterThan(0.9);
        }
    }

    /** Workers of version 0.5.0 have no weight, and equal machines differ slightly in their file systems. */
    @Test
    void upgradeOfEqualWorkersMovesNothing() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<NodeInfo> workers = createWorkers(2 + random.nextInt(15), 1 + random.nextInt(3));
            SimulatedReplicas cluster = new SimulatedReplicas(
                    createUnitBytes(1 + random.nextInt(400), seed), workers, 1 + random.nextInt(3));
            cluster.finishAllMoves();
            for (NodeInfo worker : assignWeights(workers, _ -> 40 * random.nextDouble(1, 1.001))) {
                cluster.replaceWorker(worker);
                cluster.finishAllMoves();
            }
            assertThat(cluster.copyCount).as("seed %d", seed).isZero();
        }
    }

    @Test
    void upgradeOfUnequalWorkersMovesTheirExcessOnce() {
        for (IntToDoubleFunction weights :
                List.<IntToDoubleFunction>of(index -> 1 << index % 3, index -> index == 0 ? 1 : 4)) {
            List<NodeInfo> workers = assignWeights(createWorkers(24, 1), weights);
            long[] unitBytes = createUnitBytes(4000, 1);
            SimulatedReplicas cluster = new SimulatedReplicas(unitBytes, createWorkers(24, 1), 3);
            Placement initial = cluster.moves.current();
            workers.forEach(cluster::replaceWorker);
            cluster.planAfter(Duration.ZERO);
            cluster.finishCopies((unit, _) -> unit % 2 == 0);
            cluster.finishAllMoves();
            Placement balanced = cluster.moves.current();
            assertDistinctDomains(balanced, workers);
            assertThat(computeUsableFraction(sumStoredBytes(balanced, unitBytes), workers))
                    .isGreaterThan(0.9);
            assertThat((long) cluster.copyCount).isLessThanOrEqualTo(countMovedReplicas(initial, balanced) * 101 / 100);
        }
    }

    @Test
    void convergesUnderRandomFaultsAndChangesOfWeight() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<NodeInfo> workers = assignWeights(
                    createWorkers(1 + random.nextInt(12), 1 + random.nextInt(3)), _ -> 1 << random.nextInt(5));
            long[] unitBytes = random.longs(1 + random.nextInt(80), 0, 1 + random.nextInt(1000))
                    .toArray();
            SimulatedReplicas cluster = new SimulatedReplicas(unitBytes, workers, 1 + random.nextInt(3));
            cluster.repairHolds = new RepairHolds(SimulatedReplicas.REPAIR_DELAY, Duration.ofMinutes(3), 2);
            for (int step = 0; step < 20; step++) {
                NodeInfo worker = workers.get(random.nextInt(workers.size()));
                switch (random.nextInt(6)) {
                    case 0 -> cluster.downIds.add(worker.id());
                    case 1 -> cluster.maintenanceDomains.add(worker.failureDomain());
                    case 2 -> cluster.maintenanceDomains.clear();
                    case 3 -> {
                        if (!cluster.downIds.contains(worker.id())) {
                            cluster.replaceWorker(worker.withWeight(1 << random.nextInt(5)));
                        }
                    }
                    default -> cluster.downIds.remove(worker.id());
                }
                cluster.planAfter(Duration.ofSeconds(random.nextInt(90)));
                assertDistinctDomains(cluster.moves.target(), workers);
                cluster.finishCopies((_, _) -> random.nextBoolean());
            }
            cluster.downIds.clear();
            assertThat(cluster.finishAllMoves()).as("seed %d", seed).isLessThanOrEqualTo(3);
        }
    }
}
