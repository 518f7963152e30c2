package org.skyshard.executor.hash;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.Selection;

/** A {@link GroupTable} for input that repeats its keys, with a {@link DenseGroupCache} when the keys allow one. */
public final class CachedGroupTable {
    /** The cost of creating a cache, beyond that for each group, in rows that it would have to serve. */
    private static final int CACHE_CREATION_ROW_COUNT = 1024;

    /** The cost of adding one group to a new cache, in rows that {@link #findCells} would have to serve. */
    private static final int EXTENSION_ROWS_PER_GROUP = 32;

    /** These first rows give the ranges of a cache that serves the rest of a large first batch. */
    private static final int FIRST_SAMPLE_ROW_COUNT = 256;

    private final GroupTable table;
    private final int keyCount;
    private @Nullable DenseGroupCache denseCache;
    private long totalRowCount;
    private long uncachedRowCount;
    private int groupCountAtCacheCreation;
    private int groupCountAtLastAttempt;
    private int cacheBackoff;

    /** The rows of the batches for which {@link #findCells} has failed with the current cache. */
    private long rejectedRowCount;

    private boolean hasUnboundedKeys;

    public CachedGroupTable(List<DataType> keyTypes) {
        table = new GroupTable(keyTypes);
        keyCount = keyTypes.size();
    }

    /** Sets {@code groupIds[i]} to the group of row {@code rows[i]}, for each i below {@code count}. */
    public void insertRows(List<ColumnVector> keys, int[] rows, int count, int[] groupIds) {
        DenseGroupCache cache = denseCache;
        totalRowCount += count;
        if (cache == null) {
            table.insertRows(keys, rows, count, groupIds);
            uncachedRowCount += count;
        } else {
            try (ArrayLease lease = new ArrayLease()) {
                int[] cells = cache.computeCells(keys, rows, count, lease);
                int[] misses = lease.takeInts(count);
                int missCount = cache.findGroups(cells, count, groupIds, misses);
                if (missCount > 0) {
                    insertMisses(cache, keys, rows, cells, misses, missCount, groupIds);
                }
            }
        }
        reviewCache();
    }

    /** As {@link #insertRows}, for the selected ones of {@code rowCount} rows. */
    public void insertSelection(List<ColumnVector> keys, Selection selection, int rowCount, int[] groupIds) {
        int count = selection.getCount();
        if (table.getGroupCount() == 0 && cacheBackoff == 0 && count > 2 * FIRST_SAMPLE_ROW_COUNT) {
            insertRows(keys, selection.getRows(), FIRST_SAMPLE_ROW_COUNT, groupIds);
            replaceCache();
        }
        DenseGroupCache cache = denseCache;
        if (cache == null) {
            insertRows(keys, selection.getRows(), count, groupIds);
            return;
        }
        totalRowCount += count;
        try (ArrayLease lease = new ArrayLease()) {
            int[] cells = cache.computeCells(keys, selection, rowCount, lease);
            int[] misses = lease.takeInts(count);
            int missCount = cache.findGroups(cells, count, groupIds, misses);
            if (missCount > 0) {
                insertMisses(cache, keys, selection.getRows(), cells, misses, missCount, groupIds);
            }
        }
        reviewCache();
    }

    /** Returns the cells of the selected rows in the cache, or null unless it has at most {@code cellLimit} and all rows are within its ranges. */
    public @Nullable KeyCells findCells(
            List<ColumnVector> keys, Selection selection, int rowCount, long cellLimit, ArrayLease lease) {
        if (rejectedRowCount > (long) EXTENSION_ROWS_PER_GROUP * table.getGroupCount()) {
            extendCache();
        }
        DenseGroupCache cache = denseCache;
        if (cache == null || hasUnboundedKeys || cache.getCellCount() > cellLimit) {
            return null;
        }
        int[] cells = cache.computeCells(keys, selection, rowCount, lease);
        if (DenseKernels.arePositive(cells, selection.getCount())) {
            return new KeyCells(cells, cache.getCellCount(), cache);
        }
        rejectedRowCount += selection.getCount();
        return null;
    }

    /**
     * Prepares an empty table for keys that were selected by hash, and so are too sparse to cache. It takes the arrays of {@code
     * previous}, which becomes invalid.
     */
    public void expectHashedKeys(CachedGroupTable previous) {
        table.takeArrays(previous.table);
        groupCountAtLastAttempt = previous.getGroupCount();

        cacheBackoff = Integer.SIZE - 2;
    }

