package org.skyshard.common.vector;

/**
 * Loads an array into the cache before random accesses to it. In a shared scan the other queries evict each query's
 * tables between batches, and reading one element of every cache line in order refills them several times faster than
 * the random accesses would. Nothing is read if the array is too large for the cache or for the number of accesses.
 */
public final class Prefetch {
    private static final int LINE_BYTES = 64;
    private static final int SAMPLE_SIZE = 32;
    private static final int MAXIMUM_BYTES = 1 << 20;
    private static final long UNLIKELY_SUM = 0x5bd1e9955bd1e995L;

    /** A store that depends on the loads keeps the compiler from removing them. It practically never happens. */
    @SuppressWarnings("UnusedVariable")
    private static volatile boolean sink;

    private Prefetch() {}

    public static void loadArray(byte[] array, int accessCount) {
        long sum = 0;
        for (int i = 0, end = getEnd(array.length, Byte.BYTES, accessCount); i < end; i += LINE_BYTES / Byte.BYTES) {
            sum = sum + sum + array[i];
        }
        consumeSum(sum);
    }

    public static void loadArray(int[] array, int accessCount) {
        long sum = 0;
        for (int i = 0, end = getEnd(array.length, Integer.BYTES, accessCount);
                i < end;
                i += LINE_BYTES / Integer.BYTES) {
            sum = sum + sum + array[i];
        }
        consumeSum(sum);
    }

    public static void loadArray(long[] array, int accessCount) {
        long sum = 0;
        for (int i = 0, end = getEnd(array.length, Long.BYTES, accessCount); i < end; i += LINE_BYTES / Long.BYTES) {
            sum = sum + sum + array[i];
        }
        consumeSum(sum);
    }

    public static void loadArray(float[] array, int accessCount) {
        long sum = 0;
        for (int i = 0, end = getEnd(array.length, Float.BYTES, accessCount); i < end; i += LINE_BYTES / Float.BYTES) {
            sum = sum + sum + Float.floatToRawIntBits(array[i]);
        }
        consumeSum(sum);
    }

    public static void loadArray(double[] array, int accessCount) {
        long sum = 0;
        for (int i = 0, end = getEnd(array.length, Double.BYTES, accessCount);
                i < end;
                i += LINE_BYTES / Double.BYTES) {
            sum = sum + sum + Double.doubleToRawLongBits(array[i]);
        }
        consumeSum(sum);
    }

    public static void loadVector(ColumnVector vector, int accessCount) {
        switch (vector) {
            case IntColumn column -> loadArray(column.values(), accessCount);
            case LongColumn column -> loadArray(column.values(), accessCount);
            case FloatColumn column -> loadArray(column.values(), accessCount);
            case DoubleColumn column -> loadArray(column.values(), accessCount);
            case BytesColumn column -> loadArray(column.codes(), accessCount);
            case BooleanColumn _, DecimalColumn _ -> {}
        }
    }

    /** Returns false if the first indexes fall into few cache lines, as those of a key that follows the sky order do. */
    public static boolean areScattered(int[] indexes, int count) {
        long lineHashes = 0;
        for (int i = 0; i < Math.min(count, SAMPLE_SIZE); i++) {
            lineHashes |= 1L << ((indexes[i] >> 3) * 0x9E3779B9 >>> 26);
        }
        return 2 * Long.bitCount(lineHashes) > SAMPLE_SIZE;
    }

    private static int getEnd(int length, int elementBytes, int accessCount) {
        long bytes = (long) length * elementBytes;
        return bytes <= MAXIMUM_BYTES && bytes / LINE_BYTES <= accessCount ? length : 0;
    }

    private static void consumeSum(long sum) {
        if (sum == UNLIKELY_SUM) {
            sink = true;
        }
    }
}
