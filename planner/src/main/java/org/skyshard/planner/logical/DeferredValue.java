package org.skyshard.planner.logical;

import java.util.List;
import java.util.Map;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/** A value that can be computed only once the relation that its expression is evaluated on is known. */
public sealed interface DeferredValue {
    /** A value that is computed from the rows of a subquery. */
    sealed interface Subquery extends DeferredValue {
        Relation relation();
    }

    /** {@code outputs} maps the placeholders of the value, and of its components if it is a geometry, to expressions over the relation. */
    record ScalarSubquery(Relation relation, Map<Column, Scalar> outputs) implements Subquery {}

    record Exists(Relation relation) implements Subquery {}

    /** {@code operands comparison ANY (relation)}. Each output is converted to the type of its operand. */
    record Any(Function comparison, List<Scalar> operands, Relation relation, List<Scalar> outputs)
            implements Subquery {}

    record RandomNumber(long seed) implements DeferredValue {}
}
