package org.skyshard.tap.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayText;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.OutputColumn;
import org.skyshard.tap.format.ResultEncoder.SegmentEncoder;

/** Writes a VOTable in the TABLEDATA serialization, where an empty cell is NULL. */
final class TableDataEncoder implements ResultEncoder {
    private static final byte[] ROW_START = "<TR><TD>".getBytes(US_ASCII);
    private static final byte[] CELL_SEPARATOR = "</TD><TD>".getBytes(US_ASCII);
    private static final byte[] ROW_END = "</TD></TR>\n".getBytes(US_ASCII);

    private final OutputBuffer output;
    private final VoTableColumns outputColumns;
    private final boolean overflow;

    TableDataEncoder(QueryResult result, List<OutputColumn> knownColumns, OutputBuffer output) {
        this.output = output;
        outputColumns = VoTableColumns.resolveColumns(result, knownColumns);
        overflow = result.isOverflow();
        output.appendText(VoTableDocument.formatHeader(result, outputColumns) + "<TABLEDATA>\n");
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
        ValueText[] values = new ValueText[batch.columns().size()];
        List<DataType> types = outputColumns.types();
        Arrays.setAll(
                values,
                index -> BinaryValues.isBinaryArray(types.get(index))
                        ? createArrayText(batch.getColumn(index), index, segment)
                        : createText(batch.getColumn(index), types.get(index), segment));
        for (int row = 0; row < batch.rowCount(); row++) {
            for (int index = 0; index < values.length; index++) {
                segment.write(index == 0 ? ROW_START : CELL_SEPARATOR);
                values[index].appendValue(row);
            }
            segment.write(ROW_END);
        }
    }

    private static ValueText createText(ColumnVector vector, DataType type, OutputBuffer segment) {
        if (!type.isArray()) {
            return ValueText.create(
                    vector, type, segment, (data, start, end) -> appendString(data, start, end, segment));
        }
        return ValueText.createForArrays(vector, type, array -> {
            for (int index = 0; index < ArrayText.countPieces(array); index++) {
                byte[] piece = ArrayText.formatPiece(array, type, index).getBytes(UTF_8);
                appendString(piece, 0, piece.length, segment);
            }
        });
    }

    private ValueText createArrayText(ColumnVector arrays, int column, OutputBuffer segment) {
        DataType type = outputColumns.types().get(column);
        String nullText = FitsColumn.isIntegerArray(type)
                ? Long.toString(outputColumns.describeColumn(column).getNullValue())
                : type == DataType.BOOLEAN_ARRAY ? "?" : "NaN";
        ArrayView array = new ArrayView(type);
        return row -> {
            array.selectRow(arrays, row);
            ColumnVector elements = array.toVector();
            ValueText text = ValueText.create(elements, type.getElementType(), segment, (_, _, _) -> {});
            for (int index = 0; index < array.getElementCount(); index++) {
                if (index > 0) {
                    segment.write(' ');
                }
                if (elements.isNull(index)) {
                    segment.appendText(nullText);
                } else {
                    text.appendValue(index);
                }
            }
        };
    }

    @Override
    public ByteString encodeTrailer() {
        return ByteString.copyFromUtf8("</TABLEDATA>\n" + VoTableDocument.formatTrailer(overflow));
    }

    @Override
    public List<OutputColumn> describeColumns() {
        return outputColumns.describeColumns();
    }

    @Override
    public void encodeFailure(String message) {
        output.appendText("</TABLEDATA>\n" + VoTableDocument.formatFailureTrailer(message));
    }

    private static void appendString(byte[] data, int start, int end, OutputBuffer segment) {
        for (int index = start; index < end; index++) {
            byte value = data[index];
            if (value < ' ' || value == '<' || value == '>' || value == '&') {
                segment.appendText(XmlText.escapeText(new String(data, start, end - start, UTF_8)));
                return;
            }
        }
        segment.write(data, start, end - start);
    }
}
