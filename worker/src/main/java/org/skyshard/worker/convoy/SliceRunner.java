package org.skyshard.worker.convoy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.task.SliceTimer;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ChunkScan.ScanSlice;
import org.skyshard.worker.schedule.ScanSchedule;
import org.skyshard.worker.schedule.Segment;

/** Executes one slice on a scan thread, for the attached scans that are still active. */
final class SliceRunner {
    private final ChunkReadRun run;
    private final Segment segment;
    private final int threadIndex;
    private final List<Integer> attachedScanIndexes = new ArrayList<>();
    private final List<Long> attachedScanNanos = new ArrayList<>();
    private int rowCount;

    SliceRunner(ChunkReadRun run, Segment segment, int threadIndex) {
        this.run = run;
        this.segment = segment;
        this.threadIndex = threadIndex;
    }

    /** Returns the time taken, and throws a failure to read the chunk. An attached scan's own failure stops only that attached scan. */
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
            @Nullable SharedScan[] sharedScans = run.sharedScans.get(attachedScanIndexes.getFirst());
            SharedScan previous = sharedScans[threadIndex];
            SharedScan scan = previous == null ? Fragments.createSharedScan() : previous;
            // A scan that throws is not used again.
            sharedScans[threadIndex] = null;
            run.executed = true;
            SliceTimer.runSlice(() -> scan.execute(slice.data(), slice.slice(), instances));
            sharedScans[threadIndex] = scan;
        }
        for (int i = 0; i < instances.size(); i++) {
            AttachedScan attachedScan = run.attachedScans.get(attachedScanIndexes.get(i));
            attachedScanNanos.add(instances.get(i).getExecutionNanos() - previousNanos[i]);
            attachedScan.addExecutionNanos(attachedScanNanos.getLast());
            attachedScan.getTask().running.addProcessorNanos(attachedScanNanos.getLast());
            attachedScan.getTask().running.recordProgress();
            SkyshardException failure = instances.get(i).getFailure();
            if (failure != null) {
                attachedScan.recordFailure(failure);
            }
        }
        return System.nanoTime() - startNanos;
    }

    /** Requires the scheduler's lock. */
    void chargeAttachedScans(ScanSchedule schedule) {
        for (int i = 0; i < attachedScanNanos.size(); i++) {
            schedule.chargeAttachedScan(
                    segment.chunkRead.attachedScans.get(attachedScanIndexes.get(i)),
                    attachedScanNanos.get(i),
                    rowCount);
        }
    }

    private List<FragmentInstance> getInstances(ScanSlice slice) {
        List<FragmentInstance> instances = new ArrayList<>(run.attachedScans.size());
        slice.demandIndexes().stream().forEach(index -> {
            AttachedScan attachedScan = run.attachedScans.get(index);
            try {
                if (attachedScan.isActive()) {
                    instances.add(attachedScan.getInstance(threadIndex));
                    attachedScanIndexes.add(index);
                }
            } catch (RuntimeException | Error e) {
                attachedScan.recordFailure(e);
            }
        });
        return instances;
    }
}
