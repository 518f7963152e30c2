package org.skyshard.executor.hash;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Encodes keys as 64-bit words that are equal exactly when the keys are. Each key has one word, and a DECIMAL two.
 * Types that use all 64 bits record NULL in flag words, which follow the value words. For one thread.
 */
final class KeyEncoder {
    private static final long NULL_INTEGER = Long.MIN_VALUE;

    private final List<DataType> keyTypes;
    private final BytesInterner[] interners;
    private final DictionaryTranslator[] translators;
    private final int valueWordCount;
    private final long[][] words;
    private long[] hashes = new long[0];
    private boolean nullFlagged;

    /** {@code interners} has an element at the index of each string key. */
    KeyEncoder(List<DataType> keyTypes, BytesInterner[] interners, boolean inserting) {
        this.keyTypes = keyTypes;
        this.interners = interners;
        translators = new DictionaryTranslator[interners.length];
        for (int key = 0; key < interners.length; key++) {
            if (interners[key] != null) {
                translators[key] = new DictionaryTranslator(interners[key], inserting);
            }
        }
        valueWordCount = getWordIndex(keyTypes.size());
        words = new long[valueWordCount + Bitmaps.getWordCount(keyTypes.size())][0];
    }

    /** Returns the words of the last encoded rows, indexed by word, then by position in the selection. */
    long[][] getWords() {
        return words;
    }

    /** Returns hashes of the value words. The hash of a single word is a bijection. */
    long[] getHashes() {
        return hashes;
    }

    int getValueWordCount() {
        return valueWordCount;
    }

    /** Returns true once a NULL flag has been set. Until then the flag words are all zero and need no comparison. */
    boolean isNullFlagged() {
        return nullFlagged;
    }

    /** The words and hashes are valid until the lease is closed. */
    void encodeRows(List<ColumnVector> keys, int[] rows, int count, ArrayLease lease) {
        for (int word = 0; word < words.length; word++) {
            words[word] = word < valueWordCount ? lease.takeLongs(count) : lease.takeZeroLongs(count);
        }
        for (int key = 0; key < keys.size(); key++) {
            encodeColumn(key, keys.get(key), rows, count);
        }
        hashes = lease.takeZeroLongs(count);
        for (int word = 0; word < valueWordCount; word++) {
            combineHashes(words[word], count, hashes);
        }
    }

    /** Returns the hash of a group's key, from words indexed by word, then by group. */
    long hashGroup(long[][] groupWords, int group) {
        long hash = 0;
        for (int word = 0; word < valueWordCount; word++) {
            hash = combineHash(hash, groupWords[word][group]);
        }
        return hash;
    }

    /** Returns one key's column for the listed groups, from words indexed by word, then by group. */
    ColumnVector decodeColumn(int key, long[][] groupWords, int[] groupIds, int count) {
        int word = getWordIndex(key);
        long[] values = gatherWords(groupWords[word], groupIds, count);
        return switch (keyTypes.get(key)) {
            case BIGINT, TIMESTAMP -> new LongColumn(values, decodeNullFlags(key, groupWords, groupIds, count));
            case DECIMAL ->
                new DecimalColumn(
                        values,
                        gatherWords(groupWords[word + 1], groupIds, count),
                        decodeNullFlags(key, groupWords, groupIds, count));
            case SMALLINT, INTEGER -> new IntColumn(narrowWords(values), findNullIntegers(values));
            case BOOLEAN -> {
                long[] bits = Bitmaps.allocate(count);
                for (int i = 0; i < count; i++) {
                    bits[i >>> 6] |= (values[i] & 1) << i;
                }
                yield new BooleanColumn(bits, findNullIntegers(values));
            }
            default -> new BytesColumn(narrowWords(values), interners[key].getDictionary());
            case REAL -> {
                float[] floats = new float[count];
                for (int i = 0; i < count; i++) {
                    floats[i] = (float) Double.longBitsToDouble(values[i]);
                }
                yield new FloatColumn(floats);
            }
            case DOUBLE -> {
                double[] doubles = new double[count];
                for (int i = 0; i < count; i++) {
                    doubles[i] = Double.longBitsToDouble(values[i]);
                }
                yield new DoubleColumn(doubles);
            }
        };
    }

