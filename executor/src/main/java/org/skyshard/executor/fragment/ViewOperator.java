package org.skyshard.executor.fragment;

import java.util.List;
import org.skyshard.executor.expression.ExpressionGraph;
import org.skyshard.executor.expression.ReleaseSchedule;
import org.skyshard.executor.expression.RowView;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.PlanNode;

/** A view whose source is not a slice, in an expression graph of its own. */
final class ViewOperator implements Operator {
    private final RowView view;
    private final ReleaseSchedule schedule;
    private final Operator downstream;

    ViewOperator(ViewPlan plan, PlanNode node, BufferPool pool, Operator downstream) {
        view = new ViewCompiler(plan, new ExpressionGraph(pool), null).compileView(node);
        schedule = new ReleaseSchedule(List.of(view));
        this.downstream = downstream;
    }

    @Override
    public void consume(RowBatch batch) {
        view.getGraph().beginBatch(batch);
        if (view.selectRows()) {
            downstream.consume(view);
        }
        schedule.releaseAfter(0);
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
