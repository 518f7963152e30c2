package org.skyshard.executor.kernel;

import org.skyshard.common.DataType;

/**
 * A kernel with the properties that decide when and on which rows it runs.
 *
 * @param nanosPerRow an estimate of the kernel's time
 * @param canFail whether some argument value makes the kernel throw
 */
public record Operation(Kernel kernel, DataType type, double nanosPerRow, boolean canFail) {
    /** A few SIMD instructions for each vector of rows. */
    public static final double SIMD_NANOS = 0.08;
    /** A SIMD polynomial, or a few scalar instructions for each row. */
    public static final double SCALAR_NANOS = 0.7;
    /** A library call or an allocation for each row. */
    public static final double CALL_NANOS = 25;

    public Operation(Kernel kernel, DataType type, double nanosPerRow) {
        this(kernel, type, nanosPerRow, false);
    }

    public Operation withCanFail(boolean value) {
        return new Operation(kernel, type, nanosPerRow, value);
    }
}
