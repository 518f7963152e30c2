package org.skyshard.exchange.task;

import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.plan.Stage;

/** The tables that a node can scan outside chunks: replicated ones on a worker, attached ones on a coordinator. */
public interface TableProvider {
    TableData getTable(TaskRequest request, String table);

    /** Returns the index of a partitioned table's ID column, or of a child table's parent ID column. */
    int getIdColumn(TaskRequest request, String table);

    /** Returns the heap that {@link #getTable} allocates for the task's tables, unless another budget covers it. */
    default long estimateCopiedBytes(TaskRequest request, Stage stage) {
        return 0;
    }

    /** Receives each failure of a task, so that a damaged file can be repaired. */
    default void reportFailure(String manifestHash, SkyshardException failure) {}

    /** Returns the router to the chunks of the task's release and catalogs. */
    default ChunkRouter getChunkRouter(TaskRequest request) {
        throw new UnsupportedOperationException("this node cannot route rows to chunks");
    }
}
