package org.skyshard.tap.format;

import static org.skyshard.tap.format.BinaryValues.BLOCK_ROW_COUNT;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.OutputColumn;

/** Writes a FITS binary table. It reads the result twice, because the header holds text widths and NULL values. */
final class FitsEncoder implements ResultEncoder {
    private static final int MAX_COLUMN_COUNT = 999;

    /** Text is padded to its column's longest value, so a batch can be far larger in FITS than in memory. */
    private static final int MAX_ROW_BYTES = 32 << 10;

    private final OutputBuffer output;
    private final List<DataType> types;
    private final OutputColumn[] columns;
    private final int rowBytes;
    private final long dataBytes;

    FitsEncoder(QueryResult result, List<OutputColumn> knownColumns, OutputBuffer output) {
        this.output = output;
        columns = (knownColumns.isEmpty() ? measureColumns(result) : knownColumns).toArray(OutputColumn[]::new);
        types = OutputTypes.parseTypes(List.of(columns));
        rowBytes = Arrays.stream(columns).mapToInt(OutputColumn::getWidth).sum();
        dataBytes = result.getRowCount() * rowBytes;
        if (columns.length > MAX_COLUMN_COUNT || rowBytes > MAX_ROW_BYTES) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a row has " + columns.length + " columns and " + rowBytes + " bytes; the limits for FITS are "
                            + MAX_COLUMN_COUNT + " and " + MAX_ROW_BYTES + ", so use another format");
        }
        output.appendText(new FitsHeader()
                .addValue("SIMPLE", "T")
                .addValue("BITPIX", 8)
                .addValue("NAXIS", 0)
                .addValue("EXTEND", "T")
                .formatBlocks());
        output.appendText(createTableHeader(result).formatBlocks());
    }

    private static List<OutputColumn> measureColumns(QueryResult result) {
        List<DataType> types = OutputTypes.resolveDecimals(result);
        FitsColumn[] columns = new FitsColumn[types.size()];
        Arrays.setAll(
                columns, index -> new FitsColumn(result.getColumns().get(index).name(), types.get(index)));
        OutputTypes.forEachBatch(result, batch -> {
            for (int index = 0; index < columns.length; index++) {
                columns[index].addValues(
                        OutputTypes.convertVector(batch.getColumn(index), types.get(index), batch.rowCount()),
                        batch.rowCount());
            }
        });
        return Arrays.stream(columns).map(FitsColumn::describeColumn).toList();
    }

    private FitsHeader createTableHeader(QueryResult result) {
        FitsHeader header = new FitsHeader()
                .addString("XTENSION", "BINTABLE")
                .addValue("BITPIX", 8)
                .addValue("NAXIS", 2)
                .addValue("NAXIS1", rowBytes)
                .addValue("NAXIS2", result.getRowCount())
                .addValue("PCOUNT", 0)
                .addValue("GCOUNT", 1)
                .addValue("TFIELDS", columns.length)
                .addString("EXTNAME", "result")
                .addString("RELEASE", result.getRelease())
                .addString("QSTATUS", result.isOverflow() ? "OVERFLOW" : "OK");
        Set<String> names = new HashSet<>();
        ResultFrames frames = new ResultFrames(result.getColumns());
        for (int index = 0; index < columns.length; index++) {
            int number = index + 1;
            ColumnSchema column = result.getColumns().get(index);
            String name = FitsHeader.restrictText(column.name(), FitsHeader.MAX_STRING_LENGTH);
            for (int suffix = number; !names.add(name); suffix++) {
                name = FitsHeader.restrictText(column.name(), FitsHeader.MAX_STRING_LENGTH - 5) + "_" + suffix;
            }
            header.addString("TTYPE" + number, name)
                    .addString("TFORM" + number, columns[index].getForm())
                    .addString("TUNIT" + number, column.unit())
                    .addString("TUCD" + number, column.ucd())
                    .addString("TCOMM" + number, column.description());
            frames.addKeywords(header, column, number);
            if (columns[index].hasNullValue()) {
                header.addValue("TNULL" + number, columns[index].getNullValue());
            }
        }
        return header;
    }

    @Override
    public SegmentEncoder createSegmentEncoder() {
        return new BufferedSegmentEncoder(this::encodeBatch, output::moveFrom);
    }

    private void encodeBatch(Batch batch, OutputBuffer segment) {
        int[] positions = new int[Math.min(BLOCK_ROW_COUNT, batch.rowCount())];
        ColumnVector[] vectors = new ColumnVector[columns.length];
        Arrays.setAll(
                vectors,
                index -> OutputTypes.convertVector(batch.getColumn(index), types.get(index), batch.rowCount()));
        for (int firstRow = 0; firstRow < batch.rowCount(); firstRow += BLOCK_ROW_COUNT) {
            int rowCount = Math.min(BLOCK_ROW_COUNT, batch.rowCount() - firstRow);
            int start = segment.extendBy(rowCount * rowBytes);
            Arrays.setAll(positions, index -> start + index * rowBytes);
            int offset = 0;
            for (int column = 0; column < columns.length; column++) {
                int width = columns[column].getWidth();
                if (vectors[column] instanceof BytesColumn strings) {
                    for (int index = 0; index < rowCount; index++) {
                        putString(strings, firstRow + index, segment.getArray(), positions[index] + offset, width);
                    }
                } else {
                    long nullValue = columns[column].getNullValue();
                    BinaryValues.putColumn(
                            vectors[column],
                            width,
                            nullValue,
                            firstRow,
                            rowCount,
                            segment.getArray(),
                            positions,
                            offset);
                }
                offset += width;
            }
        }
    }

    private static void putString(BytesColumn strings, int row, byte[] target, int position, int width) {
        int length = 0;
        if (!strings.isNull(row)) {
            BytesDictionary dictionary = strings.dictionary();
            int code = strings.codes()[row];
            length = dictionary.getLength(code);
            System.arraycopy(dictionary.data(), dictionary.offsets()[code], target, position, length);
        }
        Arrays.fill(target, position + length, position + width, (byte) 0);
    }

    @Override
    public ByteString encodeTrailer() {
        return ByteString.copyFrom(new byte[Math.floorMod(-dataBytes, FitsHeader.BLOCK_BYTES)]);
    }

    @Override
    public List<OutputColumn> describeColumns() {
        return List.of(columns);
    }
}
