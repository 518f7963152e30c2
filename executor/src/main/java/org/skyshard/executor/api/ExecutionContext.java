package org.skyshard.executor.api;

import java.nio.file.Path;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.vector.BatchSource;

/** What a node provides to one stage of one query. Thread-safe. */
public interface ExecutionContext {
    MemoryBudget getMemory();

    /** Returns the path of a new spill file. The caller deletes it. */
    Path createSpillFile();

    default IoClass getSpillIoClass() {
        return IoClass.TEMPORARY;
    }

    /** Accounts for spilled bytes, negative on deletion; throws if the disk quota is exceeded. */
    void reserveDisk(long bytes);

    /** Throws if the query was cancelled. Long loops call it once for each batch. */
    void checkCancelled();

    /** Returns a REPLICATED or ATTACHED table. A replicated table is the same object for all queries on a release. */
    TableData getTable(String table);

    /** Opens one partition of a stage's output; partition 0 of a GATHER output. May be called repeatedly. */
    BatchSource openInput(int stageId, int partition);
}
