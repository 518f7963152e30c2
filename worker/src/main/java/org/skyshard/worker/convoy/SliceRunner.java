package org.skyshard.worker.convoy;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.task.SliceTimer;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ChunkScan.ScanSlice;
import org.skyshard.worker.schedule.ScanSchedule;
import org.skyshard.worker.schedule.Segment;

/** Executes one slice on a scan thread, for the riders that are still active. */
final class SliceRunner {
    private final VisitRun run;
    private final Segment segment;
    private final int threadIndex;
    private final List<Integer> riderIndexes = new ArrayList<>();
    private final List<Long> riderNanos = new ArrayList<>();
    private int rowCount;

    SliceRunner(VisitRun run, Segment segment, int threadIndex) {
        this.run = run;
        this.segment = segment;
        this.threadIndex = threadIndex;
    }

    /** Returns the time taken, and throws a failure to read the chunk. A rider's own failure stops only that rider. */
    long executeSlice(int sliceIndex) {
        long startNanos = System.nanoTime();
        ScanSegment data = run.getSegment(segment.index);
        ScanSlice slice = data.slices().get(sliceIndex);
        rowCount = slice.slice().endRow() - slice.slice().firstRow();
        List<FragmentInstance> instances = getInstances(slice);
        long[] previousNanos = instances.stream()
                .mapToLong(FragmentInstance::getExecutionNanos)
                .toArray();
        if (!instances.isEmpty()) {
            SharedScan previous = run.sharedScans[threadIndex];
            SharedScan scan = previous == null ? Fragments.createSharedScan() : previous;
            // A scan that throws is not used again.
            run.sharedScans[threadIndex] = null;
            run.executed = true;
            SliceTimer.runSlice(() -> scan.execute(data.data(), slice.slice(), instances));
            run.sharedScans[threadIndex] = scan;
        }
        for (int i = 0; i < instances.size(); i++) {
            Rider rider = run.riders.get(riderIndexes.get(i));
            riderNanos.add(instances.get(i).getExecutionNanos() - previousNanos[i]);
            rider.addExecutionNanos(riderNanos.getLast());
            rider.getTask().running.addProcessorNanos(riderNanos.getLast());
            rider.getTask().running.recordProgress();
            SkyshardException failure = instances.get(i).getFailure();
            if (failure != null) {
                rider.recordFailure(failure);
            }
        }
        return System.nanoTime() - startNanos;
    }

    /** Requires the scheduler's lock. */
    void chargeRiders(ScanSchedule schedule) {
        for (int i = 0; i < riderNanos.size(); i++) {
            schedule.chargeRider(segment.visit.riders.get(riderIndexes.get(i)), riderNanos.get(i), rowCount);
        }
    }

    private List<FragmentInstance> getInstances(ScanSlice slice) {
        List<FragmentInstance> instances = new ArrayList<>(run.riders.size());
        slice.demandIndexes().stream().forEach(index -> {
            Rider rider = run.riders.get(index);
            try {
                if (rider.isActive()) {
                    instances.add(rider.getInstance(threadIndex));
                    riderIndexes.add(index);
                }
            } catch (RuntimeException | Error e) {
                rider.recordFailure(e);
            }
        });
        return instances;
    }
}
