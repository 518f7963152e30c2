package org.skyshard.executor.window;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.WindowCall;

/** Computes the frames of one block at a time, as positions in a spilled partition, however wide they are. */
final class SpilledFrames {
    private final PartitionBlocks blocks;
    private final List<SortKey> orderKeys;
    private final int rowCount;
    private final Supplier<MarkedRows> peerStarts;
    private final Map<CursorKey, RangeCursor> rangeCursors = new HashMap<>();

    private record CursorKey(WindowCall.Bound bound, int side) {}

    /** The bound of the last row of {@code block} is in {@code boundBlock}. */
    private record RangeCursor(int block, int boundBlock) {}

    SpilledFrames(PartitionBlocks blocks, List<SortKey> orderKeys) {
        this.blocks = blocks;
        this.orderKeys = orderKeys;
        this.rowCount = blocks.getStart(blocks.getBlockCount());
        this.peerStarts = Suppliers.memoize(() -> new MarkedRows(blocks, this::findPeerStarts));
    }

    boolean isOrdered() {
        return !orderKeys.isEmpty();
    }

    /** See {@link Frames#computeFrames}. */
    List<Ranges> computeFrames(WindowCall call, int block) {
        Ranges frames = new Ranges(
                computeBounds(call.getFrameUnit(), call.getStart(), 0, block),
                computeBounds(call.getFrameUnit(), call.getEnd(), 1, block));
        return Frames.applyExclusion(
                call.getExclusion(), frames, blocks.getStart(block), side -> findGroupStarts(block, side));
    }

    /** Returns, for each row of the block, the start of the peer group that is {@code shift} groups after its own. */
    int[] findGroupStarts(int block, long shift) {
        MarkedRows starts = peerStarts.get();
        return streamPositions(block)
                .map(position -> starts.findPosition(
                        Math.clamp(starts.countBefore(position + 1) - 1 + shift, 0, starts.getCount())))
                .toArray();
    }

    IntStream streamPositions(int block) {
        return IntStream.range(blocks.getStart(block), blocks.getStart(block + 1));
    }

    private int[] computeBounds(WindowCall.FrameUnit unit, WindowCall.Bound bound, int side, int block) {
        if (Frames.isUnbounded(bound)) {
            int limit = bound.getKind() == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING ? 0 : rowCount;
            return streamPositions(block).map(_ -> limit).toArray();
        }
        if (unit == WindowCall.FrameUnit.RANGE && bound.getKind() != WindowCall.Bound.Kind.CURRENT_ROW) {
            return computeRangeBounds(bound, side, block);
        }
        long shift = Frames.getShift(bound, side);
        return unit == WindowCall.FrameUnit.ROWS
                ? streamPositions(block)
                        .map(position -> Math.clamp(position + shift, 0, rowCount))
                        .toArray()
                : findGroupStarts(block, shift);
    }

    /** Bounds only advance, so only a block that does not follow the previous one needs a binary search, which evicts cached blocks. */
    private int[] computeRangeBounds(WindowCall.Bound bound, int side, int block) {
        int[] bounds = new int[blocks.getBlock(block).rowCount()];
        CursorKey key = new CursorKey(bound, side);
        RangeCursor cursor = rangeCursors.get(key);
        int other = cursor != null && cursor.block() == block - 1
                ? cursor.boundBlock()
                : MarkedRows.findFirst(
                        blocks.getBlockCount(),
                        candidate -> createComparator(bound, block, candidate)
                                        .applyAsInt(blocks.getBlock(candidate).rowCount() - 1, 0)
                                >= side);
        int row = 0;
        for (; other < blocks.getBlockCount() && row < bounds.length; other++) {
            IntBinaryOperator comparator = createComparator(bound, block, other);
            int otherRowCount = blocks.getBlock(other).rowCount();
            for (int otherRow = 0; otherRow < otherRowCount; otherRow++) {
                while (row < bounds.length && comparator.applyAsInt(otherRow, row) >= side) {
                    bounds[row++] = blocks.getStart(other) + otherRow;
                }
            }
        }
        Arrays.fill(bounds, row, bounds.length, rowCount);
        rangeCursors.put(key, new RangeCursor(block, blocks.findBlock(bounds[bounds.length - 1])));
        return bounds;
    }

    /** Compares a row of the other block with the bound of a row of the block. */
    private IntBinaryOperator createComparator(WindowCall.Bound bound, int block, int other) {
        SortKey key = orderKeys.getFirst();
        int offset = blocks.getBlock(block).rowCount();
        IntBinaryOperator comparator = RangeBounds.createRowComparator(
                bound, key, blocks.concatenateBlocks(IntStream.of(block, other)).getColumn(key.getColumn()));
        return (otherRow, row) -> comparator.applyAsInt(offset + otherRow, row);
    }

    private int[] findPeerStarts(int block) {
        Batch rows = blocks.concatenateBlocks(IntStream.rangeClosed(Math.max(0, block - 1), block));
        int offset = rows.rowCount() - blocks.getBlock(block).rowCount();
        Segments peers = Segments.createSingle(rows.rowCount())
                .splitByKeys(
                        orderKeys.stream()
                                .map(key -> rows.getColumn(key.getColumn()))
                                .toList(),
                        Indexes.createSequence(0, rows.rowCount()));
        return Arrays.stream(peers.offsets(), 0, peers.count())
                .map(start -> start - offset)
                .filter(start -> start >= 0)
                .toArray();
    }
}
