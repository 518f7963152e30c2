package org.skyshard.executor.fragment;

import java.util.List;
import org.skyshard.executor.expression.AdaptiveView;
import org.skyshard.executor.expression.ReleaseSchedule;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;

/** A view whose source is not a slice, in an expression graph of its own. */
final class ViewOperator implements Operator {
    private final ExpressionGraph graph;
    private final AdaptiveView view;
    private final ReleaseSchedule schedule;
    private final Operator downstream;

    ViewOperator(ViewPlan plan, PlanNode node, Operator downstream) {
        graph = new ExpressionGraph(BufferPool.CURRENT_THREAD);
        RowView compiled = new ViewCompiler(plan, graph, null).compileView(node);
        view = new AdaptiveView(compiled, downstream.prefersCompactBatches());
        schedule = new ReleaseSchedule(List.of(compiled));
        this.downstream = downstream;
    }

    @Override
    public void consume(RowBatch batch) {
        graph.beginBatch(batch);
        RowBatch rows = view.selectRows();
        if (rows != null) {
            downstream.consume(rows);
        }
        view.releaseBatch();
        schedule.releaseAfter(0);
        graph.releaseScratch();
    }

    @Override
    public void finishUnit() {
        downstream.finishUnit();
    }

    @Override
    public void flush() {
        downstream.flush();
    }

    @Override
    public boolean isSatisfied() {
        return downstream.isSatisfied();
    }
}
