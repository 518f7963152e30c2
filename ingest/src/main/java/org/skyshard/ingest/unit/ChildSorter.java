package org.skyshard.ingest.unit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
import org.skyshard.executor.spill.MemoryReservation;

/**
 * Orders a chunk's child rows by their parent's row, keeping the input order of each parent's children. Rows that fit in
 * memory take a counting sort, and are moved one column at a time, which stays in the cache. Others go to a {@link
 * StableSorter}. For one thread.
 */
final class ChildSorter implements AutoCloseable {
    private static final int VECTOR_OVERHEAD_BYTES = 48;

    /** {@code columns} is emptied as the rows are moved. */
    private record Block(int unit, int rowCount, Deque<ColumnVector> columns, IntColumn parentRows) {}

    private final TableSchema table;
    private final StableSorter externalSorter;
    private final MemoryReservation memory;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private long byteCount;
    private boolean isExternal;

    ChildSorter(TableSchema table, ExecutionContext context) {
        this.table = table;
        externalSorter = new StableSorter(table, DataType.INTEGER, context);
        memory = new MemoryReservation(context.getMemory());
    }

    /** Retains the arguments. Each input unit's rows must be added in order. */
    void add(int unit, Batch rows, IntColumn parentRows) {
        blocks.add(new Block(unit, rows.rowCount(), new ArrayDeque<>(rows.columns()), parentRows));
        byteCount += Batches.getByteSize(rows)
                + 2L * Integer.BYTES * rows.rowCount()
                + (long) VECTOR_OVERHEAD_BYTES * rows.columns().size();
        isExternal = isExternal || !memory.tryResize(byteCount);
        if (isExternal) {
            memory.close();
            for (Block block; (block = blocks.poll()) != null; ) {
                externalSorter.add(
                        block.unit(), new Batch(block.rowCount(), List.copyOf(block.columns())), block.parentRows());
            }
        }
    }

    /** {@code offsets} has each parent's first row in the result, and then the row count. */
    BatchSource finish(int[] offsets) {
        if (isExternal) {
            return externalSorter.finish(_ -> {});
        }
        List<Block> orderedBlocks =
                blocks.stream().sorted(Comparator.comparingInt(Block::unit)).toList();
        int[] nextRows = offsets.clone();
        int[] order = new int[offsets[offsets.length - 1]];
        int inputRow = 0;
        for (Block block : orderedBlocks) {
            for (int row = 0; row < block.rowCount(); row++) {
                order[nextRows[block.parentRows().values()[row]]++] = inputRow++;
            }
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
            orderedBlocks.forEach(block -> builder.appendRange(block.columns().remove(), 0, block.rowCount()));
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

    @Override
    public void close() {
        memory.close();
        externalSorter.close();
    }
}
