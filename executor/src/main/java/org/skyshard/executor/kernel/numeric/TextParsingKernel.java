package org.skyshard.executor.kernel.numeric;

import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.DecimalText;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.VectorBuffer;

/**
 * CAST of VARCHAR to an integer of up to 64 bits, to REAL, DOUBLE or TIMESTAMP. It reads the usual spellings from the UTF-8 bytes.
 *
 * @param conversion converts any text, or throws
 */
record TextParsingKernel(DataType target, Function<String, @Nullable Object> conversion) implements Kernel {
    /** The digits of the largest BIGINT, which do not overflow 64 unsigned bits. */
    private static final int MAXIMUM_DIGIT_COUNT = 19;

    static boolean supportsType(DataType target) {
        return switch (target) {
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, TIMESTAMP -> true;
            default -> false;
        };
    }

    @Override
    public ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        BytesColumn texts = (BytesColumn) arguments[0];
        byte[] data = texts.dictionary().data();
        int[] offsets = texts.dictionary().offsets();
        ColumnBuilder results = ColumnBuilder.create(target);
        results.reserve(rowCount);
        for (int row = 0; row < rowCount; row++) {
            int code = texts.codes()[row];
            if (code == BytesColumn.NULL_CODE) {
                results.appendNull();
            } else if (!tryAppendValue(data, offsets[code], offsets[code + 1], results)) {
                int length = offsets[code + 1] - offsets[code];
                Preemption.countSteps(length);
                results.appendObject(conversion.apply(new String(data, offsets[code], length, StandardCharsets.UTF_8)));
            }
        }
        return results.build();
    }

    private boolean tryAppendValue(byte[] data, int start, int end, ColumnBuilder results) {
        return switch (target) {
            case REAL -> tryAppendFloating(DecimalText.parsePlainFloat(data, start, end), results);
            case DOUBLE -> tryAppendFloating(DecimalText.parsePlainDouble(data, start, end), results);
            case TIMESTAMP -> tryAppendTimestamp(PlainTimestamps.parseTimestamp(data, start, end), results);
            case SMALLINT -> tryAppendInteger(data, start, end, Short.MAX_VALUE, results);
            case INTEGER -> tryAppendInteger(data, start, end, Integer.MAX_VALUE, results);
            default -> tryAppendInteger(data, start, end, Long.MAX_VALUE, results);
        };
    }

    /** The conversion decides the sign of zero, and whether an infinity is an overflow. */
    private static boolean tryAppendFloating(double value, ColumnBuilder results) {
        boolean isUsual = value != 0 && Double.isFinite(value);
        if (isUsual) {
            results.appendDouble(value);
        }
        return isUsual;
    }

    private static boolean tryAppendTimestamp(long microseconds, ColumnBuilder results) {
        if (microseconds != PlainTimestamps.INVALID) {
            results.appendLong(microseconds);
        }
        return microseconds != PlainTimestamps.INVALID;
    }

    private static boolean tryAppendInteger(byte[] data, int start, int end, long maximum, ColumnBuilder results) {
        boolean isNegative = start < end && data[start] == '-';
        int firstDigit = isNegative ? start + 1 : start;
        if (firstDigit == end || end - firstDigit > MAXIMUM_DIGIT_COUNT) {
            return false;
        }
        long magnitude = 0;
        for (int offset = firstDigit; offset < end; offset++) {
            int digit = data[offset] - '0';
            if (digit < 0 || digit > 9) {
                return false;
            }
            magnitude = 10 * magnitude + digit;
        }
        if (Long.compareUnsigned(magnitude, maximum) > 0) {
            return false;
        }
        results.appendLong(isNegative ? -magnitude : magnitude);
        return true;
    }
}
