package org.skyshard.executor.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.expression.graph.ConstantNode;
import org.skyshard.executor.expression.graph.ExpressionGraph;
import org.skyshard.executor.expression.graph.InputNode;
import org.skyshard.executor.expression.graph.Node;
import org.skyshard.executor.expression.graph.ParentNode;
import org.skyshard.executor.operator.DictionaryFunctions;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.Selection;

/** One query's condition and columns in a graph, as a view of the graph's current batch. A graph's views take turns. */
public class RowView implements RowBatch, DictionaryFunctions.Source {
    /** The operands of the condition, in the order in which they are evaluated. */
    final Node[] conjuncts;

    final Node[] columns;

    private final ExpressionGraph graph;
    private Selection selection;

    /** For each column of computed arrays, the longest in batch {@link #arrayBatchNumber}. */
    private int[] longestArrayBytes = {};

    private long arrayBatchNumber = -1;
    private long arrayRowBytes;

    public RowView(Node condition, List<Node> columns) {
        this(condition.graph, Conditions.getConjuncts(condition), columns.toArray(Node[]::new));
    }

    RowView(ExpressionGraph graph, Node[] conjuncts, Node[] columns) {
        this.graph = graph;
        this.conjuncts = conjuncts;
        this.columns = columns;
        selection = graph.getAvailableRows();
    }

    public ExpressionGraph getGraph() {
        return graph;
    }

    /** Returns true if the condition is the constant TRUE. */
    public boolean selectsAllRows() {
        return conjuncts.length == 0;
    }

    /** Evaluates the condition on the graph's current batch, and returns true if any row is selected. */
    public boolean selectRows() {
        selectAvailableRows();
        return applyConjuncts(0, conjuncts.length);
    }

    final void selectAvailableRows() {
        graph.pool.resetTextBytes();
        selection = graph.getAvailableRows();
    }

    /** Keeps the selected rows that satisfy conjuncts {@code [first, end)}, and returns true if any remains. */
    final boolean applyConjuncts(int first, int end) {
        for (int index = first; index < end && selection.getCount() > 0; index++) {
            selection = graph.getViewRows()
                    .setIntersection(selection, conjuncts[index].evaluateBitmap(selection), getRowCount());
        }
        return selection.getCount() > 0;
    }

    @Override
    public int getRowCount() {
        return graph.getRowCount();
    }

    @Override
    public Selection getSelection() {
        return selection;
    }

    @Override
    public ColumnVector getColumn(int index) {
        return getColumn(index, selection);
    }

    @Override
    public ColumnVector getColumn(int index, Selection rows) {
        Node column = columns[index];
        if (rows.getCount() == 0) {
            return new ConstantNode(graph, column.type, null).getVector(getRowCount());
        }
        ColumnVector values = column.evaluate(rows);
        if (column.computesArrays) {
            checkRowBytes(index, (BytesColumn) values, rows);
        }
        return values;
    }

    /** The consumer may hold all columns at once, and no split of the batch makes one row smaller. */
    private void checkRowBytes(int index, BytesColumn arrays, Selection rows) {
        if (arrayBatchNumber != graph.getBatchNumber()) {
            arrayBatchNumber = graph.getBatchNumber();
            longestArrayBytes = new int[columns.length];
            arrayRowBytes = 0;
        }
        arrayRowBytes -= longestArrayBytes[index];
        int[] rowIndexes = rows.getRows();
        for (int position = 0; position < rows.getCount(); position++) {
            longestArrayBytes[index] = Math.max(longestArrayBytes[index], arrays.getLength(rowIndexes[position]));
        }
        arrayRowBytes += longestArrayBytes[index];
        if (arrayRowBytes > ArrayEncoder.MAXIMUM_COLUMN_BYTES) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the arrays that the query computes for one row exceed the limit of "
                            + ArrayEncoder.MAXIMUM_COLUMN_BYTES + " bytes");
        }
    }

    @Override
    public long @Nullable [] findIndicator(int index) {
        Node condition = Conditions.findIndicatedCondition(columns[index]);
        return condition == null ? null : condition.evaluateBitmap(selection);
    }

    @Override
    public Object getColumnKey(int index) {
        return columns[index];
    }

    @Override
    public boolean isFullyDefined(int index) {
        return columns[index].isComplete() && graph.getAvailableRows().getCount() == getRowCount();
    }

    @Override
    public @Nullable Runs getRuns(int index) {
        return columns[index] instanceof InputNode input ? graph.getInput().getRuns(input.columnIndex) : null;
    }

    @Override
    public @Nullable Runs findConstantRuns(int index) {
        return columns[index] instanceof ParentNode parent ? parent.mapping.getRuns() : null;
    }

    @Override
    public @Nullable DictionaryCodes requestCodes(int index) {
        return columns[index].requestCodes();
    }

    @Override
    public @Nullable DictionaryFunctions findDictionaryFunctions(List<Integer> columnIndexes, boolean requestsCodes) {
        Node input = columns[columnIndexes.getFirst()].findSoleInput();
        for (int index : columnIndexes) {
            if (columns[index].findSoleInput() != input) {
                return null;
            }
        }
        DictionaryCodes codes = input == null ? null : requestsCodes ? input.requestCodes() : input.findCodes();
        if (codes == null) {
            return null;
        }
        return new DictionaryFunctions(codes, (entries, entryCount) -> {
            List<ColumnVector> values = new ArrayList<>(columnIndexes.size());
            for (int index : columnIndexes) {
                values.add(columns[index].computeFromLeaves(node -> node == input ? entries : null, entryCount));
            }
            return values;
        });
    }

    @Override
    public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return graph.getShared(key, type, supplier);
    }
}
