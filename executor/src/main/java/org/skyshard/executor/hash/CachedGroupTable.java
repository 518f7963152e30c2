package org.skyshard.executor.hash;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;

/** A {@link GroupTable} for input that repeats its keys, with a {@link DenseGroupCache} when the keys allow one. */
public final class CachedGroupTable {
    private static final int MINIMUM_CACHED_ROW_COUNT = 16;
    /** The cost of creating a cache, beyond that for each group, in rows that it would have to serve. */
    private static final int CACHE_CREATION_ROW_COUNT = 1024;

    private final GroupTable table;
    private final int keyCount;
    private @Nullable DenseGroupCache denseCache;
    private int[] missedPositions = new int[0];
    private long uncachedRowCount;
    private int groupCountAtCacheCreation;
    private int cacheBackoff;

    public CachedGroupTable(List<DataType> keyTypes) {
        table = new GroupTable(keyTypes);
        keyCount = keyTypes.size();
    }

    /** Sets {@code groupIds[i]} to the group of row {@code rows[i]}, for each i below {@code count}. Rows are ascending. */
    public void insertRows(List<ColumnVector> keys, int[] rows, int count, int[] groupIds) {
        DenseGroupCache cache = denseCache;
        if (cache == null || count < MINIMUM_CACHED_ROW_COUNT) {
            table.insertRows(keys, rows, count, groupIds);
            uncachedRowCount += count;
        } else if (cache.findRows(keys, rows, count, groupIds)) {
            insertMisses(cache, keys, rows, count, groupIds);
        }
        // The rows that a better cache might have served pay for the attempt to create one.
        if (uncachedRowCount > (long) (table.getGroupCount() + CACHE_CREATION_ROW_COUNT) << cacheBackoff) {
            replaceDenseCache();
        }
    }

    /** As {@link #insertRows}, for rows in any order. */
    public void insertUnorderedRows(List<ColumnVector> keys, int[] rows, int count, int[] groupIds) {
        table.insertRows(keys, rows, count, groupIds);
    }

    public int getGroupCount() {
        return table.getGroupCount();
    }

    /** See {@link GroupTable#getKeyColumn}. */
    public ColumnVector getKeyColumn(int keyIndex, int[] groupIds, int count) {
        return table.getKeyColumn(keyIndex, groupIds, count);
    }

    public long getRetainedBytes() {
        return table.getRetainedBytes() + (denseCache == null ? 0 : denseCache.getRetainedBytes());
    }

    private void insertMisses(DenseGroupCache cache, List<ColumnVector> keys, int[] rows, int count, int[] groupIds) {
        if (missedPositions.length < count) {
            missedPositions = new int[count + count / 4];
        }
        int missCount = 0;
        for (int i = 0; i < count; i++) {
            missedPositions[missCount] = i;
            missCount += groupIds[i] >>> 31;
        }
        int[] missedRows = new int[missCount];
        Arrays.setAll(missedRows, miss -> rows[missedPositions[miss]]);
        int[] missedIds = new int[missCount];
        table.insertRows(keys, missedRows, missCount, missedIds);
        for (int miss = 0; miss < missCount; miss++) {
            groupIds[missedPositions[miss]] = missedIds[miss];
            if (!cache.storeGroup(missedPositions[miss], missedRows[miss], missedIds[miss])) {
                uncachedRowCount++;
            }
        }
    }

    private void replaceDenseCache() {
        int groupCount = table.getGroupCount();
        int[] groups = IntStream.range(0, groupCount).toArray();
        List<ColumnVector> groupKeys = new ArrayList<>();
        for (int key = 0; key < keyCount; key++) {
            groupKeys.add(getKeyColumn(key, groups, groupCount));
        }
        DenseGroupCache cache = DenseGroupCache.createCache(groupKeys, groupCount, table.getInterners());
        // A cache that misses as soon as it is created, or cannot be created, is not worth frequent attempts.
        boolean useful = cache != null && groupCount > groupCountAtCacheCreation;
        cacheBackoff = useful ? 0 : Math.min(cacheBackoff + 1, Integer.SIZE - 2);
        denseCache = useful ? cache : null;
        groupCountAtCacheCreation = useful ? groupCount : 0;
        uncachedRowCount = 0;
    }
}
