package org.skyshard.executor.aggregate.range;

import java.util.List;
import java.util.Objects;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.aggregate.accumulator.PercentileRanks;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;

/**
 * Percentiles and distinct counts over wide window frames. Values are replaced by their ranks, and a Fenwick tree counts
 * the ranks in the frame, so a row that enters or leaves it costs logarithmic time.
 */
final class SlidingValues {
    private static final int NO_VALUE = -1;

    private final AggregateCall call;
    private final ColumnVector values;
    /** For each position, the rank of its value among the distinct values; NO_VALUE if it is NULL or filtered out. */
    private final int[] ranks;
    /** For each rank, a position with that value. */
    private final int[] positions;

    private final int[] multiplicities;
    private final int[] tree;
    private int valueCount;

    SlidingValues(AggregateCall call, RowBatch batch, int[] rows, int count) {
        this.call = call;
        values = Vectors.gather(batch.getColumn(call.getArgumentColumns(0)), rows, count);
        ranks = new int[count];
        positions = new int[count];
        multiplicities = new int[count];
        tree = new int[count + 1];
        ColumnVector filter = call.hasFilterColumn() ? batch.getColumn(call.getFilterColumn()) : null;
        Batch column = new Batch(count, List.of(values));
        List<SortKey> keys = List.of(SortKey.getDefaultInstance());
        RowComparator comparator = new RowComparator(keys);
        int rank = NO_VALUE;
        for (int position : RowSorter.sortRows(column, keys)) {
            if (rank == NO_VALUE || comparator.compare(column, positions[rank], column, position) != 0) {
                positions[++rank] = position;
            }
            boolean passes = filter == null || Boolean.TRUE.equals(filter.getObject(rows[position]));
            ranks[position] = passes && !values.isNull(position) ? rank : NO_VALUE;
        }
    }

    static boolean supportsCall(AggregateCall call) {
        return switch (call.getFunction()) {
            case COUNT, PERCENTILE_CONT, PERCENTILE_DISC -> call.getArgumentColumnsCount() == 1;
            default -> false;
        };
    }

    /** Returns one result for each position, over the union of its disjoint ranges. */
    ColumnVector aggregateFrames(List<Ranges> frames) {
        ColumnBuilder results = ColumnBuilder.create(PlanTypes.toDataType(call.getResultType()));
        int[] starts = new int[frames.size()];
        int[] ends = new int[frames.size()];
        for (int position = 0; position < ranks.length; position++) {
            for (int part = 0; part < frames.size(); part++) {
                int start = frames.get(part).starts()[position];
                int end = Math.max(start, frames.get(part).ends()[position]);
                countRows(starts[part], Math.min(start, ends[part]), -1);
                countRows(Math.max(start, ends[part]), end, 1);
                starts[part] = start;
                ends[part] = end;
            }
            appendResult(results);
        }
        return results.build();
    }

    private void countRows(int start, int end, int change) {
        for (int position = start; position < end; position++) {
            int rank = ranks[position];
            if (rank == NO_VALUE) {
                continue;
            }
            multiplicities[rank] += change;
            if (!call.getDistinct() || multiplicities[rank] == Math.max(change, 0)) {
                valueCount += change;
                for (int node = rank + 1; node < tree.length; node += Integer.lowestOneBit(node)) {
                    tree[node] += change;
                }
            }
        }
    }

    private void appendResult(ColumnBuilder results) {
        if (call.getFunction() == AggregateFunction.COUNT) {
            results.appendLong(valueCount);
        } else if (valueCount == 0) {
            results.appendNull();
        } else {
            PercentileRanks percentile = PercentileRanks.computeRanks(call, valueCount);
            if (call.getFunction() == AggregateFunction.PERCENTILE_DISC) {
                results.appendRange(values, findPosition(percentile.lower()), 1);
            } else {
                results.appendDouble(
                        percentile.interpolateValues(findNumber(percentile.lower()), findNumber(percentile.upper())));
            }
        }
    }

    private double findNumber(long precedingCount) {
        return ((Number) Objects.requireNonNull(values.getObject(findPosition(precedingCount)))).doubleValue() + 0.0;
    }

    /** Returns a position of the value that follows {@code precedingCount} values of the frame. */
    private int findPosition(long precedingCount) {
        int rank = 0;
        long remaining = precedingCount;
        for (int step = Integer.highestOneBit(tree.length); step > 0; step >>= 1) {
            if (rank + step < tree.length && tree[rank + step] <= remaining) {
                rank += step;
                remaining -= tree[rank];
            }
        }
        return positions[rank];
    }
}
