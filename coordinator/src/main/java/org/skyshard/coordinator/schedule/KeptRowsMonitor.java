package org.skyshard.coordinator.schedule;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.StageOutput;

/** Measures a plan's PENDING {@link KeptRows}, and defers the stages that the next plan will replace. */
final class KeptRowsMonitor {
    /** The first chunks are no fair sample, so they may always use this share of the budget. */
    private static final double MINIMUM_BUDGET_SHARE = 1.0 / 16;
    /** From this share of the chunks on, starting again costs more than the excess rows do, up to the following factor. */
    private static final double COMMITTED_CHUNK_SHARE = 0.25;

    private static final double MAXIMUM_BUDGET_SHARE = 4;

    private final List<KeptRows> keptRows;
    private final List<StageExecution> stages;
    private final List<StageExecution> pendingStages = new ArrayList<>();
    private final BitSet deferredIds = new BitSet();

    KeptRowsMonitor(List<KeptRows> keptRows, List<StageExecution> stages) {
        this.keptRows = keptRows;
        this.stages = stages;
        for (KeptRows rows : keptRows) {
            if (rows.getState() == KeptRows.State.PENDING) {
                pendingStages.addAll(listStages(rows));
            }
        }
        if (!pendingStages.isEmpty()) {
            // Another stage with a gathered output shares the pass, and the next plan probably has it too.
            for (StageExecution stage : stages) {
                deferredIds.set(
                        stage.id,
                        stage.stage.getOutput().getKind() != StageOutput.Kind.GATHER
                                || stage.consumers.isEmpty()
                                || stage.inputs.stream().anyMatch(pendingStages::contains));
            }
            Traverser.<StageExecution>forGraph(stage -> stage.inputs)
                    .breadthFirst(pendingStages)
                    .forEach(stage -> deferredIds.clear(stage.id));
        }
    }

    boolean isDeferred(StageExecution stage) {
        return deferredIds.get(stage.id);
    }

    /** Returns true if PENDING rows exceed their budget or are not needed, or if all are complete and no task would be lost. */
    boolean needsNewPlan() {
        return !pendingStages.isEmpty()
                && (keptRows.stream().anyMatch(this::mustAbandon)
                        || (pendingStages.stream().allMatch(StageExecution::isComplete)
                                && stages.stream().allMatch(stage -> stage.tasks.isEmpty())));
    }

    /** Returns the plan's kept rows in their current states. */
    List<KeptRows> listOutcomes() {
        return keptRows.stream().map(this::getOutcome).toList();
    }

    private KeptRows getOutcome(KeptRows rows) {
        if (rows.getState() == KeptRows.State.PENDING
                && listStages(rows).stream().allMatch(StageExecution::isComplete)) {
            return rows.toBuilder()
                    .setState(KeptRows.State.MEASURED)
                    .setRowCount(listStages(rows).stream()
                            .flatMap(stage -> stage.getOutput().stream())
                            .mapToLong(Partial::getRowCount)
                            .sum())
                    .build();
        }
        return mustAbandon(rows)
                ? rows.toBuilder().setState(KeptRows.State.ABANDONED).build()
                : rows;
    }

    private boolean mustAbandon(KeptRows rows) {
        return rows.getState() == KeptRows.State.PENDING && (exceedsBudget(rows) || isNeverComputed(rows));
    }

    /** A consumer without any chunk is complete from the start, so no task of its inputs runs. */
    private boolean isNeverComputed(KeptRows rows) {
        return listStages(rows).stream().anyMatch(stage -> !stage.needed && !stage.isComplete());
    }

    /** Only chunk stages count, since the input of any other has already been stored. */
    private boolean exceedsBudget(KeptRows rows) {
        return listStages(rows).stream().anyMatch(stage -> {
            double chunkShare = (double) stage.getLedger().getAcceptedCount()
                    / stage.getLedger().getPlannedCount();
            double budgetShare = chunkShare < COMMITTED_CHUNK_SHARE
                    ? Math.max(MINIMUM_BUDGET_SHARE, chunkShare)
                    : MAXIMUM_BUDGET_SHARE;
            return stage.isChunkStage()
                    && !stage.isComplete()
                    && (double) stage.getByteCount() > budgetShare * (double) rows.getByteBudget();
        });
    }

    private List<StageExecution> listStages(KeptRows rows) {
        return rows.getStagesList().stream().map(stages::get).toList();
    }
}
