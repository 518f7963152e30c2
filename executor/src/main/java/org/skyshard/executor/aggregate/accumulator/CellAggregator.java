package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.RealValues;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;

/** Adds rows to a table's accumulators by {@link CellBatch}. Counts and simple sums are buffered in {@link PackedSums}. */
public final class CellAggregator {
    private final List<StateDefinition> states;
    private final Accumulator[] accumulators;
    private final CountAccumulator sharedCounts;

    /** By state. The first one also counts the rows and finds the groups of new cells; without any, {@link #rowCounter} does. */
    private final PackedSums[][] packedSums;

    private final PackedSums rowCounter = new PackedSums(null, false);

    public CellAggregator(AggregateLayout layout, Accumulator[] accumulators, CountAccumulator sharedCounts) {
        states = layout.getStates();
        this.accumulators = accumulators;
        this.sharedCounts = sharedCounts;
        packedSums = new PackedSums[accumulators.length][];
        for (int state = 0; state < accumulators.length; state++) {
            Accumulator accumulator = accumulators[state];
            packedSums[state] = new PackedSums[states.get(state).countSimpleSums()];
            Arrays.setAll(packedSums[state], index -> new PackedSums((MomentAccumulator) accumulator, index == 1));
        }
    }

    public void addRows(RowBatch batch, CellBatch cells, ArrayLease lease) {
        InputRows rows = InputRows.createFromSelection(batch.getSelection(), batch.getRowCount());
        Grouping grouping = Grouping.createFromCells(cells, sharedCounts, lease);
        boolean isCounted = false;
        for (int state = 0; state < accumulators.length; state++) {
            if (packedSums[state].length == 0) {
                continue;
            }
            ColumnVector argument = states.get(state).getArguments(batch).getFirst();
            if (argument instanceof BooleanColumn || !areEfficient(packedSums[state])) {
                Arrays.stream(packedSums[state]).forEach(PackedSums::drainCells);
                packedSums[state] = new PackedSums[0];
                continue;
            }
            try (ArrayLease stateLease = new ArrayLease()) {
                RealValues values = RealValues.gatherColumn(argument, rows, stateLease);
                long[] valid = states.get(state).applyFilter(batch, rows, stateLease);
                for (PackedSums sums : packedSums[state]) {
                    sums.addValues(values, cells, valid, isCounted ? null : sharedCounts, stateLease);
                    isCounted = true;
                }
                ((MomentAccumulator) accumulators[state]).getCounts().addPositions(grouping, valid);
            }
        }
        if (!isCounted) {
            rowCounter.countRows(cells, sharedCounts);
        }
        for (int state = 0; state < accumulators.length; state++) {
            if (packedSums[state].length == 0) {
                states.get(state).addRows(accumulators[state], batch, rows, grouping);
            }
        }
    }

    /** Completes the accumulators. It must precede any reading of them. */
    public void drainCells() {
        rowCounter.drainCells();
        Arrays.stream(packedSums).flatMap(Arrays::stream).forEach(PackedSums::drainCells);
    }

    public long getRetainedBytes() {
        long bytes = rowCounter.getRetainedBytes();
        for (PackedSums[] stateSums : packedSums) {
            for (PackedSums sums : stateSums) {
                bytes += sums.getRetainedBytes();
            }
        }
        return bytes;
    }

    private static boolean areEfficient(PackedSums[] stateSums) {
        return stateSums[0].isEfficient() && stateSums[stateSums.length - 1].isEfficient();
    }
}
