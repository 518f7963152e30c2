package org.skyshard.worker.convoy;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.api.FragmentInstance;

/** Reports the outcome of each chunk to the query's owner. Each report consumes one reference to the task. */
final class TaskCompleter {
    /**
     * Returns the steps that seal a closed partial whose chunk reads have all finished: one for each fragment instance. They may run
     * at once on any threads.
     */
    List<Runnable> createSealingSteps(OpenPartial partial) {
        List<FragmentInstance> instances = partial.getInstances();
        if (instances.isEmpty()) {
            return List.of(() -> sendPartial(partial));
        }
        InstanceFlusher flusher = new InstanceFlusher(partial, instances.size());
        return instances.stream()
                .<Runnable>map(instance -> () -> {
                    if (partial.task.running.runScanStep(() -> flusher.flushInstance(instance))) {
                        sendPartial(partial);
                    }
                })
                .toList();
    }

    /** Returns the partial's chunks instead if its state is invalid. */
    private void sendPartial(OpenPartial partial) {
        ScanTask task = partial.task;
        try {
            if (partial.invalid) {
                task.running.returnUnits(partial.chunks, null);
            } else if (!task.running.isStopped() && !partial.chunks.isEmpty()) {

                task.running.sendPartial(partial.writer, partial.chunks, partial.executionNanos.get());
            }
        } catch (RuntimeException | Error e) {
            task.running.fail(e);
        } finally {
            partial.writer.close();
            releaseReference(task);
        }
    }

    void yieldChunks(ScanTask task, RoaringBitmap chunks, String successorId, boolean lasting) {
        task.running.yieldChunks(chunks, successorId, lasting);
        releaseReference(task);
    }

    void failChunk(ScanTask task, int chunk, SkyshardException failure) {
        task.running.returnUnits(RoaringBitmap.bitmapOf(chunk), failure);
        releaseReference(task);
    }

    void finishTask(ScanTask task) {
        task.closeFragments();
        task.running.finish();
    }

    private void releaseReference(ScanTask task) {
        if (task.referenceCount.decrementAndGet() == 0) {
            finishTask(task);
        }
    }
}
