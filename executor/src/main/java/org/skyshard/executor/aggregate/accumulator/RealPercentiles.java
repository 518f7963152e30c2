package org.skyshard.executor.aggregate.accumulator;

import static org.skyshard.executor.aggregate.input.ValueKernels.FLOATS;
import static org.skyshard.executor.aggregate.input.ValueKernels.INTS;
import static org.skyshard.executor.aggregate.input.ValueKernels.NARROW_LANES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.OrderedKeys;
import org.skyshard.executor.aggregate.input.PrefixKernels;
import org.skyshard.executor.aggregate.rank.KeySelector;
import org.skyshard.executor.aggregate.rank.PercentileRanks;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;

/**
 * Percentiles of a REAL column over groups that are complete ranges of one batch. Unlike {@link KeySelector}, it selects among
 * exact 32-bit keys, one group at a time. For one thread, until its lease is closed.
 */
public final class RealPercentiles {
    private static final int RANKED_LENGTH = 2 * NARROW_LANES;

    private final AggregateCall call;
    private final float[] values;
    private final long[] valid;
    private final ColumnBuilder results;
    private final int[] firstBuffer;
    private final int[] secondBuffer;

    /** {@code valid} has the positions of {@code rows} that pass the call's filter, and a word to spare. */
    public RealPercentiles(AggregateCall call, RowBatch batch, InputRows rows, long[] valid, ArrayLease lease) {
        this.call = call;
        this.valid = valid;
        values = rows.gatherValues(
                ((FloatColumn) batch.getColumn(call.getArgumentColumns(0))).values(),
                lease.takeFloats(rows.getCount()));
        results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        firstBuffer = lease.takeInts(rows.getCount());
        secondBuffer = lease.takeInts(rows.getCount());
    }

    /** Returns true if this class can evaluate {@code call}, and is the faster way for {@code groupCount} groups. */
    public static boolean supportsCall(AggregateCall call, RowBatch batch, int groupCount) {
        return (call.getFunction() == AggregateFunction.PERCENTILE_CONT
                        || call.getFunction() == AggregateFunction.PERCENTILE_DISC)
                && call.getArgumentColumnsCount() == 1
                && !call.getDistinct()
                && !call.hasStateColumn()
                && batch.getSelection().getCount() > (long) PercentileAccumulator.MAXIMUM_SORTED_GROUP_SIZE * groupCount
                && batch.getColumn(call.getArgumentColumns(0)) instanceof FloatColumn;
    }

    /** Appends the result of the positions {@code [start, end)}. */
    public void appendGroup(int start, int end) {
        int count = encodeKeys(start, end);
        if (count == 0) {
            results.appendNull();
        } else {
            selectRanks(count, PercentileRanks.computeRanks(call, count));
        }
    }

    public ColumnVector buildResults() {
        return results.build();
    }

    /** Writes the keys of the valid numbers to {@link #firstBuffer}, and returns their count. */
    private int encodeKeys(int start, int end) {
        int count = 0;
        for (int i = start; i < end; i += NARROW_LANES) {
            FloatVector numbers = FloatVector.fromArray(FLOATS, values, i);
            long bits = ExtremumKernels.extractBits(valid, i, end)
                    & numbers.eq(numbers).toLong();
            IntVector words = numbers.add(0.0f).reinterpretAsInts();
            words.lanewise(
                            VectorOperators.XOR,
                            words.lanewise(VectorOperators.ASHR, 31).and(Integer.MAX_VALUE))
                    .compress(VectorMask.fromLong(INTS, bits))
                    .intoArray(firstBuffer, count);
            count += Long.bitCount(bits);
        }
        return count;
    }

