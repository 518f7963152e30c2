package org.skyshard.storage.parquet;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/**
 * One column of a row group, for the encoders, which handle every value as a 64-bit <em>word</em>: an integer itself, the
 * sign-extended bits of a floating-point number, a string's dictionary code, or a decimal's row.
 */
record ColumnValues(DataType type, ColumnVector vector) {
    /** NaN has a larger magnitude; testing that by subtraction avoids a branch, which NULLs make unpredictable. */
    private static final int FLOAT_INFINITY = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

    private static final long DOUBLE_INFINITY = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    /** The words of the least and greatest value. */
    record WordRange(long minimum, long maximum) {}

    /** Stores the words of the non-NULL rows consecutively, and sets those rows' bits in {@code validity}. */
    void extractWords(int rowCount, long[] words, long[] validity) {
        int count = 0;
        for (int first = 0; first < rowCount; first += Long.SIZE) {
            int end = Math.min(rowCount, first + Long.SIZE);
            long valid = ~copyWords(first, end, words, count - first) & -1L >>> -(end - first);
            validity[first >>> 6] = valid;
            if (valid == -1) {
                count += Long.SIZE;
                continue;
            }
            for (int source = count; valid != 0; valid &= valid - 1) {
                words[count++] = words[source + Long.numberOfTrailingZeros(valid)];
            }
        }
    }

    /** Copies the words of at most 64 rows to {@code words[row + shift]}, and returns their NULL bits. */
    private long copyWords(int first, int end, long[] words, int shift) {
        long nullBits = 0;
        switch (vector) {
            case FloatColumn(float[] values) -> {
                for (int row = first; row < end; row++) {
                    int bits = Float.floatToRawIntBits(values[row]);
                    words[row + shift] = bits;
                    nullBits |= (long) (FLOAT_INFINITY - (bits & Integer.MAX_VALUE) >>> 31) << row;
                }
            }
            case DoubleColumn(double[] values) -> {
                for (int row = first; row < end; row++) {
                    long bits = Double.doubleToRawLongBits(values[row]);
                    words[row + shift] = bits;
                    nullBits |= DOUBLE_INFINITY - (bits & Long.MAX_VALUE) >>> 63 << row;
                }
            }
            case BytesColumn column -> {
                int[] codes = column.codes();
                for (int row = first; row < end; row++) {
                    words[row + shift] = codes[row];
                    nullBits |= (long) (codes[row] >>> 31) << row;
                }
            }
            case IntColumn column -> {
                for (int row = first; row < end; row++) {
                    words[row + shift] = column.values()[row];
                }
                nullBits = getWord(column.nulls(), first);
            }
            case LongColumn column -> {
                System.arraycopy(column.values(), first, words, first + shift, end - first);
                nullBits = getWord(column.nulls(), first);
            }
            case BooleanColumn column -> {
                for (int row = first; row < end; row++) {
                    words[row + shift] = Bitmaps.isSet(column.values(), row) ? 1 : 0;
                }
                nullBits = getWord(column.nulls(), first);
            }
            case DecimalColumn column -> {
                for (int row = first; row < end; row++) {
                    words[row + shift] = row;
                }
                nullBits = getWord(column.nulls(), first);
            }
        }
        return nullBits;
    }

    private static long getWord(long @Nullable [] bitmap, int row) {
        return bitmap == null ? 0 : bitmap[row >>> 6];
    }

