package org.skyshard.planner.scalar;

import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;

/** The check that a DOUBLE, which stands for a NUMERIC or DECIMAL(p, s), keeps all digits of an integer. */
public final class ExactDoubles {
    private static final String MESSAGE =
            "CAST to NUMERIC or DECIMAL(p, s) would round an integer of 2^53 or more; use DECIMAL to keep its digits, or DOUBLE";

    private ExactDoubles() {}

    /**
     * Returns {@code number}, which is the integer or text {@code value} as a DOUBLE. It fails for every integer from 2^53, since rounding and
     * arithmetic change even one that a DOUBLE holds exactly, and for such a text if the DOUBLE has other digits.
     */
    public static Scalar addCheck(Scalar value, Scalar number) {
        Scalar isLarge = Scalars.createPredicate(
                Function.GREATER_OR_EQUAL, Scalars.apply(Function.ABS, number), Constant.of(0x1p53));
        if (value.type() != ValueType.VARCHAR) {
            return Scalars.createFailure(isLarge, MESSAGE, number);
        }
        // The DOUBLE of the text 6.02e23 is another integer, but has the same text.
        Scalar isRounded = Scalars.createPredicate(
                Function.NOT_EQUAL,
                Scalars.cast(Scalars.cast(number, ValueType.VARCHAR), ValueType.DECIMAL),
                Scalars.cast(value, ValueType.DECIMAL));
        return Scalars.createFailure(Scalars.createCase(isLarge, isRounded, Constant.FALSE), MESSAGE, number);
    }

    /** Returns the operand of a division without the checks of its DECIMAL(p, s) factors, since the quotient is rounded as much. */
    static Scalar removeFactorChecks(Scalar operand) {
        if (!(operand instanceof Call call)) {
            return operand;
        }
        return switch (call.function()) {
            case MULTIPLY, NEGATE, ABS, COALESCE, CASE -> call.mapArguments(ExactDoubles::removeFactorChecks);
            // This is the condition of NULLIF(x, 0).
            case EQUAL -> {
                Call unchecked = call.mapArguments(ExactDoubles::removeFactorChecks);
                yield unchecked != call && Constant.getNumber(call.getArgument(1)) == 0 ? unchecked : call;
            }
            case ROUND -> {
                Call check = Scalars.matchCall(call.getArgument(0), Function.FAIL_IF);
                yield check != null && check.getArgument(1).equals(Constant.of(MESSAGE))
                        ? new Call(Function.ROUND, call.type(), List.of(check.getArgument(2), call.getArgument(1)))
                        : call;
            }
            default -> call;
        };
    }
}
