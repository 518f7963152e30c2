package org.skyshard.executor.expression;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.PlanTypes;

/** Derives the size of an ARRAY_SLICE from the expressions of its bounds. */
final class SliceBounds {
    /** The sum of {@code base}, which is null for a constant, and {@code offset}. */
    private record Bound(@Nullable Expression base, long offset) {}

    private SliceBounds() {}

    /** Returns the most bytes of the elements of the result, or Long.MAX_VALUE if {@code call} is no slice of a bounded size. */
    static long computeMaximumBytes(Expression call) {
        DataType type = PlanTypes.toDataType(call.getType());
        if (call.getCall().getFunction() != Function.ARRAY_SLICE || type == DataType.VARCHAR_ARRAY) {
            return Long.MAX_VALUE;
        }
        Bound first = parseBound(call.getCall().getArguments(1));
        Bound last = parseBound(call.getCall().getArguments(2));
        long elementCount = Long.MAX_VALUE;
        if (Objects.equals(first.base(), last.base()) && first.offset() <= last.offset()) {
            elementCount = LongMath.saturatedAdd(LongMath.saturatedSubtract(last.offset(), first.offset()), 1);
        } else if (last.base() == null && last.offset() >= 0) {
            elementCount = last.offset();
        } else if (first.base() == null && first.offset() < 0) {
            elementCount = LongMath.saturatedSubtract(0, first.offset());
        }
        return LongMath.saturatedMultiply(elementCount, ArrayView.getStride(type.getElementType()));
    }

    private static Bound parseBound(Expression expression) {
        if (expression.hasLiteral()) {
            return new Bound(null, expression.getLiteral().getLongValue());
        }
        Function function = expression.getCall().getFunction();
        List<Expression> arguments = expression.getCall().getArgumentsList();
        if ((function == Function.ADD || function == Function.SUBTRACT)
                && arguments.getLast().hasLiteral()) {
            long offset = arguments.getLast().getLiteral().getLongValue();
            return new Bound(arguments.getFirst(), function == Function.ADD ? offset : -offset);
        }
        return new Bound(expression, 0);
    }
}
