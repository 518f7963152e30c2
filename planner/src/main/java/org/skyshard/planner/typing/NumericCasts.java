package org.skyshard.planner.typing;

import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;

/**
 * Binds the casts to NUMERIC of one statement. PostgreSQL's NUMERIC keeps both the fraction and all digits, which no type here does.
 * An integer becomes a DECIMAL, which is exact except in a division, so a statement that divides a DECIMAL must use DOUBLE instead.
 */
public final class NumericCasts {
    private boolean usesDouble;
    private boolean hasDecimalCast;
    private boolean hasDecimalDivision;

    public Scalar bindCast(Scalar value) {
        boolean isInteger = Types.isInteger(value.type())
                || (value instanceof Constant(var _, String text)
                        && text.strip().matches("[-+]?\\d{1,38}"));
        if (isInteger && !usesDouble) {
            hasDecimalCast = true;
            return Coercions.castExplicitly(value, ValueType.DECIMAL);
        }
        Scalar number = Coercions.castExplicitly(value, ValueType.DOUBLE);
        return Types.isFloatingPoint(value.type()) || Coercions.isNanLiteral(value)
                ? number
                : Scalars.createFailure(
                        Scalars.createPredicate(
                                Function.GREATER_OR_EQUAL, Scalars.apply(Function.ABS, number), Constant.of(0x1p53)),
                        "CAST to NUMERIC would round an integer of 2^53 or more; use DECIMAL to keep its digits, or DOUBLE",
                        number);
    }

    public void recordDivision(Scalar quotient) {
        hasDecimalDivision |= quotient.type() == ValueType.DECIMAL;
    }

    /** Makes later casts give DOUBLE if a division may have truncated an earlier one. Returns true if the statement must be bound again. */
    public boolean switchToDoubleIfDivided() {
        usesDouble = hasDecimalCast && hasDecimalDivision;
        return usesDouble;
    }
}
