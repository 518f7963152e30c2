package org.skyshard.ingest.unit;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.partial.StoredRowReader;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.column.ColumnTypes;

/** Reads the splits whose rows are in the result of a job. Thread-safe. */
public record ResultSplits(StoredRowReader.RangeOpener files) {
    /** Passes the {@code columns} of the split's rows, in copies that {@code consumer} may modify. */
    void readSplit(InputSplit split, List<ColumnSchema> columns, Consumer<Batch> consumer) {
        int[] indexes = ColumnNames.findAll(InputSplits.getFile(split), split.getResultColumnNamesList(), columns);
        BatchBuilder copy = new BatchBuilder(ColumnTypes.getTypes(columns));
        try (BatchSource rows = StoredRowReader.openRows(split.getResultRows(), files)) {
            for (Batch batch; (batch = rows.readBatch()) != null; ) {
                copy.append(new Batch(
                        batch.rowCount(),
                        Arrays.stream(indexes).mapToObj(batch::getColumn).toList()));
                consumer.accept(copy.getBatch());
                copy.clear();
            }
        }
    }
}
