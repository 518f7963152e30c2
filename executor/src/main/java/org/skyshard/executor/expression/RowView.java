package org.skyshard.executor.expression;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/** One query's condition and columns in a graph, as a view of the graph's current batch. A graph's views take turns. */
public final class RowView implements RowBatch {
    final Node condition;
    final Node[] columns;

    private final ExpressionGraph graph;
    private Selection selection;

    public RowView(Node condition, List<Node> columns) {
        this.condition = condition;
        this.columns = columns.toArray(Node[]::new);
        graph = condition.graph;
        selection = graph.viewRows;
    }

    public ExpressionGraph getGraph() {
        return graph;
    }

    /** Returns true if the condition is the constant TRUE. */
    public boolean selectsAllRows() {
        return condition instanceof ConstantNode constant && constant.value instanceof Boolean value && value;
    }

    /** Evaluates the condition on the graph's current batch, and returns true if any row is selected. */
    public boolean selectRows() {
        Selection available = graph.getAvailableRows();
        if (available.getCount() == 0 || selectsAllRows()) {
            selection = available;
        } else {
            selection = graph.viewRows.setIntersection(available, condition.evaluateBitmap(available), getRowCount());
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
        return column.evaluate(rows);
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
    public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return graph.getShared(key, type, supplier);
    }
}
