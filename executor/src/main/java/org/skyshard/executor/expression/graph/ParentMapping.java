package org.skyshard.executor.expression.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.executor.operator.RowBatch.Runs;
import org.skyshard.executor.operator.Selection;

/** Maps the rows of a child table's current batch to rows of its parent's current batch, for all queries. */
public final class ParentMapping {
    public final ExpressionGraph parentGraph;

    private int[] runOffsets = new int[1];
    private int[] runParents = new int[0];

    private int[] childOffsets = runParents;
    private int parentBatchStart;
    private int firstParent;
    private int parentCount;
    private int runCount;
    private int rowCount;

    public ParentMapping(ExpressionGraph parentGraph) {
        this.parentGraph = parentGraph;
    }

    public ExpressionGraph getParentGraph() {
        return parentGraph;
    }

    /**
     * Describes the batch that holds the children of the chunk's parent rows {@code [firstParent, endParent)}.
     *
     * @param parentBatchStart the chunk row at which the parent's current batch starts
     */
    public void setChildren(int[] childOffsets, int firstParent, int endParent, int parentBatchStart) {
        this.firstParent = firstParent;
        parentCount = endParent - firstParent;
        if (runParents.length < parentCount) {
            runParents = new int[2 * parentCount];
            runOffsets = new int[2 * parentCount + 1];
        }
        this.childOffsets = childOffsets;
        this.parentBatchStart = parentBatchStart;
        int firstRow = childOffsets[firstParent];
        int count = 0;
        for (int parent = firstParent; parent < endParent; parent++) {
            runParents[count] = parent - parentBatchStart;
            runOffsets[count + 1] = childOffsets[parent + 1] - firstRow;
            count += childOffsets[parent + 1] > childOffsets[parent] ? 1 : 0;
        }
        runCount = count;
        rowCount = childOffsets[endParent] - firstRow;
    }

    /** Describes the batch that holds only the selected rows of another mapping's batch. It overwrites {@code runs}. */
    public void setSelectedChildren(ParentMapping source, Selection rows, CompactRuns runs) {
        if (!source.hasParents()) {
            setOrphans(rows.getCount());
            return;
        }
        int[] offsets =
                runs.convertOffsets(source.childOffsets, source.firstParent, source.parentCount, rows.getBitmap());
        setChildren(offsets, 0, source.parentCount, source.parentBatchStart - source.firstParent);
    }

    /** Describes a batch of rows that have no parent. */
    public void setOrphans(int orphanCount) {
        runCount = 0;
        rowCount = orphanCount;
    }

    /** Returns null for orphans. */
    public @Nullable Runs getRuns() {
        return hasParents() ? new Runs(runOffsets, runCount) : null;
    }

    boolean hasParents() {
        return runCount > 0;
    }

    /** Returns each child row's value in a vector of the parent's batch. Requires {@link #hasParents}. */
    ColumnVector expandValues(ColumnVector source, VectorBuffer output) {
        int capacity = rowCount + RunKernels.SPARE_ROW_COUNT;
        return switch (source) {
            case DoubleColumn(double[] values) ->
                new DoubleColumn(
                        RunKernels.expandValues(values, runParents, runOffsets, runCount, output.getDoubles(capacity)));
            case FloatColumn(float[] values) ->
                new FloatColumn(
                        RunKernels.expandValues(values, runParents, runOffsets, runCount, output.getFloats(capacity)));
            case IntColumn(int[] values, long[] nulls) ->
                new IntColumn(expandInts(values, output.getInts(capacity)), expandNulls(nulls));
            case LongColumn(long[] values, long[] nulls) ->
                new LongColumn(expandLongs(values, output.getLongs(capacity)), expandNulls(nulls));
            case DecimalColumn(long[] high, long[] low, long[] nulls) ->
                new DecimalColumn(
                        expandLongs(high, new long[capacity]),
                        expandLongs(low, output.getLongs(capacity)),
                        expandNulls(nulls));
            case BytesColumn column ->
                new BytesColumn(expandInts(column.codes(), output.getInts(capacity)), column.dictionary());
            case BooleanColumn(long[] values, long[] nulls) ->
                new BooleanColumn(expandBits(values, output.getBitmap(rowCount)), expandNulls(nulls));
        };
    }

    private int[] expandInts(int[] values, int[] target) {
        return RunKernels.expandValues(values, runParents, runOffsets, runCount, target);
    }

    private long[] expandLongs(long[] values, long[] target) {
        return RunKernels.expandValues(values, runParents, runOffsets, runCount, target);
    }

    private long @Nullable [] expandNulls(long @Nullable [] nulls) {
        return nulls == null ? null : expandBits(nulls, Bitmaps.allocate(rowCount));
    }

    private long[] expandBits(long[] parentBits, long[] childBits) {
        int wordCount = Bitmaps.getWordCount(rowCount);
        Arrays.fill(childBits, 0, wordCount, 0);
        // Marks the rows at which the bit changes; a prefix XOR then fills the runs without a branch for each.
        int firstBit = runParents[0];
        int lastBit = runParents[runCount - 1];
        long previousBit = 0;
        for (int word = firstBit >>> 6; word <= lastBit >>> 6; word++) {
            long bits = parentBits[word] & (word == firstBit >>> 6 ? -1L << firstBit : -1L);
            long changes = (bits ^ (bits << 1 | previousBit)) & (word == lastBit >>> 6 ? -1L >>> ~lastBit : -1L);
            previousBit = bits >>> 63;
            for (; changes != 0; changes &= changes - 1) {
                int row = childOffsets[parentBatchStart + (word << 6) + Long.numberOfTrailingZeros(changes)]
                        - childOffsets[firstParent];
                childBits[row >>> 6] ^= 1L << row;
            }
        }
        long carry = 0;
        for (int word = 0; word < wordCount; word++) {
            long bits = childBits[word];
            for (int shift = 1; shift < Long.SIZE; shift <<= 1) {
                bits ^= bits << shift;
            }
            bits ^= carry;
            childBits[word] = bits;
            carry = bits >> 63;
        }
        return childBits;
    }
}
