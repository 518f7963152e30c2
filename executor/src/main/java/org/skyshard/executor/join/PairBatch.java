package org.skyshard.executor.join;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * Pairs of a left and a right row, either of which may be -1 for NULLs. Each column is gathered on first use. The
 * columns are the left ones, the right ones, and then one more left column, which exists only in a spilled join.
 */
final class PairBatch implements RowBatch {
    private final int leftColumnCount;
    private final int rightColumnCount;
    private final @Nullable ColumnVector[] columns;
    private final boolean[] gathered;
    private final RowSelection selection = new RowSelection();
    private IntFunction<ColumnVector> leftColumns = List.<ColumnVector>of()::get;
    private IntFunction<ColumnVector> rightColumns = leftColumns;
    private int[] leftRows = {};
    private int[] rightRows = {};

    PairBatch(JoinDefinition definition) {
        leftColumnCount = definition.leftTypes().size();
        rightColumnCount = definition.rightTypes().size();
        columns = new ColumnVector[leftColumnCount + rightColumnCount + 1];
        gathered = new boolean[columns.length];
    }

    void setSources(IntFunction<ColumnVector> left, IntFunction<ColumnVector> right) {
        leftColumns = left;
        rightColumns = right;
    }

    PairBatch setPairs(int[] left, int[] right, int count) {
        leftRows = left;
        rightRows = right;
        selection.setAll(count);
        Arrays.fill(gathered, false);
        return this;
    }

    /** Drops the references to the sources, which may be a whole chunk's columns. */
    void releaseSources() {
        setSources(List.<ColumnVector>of()::get, List.<ColumnVector>of()::get);
    }

    @Override
    public int getRowCount() {
        return selection.getCount();
    }

    @Override
    public Selection getSelection() {
        return selection;
    }

    @Override
    public ColumnVector getColumn(int index) {
        ColumnVector column = columns[index];
        if (column == null || !gathered[index]) {
            int rightIndex = index - leftColumnCount;
            column = rightIndex >= 0 && rightIndex < rightColumnCount
                    ? Vectors.gather(rightColumns.apply(rightIndex), rightRows, 0, getRowCount(), column)
                    : Vectors.gather(
                            leftColumns.apply(Math.min(index, leftColumnCount)), leftRows, 0, getRowCount(), column);
            columns[index] = column;
            gathered[index] = true;
        }
        return column;
    }

    @Override
    public boolean isFullyDefined(int index) {
        return true;
    }
}
