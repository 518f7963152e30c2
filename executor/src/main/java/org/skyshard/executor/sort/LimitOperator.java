package org.skyshard.executor.sort;

import com.google.common.math.LongMath;
import java.util.Arrays;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.plan.Limit;
import org.skyshard.plan.PlanNode;

/** LIMIT and OFFSET. A partial limit counts rows from one flush to the next, and any other in each unit. */
public final class LimitOperator implements Operator {
    private final Limit limit;
    private final Operator downstream;
    private final long endRow;
    private long position;

    private LimitOperator(Limit limit, Operator downstream) {
        this.limit = limit;
        this.downstream = downstream;
        endRow = limit.hasLimit() ? LongMath.saturatedAdd(limit.getOffset(), limit.getLimit()) : Long.MAX_VALUE;
    }

    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        return new LimitOperator(node.getLimit(), downstream);
    }

    @Override
    public void consume(RowBatch batch) {
        int count = batch.getSelection().getCount();
        int start = Math.clamp(limit.getOffset() - position, 0, count);
        int end = Math.clamp(endRow - position, 0, count);
        position += count;
        if (end - start == count) {
            downstream.consume(batch);
        } else if (end > start) {
            int[] rows = Arrays.copyOfRange(batch.getSelection().getRows(), start, end);
            downstream.consume(
                    new SubsetRowBatch(batch, new RowSelection().setRows(rows, rows.length, batch.getRowCount())));
        }
    }

    @Override
    public void finishUnit() {
        if (!limit.getPartial()) {
            position = 0;
        }
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        position = 0;
        downstream.flush();
    }

    @Override
    public boolean isSatisfied() {
        return position >= endRow || downstream.isSatisfied();
    }
}
