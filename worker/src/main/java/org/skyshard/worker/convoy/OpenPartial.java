package org.skyshard.worker.convoy;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.partial.PartialWriter;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentInstance;

/**
 * The chunks that a scan is folding into its next partial result, with one fragment instance for each scan thread.
 * The non-final fields and {@code chunks} are guarded by the scheduler's lock. Instance i belongs to thread i while a
 * chunk read is unfinished.
 */
final class OpenPartial implements AttachedScan {
    final ScanTask task;
    final PartialWriter writer;
    final RoaringBitmap chunks = new RoaringBitmap();
    final long openNanos = System.nanoTime();
    final AtomicLong executionNanos = new AtomicLong();
    int unfinishedChunkReadCount;
    /** Set when no further chunk may join. */
    boolean closed;
    /** Set when a chunk failed after its first slice began, so that the state includes part of it. Needs no lock. */
    volatile boolean invalid;

    private final Fragment fragment;
    private final @Nullable FragmentInstance[] instances;

    OpenPartial(ScanTask task, Fragment fragment, PartialWriter writer, int threadCount) {
        this.task = task;
        this.fragment = fragment;
        this.writer = writer;
        this.instances = new FragmentInstance[threadCount];
    }

    @Override
    public ScanTask getTask() {
        return task;
    }

    @Override
    public boolean isActive() {
        return !invalid && !task.running.isStopped();
    }

    @Override
    public void addExecutionNanos(long nanos) {
        executionNanos.addAndGet(nanos);
    }

    @Override
    public void recordFailure(Throwable failure) {
        task.running.fail(failure);
    }

    @Override
    public FragmentInstance getInstance(int threadIndex) {
        FragmentInstance instance = instances[threadIndex];
        if (instance == null) {
            instance = fragment.createInstance(writer);
            instances[threadIndex] = instance;
        }
        return instance;
    }

    List<FragmentInstance> getInstances() {
        return Arrays.stream(instances).filter(Objects::nonNull).toList();
    }
}