    void writePlain(long[] words, int from, int to, ByteSink output) {
        switch (vector) {
            case BooleanColumn _ -> output.writePacked(words, from, to, to - from, 1);
            case IntColumn _, FloatColumn _ -> {
                int offset = output.allocate((to - from) * Integer.BYTES);
                byte[] bytes = output.getArray();
                for (int index = 0; index < to - from; index++) {
                    LittleEndian.putInt(bytes, offset + index * Integer.BYTES, (int) words[from + index]);
                }
            }
            case LongColumn _, DoubleColumn _ -> {
                int offset = output.allocate((to - from) * Long.BYTES);
                byte[] bytes = output.getArray();
                for (int index = 0; index < to - from; index++) {
                    LittleEndian.putLong(bytes, offset + index * Long.BYTES, words[from + index]);
                }
            }
            case BytesColumn column -> {
                BytesDictionary dictionary = column.dictionary();
                for (int index = from; index < to; index++) {
                    int code = (int) words[index];
                    int length = dictionary.getLength(code);
                    output.writeInt(length);
                    int offset = output.allocate(length);
                    System.arraycopy(dictionary.data(), dictionary.offsets()[code], output.getArray(), offset, length);
                }
            }
            case DecimalColumn column -> {
                for (int index = from; index < to; index++) {
                    output.writeLong(Long.reverseBytes(column.high()[(int) words[index]]));
                    output.writeLong(Long.reverseBytes(column.low()[(int) words[index]]));
                }
            }
        }
    }

    /** Returns the range of at least one word. A floating-point zero counts as both -0.0 and 0.0. */
    WordRange findRange(long[] words, int from, int to) {
        if (vector instanceof BytesColumn || vector instanceof DecimalColumn) {
            return findRangeByComparison(words, from, to);
        }
        // Inverting the magnitude of negative floating-point numbers makes their bits sort as signed integers.
        long magnitude = type == DataType.REAL ? Integer.MAX_VALUE : type == DataType.DOUBLE ? Long.MAX_VALUE : 0;
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            long key = words[index] ^ words[index] >> 63 & magnitude;
            minimum = Math.min(minimum, key);
            maximum = Math.max(maximum, key);
        }
        if (magnitude != 0) {
            minimum = minimum == 0 ? -1 : minimum;
            maximum = maximum == -1 ? 0 : maximum;
        }
        return new WordRange(minimum ^ minimum >> 63 & magnitude, maximum ^ maximum >> 63 & magnitude);
    }

    private WordRange findRangeByComparison(long[] words, int from, int to) {
        long minimum = words[from];
        long maximum = minimum;
        long seenSmallWords = 0;
        for (int index = from; index < to; index++) {
            long word = words[index];
            long bit = word < Long.SIZE ? 1L << word : 0;
            if ((seenSmallWords & bit) == 0) {
                seenSmallWords |= bit;
                minimum = compare((int) word, (int) minimum) < 0 ? word : minimum;
                maximum = compare((int) word, (int) maximum) > 0 ? word : maximum;
            }
        }
        return new WordRange(minimum, maximum);
    }

    private int compare(int left, int right) {
        if (vector instanceof DecimalColumn column) {
            long[] high = column.high();
            long[] low = column.low();
            return high[left] != high[right]
                    ? Long.compare(high[left], high[right])
                    : Long.compareUnsigned(low[left], low[right]);
        }
        BytesDictionary dictionary = ((BytesColumn) vector).dictionary();
        int[] offsets = dictionary.offsets();
        byte[] data = dictionary.data();
        return Arrays.compareUnsigned(data, offsets[left], offsets[left + 1], data, offsets[right], offsets[right + 1]);
    }

    /** Returns the value as Parquet statistics store it. */
    byte[] toStatistic(long word) {
        ByteSink plain = new ByteSink();
        writePlain(new long[] {word}, 0, 1, plain);
        return Arrays.copyOfRange(plain.getArray(), vector instanceof BytesColumn ? Integer.BYTES : 0, plain.size());
    }

    /** Returns the value converted to double, or {@code unknown} if the type has no numeric order. */
    double toDouble(long word, double unknown) {
        return switch (vector) {
            case BooleanColumn _, IntColumn _, LongColumn _ -> (double) word;
            case FloatColumn _ -> Float.intBitsToFloat((int) word);
            case DoubleColumn _ -> Double.longBitsToDouble(word);
            case DecimalColumn column -> column.getBigInteger((int) word).doubleValue();
            case BytesColumn _ -> unknown;
        };
    }
}
