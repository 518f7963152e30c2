package org.skyshard.worker.convoy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;
import org.skyshard.exchange.task.SliceTimer;
import org.skyshard.executor.FragmentInstance;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.SharedScan;

/** Executes slices on one scan thread, for the riders that are still running. */
final class SliceRunner {
    private final int threadIndex;
    private final List<OpenPartial> riders = new ArrayList<>();
    private long[] riderNanos = new long[0];
    private int rowCount;

    SliceRunner(int threadIndex) {
        this.threadIndex = threadIndex;
    }

    /** Returns the failure to read the chunk, if any. A rider's own failure stops only its task. */
    @Nullable
    SkyshardException executeSlice(ChunkVisit visit, ChunkData chunk, Slice slice) {
        List<FragmentInstance> instances = getInstances(visit);
        riderNanos = instances.stream()
                .mapToLong(FragmentInstance::getExecutionNanos)
                .toArray();
        rowCount = slice.endRow() - slice.firstRow();
        SkyshardException chunkFailure = null;
        try {
            if (!instances.isEmpty()) {
                SliceTimer.runSlice(() -> getSharedScan(visit.convoy).execute(chunk, slice, instances));
            }
        } catch (RuntimeException | Error e) {
            visit.convoy.sharedScans[threadIndex] = null;
            chunkFailure = SkyshardException.classify(e);
        }
        for (int i = 0; i < instances.size(); i++) {
            riderNanos[i] = instances.get(i).getExecutionNanos() - riderNanos[i];
            riders.get(i).executionNanos.addAndGet(riderNanos[i]);
            riders.get(i).task.running.recordProgress();
            SkyshardException failure = instances.get(i).getFailure();
            if (failure != null && chunkFailure == null) {
                riders.get(i).task.running.fail(failure);
            }
        }
        return chunkFailure;
    }

    /** Adds the last slice's cost to its riders' tasks. Requires the scheduler's lock. */
    void chargeTasks() {
        for (int i = 0; i < riders.size(); i++) {
            riders.get(i).task.cost.addSlice(riderNanos[i], rowCount);
        }
        riders.clear();
    }

    private List<FragmentInstance> getInstances(ChunkVisit visit) {
        List<FragmentInstance> instances = new ArrayList<>(visit.riders.size());
        for (OpenPartial rider : visit.riders) {
            if (!rider.task.running.isStopped()) {
                try {
                    instances.add(rider.getInstance(threadIndex));
                    riders.add(rider);
                } catch (RuntimeException | Error e) {
                    rider.task.running.fail(e);
                }
            }
        }
        return instances;
    }

    private SharedScan getSharedScan(Convoy convoy) {
        SharedScan scan = convoy.sharedScans[threadIndex];
        if (scan == null) {
            scan = Fragments.createSharedScan();
            convoy.sharedScans[threadIndex] = scan;
        }
        return scan;
    }
}
