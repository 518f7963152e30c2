package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.accumulator.RealPercentiles;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;

/** Evaluates one aggregate call over ranges of an ordered list of rows, for window functions. */
public final class RangeAggregator {
    private static final int COPIED_ROW_LIMIT = 1 << 16;
    /** Bounds the work on the scalar path for infinite and extreme values, which visits every row of every frame. */
    private static final int MAXIMUM_ADDITIVE_WIDTH = 256;

    private static final int MAXIMUM_SCANNED_WIDTH = 96;
    private static final int MAXIMUM_COPIED_WIDTH = 32;

    /** Larger exact sums of one call are reserved, or else computed in blocks of this size. */
    private static final long UNRESERVED_SUM_BYTES = 4 << 20;
    /** The sums of this many groups are about that small for any magnitudes. */
    private static final int MAXIMUM_UNMEASURED_GROUP_COUNT = 1024;

    private static final int MINIMUM_BLOCK_ROW_COUNT = 16;

    private enum FrameKind {
        NARROW,
        RUNNING,
        OTHER
    }

    private final AggregateCall call;
    private final StateDefinition definition;

    public RangeAggregator(AggregateCall call) {
        this.call = call;
        definition = StateDefinition.defineStates(List.of(call)).getFirst();
    }

    /** Returns one result for each segment of {@code rows}. */
    public ColumnVector aggregateSegments(
            RowBatch batch, InputRows rows, Segments segments, ExecutionContext context, ArrayLease lease) {
        if (!RealPercentiles.supportsCall(call, batch, segments.count())) {
            return definition.aggregateSegments(call, batch, rows, segments, context::checkCancelled, lease);
        }
        RealPercentiles percentiles =
                new RealPercentiles(call, batch, rows, definition.applyFilter(batch, rows, lease), lease);
        for (int segment = 0; segment < segments.count(); segment++) {
            percentiles.appendGroup(segments.offsets()[segment], segments.offsets()[segment + 1]);
        }
        return percentiles.buildResults();
    }

    /** Returns true if the call's states have a bounded size, so that frames can be composed of them. */
    public boolean isCombinable() {
        return definition.isCombinable();
    }

    /** Returns false if each frame has to be aggregated from its rows. */
    public boolean isIncremental() {
        return definition.getSampleFunction() == null;
    }

    /**
     * Returns one result for each position of {@code rows}, over the union of its disjoint ranges in the list.
     *
     * @param lease may own the result's arrays
     * @param commonStates serialized states that belong to every frame of a combinable call
     */
    public ColumnVector aggregateRanges(
            RowBatch batch,
            int[] rows,
            List<Ranges> frames,
            @Nullable Batch commonStates,
            ExecutionContext context,
            ArrayLease lease) {
        int count = frames.getFirst().starts().length;
        if (!definition.isCombinable()) {
            if (!isIncremental()
                    || frames.stream()
                                    .mapToLong(RangeAggregator::computeMeanWidth)
                                    .sum()
                            <= MAXIMUM_COPIED_WIDTH) {
                return aggregateEachFrame(batch, rows, frames, context);
            }
            RankedValues values = new BatchRanks(call, batch, rows, count);
            if (SlidingValues.supportsCall(call)) {
                return new SlidingValues(call, values).aggregateFrames(frames);
            }
            IntervalTree tree = new IntervalTree(call, count);
            DistinctIntervals intervals = new DistinctIntervals(values, tree::addIntervals);
            intervals.addFrames(frames);
            intervals.finishFrames();
            return tree.computeResults();
        }
        ColumnVector statelessResults = frames.size() == 1 && commonStates == null
                ? aggregateWithoutStates(batch, rows, frames.getFirst(), lease)
                : null;
        if (statelessResults != null) {
            return statelessResults;
        }
        FrameKind kind = classifyFrames(frames);
        int groupsPerRow = 1 + 2 * frames.size();
        long groupCount = (long) count * (kind == FrameKind.OTHER ? groupsPerRow : 1);
        long sumBytes = definition.hasExactSums() && groupCount > MAXIMUM_UNMEASURED_GROUP_COUNT
                ? measureSumBytes(batch, rows, count, commonStates)
                : 0;
        try (MemoryReservation memory = new MemoryReservation(context.getMemory())) {
            if (groupCount * sumBytes <= UNRESERVED_SUM_BYTES || memory.tryResize(groupCount * sumBytes)) {
                return combineStates(batch, rows, frames, kind, commonStates, lease);
            }
        }
        // A run loads up to two blocks for each range.
        int blockRowCount = (int)
                Math.max(MINIMUM_BLOCK_ROW_COUNT, UNRESERVED_SUM_BYTES / (sumBytes * groupsPerRow * 2 * frames.size()));
        ColumnBuilder results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        new BlockedFrames(
                        call,
                        new BatchBlocks(batch, rows, count, blockRowCount),
                        context,
                        (_, runRows, runFrames, runStates) -> combineStates(
                                batch, runRows, runFrames, classifyFrames(runFrames), runStates, ArrayLease.UNPOOLED))
                .aggregateFrames(frames, commonStates, results);
        return results.build();
    }

