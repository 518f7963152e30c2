package org.skyshard.storage.scan;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * Chooses the columns that scans read through the page cache; the others bypass it. A cyclic scan would evict every page
 * of an LRU cache before its next use. If the recently scanned columns do not all fit, this class therefore admits only those
 * that the most scans use. A scan of those and a few other columns then needs no pass over all columns. Thread-safe.
 */
public final class ColumnCache {
    private static final long SELECTION_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double COMPLETE_SHARE = 0.9;
    /** The rest is for the pages of lookups and for temporary files. */
    private static final double PARTIAL_SHARE = 0.85;
    /** If seeks are slow, a small page of a lookup saves as much time as a large read of a scan. */
    private static final double SLOW_SEEK_SHARE = 0.4;
    /** The capacity fluctuates, so a column stays admitted while it exceeds the free space by at most this share. */
    private static final double TOLERATED_EXCESS_SHARE = 0.05;
    /** Replacing a column costs one pass over it, so a small difference in use does not justify it. */
    private static final double ADMITTED_COLUMN_FACTOR = 1.5;

    /** Slightly prefers the columns of large tables, whose scans would otherwise wait for a long pass. */
    private static final double SIZE_EXPONENT = 0.25;

    private static final double MINIMUM_SCAN_COUNT = 0.02;

    /** A period is twice the bytes of the columns in use. A slow decay lets all workers select the same columns. */
    private static final double DECAY = 0.85;

    private static final int MAXIMUM_IDLE_PERIOD_COUNT = 3;

    private record Key(String lineage, String table, int column) {}

    /** One column of the releases of one lineage. The non-volatile fields are guarded by the cache. */
    static final class Column implements ColumnCost {
        final int index;
        /** The size on this worker, which was measured over at least {@link #chunkCount} chunks. */
        private double byteCount;

        private int chunkCount;
        /** How many scans used the whole column, with older ones decayed; 0 if it is not in use. */
        private double scanCount;

        private int idlePeriodCount;

        private volatile double bytesPerChunk;
        private volatile double missRate = 1;
        private volatile boolean admitted;

        Column(int index, double bytesPerChunk) {
            this.index = index;
            setSize(bytesPerChunk, 1);
        }

        @Override
        public double getBytesPerChunk() {
            return bytesPerChunk;
        }

        @Override
        public double getMissRate() {
            return missRate;
        }

        boolean isAdmitted() {
            return admitted;
        }

        private void setSize(double newByteCount, int newChunkCount) {
            byteCount = Math.max(newByteCount, newChunkCount);
            chunkCount = newChunkCount;
            bytesPerChunk = byteCount / chunkCount;
        }
    }

    /** {@code scanCount} scans share {@code byteCount} bytes, of which {@code missedBytes} count in the miss rate. */
    record Use(Column column, int scanCount, long byteCount, long missedBytes) {}

    private final LongSupplier capacityBytes;
    private final BooleanSupplier hasSlowSeeks;
    private final LongSupplier clock;
    private final Map<Key, Column> columns = new LinkedHashMap<>();
    private long selectionNanos;
    private double undecayedBytes;
    private volatile boolean complete = true;

    /** @param clock returns monotonic nanoseconds */
    ColumnCache(LongSupplier capacityBytes, BooleanSupplier hasSlowSeeks, LongSupplier clock) {
        this.capacityBytes = capacityBytes;
        this.hasSlowSeeks = hasSlowSeeks;
        this.clock = clock;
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
                    new Key(manifest.getLineage(), manifest.getSchema().getSimpleName(table), index),
                    key -> new Column(
                            key.column, (double) statistics.get(key.column).byteCount() / manifest.getChunkCount()));
            if (chunkCount > column.chunkCount) {
                column.setSize(rowShare.get() * statistics.get(index).byteCount(), chunkCount);
            }
            selected.add(column);
        }
        return selected;
    }

    /** Brings the admission of columns that are about to be read up to date. */
    synchronized void prepareUse(List<Column> used) {
        boolean due = clock.getAsLong() - selectionNanos > SELECTION_INTERVAL_NANOS;
        for (Column column : used) {
            due |= column.scanCount == 0;
            column.scanCount = Math.max(column.scanCount, MINIMUM_SCAN_COUNT);
            column.idlePeriodCount = 0;
        }
        if (due) {
            selectionNanos = clock.getAsLong();
            selectColumns();
        }
    }

    synchronized void recordUses(List<Use> uses) {
        for (Use use : uses) {
            Column column = use.column;
            column.scanCount += use.scanCount * use.byteCount / column.byteCount;
            undecayedBytes += use.byteCount;
            if (use.byteCount > 0) {
                double previousRate = column.missRate;
                column.missRate = (previousRate + (double) use.missedBytes / use.byteCount) / 2;
            }
        }
    }

    /** Returns true if all columns in use are admitted. */
    boolean isComplete() {
        return complete;
    }

    /** Forgets the lineages whose directories start with the prefix. */
    public synchronized void evictReleases(String namePrefix) {
        columns.keySet().removeIf(key -> (key.lineage + "/").startsWith(namePrefix));
    }

    private void selectColumns() {
        List<Column> ranking = columns.values().stream()
                .filter(column -> column.scanCount > 0)
                .sorted(Comparator.comparingDouble(column -> -column.scanCount
                        * Math.pow(column.byteCount, SIZE_EXPONENT)
                        * (column.admitted ? ADMITTED_COLUMN_FACTOR : 1)))
                .toList();
        double usedBytes =
                ranking.stream().mapToDouble(column -> column.byteCount).sum();
        long capacity = capacityBytes.getAsLong();
        complete = usedBytes <= COMPLETE_SHARE * capacity;
        double freeBytes = (hasSlowSeeks.getAsBoolean() ? SLOW_SEEK_SHARE : PARTIAL_SHARE) * capacity;
        for (Column column : ranking) {
            double excessBytes = column.byteCount - freeBytes;
            column.admitted = complete
                    || excessBytes <= (column.admitted ? Math.min(TOLERATED_EXCESS_SHARE * capacity, freeBytes) : 0);
            freeBytes -= column.admitted ? column.byteCount : 0;
        }
        if (undecayedBytes > 2 * usedBytes) {
            undecayedBytes = 0;
            for (Column column : ranking) {
                column.scanCount = ++column.idlePeriodCount > MAXIMUM_IDLE_PERIOD_COUNT ? 0 : DECAY * column.scanCount;
                if (column.scanCount == 0) {
                    column.admitted = false;
                }
                // The next large scan measures the column again, since chunks may have moved to other workers.
                column.chunkCount -= column.chunkCount / 4;
            }
        }
    }
}
