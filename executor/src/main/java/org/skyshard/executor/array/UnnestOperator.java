package org.skyshard.executor.array;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.ForwardingOperator;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;

/** Emits each row once for each position of its longest array, with the arrays' elements and the position as new last columns. */
public final class UnnestOperator extends ForwardingOperator {
    private final List<Integer> arrayColumns;
    private final ExecutionContext context;
    private final int inputColumnCount;
    private final ArrayView[] views;

    /** For the elements of each array, and then for the positions. */
    private final ColumnBuilder[] builders;

    private final @Nullable ColumnVector[] columns;

    /** Span i has the elements {@code [spanStarts[i], spanEnds[i])} of the input row {@code spanRows[i]}. */
    private final int[] spanRows = new int[Batch.TARGET_ROW_COUNT];

    private final int[] spanStarts = new int[Batch.TARGET_ROW_COUNT];
    private final int[] spanEnds = new int[Batch.TARGET_ROW_COUNT];
    private final int[] inputRows = new int[Batch.TARGET_ROW_COUNT];
    private final RowSelection selection = new RowSelection();
    private int spanCount;
    private int rowCount;

    public UnnestOperator(PlanNode node, ExecutionContext context, Operator downstream) {
        super(downstream);
        this.context = context;
        arrayColumns = node.getUnnest().getArrayColumnsList();
        inputColumnCount = node.getInputs(0).getOutputTypesCount();
        List<DataType> types = PlanTypes.getOutputTypes(node);
        views = arrayColumns.stream()
                .map(column -> new ArrayView(types.get(column)))
                .toArray(ArrayView[]::new);
        builders =
                types.stream().skip(inputColumnCount).map(ColumnBuilder::create).toArray(ColumnBuilder[]::new);
        columns = new ColumnVector[types.size()];
    }

    @Override
    public void consume(RowBatch batch) {
        List<ColumnVector> arrays = arrayColumns.stream().map(batch::getColumn).toList();
        int[] rows = batch.getSelection().getRows();
        for (int index = 0; index < batch.getSelection().getCount(); index++) {
            int length = 0;
            for (int array = 0; array < views.length; array++) {
                views[array].selectRow(arrays.get(array), rows[index]);
                length = Math.max(length, views[array].getElementCount());
            }
            for (int start = 0; start < length; ) {
                int count = Math.min(length - start, inputRows.length - rowCount);
                Arrays.fill(inputRows, rowCount, rowCount + count, rows[index]);
                rowCount += count;
                spanRows[spanCount] = rows[index];
                spanStarts[spanCount] = start;
                start += count;
                spanEnds[spanCount++] = start;
                if (rowCount == inputRows.length) {
                    emitRows(batch, arrays);
                    if (isSatisfied()) {
                        return;
                    }
                }
            }
        }
        if (rowCount > 0) {
            emitRows(batch, arrays);
        }
    }

    private void emitRows(RowBatch batch, List<ColumnVector> arrays) {
        context.checkCancelled();
        selection.setAll(rowCount);
        OutputBatch output = new OutputBatch(batch, arrays, spanCount);
        rowCount = 0;
        spanCount = 0;
        downstream.consume(output);
    }

    /** Computes each column on first use. */
    private final class OutputBatch implements RowBatch {
        private final RowBatch input;
        private final List<ColumnVector> arrays;
        private final int outputSpanCount;
        private final BitSet computedColumns = new BitSet();

        OutputBatch(RowBatch input, List<ColumnVector> arrays, int outputSpanCount) {
            this.input = input;
            this.arrays = arrays;
            this.outputSpanCount = outputSpanCount;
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
        public boolean isFullyDefined(int index) {
            return true;
        }

        @Override
        public ColumnVector getColumn(int index) {
            ColumnVector column = columns[index];
            if (column == null || !computedColumns.get(index)) {
                column = index < inputColumnCount
                        ? Vectors.gather(input.getColumn(index), inputRows, 0, getRowCount(), column)
                        : buildColumn(index - inputColumnCount);
                columns[index] = column;
                computedColumns.set(index);
            }
            return column;
        }

        private ColumnVector buildColumn(int array) {
            ColumnBuilder builder = builders[array];
            builder.clear();
            builder.reserve(inputRows.length + ArrayLease.PADDING);
            for (int span = 0; span < outputSpanCount; span++) {
                if (array == views.length) {
                    for (int index = spanStarts[span]; index < spanEnds[span]; index++) {
                        builder.appendLong(index + 1L);
                    }
                    continue;
                }
                views[array].selectRow(arrays.get(array), spanRows[span]);
                int end = Math.clamp(views[array].getElementCount(), spanStarts[span], spanEnds[span]);
                views[array].copyElements(spanStarts[span], end, builder);
                for (; end < spanEnds[span]; end++) {
                    builder.appendNull();
                }
            }
            return builder.getVector();
        }
    }
}
