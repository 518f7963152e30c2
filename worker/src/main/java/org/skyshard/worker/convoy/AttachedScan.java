package org.skyshard.worker.convoy;

import org.skyshard.executor.api.FragmentInstance;

/** The state into which one task executes the slices of a chunk read. Instance i belongs to scan thread i. */
sealed interface AttachedScan permits OpenPartial, PrefilterRun {
    ScanTask getTask();

    FragmentInstance getInstance(int threadIndex);

    /** Returns false once further slices are of no use to this attached scan. */
    boolean isActive();

    void addExecutionNanos(long nanos);

    void recordFailure(Throwable failure);
}
