package org.skyshard.planner.binding;

import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/** A value that can be computed only once the relation that its expression is evaluated on is known. */
sealed interface DeferredValue {
    record ScalarSubquery(Relation relation, Column output) implements DeferredValue {}

    record Exists(Relation relation) implements DeferredValue {}

    /** {@code operands comparison ANY (relation)}. Each output is converted to the type of its operand. */
    record Any(Function comparison, List<Scalar> operands, Relation relation, List<Scalar> outputs)
            implements DeferredValue {}

    record RandomNumber(long seed) implements DeferredValue {}
}
