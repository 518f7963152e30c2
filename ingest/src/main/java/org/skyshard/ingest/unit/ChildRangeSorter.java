package org.skyshard.ingest.unit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.executor.spill.MemoryReservation;
import org.skyshard.plan.SortKey;
import org.skyshard.storage.parquet.IntSequence;

/**
 * Orders the child rows of a range of parents by their parent's row, then by {@code orderColumns}, and then by input order. Rows that fit in
 * memory take a counting sort, and are moved one column at a time, which stays in the cache. Others go to a {@link
 * StableSorter}. For one thread.
 */
final class ChildRangeSorter implements AutoCloseable {
    private static final int VECTOR_OVERHEAD_BYTES = 48;

    /** {@code columns} is emptied as the rows are moved. */
    private record Block(int[] units, int rowCount, Deque<ColumnVector> columns, IntColumn parentRows) {}

    /** Consecutive rows of a block from one input unit. */
    private record UnitRun(int unit, Block block, int blockOffset, int start, int end) {}

    private final TableSchema table;
    private final StableSorter externalSorter;
    private final MemoryReservation memory;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private long byteCount;
    private boolean isExternal;

    ChildRangeSorter(TableSchema table, ExecutionContext context) {
        this.table = table;
        externalSorter = new StableSorter(table, DataType.INTEGER, context);
        memory = new MemoryReservation(context.getMemory());
    }

    /** Retains the arguments. Each input unit's rows must be added in order. */
    void add(int[] units, Batch rows, IntColumn parentRows) {
        blocks.add(new Block(units, rows.rowCount(), new ArrayDeque<>(rows.columns()), parentRows));
        byteCount += Batches.getByteSize(rows)
                + 3L * Integer.BYTES * rows.rowCount()
                + (long) VECTOR_OVERHEAD_BYTES * rows.columns().size();
        if (!table.orderColumns().isEmpty()) {
            byteCount += estimateSortBytes(rows);
        }
        isExternal = isExternal || !memory.tryResize(byteCount);
        if (isExternal) {
            memory.close();
            for (Block block; (block = blocks.poll()) != null; ) {
                int[] blockUnits = block.units();
                externalSorter.add(
                        row -> blockUnits[row],
                        new Batch(block.rowCount(), List.copyOf(block.columns())),
                        block.parentRows());
            }
        }
    }

    /** {@code offsets} has each parent's first row in the chunk, and then the row count. All rows of these parents must have been added. */
    BatchSource finish(IntSequence offsets, int firstParent, int endParent) {
        if (isExternal) {
            return externalSorter.finish(_ -> {});
        }
        int[] order = computeOrder(offsets.copyRange(firstParent, endParent + 1), firstParent);
        if (!table.orderColumns().isEmpty()) {
            sortWithinParents(order, offsets.copyRange(firstParent, endParent + 1));
        }
        Deque<Batch> batches = new ArrayDeque<>();
        for (int first = 0; first < order.length; first += Batch.TARGET_ROW_COUNT) {
            batches.add(new Batch(Math.min(Batch.TARGET_ROW_COUNT, order.length - first), new ArrayList<>()));
        }
        Map<DataType, ColumnBuilder> builders = new EnumMap<>(DataType.class);
        for (ColumnSchema column : table.columns()) {
            ColumnBuilder builder = column.type() == DataType.VARCHAR
                    ? ColumnBuilder.create(column.type()) // The result shares its dictionary.
                    : builders.computeIfAbsent(column.type(), ColumnBuilder::create);
            builder.clear();
            builder.reserve(order.length);
            blocks.forEach(block -> builder.appendRange(block.columns().remove(), 0, block.rowCount()));
            ColumnVector values = builder.getVector();
            int first = 0;
            for (Batch batch : batches) {
                batch.columns().add(Vectors.gather(values, order, first, batch.rowCount(), null));
                first += batch.rowCount();
            }
        }
        blocks.clear();
        return batches::poll;
    }

    /** Returns the position in {@link #blocks} of each row of the result. */
    private int[] computeOrder(int[] nextRows, int firstParent) {
        int firstRow = nextRows[0];
        int[] order = new int[nextRows[nextRows.length - 1] - firstRow];
        for (UnitRun run : listRunsInInputOrder()) {
            int[] parentRows = run.block().parentRows().values();
            for (int row = run.start(); row < run.end(); row++) {
                order[nextRows[parentRows[row] - firstParent]++ - firstRow] = run.blockOffset() + row;
            }
        }
        return order;
    }

    /** Returns the memory of {@link #sortWithinParents} if all rows have one parent. */
    private long estimateSortBytes(Batch rows) {
        Batch keys = new Batch(
                rows.rowCount(),
                table.orderColumns().stream().map(rows::getColumn).toList());
        return 2 * Batches.getByteSize(keys) + (long) RowSorter.BYTES_PER_ROW * rows.rowCount();
    }

    /** Sorts each parent's range of {@code order} by {@code orderColumns}, stably. {@code offsets[0]} corresponds to {@code order[0]}. */
    private void sortWithinParents(int[] order, int[] offsets) {
        List<ColumnVector> keyColumns = table.orderColumns().stream()
                .map(column -> concatenateColumn(column, order.length))
                .toList();
        List<SortKey> keys = IntStream.range(0, keyColumns.size())
                .mapToObj(StableSorter::createKey)
                .toList();
        for (int parent = 0; parent + 1 < offsets.length; parent++) {
            int start = offsets[parent] - offsets[0];
            int rowCount = offsets[parent + 1] - offsets[parent];
            if (rowCount > 1) {
                List<ColumnVector> parentKeys = keyColumns.stream()
                        .map(column -> Vectors.gather(column, order, start, rowCount, null))
                        .toList();
                int[] sortedRows = RowSorter.sortRows(new Batch(rowCount, parentKeys), keys);
                Arrays.setAll(sortedRows, index -> order[start + sortedRows[index]]);
                System.arraycopy(sortedRows, 0, order, start, rowCount);
            }
        }
    }

    private ColumnVector concatenateColumn(int column, int rowCount) {
        ColumnBuilder builder = ColumnBuilder.create(table.columns().get(column).type());
        builder.reserve(rowCount);
        blocks.forEach(block -> builder.appendRange(List.copyOf(block.columns()).get(column), 0, block.rowCount()));
        return builder.getVector();
    }

    private List<UnitRun> listRunsInInputOrder() {
        List<UnitRun> runs = new ArrayList<>();
        int blockOffset = 0;
        for (Block block : blocks) {
            for (int start = 0, end = 1; start < block.rowCount(); end++) {
                if (end == block.rowCount() || block.units()[end] != block.units()[start]) {
                    runs.add(new UnitRun(block.units()[start], block, blockOffset, start, end));
                    start = end;
                }
            }
            blockOffset += block.rowCount();
        }
        runs.sort(Comparator.comparingInt(UnitRun::unit));
        return runs;
    }

    @Override
    public void close() {
        memory.close();
        externalSorter.close();
    }
}
