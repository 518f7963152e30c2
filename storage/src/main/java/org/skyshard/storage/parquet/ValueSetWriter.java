package org.skyshard.storage.parquet;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.directory.DirectoryBlock;
import org.skyshard.storage.parquet.directory.ValueSet;
import org.skyshard.storage.parquet.encoding.ByteCursor;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.LittleEndian;

/**
 * Collects the distinct values of a file's numeric columns, and writes those sets that are small. A set is its ascending words (see
 * {@link ColumnValues}): the first as an {@code int64}, and the others as variable-length differences. For one thread.
 */
final class ValueSetWriter {
    /** All sets together add at most this share to their file. */
    private static final double MAXIMUM_FILE_SHARE = 0.015;
    /** A smaller set saves little beside the dictionaries. */
    private static final int MINIMUM_VALUE_COUNT = 16;

    private static final int MAXIMUM_VALUE_COUNT = 1 << 16;
    /** Bounds the memory for all columns. */
    private static final int MAXIMUM_TOTAL_COUNT = 1 << 18;
    /** A larger column chunk lacks a dictionary only if it has too many values. A smaller one may have too few rows for each. */
    private static final int MAXIMUM_SORTED_COUNT = 1 << 17;

    private final Map<Integer, long[]> wordsByColumn = new TreeMap<>();
    private final BitSet excludedColumns = new BitSet();
    private final BitSet nullColumns = new BitSet();
    private int totalCount;

    /** Adds a column chunk's {@code words[0, count)}, which are the entries of its dictionary if {@code isDictionary}. */
    void addWords(int column, DataType type, long[] words, int count, boolean isDictionary, boolean hasNull) {
        if (excludedColumns.get(column)) {
            return;
        }
        long[] earlier = wordsByColumn.getOrDefault(column, new long[0]);
        wordsByColumn.remove(column);
        totalCount -= earlier.length;
        boolean isCollected = switch (type) {
            case SMALLINT, INTEGER, BIGINT -> count <= MAXIMUM_SORTED_COUNT;
            case TIMESTAMP, REAL, DOUBLE -> isDictionary || count <= MINIMUM_VALUE_COUNT;
            default -> false;
        };
        long[] union = isCollected ? uniteWords(earlier, words, count) : null;
        if (union == null || union.length > Math.min(MAXIMUM_VALUE_COUNT, MAXIMUM_TOTAL_COUNT - totalCount)) {
            excludedColumns.set(column);
            return;
        }
        wordsByColumn.put(column, union);
        totalCount += union.length;
        if (hasNull) {
            nullColumns.set(column);
        }
    }

    /** Appends the smallest sets to the file, which has all its row groups. */
    List<ValueSet> writeSets(CountingOutputStream file) throws IOException {
        List<Map.Entry<Integer, ByteSink>> encodedSets = wordsByColumn.entrySet().stream()
                .filter(entry -> entry.getValue().length >= MINIMUM_VALUE_COUNT)
                .map(entry -> Map.entry(entry.getKey(), encodeWords(entry.getValue())))
                .sorted(Comparator.comparingInt(entry -> entry.getValue().size()))
                .toList();
        List<ValueSet> sets = new ArrayList<>();
        double remainingBytes = MAXIMUM_FILE_SHARE * (double) file.getCount();
        for (Map.Entry<Integer, ByteSink> entry : encodedSets) {
            remainingBytes -= entry.getValue().size() + ValueSet.STORED_BYTES;
            if (remainingBytes >= 0) {
                sets.add(new ValueSet(
                        DirectoryBlock.writeBlock(entry.getValue(), file),
                        entry.getKey(),
                        wordsByColumn.getOrDefault(entry.getKey(), new long[0]).length,
                        nullColumns.get(entry.getKey())));
            }
        }
        return sets;
    }

    static ColumnVector decodeValues(DataType type, byte[] body, int valueCount) {
        ByteSink plain = new ByteSink();
        ByteCursor differences = new ByteCursor(body, Long.BYTES);
        long word = LittleEndian.getLong(body, 0);
        for (int index = 0; index < valueCount; index++) {
            word += index == 0 ? 0 : differences.readVarint();
            if (ParquetTypes.getWidth(type) == Long.BYTES) {
                plain.writeLong(word);
            } else {
                plain.writeInt((int) word);
            }
        }
        return NumberDecoder.parseValues(type, plain.getArray(), valueCount);
    }

    private static long[] uniteWords(long[] earlier, long[] words, int count) {
        long[] union = Arrays.copyOf(earlier, earlier.length + count);
        System.arraycopy(words, 0, union, earlier.length, count);
        Arrays.sort(union);
        int distinctCount = 0;
        for (long word : union) {
            if (distinctCount == 0 || word != union[distinctCount - 1]) {
                union[distinctCount++] = word;
            }
        }
        return Arrays.copyOf(union, distinctCount);
    }

    private static ByteSink encodeWords(long[] words) {
        ByteSink output = new ByteSink();
        output.writeLong(words[0]);
        for (int index = 1; index < words.length; index++) {
            output.writeVarint(words[index] - words[index - 1]);
        }
        return output;
    }
}
