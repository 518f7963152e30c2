package org.skyshard.executor;

/** What compiling a stage needs to know about the rest of its plan and its release. Thread-safe. */
public interface FragmentContext extends ExecutionContext {
    /** Returns true if the output kind of the stage is GATHER. */
    boolean isGatherOutput(int stageId);

    /** Returns the index of a partitioned table's ID column, or of a child table's parent ID column. */
    int getIdColumn(String table);
}
