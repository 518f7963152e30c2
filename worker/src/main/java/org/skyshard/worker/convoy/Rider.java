package org.skyshard.worker.convoy;

import org.skyshard.executor.api.FragmentInstance;

/** The state into which one task executes the slices of a visit. Instance i belongs to scan thread i. */
sealed interface Rider permits OpenPartial, PrefilterRun {
    ScanTask getTask();

    FragmentInstance getInstance(int threadIndex);

    /** Returns false once further slices are of no use to this rider. */
    boolean isActive();

    void addExecutionNanos(long nanos);

    void recordFailure(Throwable failure);
}
