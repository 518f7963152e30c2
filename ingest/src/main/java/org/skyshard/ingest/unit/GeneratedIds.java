package org.skyshard.ingest.unit;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.manifest.ManifestValue;
import org.skyshard.ingest.proto.InputSplit;

/** The IDs of a table whose files have none: the numbers of its rows, from 1, in the order of the files. */
public final class GeneratedIds {
    private GeneratedIds() {}

    /** Returns all splits of one table, each with its first ID unless {@code idColumn} is null. */
    public static List<InputSplit> numberRows(
            List<InputSplit> splits, @Nullable ManifestValue idColumn, long earlierRowCount) {
        if (idColumn == null) {
            return splits;
        }
        List<InputSplit> numbered = new ArrayList<>();
        long firstId = earlierRowCount + 1;
        for (InputSplit split : splits) {
            numbered.add(split.toBuilder()
                    .setGeneratedIdColumn(idColumn.text())
                    .setFirstId(firstId)
                    .build());
            firstId += split.getRowCount();
        }
        return numbered;
    }

    /** Returns a consumer of the split's batches, in order, that inserts the IDs at {@code columnIndex}. */
    static Consumer<Batch> insertIds(InputSplit split, int columnIndex, Consumer<Batch> consumer) {
        AtomicLong nextId = new AtomicLong(split.getFirstId());
        return rows -> {
            long firstId = nextId.getAndAdd(rows.rowCount());
            List<ColumnVector> columns = new ArrayList<>(rows.columns());
            columns.add(
                    columnIndex,
                    new LongColumn(
                            LongStream.range(firstId, firstId + rows.rowCount()).toArray(), null));
            consumer.accept(new Batch(rows.rowCount(), columns));
        };
    }
}
