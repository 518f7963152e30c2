package org.skyshard.executor.window;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.aggregate.range.RankedValues;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.executor.sort.RowComparator;
import org.skyshard.executor.spill.SpilledIntArray;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.SortKey;

/** Ranks the arguments of a call over a spilled partition by an external sort. */
final class SpilledRanks implements RankedValues, AutoCloseable {
    /** Small, because a percentile reads single values. */
    private static final int VALUE_BLOCK_ROW_COUNT = 256;

    private final AggregateCall call;
    private final PartitionBlocks blocks;
    private final ExecutionContext context;
    private final List<DataType> argumentTypes;
    private final List<SpilledIntArray> arrays = new ArrayList<>();
    /** The first argument for each rank. */
    private final PartitionBlocks sortedValues;

    private final int valueBlockRowCount;
    private final IntList ranks;
    private int maximumRank;

    SpilledRanks(AggregateCall call, PartitionBlocks blocks, ExecutionContext context) {
        this.call = call;
        this.blocks = blocks;
        this.context = context;
        argumentTypes =
                call.getArgumentTypesList().stream().map(PlanTypes::toDataType).toList();
        valueBlockRowCount = Math.clamp(getBatchRowCount(), 2, VALUE_BLOCK_ROW_COUNT);
        sortedValues = new PartitionBlocks(argumentTypes.subList(0, 1), context);
        ranks = createArray(blocks.getStart(blocks.getBlockCount()));
    }

    /** Precedes all reads. */
    void computeRanks() {
        List<DataType> types = new ArrayList<>(argumentTypes);
        types.add(DataType.INTEGER);
        List<SortKey> keys =
                RowComparator.renumberKeys(Collections.nCopies(argumentTypes.size(), SortKey.getDefaultInstance()));
        try (ExternalSorter sorter = new ExternalSorter(types, keys, context)) {
            BatchBuilder arguments = new BatchBuilder(types);
            for (int block = 0; block < blocks.getBlockCount(); block++) {
                Batch input = blocks.getBlock(block);
                int[] rows = IntStream.range(0, input.rowCount())
                        .filter(row -> RankedValues.hasValue(call, input::getColumn, row))
                        .toArray();
                for (int index = 0; index < argumentTypes.size(); index++) {
                    arguments
                            .getColumn(index)
                            .appendRows(input.getColumn(call.getArgumentColumns(index)), rows, 0, rows.length);
                }
                for (int row : rows) {
                    arguments.getColumn(argumentTypes.size()).appendLong(blocks.getStart(block) + row);
                }
                arguments.commitRows(rows.length);
                sorter.add(new PlainRowBatch(arguments.build()));
            }
            assignRanks(sorter.finish(), new RowComparator(keys));
        }
    }

    @Override
    public int getRank(int position) {
        if (position % Batch.TARGET_ROW_COUNT == 0) {
            context.checkCancelled();
        }
        return ranks.getInt(position);
    }

    @Override
    public int getMaximumRank() {
        return maximumRank;
    }

    @Override
    public ColumnVector gatherByRank(int[] selectedRanks) {
        return sortedValues.gatherRows(selectedRanks, List.of(0)).getColumn(0);
    }

    @Override
    public Batch gatherByPosition(int[] positions) {
        return blocks.gatherRows(positions, call.getArgumentColumnsList());
    }

    @Override
    public int getBatchRowCount() {
        return Math.min(
                Batch.TARGET_ROW_COUNT,
                argumentTypes.stream().anyMatch(DataType::isBytes)
                        ? blocks.getDenseRowCount()
                        : blocks.getMaximumBlockRowCount());
    }

    @Override
    public IntList createArray(int size) {
        arrays.add(new SpilledIntArray(size, context));
        return arrays.getLast();
    }

    @Override
    public void close() {
        arrays.forEach(SpilledIntArray::close);
        sortedValues.close();
    }

    /** {@code sorted} has the arguments and then the position. */
    private void assignRanks(BatchSource sorted, RowComparator comparator) {
        BatchBuilder values = new BatchBuilder(sortedValues.getTypes());
        values.getColumn(0).appendNull();
        values.commitRows(1);
        Batch previous = null;
        for (Batch batch = sorted.readBatch(); batch != null; previous = batch, batch = sorted.readBatch()) {
            context.checkCancelled();
            for (int row = 0; row < batch.rowCount(); row++) {
                boolean isDuplicate = row > 0
                        ? comparator.compare(batch, row - 1, batch, row) == 0
                        : previous != null && comparator.compare(previous, previous.rowCount() - 1, batch, 0) == 0;
                if (!isDuplicate) {
                    maximumRank++;
                    values.appendRow(batch, row);
                    if (values.getRowCount() == valueBlockRowCount) {
                        sortedValues.appendBlock(values.build());
                    }
                }
                Object position = batch.getColumn(argumentTypes.size()).getObject(row);
                ranks.set((int) Objects.requireNonNull(position), maximumRank);
            }
        }
        sortedValues.appendBlock(values.build());
    }
}
