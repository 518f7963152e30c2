package org.skyshard.storage.release;

/** The parent row of an ID with the index key, or {@link #ORPHANS} for a parent ID that only orphan rows of the chunk have. */
public record RowLocation(long key, int chunkId, int row) {
    public static final int ORPHANS = -1;
}
