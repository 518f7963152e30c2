package org.skyshard.executor.kernel.text;

import java.util.Arrays;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.Function;

/** Functions of VARCHAR values, on their UTF-8 bytes. Lengths and positions count code points. */
public final class StringKernels {
    private StringKernels() {}

    @FunctionalInterface
    private interface RowWriter {
        /** Appends the result for the row's first argument, or returns false for NULL. */
        boolean writeRow(Utf8Text text, int row, TextBuilder builder);
    }

    public static Operation create(Function function, int argumentCount) {
        return switch (function) {
            case CONCAT -> createText(StringKernels::concatenateTexts);
            case LOWER, UPPER ->
                createText((arguments, rowCount, output) ->
                        convertCase(arguments[0], rowCount, function == Function.UPPER, output));
            case SUBSTRING -> createText(StringKernels::extractSubstrings);
            case TRIM, LEFT_TRIM, RIGHT_TRIM ->
                createText((arguments, rowCount, output) -> trimTexts(function, arguments, rowCount, output));
            case REPLACE -> createText(StringKernels::replaceSubstrings);
            case CHAR_LENGTH, POSITION ->
                new Operation(StringKernels::measureTexts, DataType.BIGINT, Operation.CALL_NANOS);
            case LIKE, ILIKE ->
                new Operation(
                        new LikeKernel(function == Function.ILIKE),
                        DataType.BOOLEAN,
                        Operation.CALL_NANOS,
                        argumentCount > 2);
            default -> throw new IllegalArgumentException("function " + function + " does not take VARCHAR arguments");
        };
    }

    static ColumnVector convertCase(ColumnVector texts, int rowCount, boolean toUpper, VectorBuffer output) {
        TextBuilder result = writeRows(texts, rowCount, output, (text, _, builder) -> {
            if (text.isAscii()) {
                builder.appendBytes(text.data, text.start, text.end);
            } else {
                appendConvertedText(text, toUpper, builder);
            }
            return true;
        });
        result.invertLetterCase(toUpper ? 'a' : 'A');
        return result.buildColumn();
    }

    /** Leaves the ASCII letters unchanged. */
    private static void appendConvertedText(Utf8Text text, boolean toUpper, TextBuilder builder) {
        String value = text.toString();
        StringBuilder converted = new StringBuilder(value.length());
        for (int index = 0; index < value.length(); ) {
            int codePoint = value.codePointAt(index);
            converted.appendCodePoint(
                    codePoint < 0x80
                            ? codePoint
                            : toUpper ? Character.toUpperCase(codePoint) : Character.toLowerCase(codePoint));
            index += Character.charCount(codePoint);
        }
        builder.appendString(converted.toString());
    }

    private static Operation createText(Kernel kernel) {
        return new Operation(kernel, DataType.VARCHAR, Operation.CALL_NANOS);
    }

    private static ColumnVector transformRows(ColumnVector texts, int rowCount, VectorBuffer output, RowWriter writer) {
        return writeRows(texts, rowCount, output, writer).buildColumn();
    }

    private static TextBuilder writeRows(ColumnVector texts, int rowCount, VectorBuffer output, RowWriter writer) {
        TextBuilder builder = new TextBuilder(rowCount, output);
        Utf8Text text = new Utf8Text();
        for (int row = 0; row < rowCount; row++) {
            if (text.readRow(texts, row) && writer.writeRow(text, row, builder)) {
                builder.finishRow();
            } else {
                builder.appendNullRow();
            }
        }
        return builder;
    }

    private static ColumnVector concatenateTexts(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        BytesColumn[] parts = Arrays.copyOf(arguments, arguments.length, BytesColumn[].class);
        TextBuilder builder = new TextBuilder(rowCount, output);
        for (int row = 0; row < rowCount; row++) {
            boolean hasNull = false;
            for (BytesColumn part : parts) {
                hasNull |= part.isNull(row);
            }
            if (hasNull) {
                builder.appendNullRow();
                continue;
            }
            for (BytesColumn part : parts) {
                int[] offsets = part.dictionary().offsets();
                int code = part.codes()[row];
                Utf8Text.countBytes(offsets[code + 1] - offsets[code]);
                builder.appendBytes(part.dictionary().data(), offsets[code], offsets[code + 1]);
            }
            builder.finishRow();
        }
        return builder.buildColumn();
    }

