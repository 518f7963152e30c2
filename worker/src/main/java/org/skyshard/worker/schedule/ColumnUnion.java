package org.skyshard.worker.schedule;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.skyshard.storage.scan.ColumnCost;

/** The columns of several requests, and the time that the disk takes to read them in an average chunk. */
final class ColumnUnion {
    private final Set<ColumnCost> columns = Sets.newIdentityHashSet();
    private final DiskModel disk;
    private double diskNanos;

    ColumnUnion(DiskModel disk, List<ScanRequest> requests) {
        this.disk = disk;
        requests.forEach(this::addRequest);
    }

    void addRequest(ScanRequest request) {
        for (ColumnCost column : request.columns) {
            diskNanos += columns.add(column) ? disk.estimateNanos(column) : 0;
        }
    }

    int getColumnCount() {
        return columns.size();
    }

    double getDiskNanos() {
        return diskNanos;
    }

    /** Returns what {@link #getDiskNanos} would be with the request. */
    double estimateDiskNanos(ScanRequest request) {
        double nanos = diskNanos;
        for (ColumnCost column : request.columns) {
            nanos += columns.contains(column) ? 0 : disk.estimateNanos(column);
        }
        return nanos;
    }
}
