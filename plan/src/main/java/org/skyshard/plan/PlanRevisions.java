package org.skyshard.plan;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Relates the successive plans of a query that keeps rows; see {@link KeptRows}. */
public final class PlanRevisions {
    private PlanRevisions() {}

    public static boolean hasPendingRows(QueryPlan plan) {
        return plan.getKeptRowsList().stream().anyMatch(rows -> rows.getState() == KeptRows.State.PENDING);
    }

    /**
     * Maps the ID of each stage of {@code revised} that {@code previous} also has to its ID there. Such stages have equal operators
     * and such inputs, so the output of one is valid for the other.
     */
    public static Map<Integer, Integer> matchStages(QueryPlan previous, QueryPlan revised) {
        Map<Stage, Integer> previousIdsByStage = new HashMap<>();
        // A last stage may write another format.
        for (int id = 0; id < previous.getStagesCount() - 1; id++) {
            previousIdsByStage.put(previous.getStages(id), id);
        }
        Map<Integer, Integer> previousIds = new HashMap<>();
        for (int id = 0; id < revised.getStagesCount() - 1; id++) {
            Integer previousId = previousIdsByStage.remove(
                    renumberInputs(revised.getStages(id), input -> previousIds.getOrDefault(input, -1)));
            if (previousId != null) {
                previousIds.put(id, previousId);
            }
        }
        return previousIds;
    }

    private static Stage renumberInputs(Stage stage, IntUnaryOperator ids) {
        Stage.Builder renumbered = stage.toBuilder().setRoot(renumberInputs(stage.getRoot(), ids));
        if (stage.getOutput().getKind() == StageOutput.Kind.RANGE) {
            renumbered
                    .getOutputBuilder()
                    .setSampleStage(ids.applyAsInt(stage.getOutput().getSampleStage()));
        }
        for (ScanConstraint.Builder constraint : renumbered.getConstraintsBuilderList()) {
            if (constraint.hasRouted()) {
                constraint
                        .getRoutedBuilder()
                        .setStage(ids.applyAsInt(constraint.getRouted().getStage()));
            }
        }
        return renumbered.build();
    }

    private static PlanNode renumberInputs(PlanNode node, IntUnaryOperator ids) {
        PlanNode.Builder renumbered = node.toBuilder().clearInputs();
        node.getInputsList().forEach(input -> renumbered.addInputs(renumberInputs(input, ids)));
        if (node.hasStageInput()) {
            renumbered
                    .getStageInputBuilder()
                    .setStage(ids.applyAsInt(node.getStageInput().getStage()));
        }
        Scan scan = node.getScan();
        if (scan.hasJoinKeys()) {
            renumbered
                    .getScanBuilder()
                    .getJoinKeysBuilder()
                    .setStage(ids.applyAsInt(scan.getJoinKeys().getStage()));
        }
        if (scan.hasJoinCircles()) {
            renumbered
                    .getScanBuilder()
                    .getJoinCirclesBuilder()
                    .setStage(ids.applyAsInt(scan.getJoinCircles().getStage()));
        }
        return renumbered.build();
    }
}
