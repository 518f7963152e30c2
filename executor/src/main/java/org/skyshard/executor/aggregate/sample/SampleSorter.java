package org.skyshard.executor.aggregate.sample;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.SegmentSorter;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.SortKey;

/** Sorts rows by all their columns, so that their order does not depend on that of the input. */
public final class SampleSorter {
    /** Up to this row count, a comparison sort is faster than {@link SegmentSorter}. */
    private static final int MAXIMUM_COMPARED_ROW_COUNT = 24;

    private SampleSorter() {}

    public static void sortRows(double[][] columns, int rowCount) {
        if (columns.length == 1) {
            Arrays.sort(columns[0], 0, rowCount);
            return;
        }
        IntComparator comparator = (left, right) -> compareRows(columns, left, right);
        int sortedCount = 1;
        while (sortedCount < rowCount && comparator.compare(sortedCount - 1, sortedCount) <= 0) {
            sortedCount++;
        }
        if (sortedCount >= rowCount) {
            return;
        }
        try (ArrayLease lease = new ArrayLease()) {
            int[] order;
            if (rowCount <= MAXIMUM_COMPARED_ROW_COUNT) {
                order = Indexes.createSequence(0, rowCount);
                IntArrays.mergeSort(order, 0, rowCount, comparator);
            } else {
                order = sortAsSegment(columns, rowCount, lease);
            }
            double[] sorted = lease.takeDoubles(rowCount);
            for (double[] column : columns) {
                CompressKernels.gatherValues(column, order, rowCount, sorted, 0);
                System.arraycopy(sorted, 0, column, 0, rowCount);
            }
        }
    }

    /** Returns the rows in order. It merges sorted runs, such as the bands of a stored light curve. */
    private static int[] sortAsSegment(double[][] columns, int rowCount, ArrayLease lease) {
        List<ColumnVector> vectors = new ArrayList<>(columns.length);
        List<SortKey> keys = new ArrayList<>(columns.length);
        for (int index = 0; index < columns.length; index++) {
            vectors.add(new DoubleColumn(columns[index]));
            keys.add(SortKey.newBuilder().setColumn(index).build());
        }
        RowBatch batch = new PlainRowBatch(new Batch(rowCount, vectors));
        return SegmentSorter.sortSegments(
                        batch, keys, batch.getSelection().getRows(), Segments.createSingle(rowCount), lease)
                .rows();
    }

    private static int compareRows(double[][] columns, int left, int right) {
        for (double[] column : columns) {
            int order = Double.compare(column[left], column[right]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }
}
