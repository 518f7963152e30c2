package org.skyshard.executor.window;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.plan.WindowCall;

/**
 * The window functions that return another row's value. They count candidates: all rows or, with IGNORE NULLS, those
 * that have a value. Results are indexed by batch row.
 */
final class ValueFunctions {
    private static final int NO_ROW = -1;
    private static final int OFFSET_ARGUMENT = 2;

    private final WindowCall call;
    private final OrderedRows ordered;
    private ColumnVector values;
    /** The row of {@link #values} of each candidate, in window order. */
    private int[] candidateRows;
    /** With IGNORE NULLS, the number of candidates in memory before each position. */
    private final int @Nullable [] candidateRanks;

    private int precedingCount;
    private int followingCount;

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

    /** Returns the call's constant, limited to more than any batch's row count. */
    static int getDistance(WindowCall call) {
        return Math.clamp(call.getConstant(), -Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    static boolean hasVaryingOffset(WindowCall call) {
        return call.getArgumentColumnsCount() > OFFSET_ARGUMENT;
    }

    /** Adds the candidates before and after the rows in memory, which are an excerpt of one partition. */
    ValueFunctions addOutsideValues(Batch preceding, Batch following) {
        int rowCount = ordered.getBatch().getRowCount();
        int insideCount = countCandidatesBefore(ordered.getCount());
        precedingCount = preceding.rowCount();
        followingCount = following.rowCount();
        ColumnBuilder allValues = Vectors.createBuilder(values);
        allValues.appendRange(values, 0, rowCount);
        allValues.appendRange(preceding.getColumn(0), 0, precedingCount);
        allValues.appendRange(following.getColumn(0), 0, followingCount);
        values = allValues.build();
        candidateRows = Ints.concat(
                Indexes.createSequence(rowCount, precedingCount),
                Arrays.copyOf(candidateRows, insideCount),
                Indexes.createSequence(rowCount + precedingCount, followingCount));
        return this;
    }

    ColumnVector computeValues() {
        boolean shifted = call.getKind() == WindowCall.Kind.LAG || call.getKind() == WindowCall.Kind.LEAD;
        return shifted ? computeShiftedValues() : computeFrameValues(Frames.computeFrames(call, ordered));
    }

    private ColumnVector computeShiftedValues() {
        long shift = call.getKind() == WindowCall.Kind.LAG ? -getDistance(call) : getDistance(call);
        int[] rows = ordered.getRows();
        LongColumn distances = hasVaryingOffset(call)
                ? (LongColumn) ordered.getBatch().getColumn(call.getArgumentColumns(OFFSET_ARGUMENT))
                : null;
        if (shift == 0 && distances == null) {
            return ordered.scatterValues(values, rows);
        }
        boolean plain = candidateRanks == null && precedingCount + followingCount == 0;
        if (plain && call.getArgumentColumnsCount() == 1) {
            return shiftRows((int) shift);
        }
        int[] sourceRows = new int[ordered.getCount()];
        int[] offsets = ordered.getPartitions().offsets();
        for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
            int firstCandidate = countCandidatesBefore(offsets[partition]) - precedingCount;
            int endCandidate = countCandidatesBefore(offsets[partition + 1]) + followingCount;
            for (int i = offsets[partition]; i < offsets[partition + 1]; i++) {
                if (distances != null) {
                    long distance = Math.clamp(distances.values()[rows[i]], -Integer.MAX_VALUE, Integer.MAX_VALUE);
                    shift = call.getKind() == WindowCall.Kind.LAG ? -distance : distance;
                }
                long candidate = shift + (shift < 0 ? countCandidatesBefore(i) : countCandidatesBefore(i + 1) - 1);
                boolean found = candidate >= firstCandidate && candidate < endCandidate;
                sourceRows[i] = shift == 0 ? rows[i] : found ? candidateRows[(int) candidate] : NO_ROW;
            }
        }
        if (call.getArgumentColumnsCount() == 1) {
            return ordered.scatterValues(values, sourceRows);
        }
        int rowCount = ordered.getBatch().getRowCount();
        int valueCount = rowCount + precedingCount + followingCount;
        ColumnBuilder valuesThenDefaults = Vectors.createBuilder(values);
        valuesThenDefaults.appendRange(values, 0, valueCount);
        valuesThenDefaults.appendRange(ordered.getBatch().getColumn(call.getArgumentColumns(1)), 0, rowCount);
        for (int i = 0; i < sourceRows.length; i++) {
            sourceRows[i] = sourceRows[i] == NO_ROW ? valueCount + rows[i] : sourceRows[i];
            if (distances != null && distances.isNull(rows[i])) {
                sourceRows[i] = NO_ROW;
            }
        }
        return ordered.scatterValues(valuesThenDefaults.build(), sourceRows);
    }

    /** The common case: shifts all rows at once, and then replaces those that crossed a partition boundary by NULL. */
    private ColumnVector shiftRows(int shift) {
        int count = ordered.getCount();
        if (ordered.isExpandable() && values instanceof FloatColumn(float[] column)) {
            float[] shifted = ordered.getLease().takeFloats(count);
            float[] source = ordered.getInputRows()
                    .gatherValues(column, ordered.getLease().takeFloats(count));
            shiftArray(source, shift, shifted, position -> shifted[position] = Float.NaN);
            return ordered.scatterValues(new FloatColumn(shifted));
        }
        if (ordered.isExpandable() && values instanceof DoubleColumn(double[] column)) {
            double[] shifted = ordered.getLease().takeDoubles(count);
            double[] source = ordered.getInputRows()
                    .gatherValues(column, ordered.getLease().takeDoubles(count));
            shiftArray(source, shift, shifted, position -> shifted[position] = Double.NaN);
            return ordered.scatterValues(new DoubleColumn(shifted));
        }
        int[] rows = ordered.getRows();
        int rowCount = ordered.getBatch().getRowCount();
        if (values instanceof FloatColumn(float[] column)) {
            float[] shifted = ordered.getLease().takeFloats(rowCount);
            shiftValues(column, rows, count, shift, shifted);
            visitMissingPositions(shift, position -> shifted[rows[position]] = Float.NaN);
            return new FloatColumn(shifted);
        }
        if (values instanceof DoubleColumn(double[] column)) {
            double[] shifted = ordered.getLease().takeDoubles(rowCount);
            shiftValues(column, rows, count, shift, shifted);
            visitMissingPositions(shift, position -> shifted[rows[position]] = Double.NaN);
            return new DoubleColumn(shifted);
        }
        int[] sourceRows = ordered.getLease().takeInts(count);
        shiftArray(ordered.getRows(), shift, sourceRows, position -> sourceRows[position] = NO_ROW);
        return ordered.scatterValues(values, sourceRows);
    }

    private static void shiftValues(float[] values, int[] rows, int count, int shift, float[] output) {
        int targetOffset = Math.max(0, -shift);
        int sourceOffset = Math.max(0, shift);
        for (int i = 0, length = count - Math.abs(shift); i < length; i++) {
            output[rows[targetOffset + i]] = values[rows[sourceOffset + i]];
        }
    }

    private static void shiftValues(double[] values, int[] rows, int count, int shift, double[] output) {
        int targetOffset = Math.max(0, -shift);
        int sourceOffset = Math.max(0, shift);
        for (int i = 0, length = count - Math.abs(shift); i < length; i++) {
            output[rows[targetOffset + i]] = values[rows[sourceOffset + i]];
        }
    }

    /** Both arrays are indexed by position. {@code nullWriter} receives the {@linkplain #visitMissingPositions missing ones}. */
    private <T> void shiftArray(T source, int shift, T target, IntConsumer nullWriter) {
        int count = ordered.getCount();
        if (Math.abs(shift) < count) {
            System.arraycopy(source, Math.max(0, shift), target, Math.max(0, -shift), count - Math.abs(shift));
        }
        visitMissingPositions(shift, nullWriter);
    }

    /** Visits each position whose source is outside its partition. */
    private void visitMissingPositions(int shift, IntConsumer nullWriter) {
        int[] offsets = ordered.getPartitions().offsets();
        for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
            if (Math.abs(shift) == 1) {
                nullWriter.accept(shift < 0 ? offsets[partition] : offsets[partition + 1] - 1);
                continue;
            }
            int missingCount = Math.min(Math.abs(shift), offsets[partition + 1] - offsets[partition]);
            int start = shift < 0 ? offsets[partition] : offsets[partition + 1] - missingCount;
            for (int i = start; i < start + missingCount; i++) {
                nullWriter.accept(i);
            }
        }
    }

