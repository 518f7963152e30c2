package org.skyshard.executor.operator;

/** The selected rows of a batch. Each representation is computed on first use. Callers do not modify the arrays. */
public interface Selection {
    int getCount();

    /** Returns a bitmap whose bits beyond the batch's last row are clear, up to the end of that row's word. */
    long[] getBitmap();

    /** Returns the selected row indexes, ascending, in the first {@link #getCount()} elements. */
    int[] getRows();

    /** Returns true if the array is the one that {@link #getRows} has returned. */
    boolean isListedBy(int[] rows);
}
