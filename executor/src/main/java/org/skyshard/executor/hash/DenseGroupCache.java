package org.skyshard.executor.hash;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.BlendKernels;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.Selection;

/**
 * Caches the group IDs of a table whose keys are small integers, whatever their type, or lie on a {@link KeyGrid}: bin numbers, rounded values, detectors, interned
 * strings. The cache is an array with one dimension for each key, so a row costs a few vector operations and one load.
 * It is never authoritative: a row outside the ranges, or in an empty cell, is a miss that the table resolves.
 */
final class DenseGroupCache {
    private static final int MAXIMUM_KEY_COUNT = 8;
    private static final int MAXIMUM_CELL_COUNT = 1 << 22;
    private static final int CELLS_PER_GROUP = 32;
    private static final int MINIMUM_CELL_LIMIT = 1 << 12;
    private static final int MAXIMUM_SPARSE_CELL_COUNT = 1 << 16;
    private static final int MAXIMUM_DICTIONARY_SIZE = 256;

    /** From this fraction of selected rows on, computing the cells of all rows costs less than gathering the keys. */
    private static final double MINIMUM_DENSE_FRACTION = 0.2;

    private final BytesInterner[] interners;
    private final DenseKernels.Dimension[] dimensions;
    /** The group of cell i is at index i + 1; index 0 serves the rows that are out of range. */
    private final int[] cellGroups;

    private final BytesDictionary[] translatedDictionaries;
    private final int[][] codeTerms;
    private int storedGroupCount;

    private DenseGroupCache(BytesInterner[] interners, DenseKernels.Dimension[] dimensions, int cellCount) {
        this.interners = interners;
        this.dimensions = dimensions;
        cellGroups = new int[cellCount + 1];
        Arrays.fill(cellGroups, GroupTable.ABSENT);

        translatedDictionaries = new BytesDictionary[dimensions.length];
        codeTerms = new int[dimensions.length][];
    }

    /** Returns the most cells that a cache may have. Many rows justify a small one however sparse, as for the visits of one field. */
    static int computeCellLimit(int groupCount, long rowCount) {
        return Math.clamp(
                (long) CELLS_PER_GROUP * groupCount,
                Math.clamp(rowCount, MINIMUM_CELL_LIMIT, MAXIMUM_SPARSE_CELL_COUNT),
                MAXIMUM_CELL_COUNT);
    }

    /** Returns a cache of all groups, given their keys, or null if it would be too sparse. Each range extends by {@code marginFraction} of its size on both sides. */
    static @Nullable DenseGroupCache createCache(
            List<ColumnVector> groupKeys,
            int groupCount,
            int cellLimit,
            BytesInterner[] interners,
            double marginFraction) {
        DenseKernels.Dimension[] dimensions = findDimensions(groupKeys, groupCount, cellLimit, marginFraction);
        if (dimensions == null) {
            return null;
        }
        int cellCount = 1;
        for (DenseKernels.Dimension dimension : dimensions) {
            cellCount *= dimension.size() + 1;
        }
        DenseGroupCache cache = new DenseGroupCache(interners, dimensions, cellCount);
        cache.storeAllGroups(groupKeys, groupCount);
        return cache;
    }

    /** Returns false if the keys of some of the groups already show that a cache would be too sparse. */
    static boolean mayBeDense(List<ColumnVector> sampleKeys, int sampleCount, int cellLimit) {
        return findDimensions(sampleKeys, sampleCount, cellLimit, 0) != null;
    }

