package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.sort.RowSorter;
import org.skyshard.storage.release.IdKeys;

/** Collects the entries of one index and chunk in batches of the key, the chunk and the row. For one thread. */
final class IndexEntryWriter {
    private static final int BATCH_ROW_COUNT = 16_384;

    /** A key in over 3% of these rows is reduced to one entry, so that it does not overload the unit that sorts its shard. */
    private static final int COMPACTED_ROW_COUNT = 32 * IndexCompactor.MAXIMUM_ENTRIES_PER_CHUNK;

    private final List<Integer> columns;
    private final boolean compactsEntries;
    private final int chunk;
    private final Consumer<Batch> output;
    private final LongArrayList keys = new LongArrayList();
    private final IntArrayList rows = new IntArrayList();

    /** A batch is valid only during the call of {@code output}. */
    IndexEntryWriter(TableSchema table, int index, int chunk, Consumer<Batch> output) {
        columns = table.listIndexes().get(index);
        compactsEntries = table.secondaryIndexes().contains(columns);
        this.chunk = chunk;
        this.output = output;
    }

    /** {@code getLocation} returns the {@code RowLocation.row} of a row of the batch. */
    void addRows(Batch batch, IntUnaryOperator getLocation) {
        List<ColumnVector> values = columns.stream().map(batch::getColumn).toList();
        for (int row = 0; row < batch.rowCount(); row++) {
            if (IdKeys.hasKey(values, row)) {
                addEntry(IdKeys.getKey(values, row), getLocation.applyAsInt(row));
            }
        }
    }

    void addEntry(long key, int row) {
        keys.add(key);
        rows.add(row);
        if (keys.size() == (compactsEntries ? COMPACTED_ROW_COUNT : BATCH_ROW_COUNT)) {
            flushEntries();
        }
    }

    void flushEntries() {
        if (keys.isEmpty()) {
            return;
        }
        int[] chunks = new int[keys.size()];
        Arrays.fill(chunks, chunk);
        Batch entries = new Batch(
                keys.size(),
                List.of(
                        new LongColumn(keys.elements(), null),
                        new IntColumn(chunks, null),
                        new IntColumn(rows.elements(), null)));
        if (compactsEntries) {
            Batch sorted = Batches.gather(
                    entries, RowSorter.sortRows(entries, IndexCompactor.ENTRY_ORDER), 0, entries.rowCount());
            Batches.readAll(new IndexCompactor(BatchSource.of(List.of(sorted)))).forEach(output);
        } else {
            output.accept(entries);
        }
        keys.clear();
        rows.clear();
    }
}
