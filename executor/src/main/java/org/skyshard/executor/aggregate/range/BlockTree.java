package org.skyshard.executor.aggregate.range;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.skyshard.common.vector.Batch;
import org.skyshard.executor.aggregate.accumulator.Accumulator;
import org.skyshard.executor.aggregate.accumulator.StateDefinition;
import org.skyshard.executor.aggregate.state.StateReader;
import org.skyshard.executor.aggregate.state.StateWriter;
import org.skyshard.plan.AggregateCall;

/** A segment tree of one combinable call's states over the blocks of a window partition that does not fit memory. */
public final class BlockTree {
    private final StateDefinition definition;
    /** Group {@code blockCount + i} covers block i, and any lower group g combines the groups 2g and 2g + 1. */
    private final Accumulator accumulator;

    private final int blockCount;

    public BlockTree(AggregateCall call, int blockCount, IntFunction<Batch> blocks) {
        this.blockCount = blockCount;
        definition = StateDefinition.defineStates(List.of(call)).getFirst();
        accumulator = definition.createAccumulator(2 * blockCount);
        for (int block = 0; block < blockCount; block++) {
            BlockAggregates.addRows(definition, accumulator, blocks.apply(block), blockCount + block);
        }
        int[] children = IntStream.range(2, 2 * blockCount)
                .map(step -> 2 * blockCount + 1 - step)
                .toArray();
        accumulator.combineGroups(IntStream.of(children).map(child -> child / 2).toArray(), children, children.length);
    }

    /** Returns one serialized state of all the blocks in the disjoint ranges. */
    public Batch serializeRanges(Ranges blocks) {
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
        StateReader reader = new StateReader(parts.buildColumn());
        for (int part = 0; part < partCount; part++) {
            reader.seekRow(part);
            total.mergeState(0, reader);
        }
        StateWriter writer = new StateWriter();
        total.writeState(0, writer);
        writer.finishState();
        return new Batch(1, List.of(writer.buildColumn()));
    }

    public long getRetainedBytes() {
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
