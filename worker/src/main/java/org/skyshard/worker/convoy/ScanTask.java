package org.skyshard.worker.convoy;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.executor.Fragment;
import org.skyshard.plan.Stage;
import org.skyshard.plan.StageOutput;

/** One query's share of the convoys: the chunks that it still needs here. Guarded by the scheduler's lock. */
final class ScanTask {
    private static final long MINIMUM_RESULT_PARTIAL_BYTES = 8 << 20;
    private static final long MAXIMUM_PARTIAL_BYTES = 128 << 20;

    final RunningTask running;
    final Stage stage;
    final ColumnSet columns;
    final RoaringBitmap pendingChunks;
    final ChunkLoader loader;
    /** One for the pending chunks, one for each open partial and one for each unsent notice. Zero ends the task. */
    final AtomicInteger referenceCount = new AtomicInteger(1);

    final Fragment fragment;
    /** Null once no chunk is pending. */
    @Nullable
    Convoy convoy;

    final TaskCost cost = new TaskCost();

    private @Nullable OpenPartial openPartial;
    private long earlierPartialBytes;

    ScanTask(RunningTask running, Fragment fragment, ChunkLoader loader) {
        this.running = running;
        this.stage = running.getStage();
        this.columns = ColumnSet.collect(stage);
        this.pendingChunks = running.getUnits();
        this.fragment = fragment;
        this.loader = loader;
    }

    /** Moves a pending chunk into the open partial, which it returns. */
    OpenPartial beginChunk(int chunk, int threadCount) {
        OpenPartial partial = openPartial;
        if (partial == null || partial.closed) {
            earlierPartialBytes += partial == null ? 0 : partial.writer.getByteCount();
            partial = new OpenPartial(this, fragment, running.createWriter(), threadCount);
            referenceCount.incrementAndGet();
            openPartial = partial;
        }
        pendingChunks.remove(chunk);
        partial.chunks.add(chunk);
        partial.unfinishedVisitCount++;
        return partial;
    }

    boolean isSealDue(OpenPartial partial) {
        return System.nanoTime() - partial.openNanos > running.getSealIntervalNanos()
                || partial.writer.getByteCount() > getPartialByteLimit()
                || stage.hasRowLimit();
    }

    /** A job stores each gathered partial while the scan goes on, so those start small and grow with the output. */
    private long getPartialByteLimit() {
        return stage.getOutput().getKind() == StageOutput.Kind.GATHER
                ? Math.clamp(earlierPartialBytes / 4, MINIMUM_RESULT_PARTIAL_BYTES, MAXIMUM_PARTIAL_BYTES)
                : MAXIMUM_PARTIAL_BYTES;
    }

    /** Closes the open partial, and returns it if no visit remains to seal it. */
    @Nullable
    OpenPartial closePartial() {
        OpenPartial partial = openPartial;
        openPartial = null;
        if (partial == null || partial.closed) {
            return null;
        }
        partial.closed = true;
        return partial.unfinishedVisitCount == 0 ? partial : null;
    }
}
