package org.skyshard.executor.window;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.Ranges;
import org.skyshard.plan.WindowCall;

/** The window functions that return another row's value. Results are indexed by batch row. */
final class ValueFunctions {
    private static final int NO_ROW = -1;

    private final WindowCall call;
    private final OrderedRows ordered;
    private final ColumnVector values;
    /** The batch rows that count, in window order: all, or with IGNORE NULLS those that have a value. */
    private final int[] candidateRows;
    /** With IGNORE NULLS, the number of candidates before each position. */
    private final int @Nullable [] candidateRanks;

    ValueFunctions(WindowCall call, OrderedRows ordered) {
        this.call = call;
        this.ordered = ordered;
        values = ordered.getBatch().getColumn(call.getArgumentColumns(0));
        int[] rows = ordered.getRows();
        if (call.getIgnoreNulls()) {
            candidateRows = new int[ordered.getCount()];
            candidateRanks = new int[ordered.getCount() + 1];
            for (int i = 0; i < ordered.getCount(); i++) {
                candidateRows[candidateRanks[i]] = rows[i];
                candidateRanks[i + 1] = candidateRanks[i] + (values.isNull(rows[i]) ? 0 : 1);
            }
        } else {
            candidateRows = rows;
            candidateRanks = null;
        }
    }

    /** Evaluates LAG or LEAD. */
    ColumnVector computeShiftedValues() {
        long distance = Math.clamp(call.getConstant(), -Integer.MAX_VALUE, Integer.MAX_VALUE);
        long shift = call.getKind() == WindowCall.Kind.LAG ? -distance : distance;
        int[] rows = ordered.getRows();
        if (shift == 0) {
            return ordered.scatterValues(values, rows);
        }
        int[] sourceRows = new int[ordered.getCount()];
        int[] offsets = ordered.getPartitions().offsets();
        for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
            int firstCandidate = countCandidatesBefore(offsets[partition]);
            int endCandidate = countCandidatesBefore(offsets[partition + 1]);
            for (int i = offsets[partition]; i < offsets[partition + 1]; i++) {
                long candidate = shift + (shift < 0 ? countCandidatesBefore(i) : countCandidatesBefore(i + 1) - 1);
                boolean found = candidate >= firstCandidate && candidate < endCandidate;
                sourceRows[i] = found ? candidateRows[(int) candidate] : NO_ROW;
            }
        }
        if (call.getArgumentColumnsCount() == 1) {
            return ordered.scatterValues(values, sourceRows);
        }
        int rowCount = ordered.getBatch().getRowCount();
        ColumnBuilder valuesThenDefaults = Vectors.createBuilder(values);
        valuesThenDefaults.appendRange(values, 0, rowCount);
        valuesThenDefaults.appendRange(ordered.getBatch().getColumn(call.getArgumentColumns(1)), 0, rowCount);
        for (int i = 0; i < sourceRows.length; i++) {
            sourceRows[i] = sourceRows[i] == NO_ROW ? rowCount + rows[i] : sourceRows[i];
        }
        return ordered.scatterValues(valuesThenDefaults.build(), sourceRows);
    }

    /** Evaluates FIRST_VALUE, LAST_VALUE or NTH_VALUE over frames whose ranges are in window order. */
    ColumnVector computeFrameValues(List<Ranges> frames) {
        boolean fromLast = call.getKind() == WindowCall.Kind.LAST_VALUE;
        long index = call.getKind() == WindowCall.Kind.NTH_VALUE ? call.getConstant() - 1 : 0;
        List<Ranges> searchOrder = fromLast ? frames.reversed() : frames;
        int[] sourceRows = new int[ordered.getCount()];
        for (int i = 0; i < sourceRows.length; i++) {
            sourceRows[i] = NO_ROW;
            long remaining = index;
            for (int part = 0; part < searchOrder.size() && remaining >= 0; part++) {
                int start = countCandidatesBefore(searchOrder.get(part).starts()[i]);
                int end = countCandidatesBefore(searchOrder.get(part).ends()[i]);
                if (remaining < end - start) {
                    sourceRows[i] = candidateRows[fromLast ? end - 1 : start + (int) remaining];
                }
                remaining -= Math.max(0, end - start);
            }
        }
        return ordered.scatterValues(values, sourceRows);
    }

    private int countCandidatesBefore(int position) {
        return candidateRanks == null ? position : candidateRanks[position];
    }
}
