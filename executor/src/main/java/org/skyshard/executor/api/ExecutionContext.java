package org.skyshard.executor.api;

import java.nio.file.Path;
import org.skyshard.common.Preemption;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.vector.BatchSource;

/** What a node provides to one stage of one query. Thread-safe. */
public interface ExecutionContext {
    MemoryBudget getMemory();

    /** Waits until the node has {@code byteCount} for the results of one group, which cannot spill, and runs {@code work} with them. */
    default void runWithLargeGroup(long byteCount, Runnable work) {
        work.run();
    }

    /** Returns the limit of the arrays of one row in a sort or an output, where three copies of a larger row would exceed the heap. */
    default long getRowLimitBytes() {
        return Runtime.getRuntime().maxMemory() / 3;
    }

    /** Returns the path of a new spill file. The caller deletes it. */
    Path createSpillFile();

    default IoClass getSpillIoClass() {
        return IoClass.TEMPORARY;
    }

    /** Accounts for spilled bytes, negative on deletion; throws if the disk quota is exceeded. */
    void reserveDisk(long bytes);

    /** Throws if the query was cancelled. Long loops call it once for each batch. */
    void checkCancelled();

    /** Runs {@code work}, whose kernels then call {@link #checkCancelled} within a batch of large values. */
    default void runCancellable(Runnable work) {
        Preemption.runCancellable(this::checkCancelled, Preemption.DEFAULT_STEPS_PER_CHECK, work);
    }

    /** Returns a REPLICATED or ATTACHED table. A replicated table is the same object for all queries on a release. */
    TableData getTable(String table);

    /** Opens one partition of a stage's output; partition 0 of a GATHER output. May be called repeatedly. */
    BatchSource openInput(int stageId, int partition);
}
