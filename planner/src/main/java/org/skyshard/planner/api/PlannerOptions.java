package org.skyshard.planner.api;
/**
 * The estimated sizes at which the planner changes strategy. They never change a result; tests lower them to get
 * distributed plans for small tables.
 *
 * @param broadcastBytes the largest join input that is sent whole to every worker
 * @param gatherBytes the largest input that one node merges, sorts or joins alone
 * @param partitionBytes the target size of one partition of an exchange
 * @param percentileRows the largest group whose percentiles are computed in one pass
 * @param constantRows the largest upload or VALUES whose IDs or positions become constants of the plan; a larger one is
 *     routed to its chunks
 * @param nestedLoopPairs the most pairs of rows for which a nested loop join is not replaced by several indexed joins
 */
public record PlannerOptions(
        long broadcastBytes,
        long gatherBytes,
        long partitionBytes,
        long percentileRows,
        long constantRows,
        long nestedLoopPairs) {
    public static final PlannerOptions DEFAULT =
            new PlannerOptions(64L << 20, 64L << 20, 64L << 20, 5_000_000, 2_000, 10_000_000);

    /** Returns the factor, at most 1, by which row count thresholds follow lowered byte thresholds. */
    public double getScale() {
        return Math.min(1, (double) gatherBytes / DEFAULT.gatherBytes);
    }

    /** Returns the most groups or distinct values that one thread hashes, or rows that it sorts for a window. */
    public double getSingleThreadRows() {
        return gatherBytes / 256.0;
    }

    /** Returns the rows whose exchange costs as much as routing one row through the ID index (journal/extra-tables.md). */
    public double getRowsPerRoutedId() {
        return 32 * getScale();
    }

    /** Returns the defaults scaled so that each byte threshold is {@code bytes}. */
    public static PlannerOptions scaleTo(long bytes) {
        double scale = (double) bytes / DEFAULT.gatherBytes;
        return new PlannerOptions(
                bytes,
                bytes,
                bytes,
                Math.max(1, Math.round(DEFAULT.percentileRows * scale)),
                Math.round(DEFAULT.constantRows * Math.min(1, scale)),
                Math.round(DEFAULT.nestedLoopPairs * Math.min(1, scale)));
    }
}
