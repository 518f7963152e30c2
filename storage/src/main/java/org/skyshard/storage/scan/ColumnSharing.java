package org.skyshard.storage.scan;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Counts the running scans of each column, which can share its reads. Thread-safe. */
public final class ColumnSharing {
    /** Scanning a cached column takes about this share of the time of reading it. */
    private static final double CACHED_TIME_SHARE = 0.2;

    private final Multiset<ColumnCost> scans = ConcurrentHashMultiset.create();

    public void addScan(List<ColumnCost> columns) {
        scans.addAll(columns);
    }

    public void removeScan(List<ColumnCost> columns) {
        columns.forEach(scans::remove);
    }

    /** Returns an added scan's share of the cost of a shared pass over its columns, relative to reading them alone from the disk. */
    public double computeCostShare(List<ColumnCost> columns) {
        return computeShare(columns, column -> Math.max(CACHED_TIME_SHARE, column.getMissRate()));
    }

    /** As {@link #computeCostShare}, but as if no column were cached. */
    public double computeByteShare(List<ColumnCost> columns) {
        return computeShare(columns, _ -> 1);
    }

    private double computeShare(List<ColumnCost> columns, ToDoubleFunction<ColumnCost> getWeight) {
        double byteCount = 0;
        double chargedBytes = 0;
        for (ColumnCost column : columns) {
            byteCount += column.getBytesPerChunk();
            chargedBytes +=
                    column.getBytesPerChunk() * getWeight.applyAsDouble(column) / Math.max(1, scans.count(column));
        }
        return byteCount == 0 ? 0 : chargedBytes / byteCount;
    }
}
