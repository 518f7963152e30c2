package org.skyshard.executor.fused;

/** Runs the loops of one {@link SummaryLayout}, whose inputs are bound, on pieces of runs. */
sealed interface ResultCollector permits RunCollector, CellTable {
    /** Returns the most consecutive rows that {@link #addBlocks} accepts. */
    int getPieceLength();

    /** Adds the {@code rowCount} selected rows of the workspace's blocks, or returns false and adds none if one violates the calibration. */
    boolean addBlocks(int parent, int runGroup, int rowCount);

    /** Ends the use of the workspace. */
    default void finishBatch() {}

    /** Returns all results. The collector must not be used again. */
    PartialResults finishResults();
}
