package org.skyshard.executor.aggregate.range;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.AggregateCall;

/** A segment tree of one combinable call's states over the blocks of a window. */
final class BlockTree {
    private final StateDefinition definition;
    /** Group {@code blockCount + i} covers block i, and any lower group g combines the groups 2g and 2g + 1. */
    private final Accumulator accumulator;

    private final int blockCount;

    BlockTree(AggregateCall call, RowBlocks blocks) {
        blockCount = blocks.getBlockCount();
        definition = StateDefinition.defineStates(List.of(call)).getFirst();
        accumulator = definition.createAccumulator(2 * blockCount);
        for (int block = 0; block < blockCount; block++) {
            RowBlocks.LoadedRows loaded = blocks.loadBlocks(block);
            int rowCount = loaded.rows().length;
            definition.addRows(
                    accumulator,
                    loaded.batch(),
                    InputRows.createFromBatchRows(loaded.batch(), loaded.rows(), rowCount),
                    Grouping.createFromSegments(
                            Segments.createSingle(rowCount), new int[] {blockCount + block}, ArrayLease.UNPOOLED));
        }
        int[] children = IntStream.range(2, 2 * blockCount)
                .map(step -> 2 * blockCount + 1 - step)
                .toArray();
        accumulator.combineGroups(IntStream.of(children).map(child -> child / 2).toArray(), children, children.length);
    }

    /** Returns one serialized state of all the blocks in the disjoint ranges, and of {@code otherStates}. */
    Batch serializeRanges(Ranges blocks, @Nullable Batch otherStates) {
        StateWriter parts = new StateWriter();
        int partCount = 0;
        for (int index = 0; index < blocks.starts().length; index++) {
            for (int low = blockCount + blocks.starts()[index], high = blockCount + blocks.ends()[index];
                    low < high;
                    low = (low + 1) / 2, high /= 2) {
                partCount += writeState(low % 2 == 1, low, parts) + writeState(high % 2 == 1, high - 1, parts);
            }
        }
        Accumulator total = definition.createAccumulator(1);
        mergeStates(new Batch(partCount, List.of(parts.buildColumn())), total, 1);
        mergeStates(otherStates, total, 1);
        StateWriter writer = new StateWriter();
        total.writeState(0, writer);
        writer.finishState();
        return new Batch(1, List.of(writer.buildColumn()));
    }

    /** Adds all the serialized {@code states} to each of the first {@code groupCount} groups. */
    static void mergeStates(@Nullable Batch states, Accumulator target, int groupCount) {
        for (int state = 0; states != null && state < states.rowCount(); state++) {
            StateReader reader = new StateReader((BytesColumn) states.getColumn(0));
            for (int group = 0; group < groupCount; group++) {
                reader.seekRow(state);
                target.mergeState(group, reader);
            }
        }
    }

    long getRetainedBytes() {
        return accumulator.getRetainedBytes();
    }

    private int writeState(boolean isIncluded, int group, StateWriter writer) {
        if (isIncluded) {
            accumulator.writeState(group, writer);
            writer.finishState();
        }
        return isIncluded ? 1 : 0;
    }
}