    private void selectRanks(int count, PercentileRanks ranks) {
        int[] keys = firstBuffer;
        int[] upperKeys = secondBuffer;
        int length = count;
        int rank = (int) ranks.lower();
        int rankDistance = (int) (ranks.upper() - ranks.lower());
        // The least key above those that remain.
        int successor = Integer.MAX_VALUE;
        for (long randomState = count; length > RANKED_LENGTH; ) {
            randomState = KeySelector.advanceRandomState(randomState);
            int pivot = KeySelector.choosePivot(keys, 0, length, randomState);
            long counts = partitionKeys(keys, length, pivot, upperKeys);
            int lowerCount = (int) counts;
            int upperCount = (int) (counts >>> Integer.SIZE);
            if (rank < lowerCount) {
                successor = pivot;
                length = lowerCount;
                continue;
            }
            rank -= length - upperCount;
            if (rank < 0) {
                appendResult(
                        ranks,
                        pivot,
                        rank + rankDistance < 0 ? pivot : KeySelector.findMinimum(upperKeys, upperCount, successor));
                return;
            }
            int[] unusedKeys = keys;
            keys = upperKeys;
            upperKeys = unusedKeys;
            length = upperCount;
        }
        rankKeys(keys, length, upperKeys);
        appendResult(
                ranks,
                findRankedKey(keys, upperKeys, rank),
                rank + rankDistance == length ? successor : findRankedKey(keys, upperKeys, rank + rankDistance));
    }

    /** Keeps the keys below {@code pivot}, and copies those above it. Returns their counts in the low and the high half. */
    private static long partitionKeys(int[] keys, int length, int pivot, int[] upperKeys) {
        int lowerCount = 0;
        int upperCount = 0;
        for (int i = 0; i < length; i += NARROW_LANES) {
            IntVector lanes = IntVector.fromArray(INTS, keys, i);
            VectorMask<Integer> inRange = PrefixKernels.maskFirstLanes(length - i);
            VectorMask<Integer> lower = lanes.lt(pivot).and(inRange);
            VectorMask<Integer> upper = lanes.compare(VectorOperators.GT, pivot).and(inRange);
            lanes.compress(lower).intoArray(keys, lowerCount);
            lanes.compress(upper).intoArray(upperKeys, upperCount);
            lowerCount += lower.trueCount();
            upperCount += upper.trueCount();
        }
        return (long) upperCount << Integer.SIZE | lowerCount;
    }

    /** Pads the keys to {@link #RANKED_LENGTH} with Integer.MAX_VALUE, and writes the number of lesser keys for each. */
    private static void rankKeys(int[] keys, int length, int[] ranks) {
        IntVector padding = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        IntVector low = padding.blend(IntVector.fromArray(INTS, keys, 0), PrefixKernels.maskFirstLanes(length));
        IntVector high = padding.blend(
                IntVector.fromArray(INTS, keys, NARROW_LANES), PrefixKernels.maskFirstLanes(length - NARROW_LANES));
        low.intoArray(keys, 0);
        high.intoArray(keys, NARROW_LANES);
        IntVector lowRanks = IntVector.zero(INTS);
        IntVector highRanks = lowRanks;
        for (int i = 0; i < RANKED_LENGTH; i++) {
            IntVector key = IntVector.broadcast(INTS, keys[i]);
            lowRanks = lowRanks.add(1, key.lt(low));
            highRanks = highRanks.add(1, key.lt(high));
        }
        lowRanks.intoArray(ranks, 0);
        highRanks.intoArray(ranks, NARROW_LANES);
    }

    private static int findRankedKey(int[] keys, int[] ranks, int rank) {
        IntVector identity = IntVector.broadcast(INTS, Integer.MIN_VALUE);
        return identity.blend(
                        IntVector.fromArray(INTS, keys, 0),
                        IntVector.fromArray(INTS, ranks, 0).lt(rank + 1))
                .max(identity.blend(
                        IntVector.fromArray(INTS, keys, NARROW_LANES),
                        IntVector.fromArray(INTS, ranks, NARROW_LANES).lt(rank + 1)))
                .reduceLanes(VectorOperators.MAX);
    }

    private void appendResult(PercentileRanks ranks, int lowerKey, int upperKey) {
        PercentileAccumulator.appendPercentile(
                call, DataType.REAL, ranks, widenKey(lowerKey), widenKey(upperKey), results);
    }

    private static long widenKey(int key) {
        return OrderedKeys.encodeDouble(Float.intBitsToFloat(key ^ key >> 31 & Integer.MAX_VALUE));
    }
}
