package org.skyshard.exchange.task;

import org.skyshard.executor.api.Fragment;

/** Runs the tasks of CHUNKS stages. */
public interface ChunkTaskRunner {
    /**
     * Takes ownership of a task and its prepared fragment unless it throws: it closes the fragment and finishes the
     * task, on the calling thread if the task is interactive.
     */
    void runTask(RunningTask task, Fragment fragment);
}
