package org.skyshard.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.cluster.placement.PlacementTest.assertDistinctDomains;
import static org.skyshard.cluster.placement.PlacementTest.createUnitBytes;
import static org.skyshard.cluster.placement.PlacementTest.createWorkers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.CopyHint;

class MovePlannerTest {
    private final List<NodeInfo> workers = createWorkers(41, 1);
    private final long[] unitBytes = createUnitBytes(4000, 3);
    private final SimulatedReplicas cluster = new SimulatedReplicas(unitBytes, workers.subList(0, 40), 3);
    private final Placement initial = cluster.moves.current();

    private static Map<String, Long> sumIncomingBytes(ReplicaMoves moves, long[] unitBytes) {
        Map<String, Long> bytes = new HashMap<>();
        moves.streamMovingUnits()
                .forEach(unit -> moves.listReceivers(unit).forEach(id -> bytes.merge(id, unitBytes[unit], Long::sum)));
        return bytes;
    }

    private static double computeLargestShare(Map<String, Long> bytes) {
        LongSummaryStatistics statistics =
                bytes.values().stream().mapToLong(Long::longValue).summaryStatistics();
        return (double) statistics.getMax() / statistics.getSum();
    }

    private int[] listMovingUnits() {
        return cluster.moves.streamMovingUnits().toArray();
    }

    @Test
    void repairPreemptsRebalancingWhichResumesAfterwards() {
        cluster.addWorker(workers.get(40));
        cluster.planAfter(Duration.ZERO);
        int plannedCount = listMovingUnits().length;
        cluster.finishCopies((unit, _) -> unit % 5 > 0);
        cluster.planAfter(Duration.ZERO);
        assertThat(cluster.moves.current().findUnits("worker-40")).hasSize(cluster.copyCount);
        assertThat(listMovingUnits().length).isCloseTo(plannedCount - cluster.copyCount, Offset.offset(2));

        cluster.downIds.add("worker-0");
        cluster.planAfterRepairDelay();
        assertThat(listMovingUnits()).containsExactly(cluster.moves.current().findUnits("worker-0"));

        cluster.finishAllMoves();
        assertThat(cluster.moves.current().findUnits("worker-40").length).isGreaterThan(plannedCount * 95 / 100);
    }

    @Test
    void repairPreemptsDrainingAndDoesNotDependOnOneEmptyReceiver() {
        cluster.addWorker(workers.get(40));
        cluster.drainingIds.add("worker-1");
        cluster.downIds.add("worker-0");
        cluster.planAfter(Duration.ZERO);
        assertThat(listMovingUnits()).contains(initial.findUnits("worker-1"));
        cluster.planAfter(SimulatedReplicas.REPAIR_DELAY);
        assertThat(listMovingUnits()).containsExactly(initial.findUnits("worker-0"));
        assertThat(computeLargestShare(sumIncomingBytes(cluster.moves, unitBytes)))
                .isLessThan(0.15);
    }

    @Test
    void returningWorkerCancelsRepairAndRegainsItsUnitsWithoutCopies() {
        cluster.downIds.add("worker-0");
        cluster.planAfter(Duration.ZERO);
        assertThat(listMovingUnits()).isEmpty();
        cluster.planAfter(SimulatedReplicas.REPAIR_DELAY);
        Placement target = cluster.moves.target();
        cluster.finishCopies((unit, _) -> unit % 3 == 0);
        cluster.planAfter(Duration.ZERO);
        int finishedCount = cluster.copyCount;
        assertThat(cluster.moves.target()).isSameAs(target);
        assertThat(cluster.moves.current().findUnits("worker-0"))
                .hasSize(initial.findUnits("worker-0").length - finishedCount);

        cluster.downIds.clear();
        cluster.finishAllMoves();
        assertThat(cluster.copyCount).isEqualTo(finishedCount);
        assertThat(cluster.moves.current().findUnits("worker-0").length)
                .isGreaterThan(initial.findUnits("worker-0").length * 97 / 100);
    }

    @Test
    void spreadsReplicasOfEmptyDiskOverWorkersWithSpaceAndThenRefillsIt() {
        cluster.addWorker(workers.getFirst());
        cluster.fullIds.add("worker-1");
        cluster.planAfterRepairDelay();
        assertThat(listMovingUnits()).containsExactly(initial.findUnits("worker-0"));
        Map<String, Long> incomingBytes = sumIncomingBytes(cluster.moves, unitBytes);
        assertThat(incomingBytes).doesNotContainKeys("worker-0", "worker-1");
        assertThat(computeLargestShare(incomingBytes)).isLessThan(0.04);

        cluster.finishCopies((_, id) -> !id.equals("worker-0"));
        cluster.planAfter(Duration.ZERO);
        assertThat(sumIncomingBytes(cluster.moves, unitBytes)).containsOnlyKeys("worker-0");
    }

    @Test
    void reassignsMovesOfSlowReceiver() {
        cluster.downIds.add("worker-0");
        cluster.planAfterRepairDelay();
        cluster.finishCopies((_, id) -> !id.equals("worker-1"));
        cluster.planAfter(Duration.ZERO);
        assertThat(listMovingUnits()).hasSizeGreaterThan(3);
        assertThat(cluster.moves
                        .streamMovingUnits()
                        .filter(unit -> cluster.moves.listReceivers(unit).contains("worker-1")))
                .hasSize(1);
    }

