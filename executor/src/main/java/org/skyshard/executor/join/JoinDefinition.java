package org.skyshard.executor.join;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Join;
import org.skyshard.plan.JoinType;
import org.skyshard.plan.NeighborJoin;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/**
 * What the operators need from a Join or NeighborJoin plan node. The keys are empty for a neighbor join.
 *
 * @param stageJoinCount the number of joins that share one thread's unbudgeted memory
 */
public record JoinDefinition(
        PlanNode node,
        JoinType type,
        @Nullable Expression condition,
        List<DataType> leftTypes,
        List<DataType> rightTypes,
        int stageJoinCount) {
    /** An upper estimate of a hash table's or position grid's memory for one row, apart from its keys. */
    private static final int INDEX_BYTES_PER_ROW = 64;

    /** The values in the output batches of all joins of a stage. Each join of a chain copies the columns of all joins before it. */
    private static final int MAXIMUM_STAGE_VALUE_COUNT = 1 << 22;

    private static final int MINIMUM_PAIR_COUNT = 16;

    public static JoinDefinition create(PlanNode node) {
        return create(node, 1);
    }

    static JoinDefinition create(PlanNode node, int stageJoinCount) {
        List<DataType> leftTypes = PlanTypes.getOutputTypes(node.getInputs(0));
        List<DataType> rightTypes = PlanTypes.getOutputTypes(node.getInputs(1));
        if (node.hasNeighborJoin()) {
            NeighborJoin join = node.getNeighborJoin();
            return new JoinDefinition(
                    node,
                    join.getType(),
                    join.hasCondition() ? join.getCondition() : null,
                    leftTypes,
                    rightTypes,
                    stageJoinCount);
        }
        Join join = node.getJoin();
        return new JoinDefinition(
                node,
                join.getType(),
                join.hasCondition() ? join.getCondition() : null,
                leftTypes,
                rightTypes,
                stageJoinCount);
    }

    /** Returns the maximum row count of an output batch. */
    int getMaximumPairCount() {
        int columnCount = Math.max(1, leftTypes.size() + rightTypes.size());
        return Math.clamp(
                MAXIMUM_STAGE_VALUE_COUNT / stageJoinCount / columnCount, MINIMUM_PAIR_COUNT, Batch.TARGET_ROW_COUNT);
    }

    /** Returns true if the output for a left batch of {@code rowCount} rows may be a {@link RunJoinBatch}. */
    boolean mayExpandRightRows(int rowCount) {
        return type == JoinType.INNER
                && (long) rowCount * (leftTypes.size() + rightTypes.size())
                        <= MAXIMUM_STAGE_VALUE_COUNT / stageJoinCount;
    }

    List<Integer> getLeftKeys() {
        return node.getJoin().getLeftKeysList();
    }

    List<Integer> getRightKeys() {
        return node.getJoin().getRightKeysList();
    }

    boolean isExistenceJoin() {
        return type == JoinType.SEMI || type == JoinType.ANTI;
    }

    /** Returns true if the join only tests whether the right input has a row with a left row's one key. */
    boolean testsOneKey() {
        return isExistenceJoin() && condition == null && getRightKeys().size() == 1;
    }

    boolean keepsUnmatchedLeftRows() {
        return type == JoinType.LEFT || type == JoinType.FULL;
    }

    boolean keepsUnmatchedRightRows() {
        return type == JoinType.RIGHT || type == JoinType.FULL;
    }

    /** Returns the memory of the rows together with the table that {@link #createTable} would build on them. */
    long estimateTableBytes(BatchBuilder rows) {
        long indexBytes = INDEX_BYTES_PER_ROW + 16L * getRightKeys().size();
        // Children are indexed by run, and a slice has few parents beside them.
        boolean indexesRuns = node.getJoin().getParentKey() && getRightKeys().size() == 1;
        long intervalBytes = node.getJoin().hasOverlap() ? IntervalIndex.BYTES_PER_ROW : 0;
        return rows.getRetainedBytes()
                + ((indexesRuns ? indexBytes / 4 : indexBytes) + intervalBytes) * rows.getRowCount();
    }

    JoinTable createTable(Batch rows) {
        if (node.getJoin().hasNearest()) {
            return new NearestTable(node.getJoin().getNearest(), rows);
        }
        return node.hasNeighborJoin()
                ? NeighborTable.create(node.getNeighborJoin(), rows)
                : new HashJoinTable(this, rows);
    }
}