    private static DenseKernels.Dimension @Nullable [] findDimensions(
            List<ColumnVector> groupKeys, int groupCount, int cellLimit, double marginFraction) {
        if (groupKeys.size() > MAXIMUM_KEY_COUNT) {
            return null;
        }

        DenseKernels.Dimension[] dimensions = new DenseKernels.Dimension[groupKeys.size()];
        long cellCount = 1;
        for (int key = 0; key < dimensions.length; key++) {
            KeyGrid grid = groupKeys.get(key) instanceof DoubleColumn(double[] values)
                    ? KeyGrid.findGrid(values, groupCount)
                    : KeyGrid.INTEGERS;
            if (grid == null) {
                return null;
            }
            long minimum = KeyGrid.MAXIMUM_INDEX;
            long maximum = -KeyGrid.MAXIMUM_INDEX;
            for (int group = 0; group < groupCount; group++) {
                if (!groupKeys.get(key).isNull(group)) {
                    double value = grid.findIndex(getNumber(groupKeys.get(key), group));
                    if (Double.isNaN(value)) {
                        return null;
                    }
                    minimum = Math.min(minimum, (long) value);
                    maximum = Math.max(maximum, (long) value);
                }
            }
            if (minimum > maximum) {
                minimum = 0;
                maximum = 0;
            }
            long margin = (long) ((maximum - minimum) * marginFraction);
            if (groupKeys.get(key) instanceof IntColumn) {
                // The kernel subtracts in 32 bits, so the range must not wrap around.
                margin = Math.min(margin, Math.min(minimum - Integer.MIN_VALUE, Integer.MAX_VALUE - maximum));
            }
            long size = maximum - minimum + 1 + 2 * margin;
            if (size + 1 > cellLimit / cellCount) {
                return null;
            }
            dimensions[key] = new DenseKernels.Dimension(minimum - margin, (int) size, (int) cellCount, grid);
            cellCount *= size + 1;
        }
        return dimensions;
    }

    /** Returns the cell of each of the first {@code count} rows, which is not positive outside the ranges. */
    int[] computeCells(List<ColumnVector> keys, int count, ArrayLease lease) {
        int[] cells = lease.takeInts(count);
        Arrays.fill(cells, 0, count, 1);
        for (int key = 0; key < dimensions.length; key++) {
            addKey(key, widenReals(keys.get(key), count, lease), count, cells);
        }
        return cells;
    }

    /** As the other overload, for the listed rows. */
    int[] computeCells(List<ColumnVector> keys, int[] rows, int count, ArrayLease lease) {
        List<ColumnVector> gatheredKeys = new ArrayList<>(keys.size());
        for (ColumnVector key : keys) {
            gatheredKeys.add(lease.gatherColumn(key, rows, count));
        }
        return computeCells(gatheredKeys, count, lease);
    }

    /** As the other overloads, for the selected ones of {@code rowCount} rows. */
    int[] computeCells(List<ColumnVector> keys, Selection selection, int rowCount, ArrayLease lease) {
        if (selection.getCount() < MINIMUM_DENSE_FRACTION * rowCount) {
            return computeCells(keys, selection.getRows(), selection.getCount(), lease);
        }
        int[] cells = computeCells(keys, rowCount, lease);
        if (selection.getCount() < rowCount) {
            CompressKernels.compressValues(cells, selection, rowCount, cells, 0);
        }
        return cells;
    }

    /** Looks up the cells, which it makes zero outside the ranges. Lists the positions that miss, and returns their count. */
    int findGroups(int[] cells, int count, int[] groupIds, int[] misses) {
        DenseKernels.zeroNegatives(cells, count);
        if (Prefetch.areScattered(cells, count)) {
            Prefetch.loadArray(cellGroups, count);
        }
        loadGroups(cellGroups, cells, count, groupIds);
        return DenseKernels.listNegatives(groupIds, count, misses);
    }

    /** Returns true if the cell is empty or outside the ranges. An empty one is then reserved for {@link #storeGroup}. */
    boolean reserveCell(int cell) {
        if (cellGroups[cell] != GroupTable.ABSENT) {
            return false;
        }
        if (cell > 0) {
            cellGroups[cell] = 0;
            storedGroupCount++;
        }
        return true;
    }

    int getGroup(int cell) {
        return cellGroups[cell];
    }

    /** Sets the group of a reserved cell. Returns false if the cell is outside the ranges. */
    boolean storeGroup(int cell, int group) {
        if (cell > 0) {
            cellGroups[cell] = group;
        }
        return cell > 0;
    }

    /** Returns the number of cells that are not empty. No two have the same group. */
    int getStoredGroupCount() {
        return storedGroupCount;
    }

    int getCellCount() {
        return cellGroups.length;
    }

    long getRetainedBytes() {
        return 4L * cellGroups.length;
    }

    private void storeAllGroups(List<ColumnVector> groupKeys, int groupCount) {
        try (ArrayLease lease = new ArrayLease()) {
            int[] cells = computeCells(groupKeys, groupCount, lease);
            for (int group = 0; group < groupCount; group++) {
                storedGroupCount += storeGroup(cells[group], group) ? 1 : 0;
            }
        }
    }

