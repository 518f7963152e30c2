package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.shuffle.UnitFileWriter;

/** Writes the ID index entries of one table and chunk, as the key, the chunk and the row, to the table's partition. */
final class IndexEntryWriter {
    private static final int BATCH_ROW_COUNT = 16_384;

    private final UnitFileWriter output;
    private final int table;
    private final int chunk;
    private final LongArrayList keys = new LongArrayList();
    private final IntArrayList rows = new IntArrayList();

    IndexEntryWriter(UnitFileWriter output, int table, int chunk) {
        this.output = output;
        this.table = table;
        this.chunk = chunk;
    }

    /** {@code parentRow} may be {@link RowLocation#ORPHANS}. */
    void addEntry(long key, int parentRow) {
        keys.add(key);
        rows.add(parentRow);
        if (keys.size() == BATCH_ROW_COUNT) {
            flushEntries();
        }
    }

    void flushEntries() {
        int[] chunks = new int[keys.size()];
        Arrays.fill(chunks, chunk);
        output.writeRows(
                table,
                new Batch(
                        keys.size(),
                        List.of(
                                new LongColumn(keys.elements(), null),
                                new IntColumn(chunks, null),
                                new IntColumn(rows.elements(), null))));
        keys.clear();
        rows.clear();
    }
}
