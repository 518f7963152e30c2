package org.skyshard.executor.aggregate.range;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.AggregateCall;

/**
 * A combinable aggregate over frames of any width. It takes runs of rows whose frames begin and end in the same blocks.
 * Only the rows of those blocks get states of their own; the blocks between them are one state, which all frames of the run share.
 */
public final class BlockedFrames {
    private static final int NO_BLOCK = -1;

    private final RowBlocks blocks;
    private final BlockTree tree;
    private final ExecutionContext context;
    private final RunAggregator aggregator;

    /** See {@link RangeAggregator#aggregateRanges}. */
    @FunctionalInterface
    public interface RunAggregator {
        ColumnVector aggregateRanges(RowBatch batch, int[] rows, List<Ranges> frames, Batch commonStates);
    }

    public BlockedFrames(AggregateCall call, RowBlocks blocks, ExecutionContext context, RunAggregator aggregator) {
        this.blocks = blocks;
        this.context = context;
        this.aggregator = aggregator;
        tree = new BlockTree(call, blocks);
    }

    /** Appends one result for each frame, over the union of its disjoint ranges of positions and of {@code commonStates}. */
    public void aggregateFrames(List<Ranges> parts, @Nullable Batch commonStates, ColumnBuilder results) {
        int frameCount = parts.getFirst().starts().length;
        for (int start = 0, end; start < frameCount; start = end) {
            int[] edges = findEdgeBlocks(parts, start);
            int limit = Math.min(frameCount, start + blocks.getMaximumBlockRowCount());
            end = start + 1;
            while (end < limit && tryMergeEdges(edges, findEdgeBlocks(parts, end))) {
                end++;
            }
            context.checkCancelled();
            results.appendRange(aggregateRun(parts, start, end, edges, commonStates), 0, end - start);
        }
    }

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

    /** An empty range can share a run with a range that has no inner block. Each small partition may have both. */
    private static boolean tryMergeEdges(int[] runEdges, int[] edges) {
        for (int index = 0; index < edges.length; index += 2) {
            boolean isEqual = runEdges[index] == edges[index] && runEdges[index + 1] == edges[index + 1];
            boolean hasInnerBlock =
                    Math.max(runEdges[index + 1] - runEdges[index], edges[index + 1] - edges[index]) > 1;
            if (!isEqual && (hasInnerBlock || (runEdges[index] != NO_BLOCK && edges[index] != NO_BLOCK))) {
                return false;
            }
        }
        Arrays.setAll(runEdges, index -> Math.max(runEdges[index], edges[index]));
        return true;
    }

    private ColumnVector aggregateRun(
            List<Ranges> parts, int start, int end, int[] edges, @Nullable Batch commonStates) {
        // Block 0 stands in if all ranges are empty.
        int[] loaded = Arrays.stream(edges)
                .map(edge -> Math.max(edge, 0))
                .distinct()
                .sorted()
                .toArray();
        RowBlocks.LoadedRows rows = blocks.loadBlocks(loaded);
        // The aggregator needs as many frames as rows, so the shorter list repeats its last element.
        int count = Math.max(rows.rows().length, end - start);
        List<Ranges> loadedParts = new ArrayList<>();
        Ranges innerBlocks = new Ranges(new int[parts.size()], new int[parts.size()]);
        for (int part = 0; part < parts.size(); part++) {
            Ranges loadedPart = new Ranges(new int[count], new int[count]);
            loadedParts.add(loadedPart);
            if (edges[2 * part] != NO_BLOCK) {
                translateRanges(
                        parts.get(part),
                        start,
                        end,
                        getShift(loaded, edges[2 * part]),
                        getShift(loaded, edges[2 * part + 1]),
                        loadedPart);
                innerBlocks.starts()[part] = edges[2 * part] + 1;
                innerBlocks.ends()[part] = edges[2 * part + 1];
            }
        }
        int[] paddedRows = IntStream.range(0, count)
                .map(position -> rows.rows()[Math.min(position, rows.rows().length - 1)])
                .toArray();
        return aggregator.aggregateRanges(
                rows.batch(), paddedRows, loadedParts, tree.serializeRanges(innerBlocks, commonStates));
    }

    /** Returns the number of rows before a loaded block that are not loaded. */
    private int getShift(int[] loaded, int block) {
        int shift = blocks.getStart(block);
        for (int index = 0; loaded[index] < block; index++) {
            shift -= blocks.getStart(loaded[index] + 1) - blocks.getStart(loaded[index]);
        }
        return shift;
    }

    /** An empty range may lie outside the loaded blocks, so it moves to the end of the previous one. */
    private static void translateRanges(
            Ranges ranges, int firstFrame, int endFrame, int startShift, int endShift, Ranges output) {
        int end = 0;
        for (int index = 0; index < output.starts().length; index++) {
            int frame = Math.min(firstFrame + index, endFrame - 1);
            boolean isEmpty = ranges.starts()[frame] >= ranges.ends()[frame];
            output.starts()[index] = isEmpty ? end : ranges.starts()[frame] - startShift;
            end = isEmpty ? end : ranges.ends()[frame] - endShift;
            output.ends()[index] = end;
        }
    }
}
