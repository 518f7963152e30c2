package org.skyshard.executor.kernel.numeric;

import static org.skyshard.executor.kernel.Operation.SCALAR_NANOS;
import static org.skyshard.executor.kernel.Operation.SIMD_NANOS;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.RowKernels;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition.Trait;
import org.skyshard.plan.FunctionRegistry;

/** Arithmetic of BIGINT and DECIMAL values. Overflow is an error, and division by zero is NULL. */
public final class IntegerKernels {
    /** Rounding to this many digits before the point makes every DECIMAL zero. */
    private static final int MAXIMUM_ROUNDED_DIGITS = 40;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

    private static final long[] RECIPROCAL_POWERS_OF_TEN = LongStream.of(POWERS_OF_TEN)
            .map(power -> Long.divideUnsigned(-1L, power))
            .toArray();

    private IntegerKernels() {}

    @FunctionalInterface
    private interface LongLoop {
        /** Returns true if some row, which may be NULL, overflowed. */
        boolean apply(long[] left, long[] right, int rowCount, long[] results);
    }

    /** Returns a function of one or two arguments of the type, which is BIGINT or DECIMAL. */
    public static Operation create(Function function, DataType type) {
        return createKernel(function, type).withCanFail(FunctionRegistry.hasTrait(function, Trait.OVERFLOWS));
    }

    private static Operation createKernel(Function function, DataType type) {
        Operation exact = createExact(function, type);
        if (type == DataType.DECIMAL) {
            return function == Function.ADD || function == Function.SUBTRACT || function == Function.MULTIPLY
                    ? DecimalKernels.createArithmetic(function, exact)
                    : exact;
        }
        return switch (function) {
            case ADD -> createLong(2 * SIMD_NANOS, exact, IntegerKernels::add);
            case SUBTRACT -> createLong(2 * SIMD_NANOS, exact, IntegerKernels::subtract);
            case MULTIPLY -> createLong(SCALAR_NANOS, exact, IntegerKernels::multiply);
            case ABS -> createLong(SCALAR_NANOS, exact, IntegerKernels::computeAbsolute);
            case SIGN -> createLong(SCALAR_NANOS, exact, IntegerKernels::computeSigns);
            case ROUND ->
                createLong(
                        4 * SCALAR_NANOS,
                        exact,
                        (values, digits, rowCount, results) -> round(values, digits, true, rowCount, results));
            case TRUNCATE ->
                createLong(
                        4 * SCALAR_NANOS,
                        exact,
                        (values, digits, rowCount, results) -> round(values, digits, false, rowCount, results));
            case BIT_AND, BIT_OR, BIT_XOR ->
                createLong(
                        SIMD_NANOS,
                        exact,
                        (left, right, rowCount, results) -> combineBits(function, left, right, rowCount, results));
            case DIVIDE, MOD ->
                new Operation(
                        (arguments, rowCount, output) -> divide(function, arguments, rowCount, output),
                        type,
                        4 * SCALAR_NANOS);
            default -> exact;
        };
    }

    /** Returns DIVIDE or MOD of a BIGINT by a constant of at least 2, which multiplies by the reciprocal. */
    public static Operation createDivisionByConstant(Function function, long divisor) {
        long reciprocal = Long.divideUnsigned(-1L, divisor);
        boolean returnsRemainder = function == Function.MOD;
        Kernel kernel = (arguments, rowCount, output) -> {
            LongColumn column = (LongColumn) arguments[0];
            long[] values = column.values();
            long[] results = output.getLongs(rowCount);
            for (int row = 0; row < rowCount; row++) {
                long sign = values[row] >> 63;
                long magnitude = (values[row] ^ sign) - sign;
                long quotient = divideMagnitude(magnitude, divisor, reciprocal);
                results[row] = ((returnsRemainder ? magnitude - quotient * divisor : quotient) ^ sign) - sign;
            }
            return new LongColumn(results, column.nulls());
        };
        return new Operation(kernel, DataType.BIGINT, SCALAR_NANOS);
    }

    /** {@code magnitude} is unsigned and at most 2^63, and {@code reciprocal} is (2^64 - 1) / {@code divisor}. */
    private static long divideMagnitude(long magnitude, long divisor, long reciprocal) {
        // The estimate is the quotient or one less.
        long estimate = Math.unsignedMultiplyHigh(magnitude, reciprocal);
        return estimate + (divisor - 1 - (magnitude - estimate * divisor) >>> 63);
    }