    /** Evaluates FIRST_VALUE, LAST_VALUE or NTH_VALUE over frames whose ranges are in window order. */
    private ColumnVector computeFrameValues(List<Ranges> frames) {
        boolean fromLast = call.getKind() == WindowCall.Kind.LAST_VALUE;
        long index = call.getKind() == WindowCall.Kind.NTH_VALUE ? call.getConstant() - 1 : 0;
        int startExtension = Frames.isUnbounded(call.getStart()) ? precedingCount : 0;
        int endExtension = Frames.isUnbounded(call.getEnd()) ? followingCount : 0;
        int lastPart = frames.size() - 1;
        int[] sourceRows = new int[ordered.getCount()];
        for (int i = 0; i < sourceRows.length; i++) {
            sourceRows[i] = NO_ROW;
            long remaining = index;
            for (int step = 0; step <= lastPart && remaining >= 0; step++) {
                int part = fromLast ? lastPart - step : step;
                int start = countCandidatesBefore(frames.get(part).starts()[i]) - (part == 0 ? startExtension : 0);
                int end = countCandidatesBefore(frames.get(part).ends()[i]) + (part == lastPart ? endExtension : 0);
                if (remaining < end - start) {
                    sourceRows[i] = candidateRows[fromLast ? end - 1 : start + (int) remaining];
                }
                remaining -= Math.max(0, end - start);
            }
        }
        return ordered.scatterValues(values, sourceRows);
    }

    private int countCandidatesBefore(int position) {
        return precedingCount + (candidateRanks == null ? position : candidateRanks[position]);
    }
}
