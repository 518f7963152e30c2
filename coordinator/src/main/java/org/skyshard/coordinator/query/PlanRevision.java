package org.skyshard.coordinator.query;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.ExecutionSnapshot.StageSnapshot;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.PlanRevisions;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.api.Replanner;

/** The next plan of a query that keeps rows, with the ledgers of the stages that it shares with the previous one. */
record PlanRevision(QueryPlan plan, ExecutionSnapshot snapshot) {
    /** {@code replanner} is null if a job's new owner has found no rows to keep, as one of another version may. */
    static PlanRevision create(
            QueryPlan previous, ExecutionSnapshot snapshot, List<KeptRows> outcomes, @Nullable Replanner replanner) {
        PlanRevision unchanged =
                new PlanRevision(previous.toBuilder().clearKeptRows().build(), snapshot);
        QueryPlan plan = replanner == null ? null : replanner.createPlan(outcomes);
        if (plan == null) {
            return unchanged;
        }
        Map<Integer, Integer> previousIds = PlanRevisions.matchStages(previous, plan);
        Set<Integer> retainedIds = new HashSet<>(previousIds.values());
        if (outcomes.stream()
                        .noneMatch(rows -> rows.getState() == KeptRows.State.ABANDONED && rows.getStagesCount() > 0)
                && !outcomes.stream().allMatch(rows -> retainedIds.containsAll(rows.getStagesList()))) {
            // The cluster has changed, and the new plan would repeat the pass.
            return unchanged;
        }
        ExecutionSnapshot.Builder revised = snapshot.toBuilder()
                .clearStages()
                .putCounters("plan_revisions", snapshot.getCountersOrDefault("plan_revisions", 0) + 1);
        for (int id = 0; id < plan.getStagesCount(); id++) {
            Integer previousId = previousIds.get(id);
            revised.addStages(previousId == null ? StageSnapshot.getDefaultInstance() : snapshot.getStages(previousId));
        }
        return new PlanRevision(plan, revised.build());
    }

    /** Returns true if the snapshot has output of a stage that routes rows to chunks. */
    boolean hasRoutedRows() {
        return IntStream.range(0, plan.getStagesCount())
                .anyMatch(id -> plan.getStages(id).getOutput().hasRouting()
                        && snapshot.getStages(id).getPartialsCount() > 0);
    }

    static List<KeptRows> abandonPendingRows(QueryPlan plan) {
        return plan.getKeptRowsList().stream()
                .map(rows -> rows.getState() == KeptRows.State.PENDING
                        ? rows.toBuilder().setState(KeptRows.State.ABANDONED).build()
                        : rows)
                .toList();
    }
}