    /** Returns GREATEST or LEAST of two BIGINT values, which ignores a NULL. */
    public static Operation createExtreme(Function function) {
        // Complementing reverses the order.
        long complement = function == Function.GREATEST ? 0 : -1;
        Kernel kernel = (arguments, rowCount, output) -> {
            LongColumn left = (LongColumn) arguments[0];
            LongColumn right = (LongColumn) arguments[1];
            long[] leftValues = left.values();
            long[] rightValues = right.values();
            long[] results = output.getLongs(rowCount);
            for (int row = 0; row < rowCount; row++) {
                results[row] = Math.max(leftValues[row] ^ complement, rightValues[row] ^ complement) ^ complement;
            }
            long[] nulls = null;
            for (int row = 0; (left.nulls() != null || right.nulls() != null) && row < rowCount; row++) {
                if (left.isNull(row) && right.isNull(row)) {
                    nulls = Nulls.setRow(nulls, row, rowCount);
                } else if (left.isNull(row) || right.isNull(row)) {
                    results[row] = left.isNull(row) ? rightValues[row] : leftValues[row];
                }
            }
            return new LongColumn(results, nulls);
        };
        return new Operation(kernel, DataType.BIGINT, 2 * SIMD_NANOS);
    }

    /** As {@link #createDivisionByConstant}, in a loop that is vectorized, for operands of magnitude at most 2^31. */
    public static Operation createSmallDivisionByConstant(Function function, long divisor) {
        int shift = Integer.SIZE - 1 + Long.SIZE - Long.numberOfLeadingZeros(divisor - 1);
        long reciprocal = Math.ceilDiv(1L << shift, divisor);
        long valueMask = function == Function.MOD ? -1 : 0;
        long quotientFactor = function == Function.MOD ? -divisor : 1;
        Kernel kernel = (arguments, rowCount, output) -> {
            LongColumn column = (LongColumn) arguments[0];
            long[] values = column.values();
            long[] results = output.getLongs(rowCount);
            for (int row = 0; row < rowCount; row++) {
                long sign = values[row] >> 63;
                long magnitude = ((values[row] ^ sign) - sign) * reciprocal >>> shift;
                results[row] = (values[row] & valueMask) + ((magnitude ^ sign) - sign) * quotientFactor;
            }
            return new LongColumn(results, column.nulls());
        };
        return new Operation(kernel, DataType.BIGINT, 3 * SIMD_NANOS);
    }

    private static Operation createExact(Function function, DataType type) {
        return RowKernels.createFunction(type, values -> {
            BigInteger left = Casts.toBigInteger(values[0]);
            BigInteger right = Casts.toBigInteger(values[values.length - 1]);
            BigInteger result = computeExact(function, left, right);
            if (result == null) {
                return null;
            }
            if (!Casts.isInRange(result, type)) {
                throw createOverflowError(function, type, values.length == 1 ? left : left + " and " + right);
            }
            return type == DataType.DECIMAL ? result : (Object) result.longValue();
        });
    }

