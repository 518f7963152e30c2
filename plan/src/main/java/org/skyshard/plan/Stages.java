package org.skyshard.plan;

import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Properties of a stage that follow from its operator tree. */
public final class Stages {
    private Stages() {}

    public static Stream<PlanNode> streamNodes(PlanNode root) {
        return Stream.concat(Stream.of(root), root.getInputsList().stream().flatMap(Stages::streamNodes));
    }

    public static Stream<Scan> streamScans(Stage stage) {
        return streamNodes(stage.getRoot()).filter(PlanNode::hasScan).map(PlanNode::getScan);
    }

    public static boolean hasScan(Stage stage, Scan.Source source) {
        return streamScans(stage).anyMatch(scan -> scan.getSource() == source);
    }

    /** Returns the IDs of the stages whose output this stage reads. */
    public static SortedSet<Integer> getInputStages(Stage stage) {
        SortedSet<Integer> ids = new TreeSet<>();
        streamNodes(stage.getRoot())
                .filter(PlanNode::hasStageInput)
                .forEach(node -> ids.add(node.getStageInput().getStage()));
        if (stage.getOutput().getKind() == StageOutput.Kind.RANGE) {
            ids.add(stage.getOutput().getSampleStage());
        }
        return ids;
    }

    /** Returns the inputs whose rows prune the stage's chunks. */
    public static List<RoutedInput> getRoutedInputs(Stage stage) {
        return stage.getConstraintsList().stream()
                .filter(ScanConstraint::hasRouted)
                .map(ScanConstraint::getRouted)
                .toList();
    }

    /**
     * Returns true if, given the same input rows in any order, every run of a unit gives the same rows, or aggregate states
     * that merge to the same rows. A limit or a window can break ties differently.
     */
    public static boolean isRepeatable(Stage stage) {
        return !stage.hasRowLimit()
                && streamNodes(stage.getRoot()).allMatch(node -> switch (node.getKindCase()) {
                    case SCAN,
                            STAGE_INPUT,
                            VALUES,
                            FILTER,
                            PROJECT,
                            AGGREGATE,
                            JOIN,
                            NEIGHBOR_JOIN,
                            UNION_ALL,
                            EXPAND,
                            CELL_EXPAND -> true;
                    case SORT -> !node.getSort().hasLimit() && node.getSort().getOffset() == 0;
                    default -> false;
                });
    }

    /** Returns the stage's scan of a stored result; it has at most one. */
    public static Optional<Scan> findResultScan(Stage stage) {
        return stage.getKind() == Stage.Kind.PARTITIONS
                ? streamScans(stage)
                        .filter(scan -> scan.getSource() == Scan.Source.RESULT)
                        .findFirst()
                : Optional.empty();
    }

    /** Returns the first row of a unit of a RESULT scan, or the scan's row count for {@code unit == unitCount}. */
    public static long getFirstRow(Scan scan, int unit, int unitCount) {
        return Math.multiplyExact(scan.getRowCount(), unit) / unitCount;
    }

    /** Returns true if the output has one partition for each chunk. */
    public static boolean hasChunkOutput(Stage stage) {
        return stage.getOutput().getKind() == StageOutput.Kind.CHUNK;
    }
}
