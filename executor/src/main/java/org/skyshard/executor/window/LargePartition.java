package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.SubsetRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.WindowCall;

/**
 * A window partition that does not fit memory, stored as blocks in a spill file. A first pass summarizes the blocks for
 * unbounded frames and for LAG and LEAD. The second slides an excerpt over them that is just large enough for the
 * bounded ends of the frames, and evaluates each excerpt like a partition in memory. If that excerpt or the summaries
 * outgrow the memory, the calls continue as {@link SpilledCall}s, which are slower.
 */
final class LargePartition implements AutoCloseable {
    private static final int MINIMUM_READ_BLOCK_COUNT = 3;

    /** The excerpt doubles before its next reservation, and is then copied. */
    private static final int EXCERPT_GROWTH_FACTOR = 4;

    private final PlanNode node;
    private final List<DataType> types;
    private final ExecutionContext context;
    private final WindowEvaluator evaluator;
    private final long maximumBlockBytes;
    private final MemoryReservation memory;
    private final List<CallSummary> summaries = new ArrayList<>();
    /** Empty until the memory is exceeded, and then one element for each call. */
    private final List<@Nullable SpilledCall> spilledCalls = new ArrayList<>();

    private final int blockRowCount;
    private final PartitionBlocks blocks;
    private BatchBuilder buffer;

    /** A block ends at {@code blockRowCount} rows, or once its texts and arrays exceed {@code maximumBlockBytes}. */
    LargePartition(
            PlanNode node,
            ExecutionContext context,
            WindowEvaluator evaluator,
            int blockRowCount,
            long maximumBlockBytes) {
        this.node = node;
        this.context = context;
        this.evaluator = evaluator;
        this.blockRowCount = blockRowCount;
        this.maximumBlockBytes = maximumBlockBytes;
        types = PlanTypes.getOutputTypes(node.getInputs(0));
        blocks = new PartitionBlocks(types, context);
        memory = new MemoryReservation(context.getMemory());
        buffer = new BatchBuilder(types);
    }

    /** Appends the rows [start, end) of a batch, in window order. */
    void appendRows(Batch batch, int start, int end) {
        for (int row = start, count; row < end; row += count) {
            count = limitRowCount(batch, row, Math.min(end - row, blockRowCount - buffer.getRowCount()));
            buffer.appendRange(batch, row, count);
            if (isBufferOversized()) {
                blocks.appendDenseBlock(buffer.build());
            } else if (buffer.getRowCount() == blockRowCount) {
                blocks.appendBlock(buffer.build());
            }
        }
    }

    void emitRows(Operator downstream) {
        blocks.appendBlock(buffer.build());
        summarizeBlocks(blocks.getBlockCount());
        PartitionExcerpt location = new PartitionExcerpt(0, blocks.getRowCount(), 0, 0);
        // These are positions, because switchToSpilledCalls may renumber the blocks.
        int firstPosition = 0;
        int emittedPosition = 0;
        while (emittedPosition < blocks.getRowCount() && !downstream.isSatisfied()) {
            extendExcerpt(firstPosition);
            if (reserveMemory(countExcerptBlocks(firstPosition))) {
                retainRows(0, emittedPosition - firstPosition);
                continue;
            }
            OrderedRows excerpt = createExcerpt(location);
            List<int[]> bounds = new ArrayList<>();
            summaries.forEach(summary -> bounds.addAll(summary.computeRequiredBounds(excerpt)));
            boolean isLast = firstPosition + excerpt.getCount() == blocks.getRowCount();
            int start = emittedPosition - firstPosition;
            int end = isLast ? excerpt.getCount() : findCompleteEnd(bounds, firstPosition, start);
            if (end > start) {
                emitExcerpt(excerpt, start, end, firstPosition, downstream);
            }
            emittedPosition = firstPosition + end;
            if (!isLast) {
                int droppedRowCount = blocks.getStart(blocks.findBlock(firstPosition + findFirstRequired(bounds, end)))
                        - firstPosition;
                location = location.skipRows(droppedRowCount, excerpt.getPeerGroups());
                retainRows(droppedRowCount, excerpt.getCount());
                firstPosition += droppedRowCount;
            }
        }
    }

