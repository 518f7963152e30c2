package org.skyshard.executor.fragment;

import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.expression.ArrayBatchSplitter;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;

/** Passes each batch on in the parts of a {@link ArrayBatchSplitter}. */
final class SplittingOperator extends ForwardingOperator {
    private final ArrayBatchSplitter splitter;
    private final FragmentContext context;

    SplittingOperator(ArrayBatchSplitter splitter, FragmentContext context, Operator downstream) {
        super(downstream);
        this.splitter = splitter;
        this.context = context;
    }

    @Override
    public void consume(RowBatch batch) {
        splitter.visitParts(batch, (part, rowBytes) -> {
            context.checkCancelled();
            context.runWithWideRow(rowBytes, () -> downstream.consume(part));
            return !downstream.isSatisfied();
        });
    }
}