    /** A negative start counts from the end, and a negative length extends to the left. */
    private static ColumnVector extractSubstrings(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn starts = (LongColumn) arguments[1];
        LongColumn lengths = arguments.length > 2 ? (LongColumn) arguments[2] : null;
        return transformRows(arguments[0], rowCount, output, (text, row, builder) -> {
            if (starts.isNull(row) || (lengths != null && lengths.isNull(row))) {
                return false;
            }
            long start = Math.clamp(starts.values()[row], Integer.MIN_VALUE, Integer.MAX_VALUE);
            long anchor = start < 0 ? text.countCodePoints(text.end) + start : start - 1;
            long other = anchor
                    + Math.clamp(lengths == null ? Long.MAX_VALUE : lengths.values()[row], -(1L << 40), 1L << 40);
            long firstIndex = Math.max(0, Math.min(anchor, other));
            int offset = text.skipCodePoints(text.start, firstIndex);
            builder.appendBytes(text.data, offset, text.skipCodePoints(offset, Math.max(anchor, other) - firstIndex));
            return true;
        });
    }

    private static ColumnVector trimTexts(
            Function function, ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        Utf8Text characters = new Utf8Text();
        characters.data = new byte[] {' '};
        characters.end = 1;
        return transformRows(arguments[0], rowCount, output, (text, row, builder) -> {
            if (arguments.length > 1 && !characters.readRow(arguments[1], row)) {
                return false;
            }
            while (function != Function.RIGHT_TRIM
                    && text.start < text.end
                    && characters.findBytes(characters.start, text.data, text.start, text.skipCodePoints(text.start, 1))
                            >= 0) {
                text.start = text.skipCodePoints(text.start, 1);
            }
            while (function != Function.LEFT_TRIM
                    && text.start < text.end
                    && characters.findBytes(characters.start, text.data, text.findLastCodePoint(), text.end) >= 0) {
                text.end = text.findLastCodePoint();
            }
            builder.appendBytes(text.data, text.start, text.end);
            return true;
        });
    }

    private static ColumnVector replaceSubstrings(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        Utf8Text target = new Utf8Text();
        Utf8Text replacement = new Utf8Text();
        return transformRows(arguments[0], rowCount, output, (text, row, builder) -> {
            if (!target.readRow(arguments[1], row) || !replacement.readRow(arguments[2], row)) {
                return false;
            }
            while (target.start < target.end) {
                int match = text.findBytes(text.start, target.data, target.start, target.end);
                if (match < 0) {
                    break;
                }
                builder.appendBytes(text.data, text.start, match);
                builder.appendBytes(replacement.data, replacement.start, replacement.end);
                text.start = match + target.end - target.start;
            }
            builder.appendBytes(text.data, text.start, text.end);
            return true;
        });
    }

    /** Returns the length for (text), and the position for (substring, text). */
    private static ColumnVector measureTexts(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        long[] results = output.getLongs(rowCount);
        long[] nulls = null;
        Utf8Text text = new Utf8Text();
        Utf8Text target = new Utf8Text();
        for (int row = 0; row < rowCount; row++) {
            if (!target.readRow(arguments[0], row) || !text.readRow(arguments[arguments.length - 1], row)) {
                results[row] = 0;
                nulls = Nulls.setRow(nulls, row, rowCount);
            } else if (arguments.length == 1) {
                results[row] = text.countCodePoints(text.end);
            } else {
                int offset = text.findBytes(text.start, target.data, target.start, target.end);
                results[row] = offset < 0 ? 0 : text.countCodePoints(offset) + 1;
            }
        }
        return new LongColumn(results, nulls);
    }
}
