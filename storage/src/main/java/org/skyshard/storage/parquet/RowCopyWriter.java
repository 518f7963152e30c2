package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.directory.DirectoryBlock;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/**
 * Writes the row-major copy of a table, which {@link RowCopy} reads. A <em>record</em> is a row's masked CRC-32C, a bitmap of its
 * NULL columns, and its other values. Each page's records are followed by their offsets and the digests of their groups. For one thread.
 */
final class RowCopyWriter {
    /** The records that are transposed together, and stay in the processor's cache. */
    private static final int GROUP_ROW_COUNT = PageDirectory.DIGEST_ROW_COUNT;

    private final CountingOutputStream output;
    private final int[] widths;
    private final List<DirectoryBlock> indexBlocks = new ArrayList<>();
    private final ByteSink records = new ByteSink();
    private final ByteSink offsets = new ByteSink();
    private final ByteSink digests = new ByteSink();
    private final int[] starts = new int[GROUP_ROW_COUNT + 1];
    private final int[] positions = new int[GROUP_ROW_COUNT];

    RowCopyWriter(CountingOutputStream output, List<DataType> types) {
        this.output = output;
        widths = types.stream().mapToInt(RowCopyWriter::getWidth).toArray();
    }

    /** Returns the bytes of a value in a record; for a string, those of the length that precedes it. */
    static int getWidth(DataType type) {
        return type.isBytes() ? Integer.BYTES : type == DataType.SMALLINT ? Short.BYTES : ParquetTypes.getWidth(type);
    }

    static int getHeaderBytes(int columnCount) {
        return Integer.BYTES + Math.ceilDiv(columnCount, Byte.SIZE);
    }

    List<DirectoryBlock> getIndexBlocks() {
        return indexBlocks;
    }

    /** Writes rows that start a page. */
    void writeRows(Batch rows, int pageRowCount) throws IOException {
        for (int pageRow = 0; pageRow < rows.rowCount(); pageRow += pageRowCount) {
            int endRow = Math.min(rows.rowCount(), pageRow + pageRowCount);
            long pageOffset = output.getCount();
            offsets.reset();
            digests.reset();
            offsets.writeInt(0);
            for (int firstRow = pageRow; firstRow < endRow; firstRow += GROUP_ROW_COUNT) {
                int count = Math.min(GROUP_ROW_COUNT, endRow - firstRow);
                encodeRecords(rows, firstRow, count);
                digests.writeInt(addChecksums(firstRow - pageRow, count));
                for (int index = 0; index < count; index++) {
                    output.write(records.getArray(), starts[index], positions[index] - starts[index]);
                    offsets.writeInt(Math.toIntExact(output.getCount() - pageOffset));
                }
            }
            digests.writeTo(offsets);
            indexBlocks.add(DirectoryBlock.writeBlock(offsets, output));
        }
    }

    /** Completes the encoded records, which start at {@code firstRow} of their page, and returns their digest. */
    private int addChecksums(int firstRow, int count) {
        byte[] bytes = records.getArray();
        int[] checksums = new int[count];
        int digest = 0;
        for (int index = 0; index < count; index++) {
            int start = starts[index] + Integer.BYTES;
            checksums[index] = Checksums.computeCrc32c(bytes, start, positions[index] - start);
            digest = PageDirectory.computeChecksumMask(digest, checksums[index]);
        }
        for (int index = 0; index < count; index++) {
            LittleEndian.putInt(
                    bytes,
                    starts[index],
                    checksums[index] ^ PageDirectory.computeChecksumMask(digest, firstRow + index));
        }
        return digest;
    }

    /** Gives each record the space that it would need without NULLs, and a word of padding. */
    private void encodeRecords(Batch rows, int firstRow, int count) {
        int headerBytes = getHeaderBytes(widths.length);
        Arrays.fill(starts, 1, count + 1, headerBytes + Arrays.stream(widths).sum() + Long.BYTES);
        for (int column = 0; column < widths.length; column++) {
            if (rows.getColumn(column) instanceof BytesColumn strings) {
                for (int index = 0; index < count; index++) {
                    int code = strings.codes()[firstRow + index];
                    starts[index + 1] += code == BytesColumn.NULL_CODE
                            ? 0
                            : strings.dictionary().getLength(code);
                }
            }
        }
        records.reset();
        for (int index = 0; index < count; index++) {
            records.allocate(starts[index + 1]);
            starts[index + 1] = records.size();
            positions[index] = starts[index] + headerBytes;
            Arrays.fill(records.getArray(), starts[index], positions[index], (byte) 0);
        }
        for (int column = 0; column < widths.length; column++) {
            encodeColumn(rows.getColumn(column), column, firstRow, count);
        }
    }

    private void encodeColumn(ColumnVector vector, int column, int firstRow, int count) {
        byte[] bytes = records.getArray();
        float[] floats = vector instanceof FloatColumn(float[] values) ? values : null;
        for (int index = 0; index < count; index++) {
            int row = firstRow + index;
            // Wide tables are mostly REAL columns, which avoid the dispatch on the type.
            if (floats != null && !Float.isNaN(floats[row])) {
                LittleEndian.putInt(bytes, positions[index], Float.floatToRawIntBits(floats[row]));
                positions[index] += Float.BYTES;
            } else if (vector.isNull(row)) {
                bytes[starts[index] + Integer.BYTES + column / Byte.SIZE] |= (byte) (1 << column % Byte.SIZE);
            } else {
                positions[index] += widths[column] + encodeValue(vector, row, bytes, positions[index]);
            }
        }
    }

    /** May write up to 7 bytes too many. Returns a string's length, and otherwise 0. */
    private static int encodeValue(ColumnVector vector, int row, byte[] bytes, int position) {
        switch (vector) {
            case DoubleColumn column ->
                LittleEndian.putLong(bytes, position, Double.doubleToRawLongBits(column.values()[row]));
            case FloatColumn column ->
                LittleEndian.putInt(bytes, position, Float.floatToRawIntBits(column.values()[row]));
            case IntColumn column -> LittleEndian.putInt(bytes, position, column.values()[row]);
            case LongColumn column -> LittleEndian.putLong(bytes, position, column.values()[row]);
            case BooleanColumn column -> bytes[position] = (byte) (column.isTrue(row) ? 1 : 0);
            case DecimalColumn column -> {
                LittleEndian.putLong(bytes, position, column.low()[row]);
                LittleEndian.putLong(bytes, position + Long.BYTES, column.high()[row]);
            }
            case BytesColumn(int[] codes, BytesDictionary dictionary) -> {
                int length = dictionary.getLength(codes[row]);
                LittleEndian.putInt(bytes, position, length);
                System.arraycopy(
                        dictionary.data(), dictionary.offsets()[codes[row]], bytes, position + Integer.BYTES, length);
                return length;
            }
        }
        return 0;
    }
}
