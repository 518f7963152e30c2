package org.skyshard.storage.scan;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * Decides which columns scans read through the page cache; the others bypass it. A cyclic scan would evict every page of an LRU
 * cache before its next use. If the recently scanned columns do not all fit, this class therefore admits only those that a
 * coordinator has selected for all workers. Thread-safe.
 */
public final class ColumnCache {
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double COMPLETE_SHARE = 0.9;

    /** A column is in use until it has not been read for this many periods, each of twice the bytes of the columns in use. */
    private static final int MAXIMUM_IDLE_PERIOD_COUNT = 3;

    /** One column of the releases of one lineage. The non-volatile fields are guarded by the cache. */
    final class Column implements ColumnCost {
        final int index;
        /** The size on this worker, which was measured over at least {@link #chunkCount} chunks. */
        private double byteCount;

        private int chunkCount;
        private boolean isUsed;
        private int idlePeriodCount;

        private volatile double bytesPerChunk;
        private volatile double missRate = 1;
        private volatile boolean selected;
        private volatile boolean admitted;

        Column(int index, double bytesPerChunk) {
            this.index = index;
            setSize(bytesPerChunk, 1);
        }

        @Override
        public double getBytesPerChunk() {
            return bytesPerChunk;
        }

        /** The selection is the same on all workers, so they all put a scan in the same convoy. */
        @Override
        public double getMissRate() {
            return complete ? missRate : selected ? 0 : 1;
        }

        boolean isAdmitted() {
            return complete || admitted;
        }

        private void setSize(double newByteCount, int newChunkCount) {
            byteCount = Math.max(newByteCount, newChunkCount);
            chunkCount = newChunkCount;
            bytesPerChunk = byteCount / chunkCount;
        }
    }

    /** Of {@code byteCount} bytes, {@code missedBytes} were not resident or waited for a rate limit. */
    record Use(Column column, long byteCount, long missedBytes) {}

    private final LongSupplier capacityBytes;
    private final LongSupplier clock;
    private final Map<ColumnKey, Column> columns = new LinkedHashMap<>();
    /** Whether each selected column fits. */
    private final Map<ColumnKey, Boolean> selection = new HashMap<>();

    private long checkNanos;
    private double periodBytes;
    private volatile boolean complete = true;

    /** @param clock returns monotonic nanoseconds */
    ColumnCache(LongSupplier capacityBytes, LongSupplier clock) {
        this.capacityBytes = capacityBytes;
        this.clock = clock;
    }

    /** Replaces the selection. If its sizes on this worker exceed the page cache, the largest columns are not admitted. */
    public synchronized void selectColumns(Map<ColumnKey, Long> bytesByColumn) {
        selection.clear();
        long freeBytes = capacityBytes.getAsLong();
        for (Map.Entry<ColumnKey, Long> entry : bytesByColumn.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            freeBytes -= entry.getValue();
            selection.put(entry.getKey(), freeBytes >= 0);
        }
        columns.forEach(this::applySelection);
    }

    private Column applySelection(ColumnKey key, Column column) {
        column.selected = selection.containsKey(key);
        column.admitted = selection.getOrDefault(key, false);
        return column;
    }

    /** @param chunks those that a scan of the columns reads on this worker; empty if unknown */
    synchronized List<Column> getColumns(ReleaseManifest manifest, String table, BitSet indexes, RoaringBitmap chunks) {
        List<ColumnStatistics> statistics = manifest.getSchema().getTable(table).statistics();
        int chunkCount = chunks.getCardinality();
        // Workers hold equal bytes in unequal numbers of chunks.
        Supplier<Double> rowShare = Suppliers.memoize(() -> chunks.stream()
                        .mapToDouble(chunk -> manifest.getRowCount(chunk, table))
                        .sum()
                / Math.max(1, manifest.getSchema().getTable(table).rowCount()));
        List<Column> selected = new ArrayList<>();
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            Column column = columns.computeIfAbsent(
                    new ColumnKey(manifest, table, index),
                    key -> applySelection(
                            key,
                            new Column(
                                    key.index(),
                                    (double) statistics.get(key.index()).byteCount() / manifest.getChunkCount())));
            if (chunkCount > column.chunkCount) {
                column.setSize(rowShare.get() * statistics.get(index).byteCount(), chunkCount);
            }
            selected.add(column);
        }
        return selected;
    }

    /** Brings the admission of columns that are about to be read up to date. */
    synchronized void prepareUse(List<Column> used) {
        boolean due = clock.getAsLong() - checkNanos > CHECK_INTERVAL_NANOS;
        for (Column column : used) {
            due |= !column.isUsed;
            column.isUsed = true;
            column.idlePeriodCount = 0;
        }
        if (due) {
            checkNanos = clock.getAsLong();
            checkUsedColumns();
        }
    }

    synchronized void recordUses(List<Use> uses) {
        for (Use use : uses) {
            Column column = use.column;
            periodBytes += use.byteCount;
            if (use.byteCount > 0) {
                double previousRate = column.missRate;
                column.missRate = (previousRate + (double) use.missedBytes / use.byteCount) / 2;
            }
        }
    }

    /** Returns true if all columns in use are admitted. */
    public boolean isComplete() {
        return complete;
    }

    /** Forgets the lineages whose directories start with the prefix. */
    public synchronized void evictReleases(String namePrefix) {
        columns.keySet().removeIf(key -> (key.lineage() + "/").startsWith(namePrefix));
    }

    private void checkUsedColumns() {
        List<Column> used =
                columns.values().stream().filter(column -> column.isUsed).toList();
        double usedBytes = used.stream().mapToDouble(column -> column.byteCount).sum();
        complete = usedBytes <= COMPLETE_SHARE * capacityBytes.getAsLong();
        if (periodBytes > 2 * usedBytes) {
            periodBytes = 0;
            for (Column column : used) {
                column.isUsed = ++column.idlePeriodCount <= MAXIMUM_IDLE_PERIOD_COUNT;
                // The next large scan measures the column again, since chunks may have moved to other workers.
                column.chunkCount -= column.chunkCount / 4;
            }
        }
    }
}
