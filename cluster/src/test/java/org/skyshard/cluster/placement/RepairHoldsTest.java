package org.skyshard.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.cluster.placement.PlacementTest.createUnitBytes;
import static org.skyshard.cluster.placement.PlacementTest.createWorkers;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepairHoldsTest {
    private static final Duration OUTAGE_DELAY = Duration.ofMinutes(30);
    private static final int UNIT_COUNT = 1000;
    private static final List<String> RACK_IDS = List.of("worker-0", "worker-1", "worker-2");

    private final SimulatedReplicas cluster =
            new SimulatedReplicas(createUnitBytes(UNIT_COUNT, 1), createWorkers(15, 3), 3);

    @BeforeEach
    void enableHolds() {
        cluster.repairHolds = new RepairHolds(SimulatedReplicas.REPAIR_DELAY, OUTAGE_DELAY, 3);
    }

    private long countUnits(int holderCount) {
        ReplicaIndex index = cluster.createIndex();
        return IntStream.range(0, UNIT_COUNT)
                .filter(unit -> index.countHolders(unit) == holderCount)
                .count();
    }

    @Test
    void outageRestoresOnlySecondReplicasUntilItsDelayEnds() {
        cluster.downIds.addAll(RACK_IDS);
        cluster.downIds.add("worker-3");
        long singleCount = countUnits(1);
        assertThat(singleCount).isPositive();

        cluster.finishAllMoves();
        assertThat(countUnits(1)).isZero();
        assertThat(cluster.copyCount).isEqualTo(singleCount);
        assertThat(cluster.holds.outageDelays()).containsOnlyKeys(cluster.downIds);

        cluster.planAfter(OUTAGE_DELAY);
        cluster.finishAllMoves();
        assertThat(countUnits(3)).isEqualTo(UNIT_COUNT);
        assertThat(cluster.holds.outageDelays()).isEmpty();
    }

    @Test
    void outageCopiesNothingWhileItsWorkersReturnOneByOne() {
        cluster.downIds.addAll(RACK_IDS);
        for (String workerId : RACK_IDS) {
            cluster.finishAllMoves();
            cluster.downIds.remove(workerId);
        }
        cluster.finishAllMoves();
        assertThat(cluster.copyCount).isZero();
    }

    @Test
    void workerThatMissesARestartOfAllIsNoOutage() {
        cluster.downIds.addAll(RACK_IDS);
        cluster.planAfter(Duration.ZERO);
        cluster.downIds.retainAll(List.of("worker-0"));
        cluster.finishAllMoves();
        assertThat(countUnits(3)).isEqualTo(UNIT_COUNT);
    }

    @Test
    void drainOverridesBothHolds() {
        cluster.maintenanceDomains.add("host-0");
        cluster.downIds.addAll(RACK_IDS);
        cluster.drainingIds.add("worker-0");
        cluster.finishAllMoves();
        assertThat(cluster.moves.current().getWorkerIds())
                .doesNotContain("worker-0")
                .contains("worker-1", "worker-2");
    }

    @Test
    void maintenanceCausesNoRepairUntilItEndsAndDelaysNoOther() {
        cluster.maintenanceDomains.add("host-0");
        cluster.downIds.addAll(RACK_IDS);
        cluster.finishAllMoves();
        assertThat(cluster.copyCount).isZero();

        int failedUnitCount = cluster.moves.current().findUnits("worker-3").length;
        cluster.downIds.add("worker-3");
        cluster.finishAllMoves();
        assertThat(cluster.copyCount).isEqualTo(failedUnitCount);

        cluster.maintenanceDomains.clear();
        cluster.finishAllMoves();
        assertThat(countUnits(3)).isEqualTo(UNIT_COUNT);
    }

    @Test
    void reportsBytesThatHaveNoSpace() {
        cluster.downIds.add("worker-0");
        IntStream.range(1, 15).forEach(index -> cluster.fullIds.add("worker-" + index));
        cluster.finishAllMoves();
        assertThat(cluster.planner.getBlockedBytes())
                .isEqualTo(PlacementTest.sumStoredBytes(cluster.moves.current(), createUnitBytes(UNIT_COUNT, 1))
                        .get("worker-0"));

        cluster.fullIds.clear();
        cluster.finishAllMoves();
        assertThat(cluster.planner.getBlockedBytes()).isZero();
    }
}
