package org.skyshard.executor.kernel;

/** Looks rows up in a table that is not empty and has no NULL bitmap. Row -1 reads row 0, so the loops have no branch. */
public final class LookupKernels {
    private LookupKernels() {}

    /** Row -1 gives -1. */
    public static int[] lookUpValues(int[] table, int[] rows, int rowCount, int[] results) {
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            results[index] = table[Math.max(row, 0)] | row >> 31;
        }
        return results;
    }

    public static float[] lookUpValues(float[] table, int[] rows, int rowCount, float[] results) {
        for (int index = 0; index < rowCount; index++) {
            results[index] = table[Math.max(rows[index], 0)];
        }
        return results;
    }

    public static double[] lookUpValues(double[] table, int[] rows, int rowCount, double[] results) {
        for (int index = 0; index < rowCount; index++) {
            results[index] = table[Math.max(rows[index], 0)];
        }
        return results;
    }
}