    /** Returns false if every inserted row is hashed. */
    public boolean hasDenseCache() {
        return denseCache != null;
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

    /** Passes to the table the first row of each empty cell, and every row that is outside the cache's ranges. */
    private void insertMisses(
            DenseGroupCache cache,
            List<ColumnVector> keys,
            int[] rows,
            int[] cells,
            int[] misses,
            int missCount,
            int[] groupIds) {
        try (ArrayLease lease = new ArrayLease()) {
            int[] insertedRows = lease.takeInts(missCount);
            int insertedCount = 0;
            boolean cacheIsComplete = cache.getStoredGroupCount() == table.getGroupCount();
            boolean inRange = true;
            int[] insertedPositions = lease.takeInts(missCount);
            for (int miss = 0; miss < missCount; miss++) {
                int position = misses[miss];
                if (cache.reserveCell(cells[position])) {
                    insertedPositions[insertedCount] = position;
                    insertedRows[insertedCount++] = rows[position];
                    inRange &= cells[position] > 0;
                }
            }
            int[] insertedIds = lease.takeInts(insertedCount);
            if (inRange && cacheIsComplete) {
                // An empty cell of a cache that has every group is a new group.
                table.appendRows(keys, insertedRows, insertedCount, insertedIds);
            } else {
                table.insertRows(keys, insertedRows, insertedCount, insertedIds);
            }
            for (int index = 0; index < insertedCount; index++) {
                if (!cache.storeGroup(cells[insertedPositions[index]], insertedIds[index])) {
                    uncachedRowCount++;
                }
            }
            for (int miss = 0; insertedCount < missCount && miss < missCount; miss++) {
                groupIds[misses[miss]] = cache.getGroup(cells[misses[miss]]);
            }
            for (int index = 0; index < insertedCount; index++) {
                groupIds[insertedPositions[index]] = insertedIds[index];
            }
        }
    }

    /** The rows that a better cache might have served pay for the attempt to create one. */
    private void reviewCache() {
        int groupCount = table.getGroupCount();
        // More groups may fill a cache that would have been too sparse.
        boolean hasDoubled = denseCache == null && groupCount > 2L * groupCountAtLastAttempt + CACHE_CREATION_ROW_COUNT;
        if (hasDoubled || uncachedRowCount > (long) (groupCount + CACHE_CREATION_ROW_COUNT) << cacheBackoff) {
            replaceCache();
        }
    }

    /** Unlike {@link #replaceCache}, keeps the cache if its outliers are too distant to include. */
    private void extendCache() {
        int groupCount = table.getGroupCount();
        DenseGroupCache extended = groupCount > groupCountAtCacheCreation
                ? DenseGroupCache.createCache(
                        getKeys(groupCount), groupCount, getCellLimit(), table.getInterners(), 1.0 / 4)
                : null;
        hasUnboundedKeys = extended == null;
        rejectedRowCount = 0;
        if (extended != null) {
            denseCache = extended;
            groupCountAtCacheCreation = groupCount;
            uncachedRowCount = 0;
        }
    }

    private void replaceCache() {
        int groupCount = table.getGroupCount();

        // Many groups show their ranges, unless the keys have already left those of a cache.
        double marginFraction = denseCache == null && groupCount > CACHE_CREATION_ROW_COUNT ? 1.0 / 32 : 1.0 / 4;
        // A cache that misses as soon as it is created, or cannot be created, is not worth frequent attempts.
        boolean isCandidate = groupCount > groupCountAtCacheCreation
                && (groupCount <= 4 * FIRST_SAMPLE_ROW_COUNT
                        || DenseGroupCache.mayBeDense(
                                getKeys(FIRST_SAMPLE_ROW_COUNT), FIRST_SAMPLE_ROW_COUNT, getCellLimit()));
        denseCache = isCandidate
                ? DenseGroupCache.createCache(
                        getKeys(groupCount), groupCount, getCellLimit(), table.getInterners(), marginFraction)
                : null;
        cacheBackoff = denseCache != null ? 0 : Math.min(cacheBackoff + 1, Integer.SIZE - 2);
        groupCountAtCacheCreation = denseCache != null ? groupCount : 0;
        uncachedRowCount = 0;
        rejectedRowCount = 0;
        hasUnboundedKeys = false;
        groupCountAtLastAttempt = groupCount;
        table.setSparse(denseCache == null);
        if (denseCache != null) {
            table.releaseSlots();
        }
    }

    private int getCellLimit() {
        return DenseGroupCache.computeCellLimit(table.getGroupCount(), totalRowCount);
    }

    private List<ColumnVector> getKeys(int groupCount) {
        int[] groups = IntStream.range(0, groupCount).toArray();
        return IntStream.range(0, keyCount)
                .mapToObj(key -> getKeyColumn(key, groups, groupCount))
                .toList();
    }
}
