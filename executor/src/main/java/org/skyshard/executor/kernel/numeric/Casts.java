package org.skyshard.executor.kernel.numeric;

import static org.skyshard.executor.kernel.Operation.SCALAR_NANOS;
import static org.skyshard.executor.kernel.Operation.SIMD_NANOS;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import org.skyshard.common.DataType;
import org.skyshard.common.DecimalText;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.BitmapKernels;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.RowKernels;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.FunctionRegistry;

/** CAST. Conversion to an integer rounds to nearest, ties to even; a value that the target cannot hold is an error. */
public final class Casts {
    private static final int DECIMAL_DIGIT_COUNT = 38;
    private static final BigInteger DECIMAL_LIMIT = BigInteger.TEN.pow(DECIMAL_DIGIT_COUNT);
    private static final int MAXIMUM_QUOTED_LENGTH = 80;

    private Casts() {}

    /** Returns the cast between two different types. */
    public static Operation create(DataType source, DataType target) {
        return createKernel(source, target).withCanFail(FunctionRegistry.canCastFail(source, target));
    }

    private static Operation createKernel(DataType source, DataType target) {
        boolean fromInt = source == DataType.SMALLINT || source == DataType.INTEGER;
        if (source == DataType.REAL && target == DataType.DOUBLE) {
            return new Operation(Casts::convertFloatsToDoubles, target, SIMD_NANOS);
        }
        if (fromInt && target == DataType.BIGINT) {
            return new Operation(Casts::convertIntsToLongs, target, SIMD_NANOS);
        }
        if ((fromInt || source == DataType.BIGINT) && target == DataType.DOUBLE) {
            return new Operation(Casts::convertIntegersToDoubles, target, 2 * SIMD_NANOS);
        }
        if (source == DataType.SMALLINT && target == DataType.INTEGER) {
            return new Operation(Casts::copyInts, target, SIMD_NANOS);
        }
        if (source == DataType.DOUBLE && target == DataType.REAL) {
            return new Operation(Casts::convertDoublesToFloats, target, SCALAR_NANOS);
        }
        if (source == DataType.DOUBLE && target == DataType.BIGINT) {
            return new Operation(Casts::convertDoublesToLongs, target, 3 * SIMD_NANOS);
        }
        if (source == DataType.BIGINT && (target == DataType.SMALLINT || target == DataType.INTEGER)) {
            Kernel kernel = (arguments, rowCount, output) -> convertLongsToInts(arguments, rowCount, output, target);
            return new Operation(kernel, target, 3 * SIMD_NANOS);
        }
        if ((fromInt || source == DataType.BIGINT) && target == DataType.VARCHAR) {
            return new Operation(new IntegerTextKernel(), target, Operation.CALL_NANOS);
        }
        if (source == DataType.BOOLEAN && target == DataType.BIGINT) {
            return new Operation(Casts::convertBooleansToLongs, target, SCALAR_NANOS);
        }
        if (source == DataType.BIGINT && target == DataType.REAL) {
            return new Operation(Casts::convertLongsToFloats, target, SCALAR_NANOS);
        }
        if (source == DataType.BIGINT && target == DataType.DECIMAL) {
            return new Operation(DecimalKernels::convertLongs, target, SCALAR_NANOS);
        }
        if (source == DataType.TIMESTAMP && target == DataType.VARCHAR) {
            return new Operation(PlainTimestamps::formatTimestamps, target, Operation.CALL_NANOS);
        }
        if (source == DataType.VARCHAR && TextParsingKernel.supportsType(target)) {
            return new Operation(
                    new TextParsingKernel(target, text -> convertValue(text, source, target)),
                    target,
                    Operation.CALL_NANOS);
        }
        Operation exact = RowKernels.createFunction(target, values -> convertValue(values[0], source, target));
        if (source == DataType.DECIMAL && (target == DataType.DOUBLE || target == DataType.BIGINT)) {
            return DecimalKernels.createCast(
                    target == DataType.DOUBLE ? Casts::convertIntegersToDoubles : Casts::copyLongs, exact);
        }
        return exact;
    }

