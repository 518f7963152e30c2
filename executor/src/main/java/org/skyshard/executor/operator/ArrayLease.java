package org.skyshard.executor.operator;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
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
 * loops need no scalar tail. Only the thread that creates a lease may use or close it. It must be closed.
 */
public final class ArrayLease implements AutoCloseable {
    public static final int PADDING = 64;

    /** Size class k serves up to {@code 2^k * SMALLEST_CAPACITY + PADDING} elements. Larger arrays are not pooled. */
    private static final int SIZE_CLASS_COUNT = 11;

    private static final int SMALLEST_CAPACITY = 64;
    private static final int TYPE_COUNT = 4;
    private static final int NO_SLOT = -1;
    /** A thread drops a larger pool once none of its arrays is in use. */
    private static final long MAXIMUM_IDLE_BYTES = Math.clamp(
            Runtime.getRuntime().maxMemory() / 32 / Runtime.getRuntime().availableProcessors(), 16 << 20, 64 << 20);

    private static final long MAXIMUM_BYTES_BETWEEN_TASKS = 1 << 20;

    private static final ThreadLocal<ThreadPool> POOLS = ThreadLocal.withInitial(ThreadPool::new);

    /** Allocates new arrays, which stay valid. Any thread may use it. */
    public static final ArrayLease UNPOOLED = new ArrayLease(null);

    private final @Nullable ThreadPool pool;

    /** The head of the list of this lease's slots. */
    private int lastSlot = NO_SLOT;

    public ArrayLease() {
        this(POOLS.get());
    }

    private ArrayLease(@Nullable ThreadPool pool) {
        this.pool = pool;
    }

    /** Call it when a task ends: a node can have many more idle threads than cores, and their pools are in no budget. */
    public static void trimThreadPool() {
        ThreadPool pool = POOLS.get();
        if (pool.takenCount == 0 && pool.byteCount > MAXIMUM_BYTES_BETWEEN_TASKS) {
            pool.dropArrays();
        }
    }

    public int[] takeInts(int count) {
        return (int[]) takeArray(0, count, int[]::new);
    }

    public long[] takeLongs(int count) {
        return (long[]) takeArray(1, count, long[]::new);
    }

    public float[] takeFloats(int count) {
        return (float[]) takeArray(2, count, float[]::new);
    }

    public double[] takeDoubles(int count) {
        return (double[]) takeArray(3, count, double[]::new);
    }

    /** Returns an array whose first {@code count} elements are zero. */
    public int[] takeZeroInts(int count) {
        int[] array = takeInts(count);
        Arrays.fill(array, 0, count, 0);
        return array;
    }

    /** Returns an array that starts with {@code source[start, start + count)}. */
    public int[] copyInts(int[] source, int start, int count) {
        int[] array = takeInts(count);
        System.arraycopy(source, start, array, 0, count);
        return array;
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
        while (pool != null && lastSlot != NO_SLOT) {
            lastSlot = pool.releaseSlot(lastSlot);
            if (--pool.takenCount == 0 && pool.byteCount > MAXIMUM_IDLE_BYTES) {
                pool.dropArrays();
            }
        }
    }

    private Object takeArray(int typeIndex, int count, IntFunction<Object> allocator) {
        int multiple = Math.max(0, count - PADDING - 1) / SMALLEST_CAPACITY;
        int sizeClass = Integer.SIZE - Integer.numberOfLeadingZeros(multiple);
        if (pool == null || sizeClass >= SIZE_CLASS_COUNT) {
            return allocator.apply(Math.addExact(count, PADDING));
        }
        int list = sizeClass * TYPE_COUNT + typeIndex;
        if (pool.firstFreeSlots[list] == NO_SLOT) {
            int capacity = (SMALLEST_CAPACITY << sizeClass) + 2 * PADDING;
            pool.addArray(list, allocator.apply(capacity));
            pool.byteCount += (long) capacity * (typeIndex % 2 == 0 ? Integer.BYTES : Long.BYTES);
        }
        pool.takenCount++;
        int slot = pool.firstFreeSlots[list];
        pool.firstFreeSlots[list] = pool.nextSlots[slot];
        pool.nextSlots[slot] = lastSlot;
        lastSlot = slot;
        return pool.arrays[slot];
    }

    /**
     * Each array has a slot, which is in the list of a lease or in the free list of its type and size class. The lists link
     * indexes, so that taking an array allocates nothing and needs no write barrier.
     */
    private static final class ThreadPool {
        final int[] firstFreeSlots = new int[SIZE_CLASS_COUNT * TYPE_COUNT];
        Object[] arrays = new Object[0];
        int[] nextSlots = new int[0];
        int takenCount;
        long byteCount;
        private int[] freeLists = new int[0];
        private int slotCount;

        ThreadPool() {
            Arrays.fill(firstFreeSlots, NO_SLOT);
        }

        void dropArrays() {
            Arrays.fill(firstFreeSlots, NO_SLOT);
            Arrays.fill(arrays, null);
            slotCount = 0;
            byteCount = 0;
        }

        void addArray(int freeList, Object array) {
            if (slotCount == arrays.length) {
                arrays = Arrays.copyOf(arrays, 2 * slotCount + 8);
                nextSlots = Arrays.copyOf(nextSlots, arrays.length);
                freeLists = Arrays.copyOf(freeLists, arrays.length);
            }
            arrays[slotCount] = array;
            freeLists[slotCount] = freeList;
            releaseSlot(slotCount++);
        }

        /** Returns the slot that followed it. */
        int releaseSlot(int slot) {
            int next = nextSlots[slot];
            nextSlots[slot] = firstFreeSlots[freeLists[slot]];
            firstFreeSlots[freeLists[slot]] = slot;
            return next;
        }
    }
}