    private void encodeColumn(int key, ColumnVector keyColumn, int[] rows, int count) {
        int word = getWordIndex(key);
        long[] output = words[word];
        switch (keyColumn) {
            case IntColumn(int[] values, long[] nulls) -> {
                for (int i = 0; i < count; i++) {
                    output[i] = values[rows[i]];
                }
                for (int i = 0; nulls != null && i < count; i++) {
                    output[i] = Bitmaps.isSet(nulls, rows[i]) ? NULL_INTEGER : output[i];
                }
            }
            case LongColumn(long[] values, long[] nulls) -> encodeLongs(key, values, nulls, rows, count, output);
            case DecimalColumn(long[] high, long[] low, long[] nulls) -> {
                encodeLongs(key, high, nulls, rows, count, output);
                encodeLongs(key, low, nulls, rows, count, words[word + 1]);
            }
            case FloatColumn(float[] values) -> {
                for (int i = 0; i < count; i++) {
                    output[i] = Double.doubleToRawLongBits(values[rows[i]] + 0.0);
                }
                normalizeNaNs(output, count);
            }
            case DoubleColumn(double[] values) -> {
                for (int i = 0; i < count; i++) {
                    output[i] = Double.doubleToRawLongBits(values[rows[i]] + 0.0);
                }
                normalizeNaNs(output, count);
            }
            case BooleanColumn(long[] values, long[] nulls) -> {
                for (int i = 0; i < count; i++) {
                    output[i] = Bitmaps.isSet(nulls, rows[i]) ? NULL_INTEGER : values[rows[i] >>> 6] >>> rows[i] & 1;
                }
            }
            case BytesColumn column -> translators[key].translateCodes(column, rows, count, output);
        }
    }

    private void encodeLongs(int key, long[] values, long @Nullable [] nulls, int[] rows, int count, long[] output) {
        for (int i = 0; i < count; i++) {
            output[i] = values[rows[i]];
        }
        for (int i = 0; nulls != null && i < count; i++) {
            if (Bitmaps.isSet(nulls, rows[i])) {
                // Any constant is correct; a rare one avoids hash collisions with values.
                output[i] = NULL_INTEGER + 1;
                words[valueWordCount + (key >>> 6)][i] |= 1L << key;
                nullFlagged = true;
            }
        }
    }

    private long @Nullable [] decodeNullFlags(int key, long[][] groupWords, int[] groupIds, int count) {
        if (!nullFlagged) {
            return null;
        }
        long[] flags = groupWords[valueWordCount + (key >>> 6)];
        long[] nulls = Bitmaps.allocate(count);
        for (int i = 0; i < count; i++) {
            nulls[i >>> 6] |= (flags[groupIds[i]] >>> key & 1) << i;
        }
        return nulls;
    }

    private int getWordIndex(int key) {
        int index = 0;
        for (int previous = 0; previous < key; previous++) {
            index += keyTypes.get(previous) == DataType.DECIMAL ? 2 : 1;
        }
        return index;
    }

    /** Sets all bits of each NaN, without a branch. */
    private static void normalizeNaNs(long[] words, int count) {
        long infinityBits = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
        for (int i = 0; i < count; i++) {
            words[i] |= infinityBits - (words[i] & Long.MAX_VALUE) >> 63;
        }
    }

    private static void combineHashes(long[] words, int count, long[] hashes) {
        for (int i = 0; i < count; i++) {
            hashes[i] = combineHash(hashes[i], words[i]);
        }
    }

    private static long combineHash(long hash, long word) {
        long combined = hash + word;
        return (combined ^ combined >>> 32) * 0x9E3779B97F4A7C15L;
    }

    private static long[] gatherWords(long[] words, int[] groupIds, int count) {
        long[] values = new long[count];
        for (int i = 0; i < count; i++) {
            values[i] = words[groupIds[i]];
        }
        return values;
    }

    private static int[] narrowWords(long[] words) {
        int[] values = new int[words.length];
        for (int i = 0; i < words.length; i++) {
            values[i] = (int) words[i];
        }
        return values;
    }

    private static long @Nullable [] findNullIntegers(long[] words) {
        long[] nulls = null;
        for (int i = 0; i < words.length; i++) {
            if (words[i] == NULL_INTEGER) {
                nulls = nulls == null ? Bitmaps.allocate(words.length) : nulls;
                Bitmaps.set(nulls, i);
            }
        }
        return nulls;
    }
}
