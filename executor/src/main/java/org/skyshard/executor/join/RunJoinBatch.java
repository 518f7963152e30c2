package org.skyshard.executor.join;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.RunExpander;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/**
 * The output of an inner join in which each run of left rows matches one right row, as a light curve matches its own statistics. The left
 * columns and their runs pass without a copy. Each right column is expanded on first use, and is valid until {@link #close}.
 */
final class RunJoinBatch implements RowBatch, AutoCloseable {
    private final RowBatch left;
    private final int leftColumnCount;
    private final JoinTable table;
    private final Matches matches;
    private final @Nullable ColumnVector[] rightColumns;
    private final List<VectorBuffer> buffers = new ArrayList<>();

    /**
     * @param selection the selected left rows that have a match
     * @param rightRows has the matching row of each run with such a row
     */
    record Matches(Selection selection, RunExpander rightRows) {}

    RunJoinBatch(JoinDefinition definition, RowBatch left, JoinTable table, Matches matches) {
        this.left = left;
        this.table = table;
        this.matches = matches;
        leftColumnCount = definition.leftTypes().size();
        rightColumns = new ColumnVector[definition.rightTypes().size()];
    }

    @Override
    public int getRowCount() {
        return left.getRowCount();
    }

    @Override
    public Selection getSelection() {
        return matches.selection();
    }

    @Override
    public ColumnVector getColumn(int index) {
        return getColumn(index, matches.selection());
    }

    @Override
    public ColumnVector getColumn(int index, Selection rows) {
        if (index < leftColumnCount) {
            return left.getColumn(index, rows);
        }
        int rightIndex = index - leftColumnCount;
        ColumnVector column = rightColumns[rightIndex];
        if (column == null) {
            buffers.add(new VectorBuffer(BufferPool.CURRENT_THREAD));
            column = matches.rightRows().expandValues(table.getColumn(rightIndex), buffers.getLast());
            rightColumns[rightIndex] = column;
        }
        return column;
    }

    @Override
    public @Nullable Runs getRuns(int index) {
        return index < leftColumnCount ? left.getRuns(index) : null;
    }

    @Override
    public void close() {
        buffers.forEach(VectorBuffer::release);
    }
}
