package org.skyshard.storage.scan;

/** What scanning one stored column costs. All scans of the column get the same instance. Thread-safe. */
public interface ColumnCost {
    /** Returns the column's size in an average chunk. */
    double getBytesPerChunk();

    /** Returns the share of the column's reads that are expected to wait for the disk or for a rate limit. */
    double getMissRate();
}
