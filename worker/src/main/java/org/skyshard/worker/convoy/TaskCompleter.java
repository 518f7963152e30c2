package org.skyshard.worker.convoy;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.SkyshardException;

/** Reports the outcome of each chunk to the query's owner. Each call consumes one reference to the task. */
final class TaskCompleter {
    private final BooleanSupplier isWorkerIdle;

    TaskCompleter(BooleanSupplier isWorkerIdle) {
        this.isWorkerIdle = isWorkerIdle;
    }

    /** Sends a closed partial whose visits have all finished, or returns its chunks if its state is invalid. */
    void sealPartial(OpenPartial partial) {
        ScanTask task = partial.task;
        try {
            if (partial.invalid) {
                task.running.returnUnits(partial.chunks, null, "");
            } else if (!task.running.isStopped() && !partial.chunks.isEmpty()) {
                partial.flush();
                task.running.sendPartial(partial.writer, partial.chunks, partial.executionNanos.get());
            }
        } catch (RuntimeException | Error e) {
            task.running.fail(e);
        } finally {
            partial.close();
            releaseReference(task);
        }
    }

    void returnChunks(ScanTask task, RoaringBitmap chunks, @Nullable SkyshardException failure, String successorId) {
        task.running.returnUnits(chunks, failure, successorId);
        releaseReference(task);
    }

    void finishTask(ScanTask task) {
        task.fragment.close();
        task.running.finish(isWorkerIdle.getAsBoolean());
    }

    private void releaseReference(ScanTask task) {
        if (task.referenceCount.decrementAndGet() == 0) {
            finishTask(task);
        }
    }
}
