package org.skyshard.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.exchange.AdmissionQueue.Ticket;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Stage;

class QueryMemoryBudgetTest {
    private final QueryMemoryBudget budget = new QueryMemoryBudget(MemoryPool.createStandalone(256 << 20));

    @Test
    void delaysALargeUploadButNoSmallOne() {
        Ticket first = budget.requestMemory("user", 1000L << 20);
        Ticket second = budget.requestMemory("user", 40 << 20);
        assertThat(first.isAdmitted()).isTrue();
        assertThat(budget.requestMemory("user", 2 << 20).isAdmitted()).isTrue();
        assertThat(second.isAdmitted()).isFalse();
        first.close();
        assertThat(second.isAdmitted()).isTrue();
    }

    @Test
    void queuesLongTextsButLeavesRoomForAnotherUserAndForShortOnes() {
        List<Ticket> tickets = Stream.generate(() -> budget.requestMemory("user", 24 * 1_500_000))
                .limit(200)
                .toList();
        assertThat(tickets).filteredOn(Ticket::isAdmitted).hasSize(2);
        assertThat(budget.requestMemory("other", 24 * 1_500_000).isAdmitted()).isTrue();
        assertThat(budget.requestMemory("user", 24 * 200).isAdmitted()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, UNPLANNED", "true, QUEUED_SCAN", "false, UNPLANNED"})
    void chargesAShortScanForItsLargePlan(boolean reservesForPlanning, QueryMemory.Progress progress) {
        QueryMemoryBudget planningBudget =
                reservesForPlanning ? new QueryMemoryBudget(MemoryPool.createStandalone(1 << 30)) : null;
        QueryPlan plan = QueryPlan.newBuilder()
                .addAllStages(Collections.nCopies(50_000, Stage.getDefaultInstance()))
                .build();
        List<QueryMemory> queries = Stream.generate(
                        () -> new QueryMemory(planningBudget, budget, progress, "user", 200, 0))
                .limit(1000)
                .toList();
        assertThat(queries.stream().filter(memory -> memory.tryBeginScan(plan)).count())
                .isBetween(20L, 100L);
        assertThat(new QueryMemory(planningBudget, budget, progress, "user", 200, 0)
                        .tryBeginScan(QueryPlan.getDefaultInstance()))
                .isTrue();
        queries.subList(0, 999).forEach(QueryMemory::close);
        assertThat(queries.getLast().tryBeginScan(plan)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50_000})
    void keepsScanMemoryForAResumedJobWhileItIsPlanned(int stageCount) {
        QueryMemoryBudget planningBudget = new QueryMemoryBudget(MemoryPool.createStandalone(1 << 30));
        QueryMemory resumed = createUploadMemory(planningBudget, QueryMemory.Progress.EXECUTING);
        List<QueryMemory> queued = createQueuedScans(planningBudget);
        assertThat(resumed.tryBeginScan(QueryPlan.newBuilder()
                        .addAllStages(Collections.nCopies(stageCount, Stage.getDefaultInstance()))
                        .build()))
                .isTrue();
        assertThat(queued).filteredOn(memory -> memory.getTicket().isAdmitted()).hasSize(1);
        resumed.close();
        assertThat(queued).filteredOn(memory -> memory.getTicket().isAdmitted()).hasSize(2);
    }

    @Test
    void givesReleasedScanMemoryToAResumedJobFirst() {
        QueryMemoryBudget planningBudget = new QueryMemoryBudget(MemoryPool.createStandalone(1 << 30));
        List<QueryMemory> queued = createQueuedScans(planningBudget);
        QueryMemory resumed = createUploadMemory(planningBudget, QueryMemory.Progress.EXECUTING);
        // An interactive job needs no more than this.
        assertThat(resumed.getTicket().isAdmitted()).isTrue();
        assertThat(resumed.tryBeginScan(QueryPlan.getDefaultInstance())).isFalse();
        queued.getFirst().close();
        assertThat(resumed.getTicket().isAdmitted()).isTrue();
    }

    @Test
    void releasesTheScanMemoryOfAResumedInteractiveJob() {
        createUploadMemory(new QueryMemoryBudget(MemoryPool.createStandalone(1 << 30)), QueryMemory.Progress.EXECUTING)
                .close();
        assertThat(budget.requestMemory("user", 1000L << 20).isAdmitted()).isTrue();
    }

    private List<QueryMemory> createQueuedScans(QueryMemoryBudget planningBudget) {
        return Stream.generate(() -> createUploadMemory(planningBudget, QueryMemory.Progress.QUEUED_SCAN))
                .limit(10)
                .toList();
    }

    /** A user's share of the scan budget holds two of these. */
    private QueryMemory createUploadMemory(QueryMemoryBudget planningBudget, QueryMemory.Progress progress) {
        return new QueryMemory(planningBudget, budget, progress, "user", 200, 40 << 20);
    }
}
