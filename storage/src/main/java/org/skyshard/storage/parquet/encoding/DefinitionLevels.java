package org.skyshard.storage.parquet.encoding;

import java.util.Arrays;
import org.skyshard.common.vector.Bitmaps;

/** A page's definition levels, after their length: either one bit-packed run, which is the validity bitmap, or only repeated runs. */
public final class DefinitionLevels {
    /** An isolated NULL adds two runs of up to 5 bytes in all, the size of this many rows in a bitmap. */
    private static final int MINIMUM_ROWS_PER_NULL = 40;

    private static final int VALID_LEVEL_AND_ONE_NULL = 0x00_02_01;

    private DefinitionLevels() {}

    /** @param firstRow of the page in {@code validity}; a multiple of 64 */
    public static void encode(long[] validity, int firstRow, int rowCount, int valueCount, ByteSink output) {
        int lengthOffset = output.allocate(Integer.BYTES);
        if (valueCount == rowCount) {
            writeRun(rowCount, true, output);
        } else if (rowCount - valueCount < rowCount / MINIMUM_ROWS_PER_NULL) {
            writeRuns(validity, firstRow, firstRow + rowCount, output);
        } else {
            int byteCount = Math.ceilDiv(rowCount, Byte.SIZE);
            output.writeVarint((long) byteCount << 1 | 1);
            int offset = output.allocate(byteCount);
            for (int word = 0; word < Bitmaps.getWordCount(rowCount); word++) {
                LittleEndian.putLong(output.getArray(), offset + word * Long.BYTES, validity[(firstRow >>> 6) + word]);
            }
        }
        LittleEndian.putInt(output.getArray(), lengthOffset, output.size() - lengthOffset - Integer.BYTES);
    }

    /** Decodes the levels at {@code start}. The bits after {@code rowCount} are undefined. */
    public static void decode(byte[] page, int start, int rowCount, long[] validity) {
        int wordCount = Bitmaps.getWordCount(rowCount);
        ByteCursor cursor = new ByteCursor(page, start + Integer.BYTES);
        if ((page[start + Integer.BYTES] & 1) != 0) {
            int offset = cursor.skip((int) cursor.readVarint() >>> 1);
            for (int word = 0; word < wordCount; word++) {
                validity[word] = LittleEndian.getLong(page, offset + word * Long.BYTES);
            }
            return;
        }
        Arrays.fill(validity, 0, wordCount, -1L);
        for (int row = 0; row < rowCount; ) {
            row = decodeIsolatedNulls(page, cursor, row, rowCount, validity);
            if (row == rowCount) {
                return;
            }
            int endRow = row + ((int) cursor.readVarint() >>> 1);
            if (page[cursor.skip(1)] == 0) {
                for (; row < endRow; row++) {
                    validity[row >>> 6] &= ~(1L << row);
                }
            }
            row = endRow;
        }
    }

    /** Decodes pairs of a run of values and a run of one NULL, and returns the row after them. */
    private static int decodeIsolatedNulls(
            byte[] page, ByteCursor cursor, int firstRow, int rowCount, long[] validity) {
        int firstPosition = cursor.skip(0);
        int position = firstPosition;
        int row = firstRow;
        while (true) {
            long bytes = LittleEndian.getLong(page, position);
            // Whether the first header has one byte or two is unpredictable, so no branch depends on it.
            int extraByteCount = (int) bytes >>> 7 & 1;
            int nullRow = row + (((int) bytes & 0x7F | (int) bytes >>> 1 & 0x7F80 & -extraByteCount) >>> 1);
            int levelAndNullRun = (int) (bytes >>> Byte.SIZE * (1 + extraByteCount)) & 0xFFFFFF;
            if (levelAndNullRun != VALID_LEVEL_AND_ONE_NULL || (bytes & 0x8080) == 0x8080 || nullRow >= rowCount) {
                cursor.skip(position - firstPosition);
                return row;
            }
            validity[nullRow >>> 6] &= ~(1L << nullRow);
            row = nullRow + 1;
            position += 4 + extraByteCount;
        }
    }

    private static void writeRuns(long[] validity, int firstRow, int endRow, ByteSink output) {
        for (int start = firstRow, end = firstRow; start < endRow; start = end) {
            boolean valid = Bitmaps.isSet(validity, start);
            while (end < endRow && Bitmaps.isSet(validity, end) == valid) {
                end++;
            }
            writeRun(end - start, valid, output);
        }
    }

    private static void writeRun(int rowCount, boolean valid, ByteSink output) {
        output.writeVarint((long) rowCount << 1);
        output.writeByte(valid ? 1 : 0);
    }
}
