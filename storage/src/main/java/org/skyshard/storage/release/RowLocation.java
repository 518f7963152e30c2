package org.skyshard.storage.release;

/**
 * An index entry: rows of a chunk that may have the key.
 *
 * @param row a parent row with its child rows, or a row of a replicated table. A negative value is {@link #ORPHANS},
 *     {@link #ALL_ROWS} or a result of {@link #encodeOrphanBlock}.
 */
public record RowLocation(long key, int chunkId, int row) {
    public static final int ORPHANS = -1;
    public static final int ALL_ROWS = Integer.MIN_VALUE;

    /** Part of the stored format. */
    public static final int ORPHAN_BLOCK_ROW_COUNT = 1024;

    /** Returns the {@code row} for the orphans in the block of a child table's rows that holds {@code childRow}. */
    public static int encodeOrphanBlock(int childRow) {
        return ORPHANS - 1 - childRow / ORPHAN_BLOCK_ROW_COUNT;
    }

    /** Returns whether {@code row} stands for a set of rows, and is no row number. */
    public static boolean isMarker(int row) {
        return row < 0;
    }

    public static boolean isOrphanBlock(int row) {
        return row < ORPHANS && row != ALL_ROWS;
    }

    /** Returns the first child row of a block. */
    static int decodeOrphanBlock(int row) {
        return (ORPHANS - 1 - row) * ORPHAN_BLOCK_ROW_COUNT;
    }
}
