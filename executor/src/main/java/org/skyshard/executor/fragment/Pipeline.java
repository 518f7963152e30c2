package org.skyshard.executor.fragment;

import org.skyshard.executor.operator.Operator;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Scan;

/**
 * A leaf of the plan with the operator that consumes it.
 *
 * @param source a Scan, StageInput or Values node
 * @param view for a SLICE scan, the view over it that the shared scan evaluates for {@code head}; otherwise the source
 * @param pass the pass over a slice in which the pipeline runs; later than that of every join build that it probes
 */
public record Pipeline(PlanNode source, PlanNode view, Operator head, int pass) {
    public boolean readsSlice() {
        return ViewPlan.isScan(source, Scan.Source.SLICE);
    }
}
