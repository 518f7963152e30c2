package org.skyshard.worker.schedule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import org.skyshard.storage.scan.ColumnCost;

/** Weighted requests, and the time that the disk takes to read the union of their columns in one chunk. */
final class AttachedScanSet {
    /** @param columns indexes into {@link #columnNanos} */
    private record AttachedScan(ScanRequest request, double weight, int[] columns) {}

    private final List<AttachedScan> attachedScans;
    private final double[] columnNanos;
    private final BitSet columns = new BitSet();
    private double weight;
    private double diskNanos;

    private AttachedScanSet(List<AttachedScan> attachedScans, double[] columnNanos) {
        this.attachedScans = attachedScans;
        this.columnNanos = columnNanos;
        for (AttachedScan attachedScan : attachedScans) {
            weight += attachedScan.weight;
            diskNanos += sumAddedNanos(attachedScan);
            for (int column : attachedScan.columns) {
                columns.set(column);
            }
        }
    }

    static AttachedScanSet create(List<ScanRequest> requests, double[] weights, DiskModel disk) {
        IdentityHashMap<ColumnCost, Integer> indexes = new IdentityHashMap<>();
        List<AttachedScan> attachedScans = new ArrayList<>();
        for (ScanRequest request : requests) {
            int[] columns = new int[request.columns.size()];
            for (int index = 0; index < columns.length; index++) {
                columns[index] = indexes.computeIfAbsent(request.columns.get(index), _ -> indexes.size());
            }
            attachedScans.add(new AttachedScan(request, weights[attachedScans.size()], columns));
        }
        double[] columnNanos = new double[indexes.size()];
        indexes.forEach((column, index) -> columnNanos[index] = disk.estimateNanos(column));
        return new AttachedScanSet(attachedScans, columnNanos);
    }

    List<ScanRequest> getRequests() {
        return attachedScans.stream().map(AttachedScan::request).toList();
    }

    int getAttachedScanCount() {
        return attachedScans.size();
    }

    int getColumnCount() {
        return columns.cardinality();
    }

    double getWeight() {
        return weight;
    }

    double sumWeights(ToDoubleFunction<ScanRequest> getFactor) {
        double sum = 0;
        for (AttachedScan attachedScan : attachedScans) {
            sum += attachedScan.weight * getFactor.applyAsDouble(attachedScan.request);
        }
        return sum;
    }

    double getDiskNanos() {
        return diskNanos;
    }

    AttachedScanSet selectPending(int chunk) {
        return selectAttachedScans(
                index -> attachedScans.get(index).request.pendingChunks.contains(chunk));
    }

    AttachedScanSet selectAttachedScan(int index) {
        return new AttachedScanSet(List.of(attachedScans.get(index)), columnNanos);
    }

    /** Returns the attached scans each of which adds at most {@code addedNanos} to the disk time of {@code subset}. */
    AttachedScanSet selectCompatible(AttachedScanSet subset, double addedNanos) {
        return selectAttachedScans(index -> subset.sumAddedNanos(attachedScans.get(index)) <= addedNanos);
    }

    private AttachedScanSet selectAttachedScans(IntPredicate isSelected) {
        List<AttachedScan> selected = new ArrayList<>();
        for (int index = 0; index < attachedScans.size(); index++) {
            if (isSelected.test(index)) {
                selected.add(attachedScans.get(index));
            }
        }
        return new AttachedScanSet(selected, columnNanos);
    }

    private double sumAddedNanos(AttachedScan attachedScan) {
        double nanos = 0;
        for (int column : attachedScan.columns) {
            nanos += columns.get(column) ? 0 : columnNanos[column];
        }
        return nanos;
    }
}
