package org.skyshard.executor.expression.graph;

import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.kernel.Kernel;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.Selection;

/**
 * Applies a kernel that cannot fail to the rows of the bitmap words that have a selected row. If those are few and dense, as with one band
 * of light curves, copying their ranges is several times faster than gathering and scattering rows.
 */
final class OccupiedWords {
    private OccupiedWords() {}

    static boolean areSupported(ColumnVector[] arguments, DataType resultType) {
        for (ColumnVector argument : arguments) {
            if (!(argument instanceof DoubleColumn || argument instanceof FloatColumn)) {
                return false;
            }
        }
        return resultType == DataType.DOUBLE;
    }

    static ColumnVector applyKernel(
            Kernel kernel, ColumnVector[] arguments, Selection rows, ExpressionGraph graph, VectorBuffer output) {
        int rowCount = graph.getRowCount();
        int capacity = Long.SIZE * rows.countOccupiedWords();
        int count = 0;
        ColumnVector[] packed = new ColumnVector[arguments.length];
        for (int index = 0; index < arguments.length; index++) {
            VectorBuffer scratch = graph.getScratchBuffer(index + 1);
            if (arguments[index] instanceof FloatColumn(float[] values)) {
                packed[index] = new FloatColumn(scratch.getFloats(capacity));
                count = copyRanges(values, scratch.getFloats(capacity), rows, rowCount, true);
            } else {
                packed[index] = new DoubleColumn(scratch.getDoubles(capacity));
                count = copyRanges(
                        ((DoubleColumn) arguments[index]).values(), scratch.getDoubles(capacity), rows, rowCount, true);
            }
        }
        DoubleColumn results = (DoubleColumn) kernel.apply(packed, count, graph.getScratchBuffer(0));
        double[] values = output.getDoubles(rowCount);
        copyRanges(values, results.values(), rows, rowCount, false);
        return new DoubleColumn(values);
    }

    /** Copies between an array of the batch's rows and one of the occupied words' rows, and returns the number of those. */
    private static <T> int copyRanges(T batchValues, T packedValues, Selection rows, int rowCount, boolean packs) {
        long[] words = rows.getBitmap();
        int wordCount = Bitmaps.getWordCount(rowCount);
        int position = 0;
        for (int word = 0; word < wordCount; word++) {
            if (words[word] != 0) {
                int start = word << 6;
                while (word + 1 < wordCount && words[word + 1] != 0) {
                    word++;
                }
                int length = Math.min(rowCount, word + 1 << 6) - start;
                if (packs) {
                    System.arraycopy(batchValues, start, packedValues, position, length);
                } else {
                    System.arraycopy(packedValues, position, batchValues, start, length);
                }
                position += length;
            }
        }
        return position;
    }
}
