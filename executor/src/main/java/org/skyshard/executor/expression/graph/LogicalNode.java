package org.skyshard.executor.expression.graph;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;
import org.skyshard.plan.Function;

/** A two-valued AND or OR of its arguments' TRUE rows. Each argument is evaluated only at rows still undecided. */
public final class LogicalNode extends Node {
    private static final double WORD_LOOP_NANOS = 0.01;

    public LogicalNode(ExpressionGraph graph, Function function, Node[] arguments) {
        super(graph, function, DataType.BOOLEAN, arguments, WORD_LOOP_NANOS, false);
    }

    public Function getFunction() {
        return (Function) signature;
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        int rowCount = graph.getRowCount();
        boolean isConjunction = signature == Function.AND;
        RowSelection undecidedRows = graph.pool.acquireSelection();
        Selection undecided = rows;
        for (int index = 0; index < arguments.length && undecided.getCount() > 0; index++) {
            long[] trueRows = arguments[index].evaluateBitmap(undecided);
            undecided = isConjunction
                    ? undecidedRows.setIntersection(undecided, trueRows, rowCount)
                    : undecidedRows.setDifference(undecided, trueRows, rowCount);
        }
        long[] words = undecided.getBitmap();
        long[] bitmap = buffer.getBitmap(rowCount);
        long inversion = isConjunction ? 0 : -1;
        for (int word = 0; word < Bitmaps.getWordCount(rowCount); word++) {
            bitmap[word] = words[word] ^ inversion;
        }
        graph.pool.releaseSelection(undecidedRows);
        return new BooleanColumn(bitmap, null);
    }
}
