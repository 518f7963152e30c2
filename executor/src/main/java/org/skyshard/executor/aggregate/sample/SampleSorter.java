package org.skyshard.executor.aggregate.sample;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import org.skyshard.executor.aggregate.input.Indexes;

/** Sorts rows by all their columns, so that their order does not depend on that of the input. */
public final class SampleSorter {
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
        int[] order = Indexes.createSequence(0, rowCount);
        IntArrays.mergeSort(order, 0, rowCount, comparator);
        double[] sorted = new double[rowCount];
        for (double[] column : columns) {
            for (int row = 0; row < rowCount; row++) {
                sorted[row] = column[order[row]];
            }
            System.arraycopy(sorted, 0, column, 0, rowCount);
        }
    }

    private static int compareRows(double[][] columns, int left, int right) {
        for (double[] column : columns) {
            if (column[left] != column[right]) {
                return column[left] < column[right] ? -1 : 1;
            }
        }
        return 0;
    }
}
