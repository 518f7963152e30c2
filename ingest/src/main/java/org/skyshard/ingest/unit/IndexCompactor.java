package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.plan.SortKey;
import org.skyshard.storage.release.RowLocation;

/**
 * Removes duplicates from sorted index entries, and bounds those of one key by replacing its many rows in a chunk with
 * {@link RowLocation#ALL_ROWS}. Compacting parts of the input first does not change the result. For one thread.
 */
final class IndexCompactor implements BatchSource {
    /** The key, the chunk and the row. */
    static final List<DataType> ENTRY_TYPES = List.of(DataType.BIGINT, DataType.INTEGER, DataType.INTEGER);

    static final List<SortKey> ENTRY_ORDER = IntStream.range(0, ENTRY_TYPES.size())
            .mapToObj(StableSorter::createKey)
            .toList();
    static final int MAXIMUM_ENTRIES_PER_CHUNK = 4096;

    /** After this many entries of a key, each further chunk gets one. */
    static final int MAXIMUM_ENTRIES_PER_KEY = 65_536;

    private final BatchSource sortedEntries;
    private final BatchBuilder output = new BatchBuilder(ENTRY_TYPES);

    /** The distinct rows of the current key and chunk, up to one more than the limit. */
    private final IntArrayList rows = new IntArrayList();

    private long key;
    private int chunk;
    private long keyEntryCount;
    private long keyCount;
    private boolean isExhausted;

    IndexCompactor(BatchSource sortedEntries) {
        this.sortedEntries = sortedEntries;
    }

    /** Returns the number of distinct keys that have been read. */
    long getKeyCount() {
        return keyCount;
    }

    @Override
    public @Nullable Batch readBatch() {
        while (!isExhausted && output.getRowCount() == 0) {
            Batch entries = sortedEntries.readBatch();
            if (entries == null) {
                isExhausted = true;
                flushRows();
            } else {
                addEntries(entries);
            }
        }
        return output.getRowCount() == 0 ? null : output.build();
    }

    private void addEntries(Batch entries) {
        long[] keys = ((LongColumn) entries.getColumn(0)).values();
        int[] chunks = ((IntColumn) entries.getColumn(1)).values();
        int[] entryRows = ((IntColumn) entries.getColumn(2)).values();
        for (int entry = 0; entry < entries.rowCount(); entry++) {
            boolean isNewKey = keyCount == 0 || keys[entry] != key;
            if (isNewKey || chunks[entry] != chunk) {
                flushRows();
                key = keys[entry];
                chunk = chunks[entry];
            }
            if (isNewKey) {
                keyCount++;
                keyEntryCount = 0;
            }
            if (rows.isEmpty() || (rows.size() <= MAXIMUM_ENTRIES_PER_CHUNK && rows.topInt() != entryRows[entry])) {
                rows.add(entryRows[entry]);
            }
        }
    }

    private void flushRows() {
        if (rows.size() > 1
                && (rows.size() > MAXIMUM_ENTRIES_PER_CHUNK
                        || keyEntryCount >= MAXIMUM_ENTRIES_PER_KEY
                        || rows.getInt(0) == RowLocation.ALL_ROWS)) {
            rows.clear();
            rows.add(RowLocation.ALL_ROWS);
        }
        for (int index = 0; index < rows.size(); index++) {
            output.getColumn(0).appendLong(key);
            output.getColumn(1).appendLong(chunk);
            output.getColumn(2).appendLong(rows.getInt(index));
        }
        output.commitRows(rows.size());
        keyEntryCount += rows.size();
        rows.clear();
    }
}
