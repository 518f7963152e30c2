package org.skyshard.worker.schedule;

import java.util.IdentityHashMap;
import java.util.List;
import org.skyshard.storage.scan.ColumnCost;

/** The columns of several requests, and the time that the disk takes to read them in an average chunk. */
final class ColumnUnion {
    private final IdentityHashMap<ColumnCost, Integer> requestCounts = new IdentityHashMap<>();
    private final DiskModel disk;
    private double diskNanos;

    ColumnUnion(DiskModel disk, List<ScanRequest> requests) {
        this.disk = disk;
        requests.forEach(this::addRequest);
    }

    void addRequest(ScanRequest request) {
        for (ColumnCost column : request.columns) {
            diskNanos += requestCounts.merge(column, 1, Integer::sum) == 1 ? disk.estimateNanos(column) : 0;
        }
    }

    void removeRequest(ScanRequest request) {
        for (ColumnCost column : request.columns) {
            if (requestCounts.merge(column, -1, Integer::sum) == 0) {
                requestCounts.remove(column);
                diskNanos -= disk.estimateNanos(column);
            }
        }
    }

    int getColumnCount() {
        return requestCounts.size();
    }

    double getDiskNanos() {
        return diskNanos;
    }

    /** Returns the part of {@link #getDiskNanos} for the columns that {@code other} has too. */
    double estimateCommonDiskNanos(ColumnUnion other) {
        return requestCounts.keySet().stream()
                .filter(other.requestCounts::containsKey)
                .mapToDouble(disk::estimateNanos)
                .sum();
    }
}
