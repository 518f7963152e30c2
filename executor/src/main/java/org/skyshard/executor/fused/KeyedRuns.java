package org.skyshard.executor.fused;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.ConstantKeyRuns;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentMapping;
import org.skyshard.executor.hash.GroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.ValueRuns;

/** The runs of the current batch in which the parent and some keys are constant, for all summaries of one span with those run keys. */
final class KeyedRuns {
    int count;

    /** Run i is rows {@code [offsets[i], offsets[i + 1])}, and has row {@code parents[i]} of the parent's batch. */
    int[] offsets = {};

    int[] parents = {};

    /** Equal for equal keys throughout the span. */
    int[] groups = {};

    private final ChildBatches batches;
    private final List<Node> keys;
    private final GroupTable table;
    private long batchNumber = -1;
    private boolean areLong;

    KeyedRuns(ChildBatches batches, List<Node> keys) {
        this.batches = batches;
        this.keys = keys;
        table = new GroupTable(keys.stream().map(Node::getType).toList());
    }

    /** Finds the runs of the current batch, and returns false if they are too short. */
    boolean findRuns() {
        if (batchNumber != batches.graph.getBatchNumber()) {
            try (ArrayLease lease = new ArrayLease()) {
                areLong = divideBatch(lease);
            }
            batchNumber = batches.graph.getBatchNumber();
        }
        return areLong;
    }

    ColumnVector getKeyColumn(int keyIndex, int[] runGroups, int groupCount) {
        return table.getKeyColumn(keyIndex, runGroups, groupCount);
    }

    private boolean divideBatch(ArrayLease lease) {
        ParentMapping mapping = batches.mapping;
        Runs parentRuns = mapping.getRuns();
        if (parentRuns == null) {
            return false;
        }
        int rowCount = batches.graph.getRowCount();
        Runs runs = parentRuns;
        List<ColumnVector> columns = new ArrayList<>(keys.size());
        for (Node key : keys) {
            columns.add(key.evaluate(batches.graph.getAvailableRows()));
            Runs keyRuns = ValueRuns.findRuns(columns.getLast(), rowCount);
            if (keyRuns == null) {
                return false;
            }
            runs = ConstantKeyRuns.intersectRuns(runs, keyRuns, lease);
        }
        if (!batches.policy.acceptsRuns(runs.count(), rowCount)) {
            return false;
        }
        count = runs.count();
        if (parents.length < count) {
            offsets = new int[2 * count + 1];
            parents = new int[2 * count];
            groups = new int[2 * count];
        }
        System.arraycopy(runs.offsets(), 0, offsets, 0, count + 1);
        for (int run = 0, parentRun = 0; run < count; run++) {
            parentRun += offsets[run] == parentRuns.offsets()[parentRun + 1] ? 1 : 0;
            parents[run] = mapping.getRunParents()[parentRun];
        }
        if (!keys.isEmpty()) {
            table.insertRows(columns, offsets, count, groups);
        }
        return true;
    }
}
