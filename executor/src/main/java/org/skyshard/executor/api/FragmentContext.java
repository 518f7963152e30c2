package org.skyshard.executor.api;

/** What compiling a stage needs to know about the rest of its plan and its release. Thread-safe. */
public interface FragmentContext extends ExecutionContext {
    /** Returns true if all units read the same rows of the stage, whose output kind is then GATHER or CHUNK. */
    boolean isGatherOutput(int stageId);

    /** Returns the index of a partitioned table's ID column, or of a child table's parent ID column. */
    int getIdColumn(String table);

    /** Returns the router for a stage with CHUNK output. */
    default ChunkRouter getChunkRouter() {
        throw new UnsupportedOperationException("this context cannot route rows to chunks");
    }
}
