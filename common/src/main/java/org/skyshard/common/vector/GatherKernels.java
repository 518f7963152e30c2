package org.skyshard.common.vector;

/** Sets {@code target[targetOffset + i] = source[rows[offset + i]]} for i below count, where a row may be -1. */
public final class GatherKernels {
    private GatherKernels() {}

    /** Returns true if a row is -1; its target is 0. */
    public static boolean gather(int[] source, int[] rows, int offset, int[] target, int targetOffset, int count) {
        int signs = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[offset + index];
            signs |= row;
            target[targetOffset + index] = row < 0 ? 0 : source[row];
        }
        return signs < 0;
    }

    /** Returns true if a row is -1; its target is 0. */
    public static boolean gather(long[] source, int[] rows, int offset, long[] target, int targetOffset, int count) {
        int signs = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[offset + index];
            signs |= row;
            target[targetOffset + index] = row < 0 ? 0 : source[row];
        }
        return signs < 0;
    }

    public static void gather(float[] source, int[] rows, int offset, float[] target, int targetOffset, int count) {
        for (int index = 0; index < count; index++) {
            int row = rows[offset + index];
            target[targetOffset + index] = row < 0 ? Float.NaN : source[row];
        }
    }

    public static void gather(double[] source, int[] rows, int offset, double[] target, int targetOffset, int count) {
        for (int index = 0; index < count; index++) {
            int row = rows[offset + index];
            target[targetOffset + index] = row < 0 ? Double.NaN : source[row];
        }
    }

    static void gatherCodes(int[] source, int[] rows, int offset, int[] target, int targetOffset, int count) {
        for (int index = 0; index < count; index++) {
            int row = rows[offset + index];
            target[targetOffset + index] = row < 0 ? BytesColumn.NULL_CODE : source[row];
        }
    }
}
