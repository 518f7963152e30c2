package org.skyshard.plan;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The properties of a scalar function that the planner and the executor share.
 *
 * @param signature empty if the types or the number of the arguments vary
 * @param minimum a lower bound of the results for all arguments
 * @param maximum an upper bound of the results for all arguments
 */
public record FunctionDefinition(
        Function function,
        Family family,
        Set<Trait> traits,
        Optional<Signature> signature,
        double minimum,
        double maximum) {
    /** Selects the executor class that creates the kernel. */
    public enum Family {
        /** Conditions, conditionals and conversions, which the expression compiler builds itself. */
        INTRINSIC,
        NUMERIC,
        TEXT,
        ARRAY,
        GEOMETRY,
        /** Functions of geometries as text. */
        REGION,
        TIMESTAMP,
        /** Needs a model, which only a running task has. */
        MODEL
    }

    public enum Trait {
        /** The result can be non-NULL although an argument is NULL. */
        ACCEPTS_NULL,
        /** A call with an integer result fails for some arguments. */
        OVERFLOWS,
        /** A call of any type fails for some arguments, also if its geometry text has been validated. */
        FAILS,
        /** A call parses geometry text, and fails only if that has not been validated, which no plan permits. */
        PARSES_GEOMETRY
    }

    /** The planner binds a call of any of the {@code sqlNames} by converting its arguments to the {@code parameterTypes}. */
    public record Signature(List<String> sqlNames, ValueType resultType, List<ValueType> parameterTypes) {}
}
