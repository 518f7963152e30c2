package org.skyshard.executor.api;

import org.skyshard.common.vector.Batch;

/** Receives a fragment instance's output, already divided by the stage's output partitioning. */
public interface OutputSink {
    /** The batch is valid only during the call. */
    void write(int partition, Batch batch);
}
