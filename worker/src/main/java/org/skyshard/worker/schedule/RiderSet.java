package org.skyshard.worker.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import org.skyshard.storage.scan.ColumnCost;

/** Weighted requests, and the time that the disk takes to read the union of their columns in one chunk. */
final class RiderSet {
    /** @param columns indexes into {@link #columnNanos} */
    private record Rider(ScanRequest request, double weight, int[] columns) {}

    private final List<Rider> riders;
    private final double[] columnNanos;
    private final BitSet columns = new BitSet();
    private double weight;
    private double diskNanos;

    private RiderSet(List<Rider> riders, double[] columnNanos) {
        this.riders = riders;
        this.columnNanos = columnNanos;
        for (Rider rider : riders) {
            weight += rider.weight;
            diskNanos += sumAddedNanos(rider);
            for (int column : rider.columns) {
                columns.set(column);
            }
        }
    }

    static RiderSet create(List<ScanRequest> requests, double[] weights, DiskModel disk) {
        IdentityHashMap<ColumnCost, Integer> indexes = new IdentityHashMap<>();
        List<Rider> riders = new ArrayList<>();
        for (ScanRequest request : requests) {
            int[] columns = new int[request.columns.size()];
            for (int index = 0; index < columns.length; index++) {
                columns[index] = indexes.computeIfAbsent(request.columns.get(index), _ -> indexes.size());
            }
            riders.add(new Rider(request, weights[riders.size()], columns));
        }
        double[] columnNanos = new double[indexes.size()];
        indexes.forEach((column, index) -> columnNanos[index] = disk.estimateNanos(column));
        return new RiderSet(riders, columnNanos);
    }

    List<ScanRequest> getRequests() {
        return riders.stream().map(Rider::request).toList();
    }

    int getRiderCount() {
        return riders.size();
    }

    int getColumnCount() {
        return columns.cardinality();
    }

    double getWeight() {
        return weight;
    }

    double sumWeights(ToDoubleFunction<ScanRequest> getFactor) {
        double sum = 0;
        for (Rider rider : riders) {
            sum += rider.weight * getFactor.applyAsDouble(rider.request);
        }
        return sum;
    }

    double getDiskNanos() {
        return diskNanos;
    }

    RiderSet selectPending(int chunk) {
        return selectRiders(index -> riders.get(index).request.pendingChunks.contains(chunk));
    }

    RiderSet selectRider(int index) {
        return new RiderSet(List.of(riders.get(index)), columnNanos);
    }

    /** Returns the riders each of which adds at most {@code addedNanos} to the disk time of {@code subset}. */
    RiderSet selectCompatible(RiderSet subset, double addedNanos) {
        return selectRiders(index -> subset.sumAddedNanos(riders.get(index)) <= addedNanos);
    }

    private RiderSet selectRiders(IntPredicate isSelected) {
        List<Rider> selected = new ArrayList<>();
        for (int index = 0; index < riders.size(); index++) {
            if (isSelected.test(index)) {
                selected.add(riders.get(index));
            }
        }
        return new RiderSet(selected, columnNanos);
    }

    private double sumAddedNanos(Rider rider) {
        double nanos = 0;
        for (int column : rider.columns) {
            nanos += columns.get(column) ? 0 : columnNanos[column];
        }
        return nanos;
    }
}
