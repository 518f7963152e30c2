package org.skyshard.planner.scalar;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.syntax.QueryLimits;

/** A function call, with the argument types that expression.proto requires. */
public final class Call implements Scalar {
    private final Function function;
    private final ValueType type;
    private final List<Scalar> arguments;
    private final int hash;
    private final int size;
    private final int depth;

    public Call(Function function, ValueType type, List<? extends Scalar> arguments) {
        this.function = function;
        this.type = type;
        this.arguments = List.copyOf(arguments);
        this.hash = (this.arguments.hashCode() * 31 + function.getNumber()) * 31
                + type.name().hashCode();
        long totalSize = 1;
        int argumentDepth = 0;
        for (Scalar argument : this.arguments) {
            totalSize += argument instanceof Call call ? call.size : 1;
            argumentDepth = Math.max(argumentDepth, argument instanceof Call call ? call.depth : 0);
        }
        QueryLimits.EXPRESSION_SIZE.check(totalSize);
        QueryLimits.EXPRESSION_DEPTH.check(argumentDepth);
        this.size = (int) totalSize;
        this.depth = argumentDepth + 1;
    }

    public static Call of(Function function, ValueType type, Scalar... arguments) {
        return new Call(function, type, List.of(arguments));
    }

    public Function function() {
        return function;
    }

    @Override
    public ValueType type() {
        return type;
    }

    public List<Scalar> arguments() {
        return arguments;
    }

    public Scalar getArgument(int index) {
        return arguments.get(index);
    }

    /** Returns this call with each argument transformed; the same object if none changes. */
    public Call mapArguments(UnaryOperator<Scalar> transform) {
        Scalar[] mapped = new Scalar[arguments.size()];
        boolean changed = false;
        for (int index = 0; index < mapped.length; index++) {
            mapped[index] = transform.apply(arguments.get(index));
            changed |= mapped[index] != arguments.get(index);
        }
        return changed ? of(function, type, mapped) : this;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Call call
                        && hash == call.hash
                        && function == call.function
                        && type == call.type
                        && arguments.equals(call.arguments));
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
