package org.skyshard.executor.window;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.plan.PlanNode;

/** Creates the operator of a Window plan node. */
public final class WindowOperators {
    private WindowOperators() {}

    @SuppressWarnings("DoNotCallSuggester")
    public static Operator create(PlanNode node, ExecutionContext context, Operator downstream) {
        throw new SkyshardException(ErrorCode.INTERNAL, "Window operators are not implemented");
    }
}
