package org.skyshard.executor.fused;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.expression.Conversions;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.fused.Calibration.KeyRange;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.ValueRuns;

/** A scan's grouping keys: their {@link KeyPlan}, and their values for {@link PartialResults}. */
final class GroupKeys {
    private final ChildBatches batches;
    private final List<Node> nodes;
    private final KeyPlan plan;

    private GroupKeys(ChildBatches batches, List<Node> nodes, KeyPlan plan) {
        this.batches = batches;
        this.nodes = nodes;
        this.plan = plan;
    }

    /** Classifies the keys by the current batch. Returns null if some key fits no part of a plan. */
    static @Nullable GroupKeys planKeys(ChildBatches batches, List<Node> nodes, boolean mayUseCodes) {
        List<Node> parentKeys = new ArrayList<>();
        List<Node> runKeys = new ArrayList<>();
        List<Node> otherKeys = new ArrayList<>();
        for (Node key : nodes.stream().distinct().toList()) {
            boolean isParentKey = key instanceof ParentNode || batches.isParentId(key);
            (isParentKey ? parentKeys : hasLongRuns(batches, key) ? runKeys : otherKeys).add(key);
        }
        if (otherKeys.isEmpty()) {
            return new GroupKeys(batches, nodes, new KeyPlan(List.of(), runKeys, null, List.of()));
        }
        Node input = otherKeys.getFirst().findSoleInput();
        if (mayUseCodes
                && input != null
                && otherKeys.stream().allMatch(key -> key.findSoleInput() == input)
                && hasCodes(input)) {
            runKeys.removeIf(key -> key.findSoleInput() == input);
            return new GroupKeys(batches, nodes, new KeyPlan(parentKeys, runKeys, input, List.of()));
        }
        otherKeys.replaceAll(Conversions::removeWidening);
        return otherKeys.stream().allMatch(Numbers::isSupported)
                ? new GroupKeys(batches, nodes, new KeyPlan(parentKeys, runKeys, null, otherKeys))
                : null;
    }

    KeyPlan getPlan() {
        return plan;
    }

    List<Node> getNodes() {
        return nodes;
    }

    /** Returns false if the keys of the current batch do not fit the plan. The answer is the same for all keys with this plan. */
    boolean prepareBatch(KeyedRuns runs) {
        if (!runs.findRuns() || (plan.codedInput() != null && !hasCodes(plan.codedInput()))) {
            return false;
        }
        for (int index = 0; index < nodes.size(); index++) {
            if (batches.isParentId(nodes.get(index))) {
                batches.recordParentIds((InputNode) nodes.get(index));
            }
        }
        return true;
    }

    /** Returns the keys of results {@code rows[0, count)}. */
    List<ColumnVector> computeKeys(PartialResults results, KeyedRuns runs, int[] rows, int count) {
        int[] parents = Indexes.gatherElements(results.parents, rows, count);
        int[] cells = Indexes.gatherElements(results.cells, rows, count);
        ColumnVector entries = results.entries == null ? null : Vectors.gather(results.entries, cells, count);
        List<ColumnVector> columns = new ArrayList<>(nodes.size());
        for (Node key : nodes) {
            if (key instanceof ParentNode parent) {
                columns.add(Vectors.gather(ChildBatches.evaluateParent(parent), parents, count));
            } else if (batches.isParentId(key)) {
                columns.add(Vectors.gather(batches.getParentIds(), parents, count));
            } else if (plan.runKeys().contains(key)) {
                int[] groups = Indexes.gatherElements(results.runGroups, rows, count);
                columns.add(runs.getKeyColumn(plan.runKeys().indexOf(key), groups, count));
            } else if (entries != null) {
                columns.add(key.computeFromLeaves(node -> node instanceof InputNode ? entries : null, count));
            } else {
                columns.add(decodeCells(key, results.layout.keyRanges, cells, count));
            }
        }
        return columns;
    }

    private ColumnVector decodeCells(Node key, List<KeyRange> ranges, int[] cells, int count) {
        int keyIndex = plan.cellKeys().indexOf(Conversions.removeWidening(key));
        int stride = 1;
        for (KeyRange later : ranges.subList(keyIndex + 1, ranges.size())) {
            stride *= (int) later.getIndexCount();
        }
        KeyRange range = ranges.get(keyIndex);
        int indexCount = (int) range.getIndexCount();
        boolean isFloating = key.type == DataType.DOUBLE || key.type == DataType.REAL;
        ColumnBuilder column = ColumnBuilder.create(key.type);
        column.reserve(count);
        for (int row = 0; row < count; row++) {
            int index = cells[row] / stride % indexCount;
            if (index == indexCount - 1) {
                column.appendNull();
            } else if (isFloating) {
                column.appendDouble((double) (range.minimum() + index));
            } else {
                column.appendLong(range.minimum() + index);
            }
        }
        return column.build();
    }

    /** A computed number is cheaper as a cell, since finding its runs would evaluate it at all rows. */
    private static boolean hasLongRuns(ChildBatches batches, Node key) {
        if (!key.type.isBytes() && !(key instanceof InputNode)) {
            return false;
        }
        int rowCount = batches.graph.getRowCount();
        Runs runs = ValueRuns.findRuns(key.evaluate(batches.graph.getAvailableRows()), rowCount);
        return runs != null && batches.policy.acceptsRuns(runs.count(), rowCount);
    }

    private static boolean hasCodes(Node input) {
        DictionaryCodes codes = ChildBatches.findCodes(input);
        return codes != null && codes.entryCount() <= Calibration.MAXIMUM_CELL_COUNT;
    }
}
