package org.skyshard.executor.aggregate;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.plan.PlanNode;

/** Creates the operator of a Aggregate plan node. */
public final class AggregateOperators {
    private AggregateOperators() {}

    @SuppressWarnings("DoNotCallSuggester")
    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        throw new SkyshardException(ErrorCode.INTERNAL, "Aggregate operators are not implemented");
    }
}
