package org.skyshard.executor.expression.graph;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.kernel.CodeMaskKernels;
import org.skyshard.executor.kernel.LookupKernels;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.RunKernels;
import org.skyshard.executor.operator.Selection;

/** A column of the graph's input batch. */
public final class InputNode extends Node {
    /** Makes a request for under 7% of the rows decode only those. It hardly affects the order of conjuncts. */
    private static final double DECODE_NANOS = 0.04;

    /** After reading one batch twice, this many reads are of whole batches. */
    private static final int DENSE_READ_COUNT = 64;

    /** Requested rows that are closer than this on average receive run values by filling whole runs. */
    private static final int MINIMUM_SPARSE_ROW_DISTANCE = 128;

    /** After a batch without code masks, this many batches are assumed to have none. */
    private static final int UNMASKED_BATCH_COUNT = 4;

    public final int columnIndex;

    /** Whether an operator or an expression with {@link DictionaryResults} reads this column's codes. */
    private boolean usesCodes;

    private @Nullable InputNode bufferedSource;

    private int denseReadCount;
    private long nextMaskBatchNumber;

    private record RunValuesKey(int columnIndex) {}

    InputNode(ExpressionGraph graph, int columnIndex, DataType type) {
        super(graph, columnIndex, type, new Node[0], DECODE_NANOS, false);
        this.columnIndex = columnIndex;
    }

    @Override
    public ColumnVector compute(Selection rows, @Nullable ColumnVector previous) {
        long[] runValues = findRunValues();
        if (runValues != null) {
            return expandRunValues(runValues, rows);
        }
        CodeMasks masks = findCodeMasks();
        ColumnVector values =
                masks == null ? null : CodeMaskKernels.lookUpMasks(masks.entries(), masks, graph.getRowCount(), buffer);
        if (values != null) {
            markComplete();
            return values;
        }
        DictionaryCodes codes = findCodes();
        if (codes != null) {
            markComplete();
            return LookupKernels.lookUpCodes(codes.entries(), codes.codes(), graph.getRowCount(), buffer);
        }
        denseReadCount = previous != null ? DENSE_READ_COUNT : Math.max(0, denseReadCount - 1);
        if (denseReadCount == 0 && rows.getCount() < graph.getAvailableRows().getCount()) {
            return copyCodes(graph.getInput().getColumn(columnIndex, rows));
        }
        markComplete();
        return graph.getInput().getColumn(columnIndex);
    }

    @Override
    public @Nullable Node findSoleInput() {
        return switch (type) {
            case SMALLINT, INTEGER, BIGINT, TIMESTAMP, REAL, DOUBLE -> this;
            default -> null;
        };
    }

    @Override
    public @Nullable DictionaryCodes findCodes() {
        return usesCodes ? graph.getInput().findDictionaryCodes(columnIndex) : null;
    }

    @Override
    public @Nullable DictionaryCodes requestCodes() {
        keepCodes();
        return findCodes();
    }

    /** Makes this node read a buffer of the rows of {@code source}, which has codes if that has. */
    public void setBufferedSource(InputNode source) {
        bufferedSource = source;
        usesCodes = true;
    }

    /** Makes the column provide its dictionary codes, where it has some. */
    public void keepCodes() {
        usesCodes = true;
        if (bufferedSource != null) {
            bufferedSource.keepCodes();
        }
    }

    @Override
    public @Nullable CodeMasks findCodeMasks() {
        if (graph.getBatchNumber() < nextMaskBatchNumber) {
            return null;
        }
        CodeMasks masks = graph.getInput().findCodeMasks(columnIndex);
        if (masks == null) {
            nextMaskBatchNumber = graph.getBatchNumber() + 1 + UNMASKED_BATCH_COUNT;
        }
        return masks;
    }

    /** Returns the value of each run. The column is a BIGINT that has runs and no NULLs. */
    public long[] evaluateRuns() {
        long[] runValues = findRunValues();
        if (runValues != null) {
            return runValues;
        }
        Runs runs = getRuns();
        return graph.getShared(new RunValuesKey(columnIndex), LongColumn.class, () ->
                        (LongColumn) Vectors.gather(evaluate(graph.getAvailableRows()), runs.offsets(), runs.count()))
                .values();
    }

    /** The input owns the arrays, and would have to read the column again. */
    @Override
    public void release() {}

    /** A caller may still hold a sparse read when the input reuses its array for the codes of another dictionary. */
    private ColumnVector copyCodes(ColumnVector values) {
        if (!(values instanceof BytesColumn column)) {
            return values;
        }
        int[] codes = buffer.getInts(graph.getRowCount());
        System.arraycopy(column.codes(), 0, codes, 0, graph.getRowCount());
        return new BytesColumn(codes, column.dictionary());
    }

    private long @Nullable [] findRunValues() {
        return type == DataType.BIGINT ? graph.getInput().findRunValues(columnIndex) : null;
    }

    private Runs getRuns() {
        return Objects.requireNonNull(graph.getInput().getRuns(columnIndex), "runs");
    }

    /** An aggregate requests at most one row of each run, and so touches few cache lines of the result. */
    private ColumnVector expandRunValues(long[] runValues, Selection rows) {
        Runs runs = getRuns();
        int[] offsets = runs.offsets();
        long[] values = buffer.getLongs(graph.getRowCount() + RunKernels.SPARE_ROW_COUNT);
        if (rows.getCount() * MINIMUM_SPARSE_ROW_DISTANCE > graph.getRowCount()) {
            markComplete();
            RunKernels.expandValues(runValues, RowSelection.getIdentity(runs.count()), offsets, runs.count(), values);
        } else {
            int[] indexes = rows.getRows();
            for (int index = 0, run = 0; index < rows.getCount(); index++) {
                while (offsets[run + 1] <= indexes[index]) {
                    run++;
                }
                values[indexes[index]] = runValues[run];
            }
        }
        return new LongColumn(values, null);
    }
}
