package org.skyshard.executor.array;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;

/**
 * The elements of the arrays that some rows refer to. An array occurs once, however many rows repeat it after a join or UNNEST.
 *
 * @param segments one for each array that is not empty
 * @param rowSegments for each row, its segment; -1 for a NULL or empty array
 */
record FlatArrays(ColumnVector elements, Segments segments, int[] rowSegments) {
    static FlatArrays flattenArrays(ColumnVector arrays, DataType type, int rowCount) {
        ArrayView array = new ArrayView(type);
        int[] codes = ((BytesColumn) arrays).codes();
        // Ascending codes repeat only in adjacent rows, and need no table.
        boolean isAscending = isAscending(codes, rowCount);
        Int2IntOpenHashMap segmentsByCode = new Int2IntOpenHashMap(isAscending ? 0 : rowCount);
        segmentsByCode.defaultReturnValue(-1);
        int[] rowSegments = new int[rowCount];
        int[] firstRows = new int[rowCount];
        int[] offsets = new int[rowCount + ArrayLease.PADDING];
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rowSegments[row] = count > 0 && codes[row] == codes[firstRows[count - 1]]
                    ? count - 1
                    : isAscending ? -1 : segmentsByCode.get(codes[row]);
            if (rowSegments[row] < 0 && array.selectRow(arrays, row) && array.getElementCount() > 0) {
                if (!isAscending) {
                    segmentsByCode.put(codes[row], count);
                }
                rowSegments[row] = count;
                firstRows[count] = row;
                offsets[count + 1] = offsets[count] + array.getElementCount();
                count++;
            }
        }
        ColumnBuilder elements = ColumnBuilder.create(type.getElementType());
        elements.reserve(offsets[count] + ArrayLease.PADDING);
        BytesDictionary dictionary = ((BytesColumn) arrays).dictionary();
        for (int first = 0, end = 1; first < count; first = end++) {
            // The concatenation of adjacent entries is the array of all their elements.
            while (end < count
                    && codes[firstRows[end]] == codes[firstRows[end - 1]] + 1
                    && offsets[end] - offsets[first] < Preemption.DEFAULT_STEPS_PER_CHECK) {
                end++;
            }
            array.selectBytes(
                    dictionary.data(),
                    dictionary.offsets()[codes[firstRows[first]]],
                    dictionary.offsets()[codes[firstRows[end - 1]] + 1]);
            array.copyElements(0, array.getElementCount(), elements);
            Preemption.countSteps(array.getElementCount());
        }
        return new FlatArrays(elements.getVector(), new Segments(offsets, count), rowSegments);
    }

    /** NULL rows do not count. */
    private static boolean isAscending(int[] codes, int rowCount) {
        int lastCode = 0;
        for (int row = 0; row < rowCount; row++) {
            if (codes[row] != BytesColumn.NULL_CODE && codes[row] < lastCode) {
                return false;
            }
            lastCode = Math.max(lastCode, codes[row]);
        }
        return true;
    }

    int getStart(int row) {
        return rowSegments[row] < 0 ? 0 : segments.offsets()[rowSegments[row]];
    }

    int getEnd(int row) {
        return segments.offsets()[rowSegments[row] + 1];
    }
}
