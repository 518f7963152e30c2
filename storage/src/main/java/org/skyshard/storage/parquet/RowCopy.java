package org.skyshard.storage.parquet;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.PageDirectory.Extent;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/**
 * The rows of a file, read from its row-major copy. The readers share the records of the range that was last requested,
 * so each record is read once if all columns request the same ranges in step.
 */
final class RowCopy implements TableData {
    /** Reading across a smaller gap costs less than another operation. */
    private static final int MAXIMUM_GAP_BYTES = 32 << 10;

    private final PageDirectory directory;
    private final int @Nullable [] fileRows;
    private final int[] widths;
    private int rangeFirstRow;
    private @Nullable RowRecord[] rangeRecords = new RowRecord[0];
    private int loadedCount;

    /** @param fileRows the rows of the file that form this table, or null for all */
    RowCopy(PageDirectory directory, int @Nullable [] fileRows) {
        this.fileRows = fileRows;
        this.directory = directory;
        widths = new int[directory.getColumnCount()];
        Arrays.setAll(
                widths,
                column -> directory.getType(column).isBytes() ? 0 : RowCopyWriter.getWidth(directory.getType(column)));
    }

    @Override
    public int getRowCount() {
        return fileRows == null ? directory.getRowCount() : fileRows.length;
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        return new RecordReader(columnIndex);
    }

    @Override
    public ColumnReader reopenColumn(int columnIndex, ColumnReader detachedReader) {
        RecordReader reader = new RecordReader(columnIndex);
        if (detachedReader instanceof RecordReader previous) {
            reader.floats = previous.floats;
        }
        return reader;
    }

    /** Returns the range's records, of which {@code rows[0, count)} are loaded, or all if {@code rows} is null. */
    private synchronized @Nullable RowRecord[] loadRecords(
            int firstRow, int rowCount, int @Nullable [] rows, int count) {
        if (firstRow != rangeFirstRow || rowCount != rangeRecords.length) {
            rangeFirstRow = Objects.checkFromIndexSize(firstRow, rowCount, getRowCount());
            rangeRecords = new RowRecord[rowCount];
            loadedCount = 0;
        }
        int first = -1;
        int last = -1;
        for (int index = 0; index < count && loadedCount < rowCount; index++) {
            int row = firstRow + (rows == null ? index : rows[index]);
            if (rangeRecords[row - firstRow] == null) {
                if (first >= 0 && !canJoinRead(last, row)) {
                    readRecords(first, last + 1);
                    first = -1;
                }
                first = first < 0 ? row : first;
                last = row;
            }
        }
        if (first >= 0) {
            readRecords(first, last + 1);
        }
        return rangeRecords;
    }

    private boolean canJoinRead(int lastRow, int row) {
        return fileRows == null
                && directory.findPage(lastRow) == directory.findPage(row)
                && (row == lastRow + 1
                        || directory.findRowExtent(lastRow + 1, row).length() <= MAXIMUM_GAP_BYTES);
    }

    private Extent findExtent(int firstRow, int endRow) {
        return fileRows == null
                ? directory.findRowExtent(firstRow, endRow)
                : directory.findRowExtent(fileRows[firstRow], fileRows[endRow - 1] + 1);
    }

    private void readRecords(int firstRow, int endRow) {
        Extent extent = findExtent(firstRow, endRow);
        byte[] bytes = new byte[(int) extent.length()];
        try {
            directory.reader.readRange(extent.offset(), bytes.length, bytes);
            for (int row = firstRow, start = 0; row < endRow; row++) {
                int length = (int) findExtent(row, row + 1).length();
                Checksums.verifyChecksum(
                        "row",
                        extent.offset() + start,
                        LittleEndian.getInt(bytes, start)
                                ^ directory.getChecksumMask(fileRows == null ? row : fileRows[row]),
                        Checksums.computeCrc32c(bytes, start + Integer.BYTES, length - Integer.BYTES));
                if (rangeRecords[row - rangeFirstRow] == null) {
                    rangeRecords[row - rangeFirstRow] = RowRecord.parse(bytes, start, widths);
                    loadedCount++;
                }
                start += length;
            }
        } catch (IOException e) {
            throw directory.reader.reportCorruption(e);
        }
    }

    /** Rows whose records are not loaded are NULL. */
    private final class RecordReader implements ColumnReader {
        private final int column;
        private final DataType type;
        private float[] floats = new float[0];

        RecordReader(int column) {
            this.column = column;
            type = directory.getType(column);
        }

        @Override
        public ColumnVector read(int firstRow, int rowCount) {
            return decodeColumn(loadRecords(firstRow, rowCount, null, rowCount));
        }

        @Override
        public ColumnVector readRows(int firstRow, int rowCount, int[] rows, int count) {
            return decodeColumn(loadRecords(firstRow, rowCount, rows, count));
        }

        private ColumnVector decodeColumn(@Nullable RowRecord[] records) {
            int capacity = Bitmaps.getWordCount(records.length) * Long.SIZE + ColumnDecoder.SPARE_ROW_COUNT;
            if (type == DataType.REAL) {
                floats = floats.length < capacity ? new float[capacity] : floats;
                for (int row = 0; row < records.length; row++) {
                    RowRecord record = records[row];
                    floats[row] = record == null ? Float.NaN : record.getFloat(column);
                }
                return new FloatColumn(floats);
            }
            ColumnBuilder values = ColumnBuilder.create(type);
            values.reserve(capacity);
            for (RowRecord record : records) {
                if (record == null) {
                    values.appendNull();
                } else {
                    record.appendValue(column, type, values);
                }
            }
            return values.build();
        }
    }
}
