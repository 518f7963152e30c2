package org.skyshard.common.chunk;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Ascending, disjoint ranges of a table's rows. Not thread-safe while ranges are added. */
public final class RowRanges {
    /** Reading this many unneeded rows costs less than starting another range. */
    private static final int MAXIMUM_GAP_ROW_COUNT = 32;

    /** Receives consecutive rows. */
    public interface BatchVisitor {
        /** Returns false to stop. */
        boolean visitBatch(int firstRow, int rowCount);
    }

    private int[] bounds = new int[2];
    private int rangeCount;

    public static RowRanges createRange(int firstRow, int endRow) {
        RowRanges ranges = new RowRanges();
        ranges.addRange(firstRow, endRow);
        return ranges;
    }

    /** Adds {@code [firstRow, endRow)} and any short gap before it. No earlier range may start after {@code firstRow}. */
    public void addRange(int firstRow, int endRow) {
        if (rangeCount > 0 && firstRow - getEndRow(rangeCount - 1) <= MAXIMUM_GAP_ROW_COUNT) {
            bounds[2 * rangeCount - 1] = Math.max(endRow, getEndRow(rangeCount - 1));
            return;
        }
        if (2 * rangeCount == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * bounds.length);
        }
        bounds[2 * rangeCount] = firstRow;
        bounds[2 * rangeCount + 1] = endRow;
        rangeCount++;
    }

    /** Visits the rows in order, in ranges whose maximum row count {@code rowLimit} computes from their first row. */
    public void visitBatches(IntUnaryOperator rowLimit, BatchVisitor visitor) {
        for (int range = 0; range < rangeCount; range++) {
            for (int firstRow = bounds[2 * range], rowCount; firstRow < getEndRow(range); firstRow += rowCount) {
                rowCount = Math.min(rowLimit.applyAsInt(firstRow), getEndRow(range) - firstRow);
                if (!visitor.visitBatch(firstRow, rowCount)) {
                    return;
                }
            }
        }
    }

    private int getEndRow(int range) {
        return bounds[2 * range + 1];
    }
}
