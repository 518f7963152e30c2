package org.skyshard.executor.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.Operator;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;
import org.skyshard.executor.sort.SortOperator;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.executor.spill.PartitionedSpill;
import org.skyshard.executor.spill.RowCopier;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.Sort;
import org.skyshard.plan.SortKey;
import org.skyshard.plan.ValueType;

/**
 * One unit of a join whose right rows are on disk. The left rows are numbered and partitioned like the right ones. Each
 * partition is then joined in memory-sized blocks of right rows, which also bounds the memory for a skewed key, and
 * the output is sorted by row number to restore the left order.
 */
final class SpilledJoin implements AutoCloseable {
    private final JoinDefinition definition;
    private final ExecutionContext context;
    private final PartitionedSpill rightFiles;
    private final JoinSpill leftSpill;
    private final MemoryReservation memory;
    private final long rightRowCount;
    private long leftRowCount;
    private long nextRowNumber;
    /** The right rows of the current partition that have not been read. */
    private long remainingRowCount;

    SpilledJoin(JoinDefinition definition, ExecutionContext context, PartitionedSpill rightFiles) {
        this.definition = definition;
        this.context = context;
        this.rightFiles = rightFiles;
        rightRowCount = IntStream.range(0, rightFiles.getPartitionCount())
                .mapToLong(partition -> rightFiles.getFile(partition).getRowCount())
                .sum();
        List<DataType> types = new ArrayList<>(definition.leftTypes());
        types.add(DataType.BIGINT);
        leftSpill = new JoinSpill(types, definition.getLeftKeys(), context);
        memory = new MemoryReservation(context.getMemory());
    }

    void addLeftRows(RowBatch batch) {
        long firstNumber = nextRowNumber;
        long[] rowNumbers = new long[batch.getRowCount()];
        Arrays.setAll(rowNumbers, row -> firstNumber + row);
        nextRowNumber += rowNumbers.length;
        List<ColumnVector> columns = new ArrayList<>(
                RowCopier.viewColumns(batch, definition.leftTypes().size()).columns());
        columns.add(new LongColumn(rowNumbers, null));
        Selection selection = batch.getSelection();
        leftRowCount += selection.getCount();
        leftSpill.append(new Batch(rowNumbers.length, columns), selection.getRows(), selection.getCount());
    }

    /** Returns true if the left rows so far amortize a pass over the right rows. */
    boolean hasEnoughLeftRows() {
        return leftRowCount >= 2 * rightRowCount;
    }

    /** Emits the whole output of the unit, and then finishes the unit downstream. */
    void finishUnit(Operator downstream) {
        PlanNode sortNode = PlanNode.newBuilder()
                .addAllOutputTypes(definition.node().getOutputTypesList())
                .addOutputTypes(ValueType.BIGINT)
                .setSort(Sort.newBuilder()
                        .addKeys(
                                SortKey.newBuilder().setColumn(definition.node().getOutputTypesCount())))
                .build();
        try (Operator sort = SortOperator.create(sortNode, context, downstream)) {
            PairEmitter emitter = new PairEmitter(definition, context, sort);
            for (int partition = 0; partition < rightFiles.getPartitionCount(); partition++) {
                try (SpillFile leftFile = leftSpill.getFiles().getFile(partition)) {
                    if (leftFile.getRowCount() > 0 || definition.keepsUnmatchedRightRows()) {
                        joinPartition(leftFile, rightFiles.getFile(partition), emitter);
                    }
                }
            }
            memory.close();
            sort.finishUnit();
        }
    }

    @Override
    public void close() {
        memory.close();
        leftSpill.close();
    }

    private void joinPartition(SpillFile leftFile, SpillFile rightFile, PairEmitter emitter) {
        List<long[]> matchedLeftRows = new ArrayList<>();
        KeyFilter filter = KeyFilter.createFilter(definition, leftFile, rightFile.getRowCount());
        try (BatchSource rightSource = rightFile.openReader()) {
            remainingRowCount = rightFile.getRowCount();
            do {
                Batch block = readBlock(rightSource, filter);
                JoinTable table = definition.createTable(block);
                JoinTable.PairFinder finder = table.createFinder();
                emitter.startTable(block.rowCount());
                try (BatchSource leftSource = leftFile.openReader()) {
                    int batchIndex = 0;
                    for (Batch left = leftSource.readBatch(); left != null; left = leftSource.readBatch()) {
                        if (batchIndex == matchedLeftRows.size()) {
                            matchedLeftRows.add(Bitmaps.allocate(left.rowCount()));
                        }
                        emitter.joinBlock(
                                new PlainRowBatch(left),
                                table,
                                finder,
                                matchedLeftRows.get(batchIndex++),
                                remainingRowCount == 0);
                    }
                }
                emitter.finishTable(table, block.rowCount());
            } while (remainingRowCount > 0);
        }
    }

    private Batch readBlock(BatchSource source, @Nullable KeyFilter filter) {
        BatchBuilder block = new BatchBuilder(definition.rightTypes());
        for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
            remainingRowCount -= batch.rowCount();
            if (filter == null) {
                block.append(batch);
            } else {
                filter.appendCandidates(batch, block);
            }
            if (!memory.tryResize(definition.estimateTableBytes(block))) {
                break;
            }
        }
        return block.build();
    }
}
