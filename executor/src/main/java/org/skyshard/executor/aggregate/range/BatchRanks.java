package org.skyshard.executor.aggregate.range;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.SortKey;

/** Ranks the arguments of rows that are in memory. */
final class BatchRanks implements RankedValues {
    private final Batch values;
    private final int[] ranks;
    /** For each rank, a position with that value; -1 for NO_VALUE. */
    private final IntArrayList positions = IntArrayList.of(-1);

    BatchRanks(AggregateCall call, RowBatch batch, int[] rows, int count) {
        values = new Batch(
                count,
                call.getArgumentColumnsList().stream()
                        .map(column -> Vectors.gather(batch.getColumn(column), rows, count))
                        .toList());
        ranks = new int[count];
        List<SortKey> keys = RowComparator.renumberKeys(
                Collections.nCopies(call.getArgumentColumnsCount(), SortKey.getDefaultInstance()));
        RowComparator comparator = new RowComparator(keys);
        for (int position : RowSorter.sortRows(values, keys)) {
            if (RankedValues.hasValue(call, batch::getColumn, rows[position])) {
                if (getMaximumRank() == NO_VALUE
                        || comparator.compare(values, positions.topInt(), values, position) != 0) {
                    positions.add(position);
                }
                ranks[position] = getMaximumRank();
            }
        }
    }

    @Override
    public int getRank(int position) {
        return ranks[position];
    }

    @Override
    public int getMaximumRank() {
        return positions.size() - 1;
    }

    @Override
    public ColumnVector gatherByRank(int[] selectedRanks) {
        return Vectors.gather(
                values.getColumn(0),
                Arrays.stream(selectedRanks).map(positions::getInt).toArray(),
                selectedRanks.length);
    }

    @Override
    public Batch gatherByPosition(int[] selectedPositions) {
        return Batches.gather(values, selectedPositions, 0, selectedPositions.length);
    }

    @Override
    public IntList createArray(int size) {
        return IntArrayList.wrap(new int[size]);
    }
}
