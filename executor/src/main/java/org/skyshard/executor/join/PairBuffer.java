package org.skyshard.executor.join;

import java.util.Arrays;
import org.skyshard.executor.operator.Selection;

/** Pairs of row indexes, in arrays that grow up to one batch. */
final class PairBuffer {
    final int maximumCount;

    int[] leftRows = {};
    int[] rightRows = {};
    int count;

    PairBuffer(int maximumCount) {
        this.maximumCount = maximumCount;
    }

    /** Makes room for up to {@code requestedCount} more pairs, and returns how many fit. */
    int reserve(int requestedCount) {
        int grantedCount = Math.min(requestedCount, maximumCount - count);
        if (count + grantedCount > leftRows.length) {
            int capacity = Math.min(maximumCount, 2 * (count + grantedCount));
            leftRows = Arrays.copyOf(leftRows, capacity);
            rightRows = Arrays.copyOf(rightRows, capacity);
        }
        return grantedCount;
    }

    /** Appends as many of the pairs as fit, and returns their count. */
    int append(int[] left, int[] right, int offset, int requestedCount) {
        int length = reserve(requestedCount);
        System.arraycopy(left, offset, leftRows, count, length);
        System.arraycopy(right, offset, rightRows, count, length);
        count += length;
        return length;
    }

    /** Returns the first index from {@code start} whose left row is at least {@code row}, or the count. */
    int findLeftRow(int row, int start) {
        int index = leftRows[count - 1] < row ? count : start;
        while (index < count && leftRows[index] < row) {
            index++;
        }
        return index;
    }

    boolean isFull() {
        return count == maximumCount;
    }

    /** Keeps only the selected pairs. */
    void retain(Selection selection) {
        if (selection.getCount() < count) {
            count = selection.getCount();
            int[] indexes = selection.getRows();
            for (int index = 0; index < count; index++) {
                leftRows[index] = leftRows[indexes[index]];
                rightRows[index] = rightRows[indexes[index]];
            }
        }
    }
}
