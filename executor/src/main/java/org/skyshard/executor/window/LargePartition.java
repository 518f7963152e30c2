package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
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

    private int blockRowCount;
    private PartitionBlocks blocks;
    private BatchBuilder buffer;

    /** {@code blockRowCount} decreases if the texts and arrays of a block exceed {@code maximumBlockBytes}. */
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
        blocks = new PartitionBlocks(types, blockRowCount, context);
        memory = new MemoryReservation(context.getMemory());
        buffer = new BatchBuilder(types);
    }

    /** Appends the rows [start, end) of a batch, in window order. */
    void appendRows(Batch batch, int start, int end) {
        for (int row = start, count; row < end; row += count) {
            count = Math.min(end - row, blockRowCount - buffer.getRowCount());
            buffer.appendRange(batch, row, count);
            if (isBufferOversized()) {
                shrinkBlocks();
            } else if (buffer.getRowCount() == blockRowCount) {
                blocks.appendBlock(buffer.build());
            }
        }
    }

    void emitRows(Operator downstream) {
        blocks.appendBlock(buffer.build());
        int blockCount = blocks.getBlockCount();
        summarizeBlocks(blockCount);
        PartitionExcerpt location = new PartitionExcerpt(0, blocks.getRowCount(), 0, 0);
        int firstBlock = 0;
        int emittedBlock = 0;
        int endBlock = 0;
        while (emittedBlock < blockCount && !downstream.isSatisfied()) {
            // Doubling the excerpt bounds the work that is repeated for the retained blocks.
            int target = Math.min(blockCount, endBlock + Math.max(MINIMUM_READ_BLOCK_COUNT, endBlock - firstBlock));
            for (; endBlock < target; endBlock++) {
                buffer.append(blocks.getBlock(endBlock));
            }
            reserveMemory();
            OrderedRows excerpt = createExcerpt(location);
            List<int[]> bounds = new ArrayList<>();
            summaries.forEach(summary -> bounds.addAll(summary.computeRequiredBounds(excerpt)));
            int start = (emittedBlock - firstBlock) * blockRowCount;
            int end = endBlock == blockCount ? excerpt.getCount() : findCompleteEnd(bounds, start);
            if (end > start) {
                emitExcerpt(excerpt, start, end, firstBlock, endBlock, downstream);
            }
            emittedBlock += Math.ceilDiv(end - start, blockRowCount);
            if (endBlock < blockCount) {
                int droppedBlockCount = findFirstRequired(bounds, end) / blockRowCount;
                location = location.skipRows(droppedBlockCount * blockRowCount, excerpt.getPeerGroups());
                dropRows(droppedBlockCount * blockRowCount);
                firstBlock += droppedBlockCount;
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

    /** Rewrites all rows so far in blocks of half the buffered rows. */
    private void shrinkBlocks() {
        Batch pendingRows = buffer.build();
        blockRowCount = Math.max(1, pendingRows.rowCount() / 2);
        try (PartitionBlocks previousBlocks = blocks) {
            blocks = new PartitionBlocks(types, blockRowCount, context);
            for (int index = 0; index < previousBlocks.getBlockCount(); index++) {
                Batch block = previousBlocks.getBlock(index);
                appendRows(block, 0, block.rowCount());
            }
        }
        appendRows(pendingRows, 0, pendingRows.rowCount());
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
            reserveMemory();
        }
    }

    private OrderedRows createExcerpt(PartitionExcerpt location) {
        RowBatch batch = new PlainRowBatch(buffer.getBatch());
        Segments partition = Segments.createSingle(batch.getRowCount());
        return new OrderedRows(
                batch, node.getWindow().getOrderKeysList(), batch.getSelection().getRows(), partition, location);
    }

    private void emitExcerpt(
            OrderedRows excerpt, int start, int end, int firstBlock, int endBlock, Operator downstream) {
        RowBatch output = new WindowBatch(excerpt.getBatch(), node, call -> {
            ColumnVector results = spilledCalls.isEmpty()
                    ? summaries.get(call).evaluateCall(excerpt, firstBlock, endBlock, context)
                    : evaluateSpilledCall(call, firstBlock, start, end);
            return results == null ? evaluator.evaluateCall(call, excerpt) : results;
        });
        int[] rows = Indexes.createSequence(start, end - start);
        downstream.consume(
                new SubsetRowBatch(output, new RowSelection().setRows(rows, rows.length, excerpt.getCount())));
    }

    /** Returns results for the rows [start, end) of the excerpt, and NULL for the others; null if the call needs no frame. */
    private @Nullable ColumnVector evaluateSpilledCall(int call, int firstBlock, int start, int end) {
        SpilledCall spilled = spilledCalls.get(call);
        if (spilled == null) {
            return null;
        }
        ColumnBuilder results =
                ColumnBuilder.create(PlanTypes.getOutputTypes(node).get(types.size() + call));
        while (results.getRowCount() < buffer.getRowCount()) {
            int row = results.getRowCount();
            if (row >= start && row < end) {
                spilled.evaluateBlock(firstBlock + row / blockRowCount, results);
            } else {
                results.appendObject(null);
            }
        }
        return results.build();
    }

    /** Returns the end of the blocks, from {@code start} on, that depend on no later row. The last never counts. */
    private int findCompleteEnd(List<int[]> bounds, int start) {
        int rowCount = buffer.getRowCount();
        int end = start;
        while (end + blockRowCount < rowCount) {
            int lastRow = end + blockRowCount - 1;
            if (bounds.stream().anyMatch(positions -> positions[lastRow] >= rowCount)) {
                break;
            }
            end += blockRowCount;
        }
        return end;
    }

    private static int findFirstRequired(List<int[]> bounds, int position) {
        return bounds.stream().mapToInt(positions -> positions[position]).reduce(position, Math::min);
    }

    private void dropRows(int count) {
        Batch previous = buffer.getBatch();
        buffer = new BatchBuilder(types);
        buffer.appendRange(previous, count, previous.rowCount() - count);
    }

    private void reserveMemory() {
        long bytes = buffer.getRetainedBytes()
                + buffer.getRowCount() * evaluator.getWorkingBytesPerRow()
                + summaries.stream().mapToLong(CallSummary::getRetainedBytes).sum()
                + spilledCalls.stream()
                        .mapToLong(call -> call == null ? 0 : call.getRetainedBytes())
                        .sum();
        long limitBytes = context.getMemory().getLimitBytes();
        if (spilledCalls.isEmpty()
                && (ExternalSorter.requiresGrowthReservation(types.size(), bytes)
                        ? !memory.tryResize(EXCERPT_GROWTH_FACTOR * bytes)
                        : bytes > limitBytes)
                && (buffer.getRowCount() == 0 || buffer.getRowCount() > 4 * MINIMUM_READ_BLOCK_COUNT * blockRowCount)) {
            switchToSpilledCalls();
        }
        memory.forceResize(bytes);
    }

    private void switchToSpilledCalls() {
        summaries.clear();
        SpilledFrames frames = new SpilledFrames(blocks, node.getWindow().getOrderKeysList());
        node.getWindow()
                .getCallsList()
                .forEach(call -> spilledCalls.add(SpilledCall.create(call, blocks, frames, context)));
    }
}
