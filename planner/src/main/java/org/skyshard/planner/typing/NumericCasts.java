package org.skyshard.planner.typing;

import java.util.function.Supplier;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExactDoubles;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/**
 * Binds the casts to NUMERIC of one statement. PostgreSQL's NUMERIC keeps both the fraction and all digits, which no type here does.
 * An integer becomes a DECIMAL, which is exact except in a division, so a statement that may divide it must use DOUBLE instead.
 */
public final class NumericCasts {
    private boolean usesDouble;
    private boolean hasDecimalCast;
    private boolean hasDecimalDivision;

    /** The number of bound values that may be the DECIMAL result of a cast. */
    private long candidateCount;

    public Scalar bindCast(Scalar value) {
        boolean isInteger = Types.isInteger(value.type())
                || (value instanceof Constant(var _, String text)
                        && text.strip().matches("[-+]?\\d{1,38}"));
        if (isInteger && !usesDouble) {
            hasDecimalCast = true;
            candidateCount++;
            return Coercions.castExplicitly(value, ValueType.DECIMAL);
        }
        return castToExactDouble(value);
    }

    /** Returns a cast that fails for an integer or text of 2^53 or more whose digits it would change. */
    static Scalar castToExactDouble(Scalar value) {
        Scalar number = Coercions.castExplicitly(value, ValueType.DOUBLE);
        return Types.isFloatingPoint(value.type()) || Coercions.isNanLiteral(value)
                ? number
                : ExactDoubles.addCheck(value, number);
    }

    /** Records the value of a name or subquery, which may come from a cast elsewhere in the statement. */
    public void recordReference(Scalar value) {
        if (value.type() == ValueType.DECIMAL) {
            candidateCount++;
        }
    }

    /** Runs {@code binding}, which binds a division with its operands, and records whether that may truncate the result of a cast. */
    public Scalar bindDivision(Supplier<Scalar> binding) {
        long previousCount = candidateCount;
        Scalar quotient = binding.get();
        hasDecimalDivision |= quotient.type() == ValueType.DECIMAL && candidateCount > previousCount;
        return quotient;
    }

    /** Makes later casts give DOUBLE if a division may have truncated an earlier one. Returns true if the statement must be bound again. */
    public boolean switchToDoubleIfDivided() {
        usesDouble = hasDecimalCast && hasDecimalDivision;
        return usesDouble;
    }

    /** Returns true if {@code quotient} may be a DOUBLE when the statement is bound again. */
    public boolean isProvisional(Scalar quotient) {
        return quotient.type() == ValueType.DECIMAL && hasDecimalCast && !usesDouble;
    }
}