    static BigInteger toBigInteger(Object integer) {
        return integer instanceof BigInteger value ? value : BigInteger.valueOf(((Number) integer).longValue());
    }

    static boolean isInRange(BigInteger value, DataType type) {
        return switch (type) {
            case SMALLINT -> value.bitLength() < Short.SIZE;
            case INTEGER -> value.bitLength() < Integer.SIZE;
            case BIGINT -> value.bitLength() < Long.SIZE;
            default -> value.abs().compareTo(DECIMAL_LIMIT) < 0;
        };
    }

    static Object convertValue(Object value, DataType source, DataType target) {
        if (target == DataType.VARCHAR) {
            return ValueText.format(value);
        }
        if (source == DataType.TIMESTAMP) {
            throw createError(ValueText.formatTimestamp((Long) value), target);
        }
        try {
            Object input = value instanceof Boolean truth ? (Object) (truth ? 1 : 0) : value;
            return switch (target) {
                case BOOLEAN ->
                    input instanceof String text ? ValueText.parseBoolean(text) : ((Number) input).doubleValue() != 0;
                case REAL, DOUBLE -> convertToFloating(input, target);
                case TIMESTAMP -> ValueText.parseTimestamp(input.toString());
                default -> convertToInteger(input, target);
            };
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
            throw createError(value, target);
        }
    }

    private static Object convertToFloating(Object input, DataType target) {
        Number number = input instanceof String text ? ValueText.parseFloating(text) : (Number) input;
        double result = target == DataType.REAL ? number.floatValue() : number.doubleValue();
        if (Double.isInfinite(result) && number instanceof BigDecimal) {
            throw createError(input, target);
        }
        return result;
    }

    private static Object convertToInteger(Object input, DataType target) {
        BigDecimal number = switch (input) {
            case String text -> DecimalText.parseDecimal(text.strip());
            case Float _, Double _ -> new BigDecimal(((Number) input).doubleValue());
            default -> new BigDecimal(toBigInteger(input));
        };
        // Rescaling takes time that grows with the exponent, so extreme exponents are decided here.
        long integerDigitCount = number.signum() == 0 ? -1 : (long) number.precision() - number.scale();
        if (integerDigitCount > DECIMAL_DIGIT_COUNT) {
            throw createError(input, target);
        }
        BigInteger result = integerDigitCount < 0
                ? BigInteger.ZERO
                : number.setScale(0, RoundingMode.HALF_EVEN).toBigInteger();
        if (!isInRange(result, target)) {
            throw createError(input, target);
        }
        return target == DataType.DECIMAL ? result : (Object) result.longValue();
    }

    public static SkyshardException createError(Object value, DataType target) {
        String text = ValueText.format(value);
        String shown = text.length() > MAXIMUM_QUOTED_LENGTH ? text.substring(0, MAXIMUM_QUOTED_LENGTH) + "..." : text;
        return new SkyshardException(
                ErrorCode.INVALID_QUERY,
                "cannot CAST " + (value instanceof String ? "'" + shown + "'" : shown) + " to " + target);
    }

