package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.range.BlockTree;
import org.skyshard.executor.aggregate.range.RangeAggregator;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.WindowCall;

/**
 * A combinable aggregate over frames of any width. It takes runs of rows whose frames begin and end in the same blocks.
 * Only those blocks are in memory; the ones between them are one state, which all frames of the run share.
 */
final class SpilledAggregate implements SpilledCall {
    private static final int NO_BLOCK = -1;

    private final WindowCall call;
    private final PartitionBlocks blocks;
    private final SpilledFrames frames;
    private final ExecutionContext context;
    private final BlockTree tree;

    SpilledAggregate(WindowCall call, PartitionBlocks blocks, SpilledFrames frames, ExecutionContext context) {
        this.call = call;
        this.blocks = blocks;
        this.frames = frames;
        this.context = context;
        this.tree = new BlockTree(call.getAggregate(), blocks.getBlockCount(), blocks::getBlock);
    }

    @Override
    public void evaluateBlock(int block, ColumnBuilder results) {
        List<Ranges> parts = frames.computeFrames(call, block);
        int rowCount = parts.getFirst().starts().length;
        for (int start = 0, end; start < rowCount; start = end) {
            int[] edges = findEdgeBlocks(parts, start);
            end = start + 1;
            while (end < rowCount && Arrays.equals(edges, findEdgeBlocks(parts, end))) {
                end++;
            }
            context.checkCancelled();
            results.appendRange(aggregateRun(parts, start, end, edges), 0, end - start);
        }
    }

    @Override
    public long getRetainedBytes() {
        return tree.getRetainedBytes();
    }

    /** Returns the first and the last block of each range of the row's frame; NO_BLOCK for an empty range. */
    private int[] findEdgeBlocks(List<Ranges> parts, int row) {
        int[] edges = new int[2 * parts.size()];
        for (int part = 0; part < parts.size(); part++) {
            int start = parts.get(part).starts()[row];
            int end = parts.get(part).ends()[row];
            edges[2 * part] = start < end ? blocks.findBlock(start) : NO_BLOCK;
            edges[2 * part + 1] = start < end ? blocks.findBlock(end - 1) : NO_BLOCK;
        }
        return edges;
    }

    private ColumnVector aggregateRun(List<Ranges> parts, int start, int end, int[] edges) {
        // Block 0 stands in if all ranges are empty.
        int[] loaded = Arrays.stream(edges)
                .map(edge -> Math.max(edge, 0))
                .distinct()
                .sorted()
                .toArray();
        Batch rows = blocks.concatenateBlocks(Arrays.stream(loaded));
        // The aggregator needs as many frames as rows, so the shorter list repeats its last element.
        int count = Math.max(rows.rowCount(), end - start);
        List<Ranges> loadedParts = new ArrayList<>();
        Ranges innerBlocks = new Ranges(new int[parts.size()], new int[parts.size()]);
        for (int part = 0; part < parts.size(); part++) {
            if (edges[2 * part] == NO_BLOCK) {
                loadedParts.add(new Ranges(new int[count], new int[count]));
            } else {
                loadedParts.add(new Ranges(
                        translateBounds(parts.get(part).starts(), start, end, count, getShift(loaded, edges[2 * part])),
                        translateBounds(
                                parts.get(part).ends(), start, end, count, getShift(loaded, edges[2 * part + 1]))));
                innerBlocks.starts()[part] = edges[2 * part] + 1;
                innerBlocks.ends()[part] = edges[2 * part + 1];
            }
        }
        int[] positions = IntStream.range(0, count)
                .map(position -> Math.min(position, rows.rowCount() - 1))
                .toArray();
        return new RangeAggregator(call.getAggregate())
                .aggregateRanges(
                        new PlainRowBatch(rows),
                        positions,
                        loadedParts,
                        tree.serializeRanges(innerBlocks),
                        context,
                        ArrayLease.UNPOOLED);
    }

    /** Returns the number of rows before a loaded block that are not loaded. */
    private int getShift(int[] loaded, int block) {
        return blocks.getStart(block) - blocks.getStart(Arrays.binarySearch(loaded, block));
    }

    private static int[] translateBounds(int[] bounds, int start, int end, int count, int shift) {
        return IntStream.range(0, count)
                .map(index -> bounds[Math.min(start + index, end - 1)] - shift)
                .toArray();
    }
}
