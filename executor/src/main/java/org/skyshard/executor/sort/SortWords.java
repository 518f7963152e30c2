package org.skyshard.executor.sort;

import java.util.Arrays;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ByteWords;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.plan.SortKey;

/**
 * Maps sort key values to signed 64-bit words in sort order, with the direction and the position of NULL applied. Both
 * zeros give one word.
 */
public final class SortWords {
    /** The bytes of a string that one word holds. Its last byte has the length. */
    static final int STRING_BYTE_COUNT = Long.BYTES - 1;

    /** The last byte of an ascending word whose string continues. */
    private static final int CONTINUATION_BYTE = Long.BYTES + 1;

    private SortWords() {}

    /**
     * Writes a prefix for each of the rows: a lesser prefix means an earlier row, in any batch. Equal prefixes mean
     * equal values if {@link #isPrefixExact}.
     */
    public static void computePrefixes(ColumnVector vector, SortKey key, int[] rows, int start, int end, long[] words) {
        long inversion = key.getDescending() ? -1 : 0;
        long nullWord = key.getNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        switch (vector) {
            case DoubleColumn(double[] values) -> {
                for (int index = start; index < end; index++) {
                    double value = values[rows[index]];
                    words[index] = Double.isNaN(value) ? nullWord : encodeDouble(value) ^ inversion;
                }
            }
            case FloatColumn(float[] values) -> {
                for (int index = start; index < end; index++) {
                    float value = values[rows[index]];
                    words[index] = Float.isNaN(value) ? nullWord : encodeDouble(value) ^ inversion;
                }
            }
            case IntColumn(int[] values, long[] nulls) -> {
                for (int index = start; index < end; index++) {
                    words[index] = Bitmaps.isSet(nulls, rows[index]) ? nullWord : values[rows[index]] ^ inversion;
                }
            }
            case LongColumn(long[] values, long[] nulls) -> {
                for (int index = start; index < end; index++) {
                    words[index] = Bitmaps.isSet(nulls, rows[index]) ? nullWord : values[rows[index]] ^ inversion;
                }
            }
            case BytesColumn(int[] codes, BytesDictionary dictionary)
            when dictionary.size() < end - start -> {
                long[] entryWords = new long[dictionary.size() + 1];
                Arrays.setAll(
                        entryWords, entry -> entry == 0 ? nullWord : encodeEntry(dictionary, entry - 1) ^ inversion);
                for (int index = start; index < end; index++) {
                    words[index] = entryWords[codes[rows[index]] + 1];
                }
            }
            case BooleanColumn _, DecimalColumn _, BytesColumn _ -> {
                for (int index = start; index < end; index++) {
                    words[index] = vector.isNull(rows[index]) ? nullWord : encodeValue(vector, rows[index]) ^ inversion;
                }
            }
        }
    }

    /** Returns true if the rows of a column that have this prefix are all equal. */
    static boolean isPrefixExact(ColumnVector vector, long prefix) {
        return switch (vector) {
            case BytesColumn _ -> (byte) prefix != CONTINUATION_BYTE && (byte) ~prefix != CONTINUATION_BYTE;
            case LongColumn _, DecimalColumn _ -> prefix != Long.MIN_VALUE && prefix != Long.MAX_VALUE;
            case BooleanColumn _, IntColumn _, FloatColumn _, DoubleColumn _ -> true;
        };
    }

    /** Returns the floating-point value of an ascending word that is not NULL's. */
    static double decodeDouble(long word) {
        return Double.longBitsToDouble(word ^ (word >> 63 & Long.MAX_VALUE));
    }

    private static long encodeDouble(double value) {
        long bits = Double.doubleToRawLongBits(value + 0.0);
        return bits ^ (bits >> 63 & Long.MAX_VALUE);
    }

    private static long encodeValue(ColumnVector vector, int row) {
        if (vector instanceof DecimalColumn column) {
            long low = column.low()[row];
            long high = column.high()[row];
            return high == low >> 63 ? low : high >> 63 ^ Long.MAX_VALUE;
        }
        if (vector instanceof BytesColumn(int[] codes, BytesDictionary dictionary)) {
            return encodeEntry(dictionary, codes[row]);
        }
        return ((BooleanColumn) vector).isTrue(row) ? 1 : 0;
    }

    private static long encodeEntry(BytesDictionary dictionary, int code) {
        return encodeEntry(dictionary, code, 0);
    }

    /** Returns an ascending word of the bytes from {@code byteOffset} on, which is at most the length. It differs from NULL's. */
    static long encodeEntry(BytesDictionary dictionary, int code, int byteOffset) {
        int start = dictionary.offsets()[code] + byteOffset;
        int end = dictionary.offsets()[code + 1];
        long bytes = Long.reverseBytes(ByteWords.readWord(dictionary.data(), start, end)) & ~0xFFL;
        return (bytes | Math.min(end - start + 1, CONTINUATION_BYTE)) ^ Long.MIN_VALUE;
    }
}
