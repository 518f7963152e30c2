package org.skyshard.executor.kernel;

import java.util.Arrays;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.LongColumn;

/** Tests row IDs against a table sample. */
public final class SampleKernel {
    private SampleKernel() {}

    public static Operation createOperation(RowSample sample) {
        Kernel kernel = (arguments, rowCount, output) -> {
            LongColumn rowIds = (LongColumn) arguments[0];
            long[] bitmap = output.getBitmap(rowCount);
            Arrays.fill(bitmap, 0, Bitmaps.getWordCount(rowCount), 0);
            long blockStart = 0;
            long blockEnd = 0;
            long blockBit = 0;
            for (int row = 0; row < rowCount; row++) {
                long rowId = rowIds.values()[row];
                if (rowId < blockStart || rowId >= blockEnd) {
                    int rowIndex = (int) rowId;
                    blockStart = rowId - rowIndex % sample.blockRowCount();
                    blockEnd = blockStart + sample.blockRowCount();
                    blockBit = sample.containsBlock((int) (rowId >> Integer.SIZE), rowIndex / sample.blockRowCount())
                            ? 1
                            : 0;
                }
                bitmap[row >>> 6] |= blockBit << row;
            }
            Nulls.clearRows(bitmap, rowIds.nulls(), rowCount);
            return new BooleanColumn(bitmap, rowIds.nulls());
        };
        return new Operation(kernel, DataType.BOOLEAN, Operation.SCALAR_NANOS);
    }
}
