package org.skyshard.plan;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Properties of a stage that follow from its operator tree. */
public final class Stages {
    private Stages() {}

    public static Stream<PlanNode> streamNodes(PlanNode root) {
        return listNodes(root).stream();
    }

    /** Returns the nodes in preorder. Lookups use lists, since setting up a stream costs them more than their loops do. */
    private static List<PlanNode> listNodes(PlanNode root) {
        List<PlanNode> nodes = new ArrayList<>();
        collectNodes(root, nodes);
        return nodes;
    }

    private static void collectNodes(PlanNode node, List<PlanNode> nodes) {
        nodes.add(node);
        for (int index = 0; index < node.getInputsCount(); index++) {
            collectNodes(node.getInputs(index), nodes);
        }
    }

    public static List<Scan> listScans(Stage stage) {
        List<Scan> scans = new ArrayList<>();
        for (PlanNode node : listNodes(stage.getRoot())) {
            if (node.hasScan()) {
                scans.add(node.getScan());
            }
        }
        return scans;
    }

    public static Stream<Scan> streamScans(Stage stage) {
        return listScans(stage).stream();
    }

    public static boolean hasScan(Stage stage, Scan.Source source) {
        return Iterables.any(listScans(stage), scan -> scan.getSource() == source);
    }

    /** Returns the IDs of the stages whose output this stage reads. */
    public static SortedSet<Integer> getInputStages(Stage stage) {
        SortedSet<Integer> ids = new TreeSet<>();
        for (PlanNode node : listNodes(stage.getRoot())) {
            if (node.hasStageInput()) {
                ids.add(node.getStageInput().getStage());
            }
        }
        if (stage.getOutput().getKind() == StageOutput.Kind.RANGE) {
            ids.add(stage.getOutput().getSampleStage());
        }
        return ids;
    }

    public static int countKeys(KeyList keys) {
        return keys.getValuesCount() / Math.max(1, keys.getColumnsCount());
    }

    /** Returns the inputs whose rows prune the stage's chunks. */
    public static List<RoutedInput> getRoutedInputs(Stage stage) {
        List<RoutedInput> inputs = new ArrayList<>();
        for (ScanConstraint constraint : stage.getConstraintsList()) {
            if (constraint.hasRouted()) {
                inputs.add(constraint.getRouted());
            }
        }
        return inputs;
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
                            SERIES,
                            FILTER,
                            PROJECT,
                            AGGREGATE,
                            JOIN,
                            NEIGHBOR_JOIN,
                            UNION_ALL,
                            UNNEST,
                            EXPAND,
                            CELL_EXPAND -> true;
                    case SORT -> !node.getSort().hasLimit() && node.getSort().getOffset() == 0;
                    default -> false;
                });
    }

    /** Returns true if the stage may read several hash partitions as one, and its work is about proportional to its input. */
    public static boolean allowsCoalescing(Stage stage) {
        return stage.getKind() == Stage.Kind.PARTITIONS
                && !isExpensive(stage)
                && !stage.getOutput().hasRouting()
                && streamNodes(stage.getRoot()).allMatch(node -> switch (node.getKindCase()) {
                    case STAGE_INPUT, UNION_ALL, FILTER, PROJECT, AGGREGATE, SORT, LIMIT -> true;
                    default -> false;
                });
    }

    /** Returns true if the stage is known to take far more time for each row than an ordinary scan. */
    public static boolean isExpensive(Stage stage) {
        return stage.getModelsList().stream().anyMatch(StageModel::getExpensive)
                || streamNodes(stage.getRoot())
                        .flatMap(node -> Stream.concat(
                                node.getAggregate().getCallsList().stream(),
                                node.getWindow().getCallsList().stream().map(WindowCall::getAggregate)))
                        .anyMatch(call -> isPeriodogram(call.getFunction()) || call.hasFitModel());
    }

    public static boolean isPeriodogram(AggregateFunction function) {
        return function == AggregateFunction.LOMB_SCARGLE_PERIOD || function == AggregateFunction.LOMB_SCARGLE_POWER;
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
