package org.skyshard.worker.schedule;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.storage.scan.ColumnCost;

/** Weighted requests and the union of their columns, from which the policy removes one column after another. */
final class RiderSet {
    private static final class Rider {
        final ScanRequest request;
        final double weight;
        final List<Column> columns = new ArrayList<>();
        boolean removed;

        Rider(ScanRequest request, double weight) {
            this.request = request;
            this.weight = weight;
        }
    }

    private static final class Column {
        final double nanos;
        final List<Rider> riders = new ArrayList<>();
        double weight;
        int riderCount;

        Column(double nanos) {
            this.nanos = nanos;
        }
    }

    private final DiskModel disk;
    private final List<Rider> riders = new ArrayList<>();
    private final List<Column> columns = new ArrayList<>();
    private final IdentityHashMap<ColumnCost, Column> columnsByCost = new IdentityHashMap<>();

    RiderSet(DiskModel disk) {
        this.disk = disk;
    }

    void addRider(ScanRequest request, double weight) {
        Rider rider = new Rider(request, weight);
        riders.add(rider);
        for (ColumnCost cost : request.columns) {
            Column column = columnsByCost.computeIfAbsent(cost, _ -> new Column(disk.estimateNanos(cost)));
            if (column.riderCount++ == 0) {
                columns.add(column);
            }
            column.weight += weight;
            column.riders.add(rider);
            rider.columns.add(column);
        }
    }

    List<ScanRequest> getRequests() {
        return riders.stream().map(rider -> rider.request).toList();
    }

    int getRiderCount() {
        return riders.size();
    }

    int getColumnCount() {
        return columns.size();
    }

    double sumWeights() {
        double weight = 0;
        for (Rider rider : riders) {
            weight += rider.weight;
        }
        return weight;
    }

    double sumDiskNanos() {
        double nanos = 0;
        for (Column column : columns) {
            nanos += column.nanos;
        }
        return nanos;
    }

    /** Removes the column that serves the least weight for its disk time, and its riders. Returns true if a rider remains. */
    boolean removeLeastUsefulColumn() {
        @Nullable Column selected = null;
        for (Column column : columns) {
            if (selected == null || column.nanos * selected.weight > selected.nanos * column.weight) {
                selected = column;
            }
        }
        if (selected == null) {
            return false;
        }
        for (Rider rider : selected.riders) {
            if (!rider.removed) {
                rider.removed = true;
                for (Column column : rider.columns) {
                    column.weight -= rider.weight;
                    column.riderCount--;
                }
            }
        }
        riders.removeIf(rider -> rider.removed);
        columns.removeIf(column -> column.riderCount == 0);
        return !riders.isEmpty();
    }
}
