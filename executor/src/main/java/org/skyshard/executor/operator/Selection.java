package org.skyshard.executor.operator;

import org.jspecify.annotations.Nullable;

/** The selected rows of a batch. Each representation is computed on first use. Callers do not modify the arrays. */
public interface Selection {
    int getCount();

    /** Returns a bitmap whose bits beyond the batch's last row are clear, up to the end of that row's word. */
    long[] getBitmap();

    /** Returns the selected row indexes, ascending, in the first {@link #getCount()} elements. */
    int[] getRows();

    /** Returns null unless the selected rows form long ranges, as those of some parents or of one band do. */
    @Nullable
    SelectedRanges findRanges();

    /** Returns the number of words of {@link #getBitmap} that are not zero. */
    int countOccupiedWords();

    /** Returns true if the array is the one that {@link #getRows} has returned. */
    boolean isListedBy(int[] rows);
}