    @Override
    public void close() {
        spilledCalls.stream().filter(Objects::nonNull).forEach(SpilledCall::close);
        memory.close();
        blocks.close();
    }

    /** Ignores the longest value of each column, so that rare long values do not make all blocks short. */
    private boolean isBufferOversized() {
        if (buffer.getRetainedBytes() <= maximumBlockBytes) {
            return false;
        }
        long bytes = 0;
        for (ColumnVector column : buffer.getBatch().columns()) {
            if (column instanceof BytesColumn(int[] _, BytesDictionary dictionary)) {
                bytes += dictionary.offsets()[dictionary.size()]
                        - IntStream.range(0, dictionary.size())
                                .map(dictionary::getLength)
                                .max()
                                .orElse(0);
            }
        }
        return bytes > maximumBlockBytes;
    }

    /** Returns how many of the {@code count} rows from {@code firstRow} may be buffered before the buffer's size is checked. */
    private int limitRowCount(Batch batch, int firstRow, int count) {
        return Batches.limitRowCount(batch, types, DataType::isBytes, firstRow, count, maximumBlockBytes / 4);
    }

    /** Doubles the excerpt in blocks or in bytes, which bounds the work that is repeated for the retained blocks. */
    private void extendExcerpt(int firstPosition) {
        int endBlock = blocks.findBlock(firstPosition + buffer.getRowCount());
        int maximumCount = Math.min(
                blocks.getBlockCount() - endBlock,
                Math.max(MINIMUM_READ_BLOCK_COUNT, spilledCalls.isEmpty() ? countExcerptBlocks(firstPosition) : 0));
        long targetBytes = 2 * computeExcerptBytes();
        for (int count = 0;
                count < maximumCount && (count < MINIMUM_READ_BLOCK_COUNT || computeExcerptBytes() < targetBytes);
                count++) {
            buffer.append(blocks.getBlock(endBlock + count));
        }
    }

    private int countExcerptBlocks(int firstPosition) {
        return blocks.findBlock(firstPosition + buffer.getRowCount()) - blocks.findBlock(firstPosition);
    }

    private long computeExcerptBytes() {
        return buffer.getRetainedBytes() + buffer.getRowCount() * evaluator.getWorkingBytesPerRow();
    }

    private void summarizeBlocks(int blockCount) {
        for (WindowCall call : node.getWindow().getCallsList()) {
            summaries.add(new CallSummary(call, node.getWindow().getOrderKeysList(), types, blockCount));
        }
        if (summaries.stream().noneMatch(CallSummary::readsBlocks)) {
            return;
        }
        for (int block = 0; block < blockCount && !summaries.isEmpty(); block++) {
            for (CallSummary summary : summaries) {
                summary.addBlock(blocks.getBlock(block));
            }
            var _ = reserveMemory(0);
        }
    }

    private OrderedRows createExcerpt(PartitionExcerpt location) {
        RowBatch batch = new PlainRowBatch(buffer.getBatch());
        Segments partition = Segments.createSingle(batch.getRowCount());
        return new OrderedRows(
                batch, node.getWindow().getOrderKeysList(), batch.getSelection().getRows(), partition, location);
    }

    private void emitExcerpt(OrderedRows excerpt, int start, int end, int firstPosition, Operator downstream) {
        int firstBlock = blocks.findBlock(firstPosition);
        int endBlock = firstBlock + countExcerptBlocks(firstPosition);
        RowBatch output = new WindowBatch(excerpt.getBatch(), node, call -> {
            ColumnVector results = spilledCalls.isEmpty()
                    ? summaries.get(call).evaluateCall(excerpt, firstBlock, endBlock, context)
                    : evaluateSpilledCall(call, firstPosition, start, end);
            return results == null ? evaluator.evaluateCall(call, excerpt) : results;
        });
        int[] rows = Indexes.createSequence(start, end - start);
        downstream.consume(
                new SubsetRowBatch(output, new RowSelection().setRows(rows, rows.length, excerpt.getCount())));
    }