    private static void loadGroups(int[] cellGroups, int[] cells, int count, int[] groupIds) {
        for (int i = 0; i < count; i++) {
            groupIds[i] = cellGroups[cells[i]];
        }
    }

    private void addKey(int key, ColumnVector column, int count, int[] cells) {
        long[] nulls = switch (column) {
            case IntColumn integers -> integers.nulls();
            case LongColumn longs -> longs.nulls();
            case BooleanColumn booleans -> booleans.nulls();
            default -> null;
        };
        if (nulls == null) {
            addTerms(key, column, count, cells);
            return;
        }
        // The term of NULL is zero, but the kernels use the arbitrary values of those rows.
        try (ArrayLease lease = new ArrayLease()) {
            int[] previousCells = lease.takeInts(count);
            System.arraycopy(cells, 0, previousCells, 0, count);
            addTerms(key, column, count, cells);
            BlendKernels.blendRows(previousCells, nulls, count, cells);
        }
    }

    private void addTerms(int key, ColumnVector column, int count, int[] cells) {
        DenseKernels.Dimension dimension = dimensions[key];
        switch (column) {
            case IntColumn(int[] values, long[] _) -> DenseKernels.addIntegers(values, count, dimension, cells);
            case LongColumn(long[] values, long[] _) -> DenseKernels.addLongs(values, count, dimension, cells);
            case DoubleColumn(double[] values)
            when dimension.grid().equals(KeyGrid.INTEGERS) -> DenseKernels.addDoubles(values, count, dimension, cells);
            case DoubleColumn(double[] values) -> {
                try (ArrayLease lease = new ArrayLease()) {
                    double[] indexes = lease.takeDoubles(count);
                    DenseKernels.findGridIndexes(values, count, dimension.grid(), indexes);
                    DenseKernels.addDoubles(indexes, count, dimension, cells);
                }
            }
            case BooleanColumn(long[] values, long[] _) -> {
                int[] terms = {dimension.computeTerm(0), dimension.computeTerm(1)};
                for (int i = 0; i < count; i++) {
                    cells[i] += terms[(int) (values[i >>> 6] >>> i) & 1];
                }
            }
            case BytesColumn(int[] codes, BytesDictionary dictionary)
            when dictionary.size() <= MAXIMUM_DICTIONARY_SIZE ->
                DenseKernels.addCodes(codes, count, translateCodes(key, dictionary), dictionary.size() + 1, cells);
            case BytesColumn _, FloatColumn _, DecimalColumn _ -> {
                for (int i = 0; i < count; i++) {
                    cells[i] += DenseKernels.OUT_OF_RANGE;
                }
            }
        }
    }

    private static ColumnVector widenReals(ColumnVector column, int count, ArrayLease lease) {
        if (!(column instanceof FloatColumn(float[] values))) {
            return column;
        }
        double[] doubles = lease.takeDoubles(count);
        for (int i = 0; i < count; i++) {
            doubles[i] = values[i];
        }
        return new DoubleColumn(doubles);
    }

    /** A string that is interned later stays out of range until the cache is replaced. */
    private int[] translateCodes(int key, BytesDictionary dictionary) {
        if (translatedDictionaries[key] != dictionary) {
            int[] terms = new int[dictionary.size() + 1 + ArrayLease.PADDING];
            for (int code = 0; code < dictionary.size(); code++) {
                int id = interners[key].findId(dictionary, code);
                terms[code + 1] = id < 0 ? DenseKernels.OUT_OF_RANGE : dimensions[key].computeTerm(id);
            }
            translatedDictionaries[key] = dictionary;
            codeTerms[key] = terms;
        }
        return codeTerms[key];
    }

    /** Returns the number that indexes a value's dimension, or NaN if the type has none. */
    private static double getNumber(ColumnVector column, int row) {
        return switch (column) {
            case IntColumn integers -> integers.values()[row];
            case LongColumn longs -> (double) longs.values()[row];
            case DoubleColumn doubles -> doubles.values()[row];
            case BooleanColumn booleans -> booleans.isTrue(row) ? 1 : 0;
            case BytesColumn strings ->
                strings.dictionary().size() <= MAXIMUM_DICTIONARY_SIZE ? strings.codes()[row] : Double.NaN;
            case FloatColumn floats -> floats.values()[row];
            case DecimalColumn _ -> Double.NaN;
        };
    }
}
