package org.skyshard.ingest.unit;

import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.ingest.reader.column.ColumnTypes;

/** Regroups rows into batches of one size, which are valid only while the consumer runs. For one thread. */
final class Rebatcher {
    private final BatchBuilder rows;
    private final int batchRowCount;
    private final Consumer<Batch> consumer;

    Rebatcher(List<ColumnSchema> columns, int batchRowCount, Consumer<Batch> consumer) {
        this.batchRowCount = batchRowCount;
        this.consumer = consumer;
        rows = new BatchBuilder(ColumnTypes.getTypes(columns));
        rows.reserve(batchRowCount);
    }

    void append(Batch batch) {
        for (int first = 0; first < batch.rowCount(); ) {
            int count = Math.min(batch.rowCount() - first, batchRowCount - rows.getRowCount());
            rows.appendRange(batch, first, count);
            first += count;
            if (rows.getRowCount() == batchRowCount) {
                flush();
            }
        }
    }

    /** Passes on the remaining rows, if any. */
    void flush() {
        if (rows.getRowCount() > 0) {
            consumer.accept(rows.getBatch());
            rows.clear();
        }
    }
}
