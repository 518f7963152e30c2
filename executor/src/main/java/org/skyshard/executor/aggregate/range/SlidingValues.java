package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.rank.PercentileRanks;
import org.skyshard.executor.spill.SpilledIntArray;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;

/**
 * Percentiles, modes and distinct counts over wide window frames. Values are replaced by their ranks, and a Fenwick tree counts
 * the ranks in the frame, so a row that enters or leaves it costs logarithmic time.
 */
public final class SlidingValues {
    private final AggregateCall call;
    private final RankedValues values;
    private final SlidingFrame frame;
    /** The number of nodes of the tree; a count needs none. */
    private final int nodeCount;

    private final IntList tree;
    /** Replaces the Fenwick tree for MODE. */
    private final @Nullable RankFrequencies frequencies;

    private int valueCount;

    public SlidingValues(AggregateCall call, RankedValues values) {
        this.call = call;
        this.values = values;
        frame = new SlidingFrame(values, call.getDistinct(), (rank, _, change) -> countValue(rank, change));
        frequencies = call.getFunction() == AggregateFunction.MODE ? new RankFrequencies(values) : null;
        nodeCount = call.getFunction() == AggregateFunction.COUNT || frequencies != null ? 0 : values.getMaximumRank();
        tree = values.createArray(Math.addExact(nodeCount + 1, nodeCount / SpilledIntArray.PAGE_SIZE));
    }

    public static boolean supportsCall(AggregateCall call) {
        return switch (call.getFunction()) {
            case COUNT, PERCENTILE_CONT, PERCENTILE_DISC, MODE -> true;
            default -> false;
        };
    }

    /** Returns one result for each frame, over the union of its disjoint ranges. The frames follow those of the last call. */
    public ColumnVector aggregateFrames(List<Ranges> frames) {
        int count = frames.getFirst().starts().length;
        if (call.getFunction() == AggregateFunction.COUNT) {
            ColumnBuilder results = ColumnBuilder.create(DataType.BIGINT);
            for (int index = 0; index < count; index++) {
                frame.moveTo(frames, index);
                results.appendLong(valueCount);
            }
            return results.build();
        }
        if (frequencies != null) {
            int[] ranks = new int[count];
            for (int index = 0; index < count; index++) {
                frame.moveTo(frames, index);
                ranks[index] = frequencies.findMode();
            }
            return values.gatherByRank(ranks);
        }
        int[] valueCounts = new int[count];
        int[] lowerRanks = new int[count];
        int[] upperRanks = new int[count];
        for (int index = 0; index < count; index++) {
            frame.moveTo(frames, index);
            valueCounts[index] = valueCount;
            if (valueCount > 0) {
                PercentileRanks percentile = PercentileRanks.computeRanks(call, valueCount);
                lowerRanks[index] = findRank(percentile.lower());
                upperRanks[index] =
                        percentile.upper() == percentile.lower() ? lowerRanks[index] : findRank(percentile.upper());
            }
        }
        ColumnVector lowerValues = values.gatherByRank(lowerRanks);
        return call.getFunction() == AggregateFunction.PERCENTILE_DISC
                ? lowerValues
                : interpolateValues(valueCounts, lowerValues, values.gatherByRank(upperRanks));
    }

    private ColumnVector interpolateValues(int[] valueCounts, ColumnVector lowerValues, ColumnVector upperValues) {
        ColumnBuilder results = ColumnBuilder.create(DataType.DOUBLE);
        for (int index = 0; index < valueCounts.length; index++) {
            if (valueCounts[index] == 0) {
                results.appendNull();
            } else {
                results.appendDouble(PercentileRanks.computeRanks(call, valueCounts[index])
                        .interpolateValues(getNumber(lowerValues, index), getNumber(upperValues, index)));
            }
        }
        return results.build();
    }

    private static double getNumber(ColumnVector column, int row) {
        return ((Number) Objects.requireNonNull(column.getObject(row))).doubleValue() + 0.0;
    }

    private void countValue(int rank, int change) {
        valueCount += change;
        if (frequencies != null) {
            frequencies.countRank(rank, change);
        }
        for (long node = rank; node <= nodeCount; node += Long.lowestOneBit(node)) {
            int index = getIndex((int) node);
            tree.set(index, tree.getInt(index) + change);
        }
    }

    /** Returns the rank of the value that follows {@code precedingCount} values of the frame. */
    private int findRank(long precedingCount) {
        int node = 0;
        long remaining = precedingCount;
        for (int step = Integer.highestOneBit(nodeCount); step > 0; step >>= 1) {
            long count = node + step <= nodeCount ? tree.getInt(getIndex(node + step)) : Long.MAX_VALUE;
            if (count <= remaining) {
                node += step;
                remaining -= count;
            }
        }
        return node + 1;
    }

    /** The upper levels are stored together, so that a path through a spilled tree reads few pages. */
    private int getIndex(int node) {
        return node % SpilledIntArray.PAGE_SIZE == 0 ? nodeCount + node / SpilledIntArray.PAGE_SIZE : node;
    }
}
