package org.skyshard.executor.hash;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;

/**
 * Hashes key values for partitioning. A hash depends on the values alone, so it is the same on every node. NULL is a
 * value, and -0.0 equals 0.0. Changing the function changes the exchange format.
 */
public final class KeyHashes {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final long NULL_WORD = 0x5851F42D4C957F2DL;

    private KeyHashes() {}

    /** Sets {@code hashes[i]} to the hash of row {@code rows[i]} of {@code keys}, for each i below {@code count}. */
    public static void hashRows(List<ColumnVector> keys, int[] rows, int count, long[] hashes) {
        Arrays.fill(hashes, 0, count, 0);
        for (ColumnVector key : keys) {
            addColumn(key, rows, count, hashes);
            mixHashes(hashes, count);
        }
    }

    /**
     * Returns a partition in [0, partitionCount). Different levels divide the keys independently: an exchange uses
     * level 0, and an operator that spills uses its recursion depth, starting at 1.
     */
    public static int getPartition(long hash, int level, int partitionCount) {
        return (int) ((mixBits(hash + level * GOLDEN_RATIO) >>> 32) * partitionCount >>> 32);
    }

    private static long hashEntry(BytesDictionary dictionary, int code) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(dictionary.data(), dictionary.offsets()[code], dictionary.getLength(code))
                .asLong();
    }

    /** Returns the same bits for equal values: one pattern for both zeros, and one for every NaN. */
    static long getNormalizedBits(double value) {
        return Double.doubleToLongBits(value + 0.0);
    }

    private static void addColumn(ColumnVector key, int[] rows, int count, long[] hashes) {
        switch (key) {
            case IntColumn(int[] values, long[] nulls)
            when nulls == null -> {
                for (int i = 0; i < count; i++) {
                    hashes[i] = addWord(hashes[i], values[rows[i]]);
                }
            }
            case LongColumn(long[] values, long[] nulls)
            when nulls == null -> {
                for (int i = 0; i < count; i++) {
                    hashes[i] = addWord(hashes[i], values[rows[i]]);
                }
            }
            case IntColumn column -> {
                for (int i = 0; i < count; i++) {
                    hashes[i] = addWord(hashes[i], column.isNull(rows[i]) ? NULL_WORD : column.values()[rows[i]]);
                }
            }
            case LongColumn column -> {
                for (int i = 0; i < count; i++) {
                    hashes[i] = addWord(hashes[i], column.isNull(rows[i]) ? NULL_WORD : column.values()[rows[i]]);
                }
            }
            case FloatColumn(float[] values) -> {
                for (int i = 0; i < count; i++) {
                    hashes[i] = addWord(hashes[i], getNormalizedBits(values[rows[i]]));
                }
            }
            case DoubleColumn(double[] values) -> {
                for (int i = 0; i < count; i++) {
                    hashes[i] = addWord(hashes[i], getNormalizedBits(values[rows[i]]));
                }
            }
            case BooleanColumn column -> {
                for (int i = 0; i < count; i++) {
                    long word = column.isTrue(rows[i]) ? 1 : 0;
                    hashes[i] = addWord(hashes[i], column.isNull(rows[i]) ? NULL_WORD : word);
                }
            }
            case DecimalColumn column -> {
                for (int i = 0; i < count; i++) {
                    long word = column.low()[rows[i]] + column.high()[rows[i]] * GOLDEN_RATIO;
                    hashes[i] = addWord(hashes[i], column.isNull(rows[i]) ? NULL_WORD : word);
                }
            }
            case BytesColumn column -> addBytes(column, rows, count, hashes);
        }
    }

    private static void addBytes(BytesColumn column, int[] rows, int count, long[] hashes) {
        BytesDictionary dictionary = column.dictionary();
        long[] entryHashes = new long[dictionary.size() < count ? dictionary.size() : 0];
        for (int code = 0; code < entryHashes.length; code++) {
            entryHashes[code] = hashEntry(dictionary, code);
        }
        for (int i = 0; i < count; i++) {
            int code = column.codes()[rows[i]];
            long word = NULL_WORD;
            if (code != BytesColumn.NULL_CODE) {
                word = code < entryHashes.length ? entryHashes[code] : hashEntry(dictionary, code);
            }
            hashes[i] = addWord(hashes[i], word);
        }
    }

    private static long addWord(long hash, long word) {
        return (hash + 1) * GOLDEN_RATIO + word;
    }

    /** The compiler vectorizes this loop, but not one that also gathers the words. */
    private static void mixHashes(long[] hashes, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = mixBits(hashes[i]);
        }
    }

    /** The SplitMix64 finalizer. */
    static long mixBits(long bits) {
        long mixed = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