    private FrameKind classifyFrames(List<Ranges> frames) {
        int widthLimit = definition.isAdditive() ? MAXIMUM_ADDITIVE_WIDTH : MAXIMUM_SCANNED_WIDTH;
        if (frames.size() > 1) {
            return FrameKind.OTHER;
        }
        if (computeMeanWidth(frames.getFirst()) <= widthLimit) {
            return FrameKind.NARROW;
        }
        return areRunningFrames(frames.getFirst()) ? FrameKind.RUNNING : FrameKind.OTHER;
    }

    /** Returns the size of each group's sums, which is that of the sums of all rows. */
    private long measureSumBytes(RowBatch batch, int[] rows, int count, @Nullable Batch commonStates) {
        Accumulator total = definition.createAccumulator(1);
        definition.addRows(
                total, batch, InputRows.createFromBatchRows(batch, rows, count), Grouping.createSingleGroup(count));
        BlockTree.mergeStates(commonStates, total, 1);
        return total.getSumBytesPerGroup();
    }

    /** Evaluates a combinable call with at least one state for each row. */
    private ColumnVector combineStates(
            RowBatch batch,
            int[] rows,
            List<Ranges> frames,
            FrameKind kind,
            @Nullable Batch commonStates,
            ArrayLease lease) {
        int count = frames.getFirst().starts().length;
        boolean isRunning = kind == FrameKind.RUNNING;
        Accumulator accumulator = kind == FrameKind.NARROW
                ? accumulateAsRuns(batch, rows, frames.getFirst(), lease)
                : isRunning
                        ? accumulatePrefixes(batch, rows, frames.getFirst().starts())
                        : accumulateByParts(batch, rows, frames);
        // The last group of running frames is the result of the empty ones.
        int groupCount = isRunning ? count + 1 : count;
        BlockTree.mergeStates(commonStates, accumulator, groupCount);
        ColumnVector results = accumulator.computeResults(call, Indexes.getIdentity(groupCount), groupCount);
        if (!isRunning) {
            return results;
        }
        int[] starts = frames.getFirst().starts();
        int[] lastPositions = frames.getFirst().ends().clone();
        for (int i = 0; i < count; i++) {
            lastPositions[i] = lastPositions[i] > starts[i] ? lastPositions[i] - 1 : count;
        }
        return Vectors.gather(results, lastPositions, count);
    }

    /** Returns null unless {@link FrameExtrema} or {@link FrameSums} can evaluate the call. */
    private @Nullable ColumnVector aggregateWithoutStates(RowBatch batch, int[] rows, Ranges frames, ArrayLease lease) {
        AggregateFunction function = call.getFunction();
        boolean isExtremum = function == AggregateFunction.MIN || function == AggregateFunction.MAX;
        if (isExtremum ? call.hasStateColumn() : !FrameSums.supportsCall(call, batch)) {
            return null;
        }
        ColumnVector column = batch.getColumn(call.getArgumentColumns(0));
        if (!RealValues.isSupported(column)) {
            return null;
        }
        InputRows input = InputRows.createFromBatchRows(batch, rows, frames.starts().length);
        long[] valid = definition.applyFilter(batch, input, lease);
        return isExtremum
                ? FrameExtrema.computeExtrema(column, function == AggregateFunction.MIN, input, valid, frames, lease)
                : FrameSums.computeSums(
                        column,
                        function == AggregateFunction.AVG,
                        input,
                        valid,
                        frames.starts(),
                        frames.ends(),
                        input.getCount(),
                        lease);
    }

    /** Returns true if the positions form segments, and each frame is a prefix of its position's segment. */
    private static boolean areRunningFrames(Ranges ranges) {
        int[] starts = ranges.starts();
        for (int i = 0; i < starts.length; i++) {
            int end = ranges.ends()[i];
            boolean isInSegment = starts[i] == i || (i > 0 && starts[i] == starts[i - 1]);
            if (!isInSegment || (end > starts[i] && starts[end - 1] != starts[i])) {
                return false;
            }
        }
        return true;
    }

    /** Gives group i the positions from {@code starts[i]} to i. */
    private Accumulator accumulatePrefixes(RowBatch batch, int[] rows, int[] starts) {
        int count = starts.length;
        Accumulator accumulator = definition.createAccumulator(count + 1);
        definition.addRows(
                accumulator,
                batch,
                InputRows.createFromBatchRows(batch, rows, count),
                Grouping.createFromIds(Indexes.getIdentity(count), count));
        int[] targets = new int[count];
        int[] sources = new int[count];
        int pairCount = 0;
        for (int i = 1; i < count; i++) {
            if (starts[i] < i) {
                targets[pairCount] = i;
                sources[pairCount++] = i - 1;
            }
        }
        accumulator.combineGroups(targets, sources, pairCount);
        return accumulator;
    }

