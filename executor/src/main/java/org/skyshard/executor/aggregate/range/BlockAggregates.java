package org.skyshard.executor.aggregate.range;

import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.AggregateCall;

/** The states of one call over the consecutive blocks of a window partition that does not fit memory. */
public final class BlockAggregates {
    private final AggregateCall call;
    private final StateDefinition definition;
    private final Accumulator accumulator;
    private final int blockCount;
    private int addedCount;

    /**
     * With a {@code blockCount} of 0 it keeps only the total. Otherwise the call must be combinable; group i then covers
     * the blocks before i, and group {@code blockCount + 1 + i} those from i on.
     */
    public BlockAggregates(AggregateCall call, int blockCount) {
        this.call = call;
        this.blockCount = blockCount;
        definition = StateDefinition.defineStates(List.of(call)).getFirst();
        accumulator = definition.createAccumulator(2 * (blockCount + 1));
    }

    public void addBlock(Batch block) {
        if (blockCount == 0) {
            addRows(definition, accumulator, block, 0);
            return;
        }
        addRows(definition, accumulator, block, addedCount + 1);
        addRows(definition, accumulator, block, blockCount + 1 + addedCount);
        if (++addedCount == blockCount) {
            accumulator.combineGroups(
                    Indexes.createSequence(1, blockCount), Indexes.createSequence(0, blockCount), blockCount);
            int[] targets = IntStream.range(0, blockCount)
                    .map(step -> 2 * blockCount - step)
                    .toArray();
            accumulator.combineGroups(
                    targets, IntStream.of(targets).map(group -> group + 1).toArray(), blockCount);
        }
    }

    /** Returns the result over all blocks, as one row. Requires a block count of 0. */
    public ColumnVector computeTotal(Runnable cancellationCheck) {
        return accumulator.computeResults(call, new int[1], 1, cancellationCheck);
    }

    /** Returns the serialized states of the blocks outside [firstBlock, endBlock), once all blocks are added. */
    public Batch serializeOutside(int firstBlock, int endBlock) {
        StateWriter writer = new StateWriter();
        for (int group : new int[] {firstBlock, blockCount + 1 + endBlock}) {
            accumulator.writeState(group, writer);
            writer.finishState();
        }
        return new Batch(2, List.of(writer.buildColumn()));
    }

    public long getRetainedBytes() {
        return accumulator.getRetainedBytes();
    }

    private static void addRows(StateDefinition definition, Accumulator accumulator, Batch block, int group) {
        RowBatch batch = new PlainRowBatch(block);
        Grouping grouping = Grouping.createFromSegments(
                Segments.createSingle(block.rowCount()), new int[] {group}, ArrayLease.UNPOOLED);
        definition.addRows(accumulator, batch, InputRows.createForRuns(batch), grouping);
    }
}
