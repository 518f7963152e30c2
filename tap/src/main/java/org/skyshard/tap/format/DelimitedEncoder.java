package org.skyshard.tap.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.reader.column.TextValues;

/**
 * Writes CSV or TSV with a header line and the quoting of RFC 4180. NULL is an empty field, and '' is {@code ""}.
 * TAP forbids tabs and line breaks in a TSV value, so a quoted TSV value has backslash escapes.
 */
final class DelimitedEncoder implements ResultEncoder {
    private final List<ColumnSchema> columns;
    private final char delimiter;
    private final OutputBuffer output;

    DelimitedEncoder(List<ColumnSchema> columns, char delimiter, OutputBuffer output) {
        this.columns = columns;
        this.delimiter = delimiter;
        this.output = output;
        for (int index = 0; index < columns.size(); index++) {
            byte[] name = columns.get(index).name().getBytes(UTF_8);
            appendString(name, 0, name.length, output);
            output.write(index + 1 < columns.size() ? delimiter : '\n');
        }
    }

    @Override
    public SegmentEncoder createSegmentEncoder() {
        return new BufferedSegmentEncoder(this::encodeBatch, output::moveFrom);
    }

    @Override
    public SegmentEncoder createStreamingEncoder(BackgroundWriter.Write drainAction) {
        return new StreamingSegmentEncoder(this::encodeBatch, output, drainAction);
    }

    private void encodeBatch(Batch batch, OutputBuffer segment) {
        ValueText[] values = new ValueText[columns.size()];
        Arrays.setAll(
                values,
                index -> createText(batch.getColumn(index), columns.get(index).type(), segment));
        for (int row = 0; row < batch.rowCount(); row++) {
            long rowStart = segment.getAppendedBytes();
            values[0].appendValue(row);
            for (int index = 1; index < values.length; index++) {
                segment.write(delimiter);
                values[index].appendValue(row);
            }
            if (segment.getAppendedBytes() == rowStart) {
                // pandas and astropy skip blank lines, which would lose the row.
                segment.appendText("\"\"");
            }
            segment.write('\n');
        }
    }

    private ValueText createText(ColumnVector vector, DataType type, OutputBuffer segment) {
        return type.isArray()
                ? ValueText.createForArrays(vector, type, array -> appendArray(array, type, segment))
                : ValueText.create(
                        vector, type, segment, (data, start, end) -> appendString(data, start, end, segment));
    }

    private void appendArray(ArrayView array, DataType type, OutputBuffer target) {
        int pieceCount = ArrayText.countPieces(array);
        IntFunction<byte[]> formatPiece =
                index -> ArrayText.formatPiece(array, type, index).getBytes(UTF_8);
        if (pieceCount == 1) {
            byte[] text = formatPiece.apply(0);
            appendString(text, 0, text.length, target);
            return;
        }
        // The text starts and ends with a bracket and has a comma, and only strings can have other special characters.
        boolean quoted = delimiter == ','
                || (type.getElementType() == DataType.VARCHAR
                        && IntStream.range(0, pieceCount)
                                .mapToObj(formatPiece)
                                .anyMatch(piece -> hasSpecialCharacter(piece, 0, piece.length)));
        String quote = quoted ? "\"" : "";
        target.appendText(quote);
        for (int index = 0; index < pieceCount; index++) {
            byte[] piece = formatPiece.apply(index);
            if (quoted) {
                appendEscaped(piece, 0, piece.length, target);
            } else {
                target.write(piece);
            }
        }
        target.appendText(quote);
    }

    private boolean hasSpecialCharacter(byte[] data, int start, int end) {
        for (int index = start; index < end; index++) {
            byte value = data[index];
            if (value == delimiter || value == '"' || (value >= 0 && value < ' ')) {
                return true;
            }
        }
        return false;
    }

    private void appendString(byte[] data, int start, int end, OutputBuffer target) {
        boolean quoted = start == end || data[start] == ' ' || data[end - 1] == ' ' || isReserved(data, start, end);
        quoted = quoted || hasSpecialCharacter(data, start, end) || isCommaNumber(data, start, end);
        if (!quoted) {
            target.write(data, start, end - start);
            return;
        }
        target.write('"');
        appendEscaped(data, start, end, target);
        target.write('"');
    }

    private void appendEscaped(byte[] data, int start, int end, OutputBuffer target) {
        for (int index = start; index < end; index++) {
            int escapeIndex = delimiter == '\t' ? "\t\n\r\\".indexOf(data[index]) : -1;
            if (escapeIndex >= 0) {
                target.write('\\');
                target.write("tnr\\".charAt(escapeIndex));
            } else if (data[index] == '"') {
                target.appendText("\"\"");
            } else {
                target.write(data[index]);
            }
        }
    }

    /** Returns whether the unquoted string would be read back as a comment or as NULL. */
    private static boolean isReserved(byte[] data, int start, int end) {
        return data[start] == '#' || TextValues.isNullText(data, start, end);
    }

    /** Returns whether the string, such as the list 1,2, would be read back as a number with a decimal comma. */
    private static boolean isCommaNumber(byte[] data, int start, int end) {
        int commaCount = 0;
        for (int index = start; index < end; index++) {
            if (data[index] == ',') {
                commaCount++;
            } else if (data[index] < '0' || data[index] > '9') {
                return false;
            }
        }
        return commaCount == 1;
    }
}
