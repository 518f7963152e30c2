package org.skyshard.executor.operator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;

/**
 * Temporary arrays from a pool of the current thread, to which {@link #close} returns them. All queries of a shared scan
 * thus use the same few arrays, which stay in the cache, and no operator retains memory in proportion to a batch.
 *
 * <p>Contents are arbitrary. An array has at least {@link #PADDING} elements beyond the requested count, so that vector
 * loops need no scalar tail. Only the thread that creates a lease may use or close it. The arrays of a lease that is never closed are left to the garbage collector.
 */
public final class ArrayLease implements AutoCloseable {
    public static final int PADDING = 64;

    /** Size class k serves up to {@code 2^k * SMALLEST_CAPACITY + PADDING} elements. Larger arrays are not pooled. */
    private static final int SIZE_CLASS_COUNT = 12;

    private static final int SMALLEST_CAPACITY = 64;
    private static final ThreadLocal<ThreadPools> POOLS = ThreadLocal.withInitial(ThreadPools::new);

    private final ThreadPools pools = POOLS.get();
    private final List<Loan<?>> loans = new ArrayList<>(0);

    public int[] takeInts(int count) {
        return takeArray(pools.ints, count, int[]::new);
    }

    public long[] takeLongs(int count) {
        return takeArray(pools.longs, count, long[]::new);
    }

    public float[] takeFloats(int count) {
        return takeArray(pools.floats, count, float[]::new);
    }

    public double[] takeDoubles(int count) {
        return takeArray(pools.doubles, count, double[]::new);
    }

    /** Returns an array whose first {@code count} elements are zero. */
    public long[] takeZeroLongs(int count) {
        long[] array = takeLongs(count);
        Arrays.fill(array, 0, count, 0);
        return array;
    }

    /** As {@link Vectors#gather(ColumnVector, int[], int)}, into a leased array if the type has one. */
    public ColumnVector gatherColumn(ColumnVector source, int[] rows, int count) {
        return Vectors.gather(
                source,
                rows,
                0,
                count,
                switch (source) {
                    case FloatColumn _ -> new FloatColumn(takeFloats(count));
                    case DoubleColumn _ -> new DoubleColumn(takeDoubles(count));
                    case IntColumn _ -> new IntColumn(takeInts(count), null);
                    case LongColumn _ -> new LongColumn(takeLongs(count), null);
                    case BytesColumn strings -> new BytesColumn(takeInts(count), strings.dictionary());
                    case BooleanColumn _, DecimalColumn _ -> null;
                });
    }

    @Override
    public void close() {
        while (!loans.isEmpty()) {
            loans.removeLast().returnArray();
        }
    }

    private <T> T takeArray(List<ArrayDeque<T>> pool, int count, IntFunction<T> allocator) {
        int multiple = Math.max(0, count - PADDING - 1) / SMALLEST_CAPACITY;
        int sizeClass = Integer.SIZE - Integer.numberOfLeadingZeros(multiple);
        if (sizeClass >= SIZE_CLASS_COUNT) {
            return allocator.apply(Math.addExact(count, PADDING));
        }
        ArrayDeque<T> freeArrays = pool.get(sizeClass);
        T array = freeArrays.isEmpty()
                ? allocator.apply((SMALLEST_CAPACITY << sizeClass) + 2 * PADDING)
                : freeArrays.removeLast();
        loans.add(new Loan<>(freeArrays, array));
        return array;
    }

    private record Loan<T>(ArrayDeque<T> freeArrays, T array) {
        void returnArray() {
            freeArrays.addLast(array);
        }
    }

    /** The free arrays of each type and size class. The most recently returned one is reused first. */
    private static final class ThreadPools {
        final List<ArrayDeque<int[]>> ints = createPool();
        final List<ArrayDeque<long[]>> longs = createPool();
        final List<ArrayDeque<float[]>> floats = createPool();
        final List<ArrayDeque<double[]>> doubles = createPool();

        private static <T> List<ArrayDeque<T>> createPool() {
            List<ArrayDeque<T>> pool = new ArrayList<>(SIZE_CLASS_COUNT);
            while (pool.size() < SIZE_CLASS_COUNT) {
                pool.add(new ArrayDeque<>(0));
            }
            return pool;
        }
    }
}