    private Accumulator accumulateByParts(RowBatch batch, int[] rows, List<Ranges> frames) {
        int count = frames.getFirst().starts().length;
        // Groups [0, count) are the results. Each list of ranges has one block of prefixes and one of suffixes.
        Accumulator accumulator = definition.createAccumulator(Math.multiplyExact(count, 1 + 2 * frames.size()));
        int firstGroup = count;
        for (Ranges ranges : frames) {
            for (int block = 0; block < 2; block++) {
                Grouping grouping =
                        Grouping.createFromIds(Indexes.createSequence(firstGroup + block * count, count), count);
                definition.addRows(accumulator, batch, InputRows.createFromBatchRows(batch, rows, count), grouping);
            }
            combineRanges(accumulator, ranges, firstGroup, firstGroup + count);
            firstGroup += 2 * count;
        }
        return accumulator;
    }

    private Accumulator accumulateAsRuns(RowBatch batch, int[] rows, Ranges ranges, ArrayLease lease) {
        int count = ranges.starts().length;
        int[] ends = lease.takeInts(count);
        for (int i = 0; i < count; i++) {
            ends[i] = Math.max(ranges.starts()[i], ranges.ends()[i]);
        }
        Grouping grouping = Grouping.createFromFrames(count, ranges.starts(), ends);
        return definition.accumulateRows(
                batch, InputRows.createFromBatchRows(batch, rows, count), grouping, count, lease);
    }

    private static long computeMeanWidth(Ranges ranges) {
        long totalWidth = 0;
        for (int i = 0; i < ranges.starts().length; i++) {
            totalWidth += Math.max(0, ranges.ends()[i] - ranges.starts()[i]);
        }
        return totalWidth / ranges.starts().length;
    }

    /**
     * Expresses each range as a suffix that ends at a split position and a prefix that starts there. The split moves
     * only when a range starts beyond it, so each position joins at most one suffix and one prefix: the work is linear
     * for any frame width, and needs no subtraction.
     */
    private static void combineRanges(Accumulator accumulator, Ranges ranges, int prefixes, int suffixes) {
        int count = ranges.starts().length;
        IntArrayList targets = new IntArrayList(4 * count);
        IntArrayList sources = new IntArrayList(4 * count);
        int split = 0;
        int prefixEnd = 1;
        for (int i = 0; i < count; i++) {
            int start = ranges.starts()[i];
            int end = ranges.ends()[i];
            if (start >= end) {
                continue;
            }
            if (start >= split) {
                for (int position = end - 2; position >= start; position--) {
                    targets.add(suffixes + position);
                    sources.add(suffixes + position + 1);
                }
                split = end;
                prefixEnd = end + 1;
            }
            for (; prefixEnd < end; prefixEnd++) {
                targets.add(prefixes + prefixEnd);
                sources.add(prefixes + prefixEnd - 1);
            }
            targets.add(i);
            sources.add(suffixes + start);
            if (end > split) {
                targets.add(i);
                sources.add(prefixes + end - 1);
            }
        }
        accumulator.combineGroups(targets.elements(), sources.elements(), targets.size());
    }

    /** Copies the row indexes of each frame that differs from the previous one: the work is the sum of their widths. */
    private ColumnVector aggregateEachFrame(RowBatch batch, int[] rows, List<Ranges> frames, ExecutionContext context) {
        int count = frames.getFirst().starts().length;
        ColumnBuilder results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        int[] resultIndexes = new int[count];
        IntArrayList frameRows = new IntArrayList();
        IntArrayList offsets = IntArrayList.of(0);
        int frameCount = 0;
        for (int i = 0; i < count; i++) {
            if (i == 0 || !repeatsFrame(frames, i)) {
                for (Ranges ranges : frames) {
                    int length = Math.max(0, ranges.ends()[i] - ranges.starts()[i]);
                    frameRows.addElements(frameRows.size(), rows, ranges.starts()[i], length);
                }
                offsets.add(frameRows.size());
                frameCount++;
            }
            resultIndexes[i] = frameCount - 1;
            if (offsets.size() > 1 && (frameRows.size() >= COPIED_ROW_LIMIT || i == count - 1)) {
                context.checkCancelled();
                Segments segments = new Segments(offsets.elements(), offsets.size() - 1);
                results.appendRange(
                        aggregateSegments(
                                batch,
                                InputRows.createFromList(frameRows.elements(), frameRows.size()),
                                segments,
                                context,
                                ArrayLease.UNPOOLED),
                        0,
                        segments.count());
                frameRows.clear();
                offsets.size(1);
            }
        }
        return Vectors.gather(results.build(), resultIndexes, count);
    }

    private static boolean repeatsFrame(List<Ranges> frames, int position) {
        for (Ranges ranges : frames) {
            if (ranges.starts()[position] != ranges.starts()[position - 1]
                    || ranges.ends()[position] != ranges.ends()[position - 1]) {
                return false;
            }
        }
        return true;
    }
}
