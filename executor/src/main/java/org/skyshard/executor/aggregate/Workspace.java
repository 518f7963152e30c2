package org.skyshard.executor.aggregate;

/**
 * The temporary arrays of one thread's accumulators. All queries of a shared scan use the same ones, which therefore
 * stay in cache. No content survives a call of {@link Accumulator#addRows}.
 */
final class Workspace {
    /** Arrays have this many elements beyond the requested count, so that kernels need no scalar tail. */
    static final int PADDING = 64;

    private static final ThreadLocal<Workspace> INSTANCES = new ThreadLocal<>();
    private static final int MAXIMUM_RETAINED_COUNT = 1 << 16;

    final double[] firstValues;
    final double[] secondValues;
    final double[] residuals;
    final long[] keys;
    final long[] digits;
    final int[] prefixes;
    private final int capacity;

    private Workspace(int capacity) {
        this.capacity = capacity;
        firstValues = new double[capacity + PADDING];
        secondValues = new double[capacity + PADDING];
        residuals = new double[capacity + PADDING];
        keys = new long[capacity + PADDING];
        digits = new long[capacity + PADDING];
        prefixes = new int[capacity + PADDING];
    }

    static Workspace getInstance(int count) {
        Workspace workspace = INSTANCES.get();
        if (workspace == null || workspace.capacity < count) {
            workspace = new Workspace(count + count / 4);
            if (count <= MAXIMUM_RETAINED_COUNT) {
                INSTANCES.set(workspace);
            }
        }
        return workspace;
    }
}
