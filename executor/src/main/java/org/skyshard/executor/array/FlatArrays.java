package org.skyshard.executor.array;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.skyshard.common.DataType;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.BytesColumn;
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
        Int2IntOpenHashMap segmentsByCode = new Int2IntOpenHashMap(rowCount);
        segmentsByCode.defaultReturnValue(-1);
        int[] codes = ((BytesColumn) arrays).codes();
        int[] rowSegments = new int[rowCount];
        int[] firstRows = new int[rowCount];
        int[] offsets = new int[rowCount + ArrayLease.PADDING];
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rowSegments[row] = segmentsByCode.get(codes[row]);
            if (rowSegments[row] < 0 && array.selectRow(arrays, row) && array.getElementCount() > 0) {
                segmentsByCode.put(codes[row], count);
                rowSegments[row] = count;
                firstRows[count] = row;
                offsets[count + 1] = offsets[count] + array.getElementCount();
                count++;
            }
        }
        ColumnBuilder elements = ColumnBuilder.create(type.getElementType());
        elements.reserve(offsets[count] + ArrayLease.PADDING);
        for (int segment = 0; segment < count; segment++) {
            array.selectRow(arrays, firstRows[segment]);
            array.copyElements(0, array.getElementCount(), elements);
            Preemption.countSteps(array.getElementCount());
        }
        return new FlatArrays(elements.getVector(), new Segments(offsets, count), rowSegments);
    }

    int getStart(int row) {
        return rowSegments[row] < 0 ? 0 : segments.offsets()[rowSegments[row]];
    }

    int getEnd(int row) {
        return segments.offsets()[rowSegments[row] + 1];
    }
}