    private static ColumnVector convertFloatsToDoubles(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] results = output.getDoubles(rowCount);
        widenFloats(((FloatColumn) arguments[0]).values(), rowCount, results);
        return new DoubleColumn(results);
    }

    static void widenFloats(float[] values, int rowCount, double[] results) {
        for (int row = 0; row < rowCount; row++) {
            results[row] = values[row];
        }
    }

    private static ColumnVector copyInts(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        IntColumn column = (IntColumn) arguments[0];
        int[] results = output.getInts(rowCount);
        System.arraycopy(column.values(), 0, results, 0, rowCount);
        return new IntColumn(results, column.nulls());
    }

    private static ColumnVector copyLongs(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn column = (LongColumn) arguments[0];
        long[] results = output.getLongs(rowCount);
        System.arraycopy(column.values(), 0, results, 0, rowCount);
        return new LongColumn(results, column.nulls());
    }

    private static ColumnVector convertBooleansToLongs(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        BooleanColumn column = (BooleanColumn) arguments[0];
        long[] results = output.getLongs(rowCount);
        for (int first = 0; first < rowCount; first += Long.SIZE) {
            long word = column.values()[first >>> 6];
            int count = Math.min(Long.SIZE, rowCount - first);
            for (int bit = 0; bit < count; bit++) {
                results[first + bit] = word >>> bit & 1;
            }
        }
        return new LongColumn(
                results, column.nulls() == null ? null : column.nulls().clone());
    }

    private static ColumnVector convertLongsToFloats(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn column = (LongColumn) arguments[0];
        float[] results = output.getFloats(rowCount);
        for (int row = 0; row < rowCount; row++) {
            results[row] = column.isNull(row) ? Float.NaN : (float) column.values()[row];
        }
        return new FloatColumn(results);
    }

    static ColumnVector convertIntsToLongs(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        IntColumn column = (IntColumn) arguments[0];
        int[] values = column.values();
        long[] results = output.getLongs(rowCount);
        for (int row = 0; row < rowCount; row++) {
            results[row] = values[row];
        }
        return new LongColumn(results, column.nulls());
    }

    private static ColumnVector convertIntegersToDoubles(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] results = output.getDoubles(rowCount);
        long[] nulls;
        if (arguments[0] instanceof IntColumn column) {
            int[] values = column.values();
            for (int row = 0; row < rowCount; row++) {
                results[row] = values[row];
            }
            nulls = column.nulls();
        } else {
            long[] values = ((LongColumn) arguments[0]).values();
            for (int row = 0; row < rowCount; row++) {
                results[row] = (double) values[row];
            }
            nulls = ((LongColumn) arguments[0]).nulls();
        }
        for (int row = 0; nulls != null && row < rowCount; row++) {
            if (arguments[0].isNull(row)) {
                results[row] = Double.NaN;
            }
        }
        return new DoubleColumn(results);
    }

    private static ColumnVector convertDoublesToFloats(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] values = ((DoubleColumn) arguments[0]).values();
        float[] results = output.getFloats(rowCount);
        for (int row = 0; row < rowCount; row++) {
            results[row] = (float) values[row];
            if (Float.isInfinite(results[row]) && Double.isFinite(values[row])) {
                throw createError(values[row], DataType.REAL);
            }
        }
        return new FloatColumn(results);
    }

    private static ColumnVector convertDoublesToLongs(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] values = ((DoubleColumn) arguments[0]).values();
        long[] results = output.getLongs(rowCount);
        if (RoundingKernels.convertSmallValues(values, rowCount, results)) {
            return new LongColumn(results, Nulls.findNaNs(values, rowCount));
        }
        long[] nulls = null;
        for (int row = 0; row < rowCount; row++) {
            double value = values[row];
            if (value >= -0x1p63 && value < 0x1p63) {
                results[row] = (long) Math.rint(value);
            } else if (Double.isNaN(value)) {
                results[row] = 0;
                nulls = Nulls.setRow(nulls, row, rowCount);
            } else {
                throw createError(value, DataType.BIGINT);
            }
        }
        return new LongColumn(results, nulls);
    }

    private static ColumnVector convertLongsToInts(
            ColumnVector[] arguments, int rowCount, VectorBuffer output, DataType target) {
        LongColumn column = (LongColumn) arguments[0];
        long[] values = column.values();
        int[] results = output.getInts(rowCount);
        long limit = target == DataType.SMALLINT ? Short.MAX_VALUE : Integer.MAX_VALUE;
        long[] validRows = output.getBitmap(rowCount);
        BitmapKernels.testRange(values, ~limit, 2 * limit + 1, rowCount, validRows);
        for (int word = 0; word < Bitmaps.getWordCount(rowCount); word++) {
            long invalid = ~(validRows[word] | (column.nulls() == null ? 0 : column.nulls()[word]));
            int row = (word << 6) + Long.numberOfTrailingZeros(invalid);
            if (invalid != 0 && row < rowCount) {
                throw createError(values[row], target);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            results[row] = (int) values[row];
        }
        return new IntColumn(results, column.nulls());
    }
}
