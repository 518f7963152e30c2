package org.skyshard.executor.fragment;

import java.util.List;
import java.util.function.Function;
import org.skyshard.executor.expression.AdaptiveView;
import org.skyshard.executor.expression.ReleaseSchedule;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;

/** A view whose source is not a slice, in an expression graph of its own. */
final class ViewOperator extends ForwardingOperator {
    private final ExpressionGraph graph;
    private final AdaptiveView view;
    private final ReleaseSchedule schedule;

    ViewOperator(ViewPlan plan, Function<ViewCompiler, RowView> compilation, Operator downstream) {
        super(downstream);
        graph = new ExpressionGraph(BufferPool.CURRENT_THREAD);
        RowView compiled = compilation.apply(new ViewCompiler(plan, graph, null));
        view = new AdaptiveView(compiled);
        schedule = new ReleaseSchedule(List.of(compiled));
    }

    @Override
    public void consume(RowBatch batch) {
        graph.beginBatch(batch);
        view.pushRows(downstream);
        graph.discardLongArrays();
        schedule.releaseAfter(0);
        graph.releaseScratch();
    }
}
