package org.skyshard.tap.format;

import static org.skyshard.tap.format.BinaryValues.BLOCK_ROW_COUNT;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.ResultStatus;
import org.skyshard.coordinator.protocol.OutputColumn;

/** Writes a FITS binary table. It reads the result twice, because the header holds text widths and NULL values. Arrays need a third pass, for the heap after the rows. */
final class FitsEncoder implements ResultEncoder {
    private static final int MAX_COLUMN_COUNT = 999;

    /** Text is padded to its column's longest value, so a batch can be far larger in FITS than in memory. */
    private static final int MAX_ROW_BYTES = 32 << 10;

    private final OutputBuffer output;
    private final List<DataType> types;
    private final OutputColumn[] columns;
    private final int rowBytes;
    private final long dataBytes;
    private final int[] arrayColumns;
    private final long heapBytes;
    private long heapOffset;

    FitsEncoder(QueryResult result, List<OutputColumn> knownColumns, OutputBuffer output) {
        this.output = output;
        columns = (knownColumns.isEmpty() ? measureColumns(result) : knownColumns).toArray(OutputColumn[]::new);
        types = OutputTypes.parseTypes(List.of(columns));
        rowBytes = Arrays.stream(columns).mapToInt(OutputColumn::getWidth).sum();
        arrayColumns = IntStream.range(0, columns.length)
                .filter(column -> BinaryValues.isBinaryArray(types.get(column)))
                .toArray();
        heapBytes = Arrays.stream(columns).mapToLong(OutputColumn::getHeapBytes).sum();
        dataBytes = result.getRowCount() * rowBytes + heapBytes;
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
                .addValue("PCOUNT", heapBytes)
                .addValue("GCOUNT", 1)
                .addValue("TFIELDS", columns.length)
                .addString("EXTNAME", "result")
                .addString("RELEASE", result.getRelease())
                .addString("QSTATUS", ResultStatus.formatStatus(result));
        if (result.getCompletedFraction().isPresent()) {
            header.addValue("FRACTION", ResultStatus.formatCompletedFraction(result));
        }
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
        return new BufferedSegmentEncoder(this::encodeBatch, segment -> {
            assignHeapOffsets(segment);
            output.moveFrom(segment);
        });
    }

    @Override
    public SegmentEncoder createSegmentEncoder(int passIndex) {
        return passIndex == 0 ? createSegmentEncoder() : new BufferedSegmentEncoder(this::encodeHeap, output::moveFrom);
    }

    @Override
    public int getPaddedRowBytes() {
        return rowBytes;
    }

    @Override
    public int getPassCount() {
        return heapBytes > 0 ? 2 : 1;
    }

    @Override
    public ByteString getPendingBytes() {
        return heapBytes > 0 ? ByteString.copyFrom(Longs.toByteArray(heapOffset)) : ByteString.EMPTY;
    }

    @Override
    public void resumeEncoding(ByteString pendingBytes) {
        heapOffset = heapBytes > 0 ? Longs.fromByteArray(pendingBytes.toByteArray()) : 0;
    }

    /** Completes the array descriptors of a segment, which have only their element counts. */
    private void assignHeapOffsets(OutputBuffer segment) {
        ByteBuffer rows = ByteBuffer.wrap(segment.getArray());
        for (int position = 0; arrayColumns.length > 0 && position < segment.getSize(); ) {
            for (OutputColumn column : columns) {
                if (column.getElementWidth() > 0) {
                    rows.putLong(position + Long.BYTES, heapOffset);
                    heapOffset += rows.getLong(position) * column.getElementWidth();
                }
                position += column.getWidth();
            }
        }
    }

    private void encodeHeap(Batch batch, OutputBuffer segment) {
        List<ArrayView> arrays = Arrays.stream(arrayColumns)
                .mapToObj(column -> new ArrayView(types.get(column)))
                .toList();
        for (int row = 0; row < batch.rowCount(); row++) {
            for (int index = 0; index < arrayColumns.length; index++) {
                int column = arrayColumns[index];
                ArrayView array = arrays.get(index);
                array.selectRow(batch.getColumn(column), row);
                int width = columns[column].getElementWidth();
                int offset = segment.extendBy(array.getElementCount() * width);
                BinaryValues.putElements(
                        array, types.get(column), width, columns[column].getNullValue(), segment.getArray(), offset);
            }
        }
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
                if (BinaryValues.isBinaryArray(types.get(column))) {
                    ArrayView array = new ArrayView(types.get(column));
                    for (int index = 0; index < rowCount; index++) {
                        array.selectRow(vectors[column], firstRow + index);
                        BinaryValues.putInteger(
                                array.getElementCount(), Long.BYTES, segment.getArray(), positions[index] + offset);
                    }
                } else if (vectors[column] instanceof BytesColumn strings) {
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