    /** Returns results for the rows [start, end) of the excerpt, and NULL for the others; null if the call needs no frame. */
    private @Nullable ColumnVector evaluateSpilledCall(int call, int firstPosition, int start, int end) {
        SpilledCall spilled = spilledCalls.get(call);
        if (spilled == null) {
            return null;
        }
        ColumnBuilder results =
                ColumnBuilder.create(PlanTypes.getOutputTypes(node).get(types.size() + call));
        while (results.getRowCount() < buffer.getRowCount()) {
            int row = results.getRowCount();
            if (row >= start && row < end) {
                spilled.evaluateBlock(blocks.findBlock(firstPosition + row), results);
            } else {
                results.appendObject(null);
            }
        }
        return results.build();
    }

    /** Returns the end of the blocks, from {@code start} on, that depend on no later row. The last never counts. */
    private int findCompleteEnd(List<int[]> bounds, int firstPosition, int start) {
        int rowCount = buffer.getRowCount();
        for (int block = blocks.findBlock(firstPosition + start); ; block++) {
            int lastRow = blocks.getStart(block + 1) - firstPosition - 1;
            if (lastRow == rowCount - 1 || bounds.stream().anyMatch(positions -> positions[lastRow] >= rowCount)) {
                return blocks.getStart(block) - firstPosition;
            }
        }
    }

    private static int findFirstRequired(List<int[]> bounds, int position) {
        return bounds.stream().mapToInt(positions -> positions[position]).reduce(position, Math::min);
    }

    private void retainRows(int start, int end) {
        Batch previous = buffer.getBatch();
        buffer = new BatchBuilder(types);
        buffer.appendRange(previous, start, end - start);
    }

    /** Returns true if it has switched to spilled calls. */
    private boolean reserveMemory(int excerptBlockCount) {
        long bytes = computeExcerptBytes()
                + summaries.stream().mapToLong(CallSummary::getRetainedBytes).sum()
                + spilledCalls.stream()
                        .mapToLong(call -> call == null ? 0 : call.getRetainedBytes())
                        .sum();
        long limitBytes = context.getMemory().getLimitBytes();
        boolean switches = spilledCalls.isEmpty()
                && (ExternalSorter.requiresGrowthReservation(types.size(), bytes)
                        ? !memory.tryResize(EXCERPT_GROWTH_FACTOR * bytes)
                        : bytes > limitBytes)
                && (excerptBlockCount == 0 || excerptBlockCount > 4 * MINIMUM_READ_BLOCK_COUNT || hasWideRows());
        if (switches) {
            switchToSpilledCalls();
        }
        memory.forceResize(bytes);
        return switches;
    }

    /** Returns true if a few blocks fill the memory, because their rows are much larger than {@link #maximumBlockBytes}. */
    private boolean hasWideRows() {
        return buffer.getRetainedBytes()
                > Math.max(context.getMemory().getLimitBytes() / 2, 8 * MINIMUM_READ_BLOCK_COUNT * maximumBlockBytes);
    }

    private void switchToSpilledCalls() {
        summaries.clear();
        // A spilled call copies a result for each row of a block, and the results of short rows may be the longest
        // values.
        if (PlanTypes.getOutputTypes(node).stream().skip(types.size()).anyMatch(DataType::isBytes)) {
            blocks.divideBlocks();
        }
        SpilledFrames frames = new SpilledFrames(blocks, node.getWindow().getOrderKeysList());
        node.getWindow()
                .getCallsList()
                .forEach(call -> spilledCalls.add(SpilledCall.create(call, blocks, frames, context)));
    }
}