    @Test
    void ranksLastReplicasFirstAndReservesTheirSource() {
        SimulatedReplicas small = new SimulatedReplicas(unitBytes, workers.subList(0, 9), 3);
        List<String> replicas = small.moves.current().getReplicas(0);
        small.downIds.addAll(replicas.subList(0, 2));
        small.planAfterRepairDelay();
        ReplicaIndex index = small.createIndex();
        CopyPrioritizer prioritizer = new CopyPrioritizer();
        prioritizer.addRelease("hash", small.moves, index);
        List<CopyHint> allHints = new ArrayList<>();
        for (NodeInfo worker : workers) {
            List<CopyHint> hints = prioritizer.createHints(worker.id()).getHintsList();
            assertThat(hints).extracting(CopyHint::getReplicaCount).isSorted();
            allHints.addAll(small.downIds.contains(worker.id()) ? List.of() : hints);
        }
        assertThat(allHints.stream()
                        .filter(hint -> hint.getReplicaCount() == 1)
                        .mapToInt(CopyHint::getUnit)
                        .toArray())
                .contains(0)
                .containsExactlyInAnyOrder(IntStream.range(0, unitBytes.length)
                        .filter(unit -> index.countHolders(unit) == 1)
                        .toArray());
        assertThat(allHints)
                .filteredOn(hint ->
                        index.countHolders(hint.getUnit()) == 2 && index.hasReplica(hint.getUnit(), replicas.get(2)))
                .anyMatch(hint -> !hint.getSourceIdsList().contains(replicas.get(2)));
    }

    @Test
    void repairsOnManyWorkersAtProductionSize() {
        long[] productionBytes = createUnitBytes(200_000, 4);
        SimulatedReplicas production = new SimulatedReplicas(productionBytes, createWorkers(1000, 1), 3);
        production.downIds.add("worker-0");
        production.planAfterRepairDelay();
        assertThat(computeLargestShare(sumIncomingBytes(production.moves, productionBytes)))
                .isLessThan(0.04);
        ReplicaIndex index = production.createIndex();
        Map<String, Long> sourceBytes = new HashMap<>();
        production
                .moves
                .streamMovingUnits()
                .forEach(unit ->
                        index.listHolders(unit).forEach(id -> sourceBytes.merge(id, productionBytes[unit], Long::sum)));
        assertThat(computeLargestShare(sourceBytes)).isLessThan(0.06);
        assertThat(sumIncomingBytes(production.moves, productionBytes).keySet())
                .doesNotContainAnyElementsOf(sourceBytes.keySet());
    }

    @Test
    void keepsInvariantsAndConvergesUnderRandomFaults() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<NodeInfo> candidates = createWorkers(1 + random.nextInt(12), 1 + random.nextInt(3));
            long[] sizes = random.longs(1 + random.nextInt(80), 0, 1 + random.nextInt(1000))
                    .toArray();
            int replicationFactor = 1 + random.nextInt(4);
            SimulatedReplicas simulation = new SimulatedReplicas(
                    sizes, candidates.subList(0, 1 + random.nextInt(candidates.size())), replicationFactor);
            for (int step = 0; step < 20; step++) {
                NodeInfo worker = candidates.get(random.nextInt(candidates.size()));
                switch (random.nextInt(6)) {
                    case 0 -> simulation.addWorker(worker);
                    case 1 -> simulation.downIds.add(worker.id());
                    case 2 -> simulation.drainingIds.add(worker.id());
                    case 3 -> simulation.drainingIds.clear();
                    default -> simulation.downIds.remove(worker.id());
                }
                int replicaCount = simulation.moves.current().getReplicaCount();
                simulation.planAfter(Duration.ofSeconds(random.nextInt(90)));
                assertDistinctDomains(simulation.moves.current(), candidates);
                assertDistinctDomains(simulation.moves.target(), candidates);
                assertThat(simulation.moves.current().getReplicaCount())
                        .as("seed %d", seed)
                        .isBetween(replicaCount, replicationFactor);
                assertThat(simulation.moves.target().getReplicaCount())
                        .as("seed %d", seed)
                        .isBetween(replicaCount, replicationFactor);
                ReplicaIndex index = simulation.createIndex();
                assertThat(simulation.moves.streamMovingUnits())
                        .as("seed %d", seed)
                        .allMatch(unit -> index.countHolders(unit) > 0);
                simulation.finishCopies((_, _) -> random.nextBoolean());
            }
            assertThat(simulation.finishAllMoves()).as("seed %d", seed).isLessThanOrEqualTo(3);
        }
    }

    /** Four workers are regrouped into two racks, so each unit keeps two of its three replicas in one rack. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesReplicasThatShareFailureDomainOffDrainedOrDeadWorker(boolean isDead) {
        List<NodeInfo> regrouped = createWorkers(6, 2);
        SimulatedReplicas racks = new SimulatedReplicas(unitBytes, workers.subList(0, 4), 3);
        for (NodeInfo worker : regrouped.subList(0, 4)) {
            racks.replaceWorker(worker);
            racks.finishAllMoves();
        }
        (isDead ? racks.downIds : racks.drainingIds).add("worker-3");
        racks.addWorker(NodeInfo.fromMessage(regrouped.get(4).toMessage().toBuilder()
                .setFailureDomain(regrouped.get(3).failureDomain())
                .build()));
        racks.finishAllMoves();

        Placement placement = racks.moves.current();
        Map<String, String> domainsById = placement.mapFailureDomains();
        assertThat(placement.getWorkerIds()).doesNotContain("worker-3");
        assertThat(IntStream.range(0, unitBytes.length).mapToObj(placement::getReplicas))
                .allSatisfy(ids -> {
                    assertThat(ids).hasSize(3).doesNotHaveDuplicates();
                    assertThat(ids.stream().map(domainsById::get).distinct()).hasSize(2);
                });
    }
}
