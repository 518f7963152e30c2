package org.skyshard.coordinator.assignment;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.skyshard.storage.scan.ColumnKey;

/** Selects the columns that the most recent scans use. A scan of only those needs no pass over the disks. Thread-safe. */
final class ColumnSelector {
    /** A use counts half after this many later scans. */
    private static final double HALF_LIFE_SCAN_COUNT = 300;

    /** The columns of a lineage that no scan has read for this many scans, such as a replaced release, lose their uses. One user may submit dozens. */
    private static final double ABANDONED_LINEAGE_SCAN_COUNT = 100;

    private static final double MINIMUM_SCAN_COUNT = 0.01;

    /** The capacity fluctuates, so a column stays selected while it exceeds the free space by at most this share. */
    private static final double TOLERATED_EXCESS_SHARE = 0.05;

    /** Replacing a column costs one pass over it, so a small difference in use does not justify it. */
    private static final double SELECTED_COLUMN_FACTOR = 1.5;

    /** Slightly prefers the columns of large tables, whose scans would otherwise wait for a long pass. */
    private static final double SIZE_EXPONENT = 0.25;

    private static final class Usage {
        double scanCount;
        long byteCount;
    }

    private final Map<ColumnKey, Usage> usages = new LinkedHashMap<>();
    /** The scans of other lineages since the last one of each. */
    private final Map<String, Double> idleScanCounts = new HashMap<>();

    private double undecayedScanCount;

    /** @param chunkShare the share of the chunks that the scan reads */
    synchronized void recordScan(Map<ColumnKey, Long> bytesByColumn, double chunkShare) {
        undecayedScanCount += chunkShare;
        idleScanCounts.replaceAll((_, scanCount) -> scanCount + chunkShare);
        bytesByColumn.forEach((column, byteCount) -> {
            idleScanCounts.put(column.lineage(), 0.0);
            Usage usage = usages.computeIfAbsent(column, _ -> new Usage());
            usage.scanCount += chunkShare;
            usage.byteCount = byteCount;
        });
    }

    /** Returns the selected columns with their sizes, which total about {@code capacityBytes} at most. */
    synchronized Map<ColumnKey, Long> selectColumns(long capacityBytes, Set<ColumnKey> previous) {
        double decay = Math.pow(0.5, undecayedScanCount / HALF_LIFE_SCAN_COUNT);
        undecayedScanCount = 0;
        usages.values().forEach(usage -> usage.scanCount *= decay);
        usages.values().removeIf(usage -> usage.scanCount < MINIMUM_SCAN_COUNT);
        idleScanCounts.values().removeIf(scanCount -> scanCount >= ABANDONED_LINEAGE_SCAN_COUNT);
        usages.keySet().removeIf(column -> !idleScanCounts.containsKey(column.lineage()));
        Map<ColumnKey, Long> selected = new LinkedHashMap<>();
        double freeBytes = (double) capacityBytes;
        for (Map.Entry<ColumnKey, Usage> entry : usages.entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue().scanCount
                        * Math.pow((double) entry.getValue().byteCount, SIZE_EXPONENT)
                        * (previous.contains(entry.getKey()) ? SELECTED_COLUMN_FACTOR : 1)))
                .toList()) {
            long byteCount = entry.getValue().byteCount;
            double toleratedBytes =
                    previous.contains(entry.getKey()) ? Math.min(TOLERATED_EXCESS_SHARE * capacityBytes, freeBytes) : 0;
            if (byteCount <= freeBytes + toleratedBytes) {
                selected.put(entry.getKey(), byteCount);
                freeBytes -= (double) byteCount;
            }
        }
        return selected;
    }
}
