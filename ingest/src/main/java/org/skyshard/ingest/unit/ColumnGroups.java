package org.skyshard.ingest.unit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.executor.spill.SpillFile;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.reader.TableFiles;

/**
 * Reads a split of a columnar file whose columns are too many to decode at once. Each group of columns is read into a
 * spill file, and the spill files are then read side by side.
 */
final class ColumnGroups {
    /** Batches of one size line up across groups. */
    private static final int BATCH_ROW_COUNT = 1024;

    private ColumnGroups() {}

    /** Has the contract of {@link TableFiles#read}. */
    static void readSplit(
            InputSplit split, List<ColumnSchema> columns, ExecutionContext context, Consumer<Batch> consumer) {
        int groupSize = Math.clamp(
                2
                        * context.getMemory().getLimitBytes()
                        / InputSplits.toFileSplit(split).estimateColumnMemory(),
                1,
                columns.size());
        if (groupSize == columns.size()) {
            InputSplits.readSplit(split, columns, context, consumer);
            return;
        }
        List<SpillFile> spills = new ArrayList<>();
        List<BatchSource> readers = new ArrayList<>();
        try {
            for (List<ColumnSchema> group : Lists.partition(columns, groupSize)) {
                SpillFile spill = new SpillFile(context);
                spills.add(spill);
                Rebatcher rebatcher = new Rebatcher(group, BATCH_ROW_COUNT, spill::append);
                InputSplits.readSplit(split, group, context, rebatcher::append);
                rebatcher.flush();
                spill.finishWriting();
            }
            spills.forEach(spill -> readers.add(spill.openReader()));
            for (long row = 0; row < split.getRowCount(); row += BATCH_ROW_COUNT) {
                List<ColumnVector> vectors = new ArrayList<>();
                readers.forEach(reader ->
                        vectors.addAll(requireNonNull(reader.readBatch()).columns()));
                consumer.accept(new Batch((int) Math.min(BATCH_ROW_COUNT, split.getRowCount() - row), vectors));
            }
        } finally {
            readers.forEach(BatchSource::close);
            spills.forEach(SpillFile::close);
        }
    }
}
