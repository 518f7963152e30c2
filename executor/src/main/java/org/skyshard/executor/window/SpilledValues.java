package org.skyshard.executor.window;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.plan.WindowCall;

/** The functions of {@link ValueFunctions}, for values that are any distance away in a spilled partition. */
final class SpilledValues implements SpilledCall {
    private static final int NO_ROW = -1;

    private final WindowCall call;
    private final PartitionBlocks blocks;
    private final SpilledFrames frames;
    private final MarkedRows candidates;

    SpilledValues(WindowCall call, PartitionBlocks blocks, SpilledFrames frames) {
        this.call = call;
        this.blocks = blocks;
        this.frames = frames;
        this.candidates = new MarkedRows(
                blocks,
                block -> IntStream.range(0, blocks.getBlock(block).rowCount())
                        .filter(row ->
                                !call.getIgnoreNulls() || !getArgument(block, 0).isNull(row))
                        .toArray());
    }

    @Override
    public void evaluateBlock(int block, ColumnBuilder results) {
        boolean shifted = call.getKind() == WindowCall.Kind.LAG || call.getKind() == WindowCall.Kind.LEAD;
        int rowCount = blocks.getBlock(block).rowCount();
        List<Ranges> parts = shifted ? List.of() : frames.computeFrames(call, block);
        int[] indexes = new int[rowCount];
        @Nullable Object[] values = new Object[rowCount];
        for (int row = 0; row < rowCount; row++) {
            indexes[row] = shifted ? findShiftedCandidate(block, row, values) : findFrameCandidate(parts, row);
        }
        // Offsets that vary by row would otherwise load a block for each row.
        int[] rows = IntStream.range(0, rowCount)
                .filter(row -> indexes[row] != NO_ROW)
                .toArray();
        IntArrays.stableSort(rows, (first, second) -> Integer.compare(indexes[first], indexes[second]));
        for (int row : rows) {
            int position = candidates.findPosition(indexes[row]);
            int source = blocks.findBlock(position);
            values[row] = copyValue(getArgument(source, 0), position - blocks.getStart(source));
        }
        Arrays.stream(values).forEach(results::appendObject);
    }

    /** Returns the index of a candidate, or NO_ROW after it has set the row's element of {@code values}. */
    private int findShiftedCandidate(int block, int row, @Nullable Object[] values) {
        Object offset = ValueFunctions.hasVaryingOffset(call)
                ? getArgument(block, 2).getObject(row)
                : (Object) call.getConstant();
        if (!(offset instanceof Long distance)) {
            return NO_ROW;
        }
        long shift = Math.clamp(distance, -Integer.MAX_VALUE, Integer.MAX_VALUE)
                * (call.getKind() == WindowCall.Kind.LAG ? -1L : 1L);
        int position = blocks.getStart(block) + row;
        long index = shift + (shift < 0 ? candidates.countBefore(position) : candidates.countBefore(position + 1) - 1);
        if (shift != 0 && index >= 0 && index < candidates.getCount()) {
            return (int) index;
        }
        if (shift == 0 || call.getArgumentColumnsCount() > 1) {
            values[row] = copyValue(getArgument(block, shift == 0 ? 0 : 1), row);
        }
        return NO_ROW;
    }

    private int findFrameCandidate(List<Ranges> parts, int row) {
        boolean fromLast = call.getKind() == WindowCall.Kind.LAST_VALUE;
        long remaining = call.getKind() == WindowCall.Kind.NTH_VALUE ? call.getConstant() - 1 : 0;
        for (Ranges part : fromLast ? parts.reversed() : parts) {
            int start = candidates.countBefore(part.starts()[row]);
            int end = candidates.countBefore(part.ends()[row]);
            if (remaining >= 0 && remaining < end - start) {
                return fromLast ? end - 1 : start + (int) remaining;
            }
            remaining -= Math.max(0, end - start);
        }
        return NO_ROW;
    }

    private static @Nullable Object copyValue(ColumnVector vector, int row) {
        return vector instanceof BytesColumn bytes ? bytes.copyBytes(row) : vector.getObject(row);
    }

    private ColumnVector getArgument(int block, int index) {
        return blocks.getBlock(block).getColumn(call.getArgumentColumns(index));
    }
}
