package org.skyshard.executor.api;

import java.util.Set;
import org.skyshard.common.vector.BatchSource;

/** What compiling a stage needs to know about the rest of its plan and its release. Thread-safe. */
public interface FragmentContext extends ExecutionContext {
    /** Returns true if all units read the same rows of the stage, whose output kind is then GATHER or CHUNK. */
    boolean isGatherOutput(int stageId);

    /** Returns true if the stage has CHUNK output, which is to be joined chunk by chunk. {@link #openInput} then returns a RoutedRowSource. */
    default boolean joinsByChunk(int stageId) {
        return false;
    }

    /** Returns the index of a partitioned table's ID column, or of a child table's parent ID column. */
    int getIdColumn(String table);

    /** Returns the node's cache for joins with replicated tables. */
    default DimensionCache getDimensionCache() {
        return DimensionCache.STANDALONE;
    }

    /** Runs {@code work}, which computes up to {@code rowBytes} of arrays for one row, within the node's memory for such rows. */
    default void runWithWideRow(long rowBytes, Runnable work) {
        work.run();
    }

    /** Opens the rows of one unit of the stage's RESULT scan, with all columns of the table. */
    default BatchSource openResultRows(int unit) {
        throw new UnsupportedOperationException("this context has no stored results");
    }

    /** Returns the index in its table of the first row of {@link #openResultRows}. */
    default long getFirstResultRow(int unit) {
        throw new UnsupportedOperationException("this context has no stored results");
    }

    /** Returns the hashes of the models that the stage calls. */
    default Set<String> listModels() {
        return Set.of();
    }

    /** Opens the pieces of the file of one of {@link #listModels}, as rows with one BINARY column. */
    default BatchSource openModel(String hash) {
        throw new UnsupportedOperationException("this context has no models");
    }

    /** Returns the router for a stage with CHUNK or CHUNK_GROUP output. */
    default ChunkRouter getChunkRouter() {
        throw new UnsupportedOperationException("this context cannot route rows to chunks");
    }
}
