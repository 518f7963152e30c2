package org.skyshard.executor.fragment;

import java.util.List;
import org.skyshard.executor.expression.AdaptiveView;
import org.skyshard.executor.expression.ReleaseSchedule;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;

/** A view whose source is not a slice, in an expression graph of its own. */
final class ViewOperator extends ForwardingOperator {
    private final ExpressionGraph graph;
    private final AdaptiveView view;
    private final ReleaseSchedule schedule;

    ViewOperator(ViewPlan plan, PlanNode node, Operator downstream) {
        super(downstream);
        graph = new ExpressionGraph(BufferPool.CURRENT_THREAD);
        RowView compiled = new ViewCompiler(plan, graph, null).compileView(node);
        view = new AdaptiveView(compiled);
        schedule = new ReleaseSchedule(List.of(compiled));
    }

    @Override
    public void consume(RowBatch batch) {
        graph.beginBatch(batch);
        view.pushRows(downstream);
        schedule.releaseAfter(0);
        graph.releaseScratch();
    }
}
