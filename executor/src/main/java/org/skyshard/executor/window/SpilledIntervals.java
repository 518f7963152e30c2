package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.range.DistinctIntervals;
import org.skyshard.executor.aggregate.range.IntervalTree;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;

/**
 * Aggregates, for each row of a spilled partition, the values whose intervals contain it. The whole blocks of an interval
 * are in a tree with one leaf for each block. Its remainders are sorted on disk, and added when their block is evaluated.
 */
final class SpilledIntervals implements DistinctIntervals.Receiver, AutoCloseable {
    private final AggregateCall call;
    private final PartitionBlocks blocks;
    private final IntervalTree blockTree;
    /** The arguments are followed by the start and the end of a remainder. */
    private final int startColumn;

    private final BatchBuilder remainders;
    private final ExternalSorter sorter;

    SpilledIntervals(AggregateCall call, PartitionBlocks blocks, ExecutionContext context) {
        this.call = call;
        this.blocks = blocks;
        blockTree = new IntervalTree(call, blocks.getBlockCount());
        startColumn = call.getArgumentColumnsCount();
        List<DataType> types = new ArrayList<>();
        call.getArgumentTypesList().forEach(type -> types.add(PlanTypes.toDataType(type)));
        types.addAll(List.of(DataType.INTEGER, DataType.INTEGER));
        remainders = new BatchBuilder(types);
        sorter = new ExternalSorter(
                types, List.of(SortKey.newBuilder().setColumn(startColumn).build()), context);
    }

    @Override
    public void addIntervals(Batch values, int[] starts, int[] ends) {
        int[] startBlocks = new int[starts.length];
        int[] endBlocks = new int[starts.length];
        for (int row = 0; row < starts.length; row++) {
            startBlocks[row] = starts[row] == 0 ? 0 : blocks.findBlock(starts[row] - 1) + 1;
            endBlocks[row] = blocks.findBlock(ends[row]);
            int firstEnd = Math.min(ends[row], blocks.getStart(startBlocks[row]));
            appendRemainder(values, row, starts[row], firstEnd);
            appendRemainder(values, row, Math.max(firstEnd, blocks.getStart(endBlocks[row])), ends[row]);
        }
        blockTree.addIntervals(values, startBlocks, endBlocks);
        sorter.add(new PlainRowBatch(remainders.build()));
    }

    /** Passes the results of each block to {@code consumer}, in order. */
    void computeResults(Consumer<ColumnVector> consumer) {
        blockTree.completeLeaves();
        BatchSource sorted = sorter.finish();
        Batch batch = sorted.readBatch();
        int row = 0;
        for (int block = 0; block < blocks.getBlockCount(); block++) {
            int offset = blocks.getStart(block);
            int blockEnd = blocks.getStart(block + 1);
            IntervalTree tree = new IntervalTree(call, blockEnd - offset);
            tree.addLeafOf(blockTree, block);
            while (batch != null && getBound(batch, startColumn, row) < blockEnd) {
                int firstRow = row;
                while (row < batch.rowCount() && getBound(batch, startColumn, row) < blockEnd) {
                    row++;
                }
                Batch slice = Batches.slice(batch, firstRow, row - firstRow);
                tree.addIntervals(
                        slice, getBounds(slice, startColumn, offset), getBounds(slice, startColumn + 1, offset));
                if (row == batch.rowCount()) {
                    batch = sorted.readBatch();
                    row = 0;
                }
            }
            consumer.accept(tree.computeResults());
        }
    }

    @Override
    public void close() {
        sorter.close();
    }

    private void appendRemainder(Batch values, int row, int start, int end) {
        if (start < end) {
            for (int column = 0; column < startColumn; column++) {
                remainders.getColumn(column).appendRow(values.getColumn(column), row);
            }
            remainders.getColumn(startColumn).appendLong(start);
            remainders.getColumn(startColumn + 1).appendLong(end);
            remainders.commitRows(1);
        }
    }

    private static int[] getBounds(Batch batch, int column, int offset) {
        return IntStream.range(0, batch.rowCount())
                .map(row -> getBound(batch, column, row) - offset)
                .toArray();
    }

    private static int getBound(Batch batch, int column, int row) {
        return (Integer) Objects.requireNonNull(batch.getColumn(column).getObject(row));
    }
}
