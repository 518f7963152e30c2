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

    /**
     * Returns what an added scan adds to the cost of the pass that runs for the other scans, relative to reading its columns alone
     * from the disk.
     */
    public double computeMarginalCost(List<ColumnCost> columns) {
        return computeMeanByBytes(
                columns, column -> scans.count(column) > 1 ? 0 : Math.max(CACHED_TIME_SHARE, column.getMissRate()));
    }

    /** Returns an added scan's share of its columns' bytes, if each column is divided equally among its scans. */
    public double computeByteShare(List<ColumnCost> columns) {
        return computeMeanByBytes(columns, column -> 1.0 / Math.max(1, scans.count(column)));
    }

    private static double computeMeanByBytes(List<ColumnCost> columns, ToDoubleFunction<ColumnCost> getWeight) {
        double byteCount = 0;
        double chargedBytes = 0;
        for (ColumnCost column : columns) {
            byteCount += column.getBytesPerChunk();
            chargedBytes += column.getBytesPerChunk() * getWeight.applyAsDouble(column);
        }
        return byteCount == 0 ? 0 : chargedBytes / byteCount;
    }
}
