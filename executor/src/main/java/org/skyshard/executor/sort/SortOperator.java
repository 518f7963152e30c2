package org.skyshard.executor.sort;

import com.google.common.math.LongMath;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Sort;

/** ORDER BY, with an optional LIMIT and OFFSET. A partial sort is a folding top-N. */
public final class SortOperator implements Operator {
    private final Sort sort;
    private final ExecutionContext context;
    private final Operator downstream;
    private final long endRow;
    private final ExternalSorter sorter;

    /** @param sharedBound that of all operators of this node in a task, if it has one */
    public SortOperator(
            PlanNode node, @Nullable SharedTopNBound sharedBound, ExecutionContext context, Operator downstream) {
        sort = node.getSort();
        this.context = context;
        this.downstream = downstream;
        endRow = sort.hasLimit() ? LongMath.saturatedAdd(sort.getOffset(), sort.getLimit()) : Long.MAX_VALUE;
        sorter = new ExternalSorter(
                PlanTypes.getOutputTypes(node), sort.getKeysList(), Math.max(1, endRow), sharedBound, context);
    }

    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        return new SortOperator(node, null, context, downstream);
    }

    @Override
    public void consume(RowBatch batch) {
        if (!isSatisfied()) {
            sorter.add(batch);
        }
    }

    @Override
    public void finishUnit() {
        if (!sort.getPartial()) {
            emitRows();
        }
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        if (sort.getPartial()) {
            emitRows();
        }
        downstream.flush();
    }

    @Override
    public boolean isSatisfied() {
        return endRow == sort.getOffset();
    }

    @Override
    public void close() {
        sorter.close();
    }

    /** The threads of a task emit their rows at the same time. */
    private void emitRows() {
        if (context instanceof FragmentContext fragment && sorter.getWideRowBytes() > 0) {
            fragment.runWithWideRow(sorter.getWideRowBytes(), this::emitSortedRows);
        } else {
            emitSortedRows();
        }
    }

    private void emitSortedRows() {
        BatchSource sorted = sorter.finish();
        long position = 0;
        while (position < endRow && !downstream.isSatisfied()) {
            context.checkCancelled();
            Batch batch = sorted.readBatch();
            if (batch == null) {
                break;
            }
            int start = Math.clamp(sort.getOffset() - position, 0, batch.rowCount());
            int count = Math.clamp(endRow - position, 0, batch.rowCount()) - start;
            position += batch.rowCount();
            if (count > 0) {
                downstream.consume(
                        new PlainRowBatch(count == batch.rowCount() ? batch : Batches.slice(batch, start, count)));
            }
        }
        sorter.reset();
    }
}
