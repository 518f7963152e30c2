package org.skyshard.ingest.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.executor.sort.ExternalSorter;
import org.skyshard.ingest.reader.column.ColumnTypes;
import org.skyshard.plan.SortKey;

/** Sorts shuffled rows by a key in bounded memory, keeping the input order of ties. For one thread. */
final class StableSorter implements AutoCloseable {
    private final int columnCount;
    private final ExternalSorter sorter;
    private long rowCount;

    /** NULL keys sort last. Rows with equal keys are sorted by the table's {@code orderColumns}. */
    StableSorter(TableSchema table, DataType keyType, ExecutionContext context) {
        columnCount = table.columns().size();
        List<DataType> types = new ArrayList<>(ColumnTypes.getTypes(table.columns()));
        types.addAll(List.of(keyType, DataType.BIGINT));
        List<SortKey> keys = new ArrayList<>(List.of(createKey(columnCount)));
        table.orderColumns().forEach(column -> keys.add(createKey(column)));
        keys.add(createKey(columnCount + 1));
        sorter = new ExternalSorter(types, keys, context);
    }

    /**  Each input unit's rows must be added in order. */
    void add(int unit, Batch rows, ColumnVector keys) {
        add(_ -> unit, rows, keys);
    }

    void add(IntUnaryOperator getUnit, Batch rows, ColumnVector keys) {
        long[] sequences = new long[rows.rowCount()];
        Arrays.setAll(sequences, row -> (long) getUnit.applyAsInt(row) << Integer.SIZE | rowCount + row);
        rowCount += rows.rowCount();
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        columns.addAll(List.of(keys, new LongColumn(sequences, null)));
        sorter.add(new PlainRowBatch(new Batch(rows.rowCount(), columns)));
    }

    /** Returns the sorted rows; {@code observer} sees each batch before it is returned. */
    BatchSource finish(Consumer<Batch> observer) {
        BatchSource sorted = sorter.finish();
        return () -> {
            Batch batch = sorted.readBatch();
            if (batch == null) {
                return null;
            }
            Batch rows = new Batch(batch.rowCount(), batch.columns().subList(0, columnCount));
            observer.accept(rows);
            return rows;
        };
    }

    @Override
    public void close() {
        sorter.close();
    }

    static SortKey createKey(int column) {
        return SortKey.newBuilder().setColumn(column).build();
    }
}