    private static @Nullable BigInteger computeExact(Function function, BigInteger left, BigInteger right) {
        return switch (function) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
            case DIVIDE -> right.signum() == 0 ? null : left.divide(right);
            case MOD -> right.signum() == 0 ? null : left.remainder(right);
            case ABS -> left.abs();
            case SIGN -> BigInteger.valueOf(left.signum());
            case BIT_AND -> left.and(right);
            case BIT_OR -> left.or(right);
            case BIT_XOR -> left.xor(right);
            case ROUND, TRUNCATE ->
                new BigDecimal(left)
                        .setScale(
                                Math.clamp(right.longValue(), -MAXIMUM_ROUNDED_DIGITS, 0),
                                function == Function.ROUND ? RoundingMode.HALF_UP : RoundingMode.DOWN)
                        .toBigInteger();
            default -> throw new IllegalArgumentException("function " + function + " does not take integer arguments");
        };
    }

    private static SkyshardException createOverflowError(Function function, DataType type, Object operands) {
        return new SkyshardException(ErrorCode.INVALID_QUERY, type + " overflow in " + function + " of " + operands);
    }

    /** After an overflow, {@code exact} either reports it or finds that it was at a NULL row. */
    private static Operation createLong(double nanosPerRow, Operation exact, LongLoop loop) {
        Kernel kernel = (arguments, rowCount, output) -> {
            LongColumn left = (LongColumn) arguments[0];
            LongColumn right = (LongColumn) arguments[arguments.length - 1];
            long[] results = output.getLongs(rowCount);
            if (loop.apply(left.values(), right.values(), rowCount, results)) {
                return exact.kernel().apply(arguments, rowCount, output);
            }
            return new LongColumn(results, Nulls.unite(left.nulls(), right.nulls(), rowCount));
        };
        return new Operation(kernel, DataType.BIGINT, nanosPerRow);
    }

    private static boolean add(long[] left, long[] right, int rowCount, long[] results) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            long sum = left[row] + right[row];
            signs |= (left[row] ^ sum) & (right[row] ^ sum);
            results[row] = sum;
        }
        return signs < 0;
    }

    private static boolean subtract(long[] left, long[] right, int rowCount, long[] results) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            long difference = left[row] - right[row];
            signs |= (left[row] ^ right[row]) & (left[row] ^ difference);
            results[row] = difference;
        }
        return signs < 0;
    }

    private static boolean multiply(long[] left, long[] right, int rowCount, long[] results) {
        long excess = 0;
        for (int row = 0; row < rowCount; row++) {
            long product = left[row] * right[row];
            excess |= Math.multiplyHigh(left[row], right[row]) ^ product >> 63;
            results[row] = product;
        }
        return excess != 0;
    }

    private static boolean computeAbsolute(long[] values, long[] unusedRight, int rowCount, long[] results) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            results[row] = Math.abs(values[row]);
            signs |= results[row];
        }
        return signs < 0;
    }

    private static boolean computeSigns(long[] values, long[] unusedRight, int rowCount, long[] results) {
        for (int row = 0; row < rowCount; row++) {
            results[row] = Long.signum(values[row]);
        }
        return false;
    }

    /** A unit of more than 10^18 counts as an overflow, so that the exact kernel decides. */
    private static boolean round(long[] values, long[] digits, boolean toNearest, int rowCount, long[] results) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            if (digits[row] <= -POWERS_OF_TEN.length) {
                return true;
            }
            int exponent = (int) Math.max(0, -digits[row]);
            long unit = POWERS_OF_TEN[exponent];
            long sign = values[row] >> 63;
            long magnitude = (values[row] ^ sign) - sign;
            long remainder = magnitude - unit * divideMagnitude(magnitude, unit, RECIPROCAL_POWERS_OF_TEN[exponent]);
            long roundsAway = toNearest ? (unit - 1 - 2 * remainder) >> 63 : 0;
            results[row] = values[row] + ((((unit & roundsAway) - remainder) ^ sign) - sign);
            signs |= (values[row] ^ results[row]) & roundsAway;
        }
        return signs < 0;
    }

    private static boolean combineBits(Function function, long[] left, long[] right, int rowCount, long[] results) {
        long commonMask = function == Function.BIT_XOR ? 0 : -1;
        long differentMask = function == Function.BIT_AND ? 0 : -1;
        for (int row = 0; row < rowCount; row++) {
            results[row] = left[row] & right[row] & commonMask | (left[row] ^ right[row]) & differentMask;
        }
        return false;
    }

    private static ColumnVector divide(Function function, ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn left = (LongColumn) arguments[0];
        LongColumn right = (LongColumn) arguments[1];
        long[] nulls = Nulls.unite(left.nulls(), right.nulls(), rowCount);
        long[] zeroDivisors = null;
        long[] results = output.getLongs(rowCount);
        for (int row = 0; row < rowCount; row++) {
            long dividend = left.values()[row];
            long divisor = right.values()[row];
            if (divisor == 0) {
                zeroDivisors = Nulls.setRow(zeroDivisors, row, rowCount);
            } else if (function == Function.MOD) {
                results[row] = dividend % divisor;
            } else if (dividend == Long.MIN_VALUE && divisor == -1 && !Bitmaps.isSet(nulls, row)) {
                throw createOverflowError(function, DataType.BIGINT, dividend + " and " + divisor);
            } else {
                results[row] = dividend / divisor;
            }
        }
        return new LongColumn(results, Nulls.unite(nulls, zeroDivisors, rowCount));
    }
}
