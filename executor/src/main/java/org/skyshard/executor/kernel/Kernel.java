package org.skyshard.executor.kernel;

import org.skyshard.common.vector.ColumnVector;

/** A scalar function applied to every row of its arguments. */
@FunctionalInterface
public interface Kernel {
    /**
     * Computes rows {@code [0, rowCount)}. The result's values are in new arrays or in those of {@code output}, never
     * in an argument's. NULL bitmaps are immutable, and may be shared with an argument.
     */
    ColumnVector apply(ColumnVector[] arguments, int rowCount, VectorBuffer output);
}
