package org.skyshard.executor.fused;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/** Chooses a summary's layout, and suspends the summary for exponentially many spans while it is slower than the operators. */
final class SummaryTuner {
    private static final int SAMPLE_ROW_COUNT = 512;

    /** The layout gets more digits or a count of NULLs if more than one of this many rows is rejected. */
    private static final int ROWS_PER_TOLERATED_REJECTION = 256;

    /** The costs of a rejected row, of a result and of each of its words, and the gain of an unselected row, relative to the gain of a selected one. */
    private static final int REJECTED_ROW_COST = 16;

    private static final int RESULT_COST = 8;
    private static final int RESULT_WORD_COST = 3;
    private static final double UNSELECTED_ROW_GAIN = 0.1;

    /** With more words in a cell, sorting the rows by group and summing runs is faster than a scatter for each word. */
    private static final int MAXIMUM_CELL_WORD_COUNT = 5;

    /** If the conjuncts select fewer rows, as those of one band, a buffer that collects them from several batches is faster. */
    private static final double MINIMUM_SELECTED_FRACTION = 0.22;

    private static final int MAXIMUM_SUSPENDED_SPAN_COUNT = 1024;

    private final SummaryDefinition definition;
    private final ChildBatches batches;
    private @Nullable Calibration calibration;

    /** The layout of the calibration, and the one in use, which is an earlier one until the loops of that are compiled. */
    private @Nullable SummaryLayout newestLayout;

    private @Nullable SummaryLayout layout;
    private long totalRowCount;
    private long totalRejectedCount;
    private long rowCount;
    private long rejectedCount;
    private long resultCount;

    /** The gain of the recent spans, in selected rows. */
    private double balance;

    private int suspendedSpanCount;
    private int suspensionLength = 1;

    SummaryTuner(SummaryDefinition definition, ChildBatches batches) {
        this.definition = definition;
        this.batches = batches;
    }

    /** Returns true if there is a layout with compiled loops. The span's first batch is the current one. */
    boolean beginSpan(int cellLimit) {
        if (suspendedSpanCount > 0) {
            suspendedSpanCount--;
            return false;
        }
        if (calibration == null) {
            RowSelection rows = RowSelection.createAll(batches.graph.getRowCount());
            Conjuncts.applyConjuncts(definition.conjuncts(), rows);
            if (rows.getCount() < MINIMUM_SELECTED_FRACTION * batches.graph.getRowCount()
                    && !batches.policy.ignoresCost) {
                suspendSummary();
                return false;
            }
            Calibration sampled = new Calibration(definition, cellLimit);
            sampled.includeRows(sampleRows(rows.getCount() > 0 ? rows : batches.graph.getAvailableRows()), true);
            if (!sampled.hasKeyRanges()) {
                suspendSummary();
                return false;
            }
            newestLayout = new SummaryLayout(definition, sampled, batches.policy.loops);
            calibration = sampled;
        }
        layout = newestLayout;
        if (definition.keys().hasCells()
                && getLayout().words.size() > MAXIMUM_CELL_WORD_COUNT
                && !batches.policy.ignoresCost) {
            suspendSummary();
            return false;
        }
        return BoundLoop.areCompiled(getLayout().loops);
    }

    SummaryLayout getLayout() {
        return Objects.requireNonNull(layout, "layout");
    }

    /** Returns the layout for the remaining rows, given those of the current batch that the previous one has rejected. */
    SummaryLayout adaptLayout(Selection rejectedRows) {
        Calibration current = Objects.requireNonNull(calibration, "calibration");
        boolean mayWiden =
                (totalRejectedCount + rejectedRows.getCount()) * ROWS_PER_TOLERATED_REJECTION > totalRowCount;
        if (current.includeRows(rejectedRows, mayWiden)) {
            SummaryLayout adapted = new SummaryLayout(definition, current, batches.policy.loops);
            newestLayout = adapted;
            layout = BoundLoop.areCompiled(adapted.loops) ? adapted : layout;
        }
        return getLayout();
    }

    void countRows(int selected, int rejected) {
        rowCount += selected;
        totalRowCount += selected;
        rejectedCount += rejected;
        totalRejectedCount += rejected;
    }

    void countResults(int count) {
        resultCount += count;
    }

    void requestLoops(long spanRowCount) {
        if (newestLayout != null) {
            newestLayout.loops.forEach(loop -> loop.entry.requestLoop(spanRowCount));
        }
    }

    void finishSpan(long spanRowCount) {
        batches.policy.fusedRowCount.add(rowCount - rejectedCount);
        batches.policy.rejectedRowCount.add(rejectedCount);
        balance = balance / 2
                + (double) (rowCount
                        - REJECTED_ROW_COST * rejectedCount
                        - (RESULT_COST + RESULT_WORD_COST * getLayout().words.size()) * resultCount)
                + UNSELECTED_ROW_GAIN * (double) (spanRowCount - rowCount);
        if (layout != newestLayout) {
            requestLoops(spanRowCount);
            balance = 0;
        } else if (balance < 0 && !batches.policy.ignoresCost) {
            suspendSummary();
        } else {
            suspensionLength = Math.max(1, suspensionLength - 1);
        }
        rowCount = 0;
        rejectedCount = 0;
        resultCount = 0;
    }

    private void suspendSummary() {
        suspendedSpanCount = suspensionLength;
        suspensionLength = Math.min(MAXIMUM_SUSPENDED_SPAN_COUNT, 2 * suspensionLength);
        calibration = null;
        newestLayout = null;
        totalRowCount = 0;
        totalRejectedCount = 0;
        balance = 0;
    }

    private Selection sampleRows(Selection rows) {
        int count = Math.min(rows.getCount(), SAMPLE_ROW_COUNT);
        int[] sample = new int[count];
        for (int index = 0; index < count; index++) {
            sample[index] = rows.getRows()[(int) ((long) index * rows.getCount() / count)];
        }
        return new RowSelection().setRows(sample, count, batches.graph.getRowCount());
    }
}
