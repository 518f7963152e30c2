package org.skyshard.executor.kernel;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.CompressKernels;
import org.skyshard.executor.operator.Selection;

/** The arrays of one result. Each getter returns the same array, with its contents, until a release or a larger size. */
public final class VectorBuffer {
    private final BufferPool pool;
    private double @Nullable [] doubles;
    private float @Nullable [] floats;
    private long @Nullable [] longs;
    private int @Nullable [] ints;
    private long @Nullable [] bitmap;

    public VectorBuffer(BufferPool pool) {
        this.pool = pool;
    }

    public BufferPool getPool() {
        return pool;
    }

    /** Returns another buffer on the same pool, which the caller releases. */
    public VectorBuffer createScratch() {
        return new VectorBuffer(pool);
    }

    public double[] getDoubles(int rowCount) {
        double[] array =
                doubles != null ? doubles : pool.getFreeArrays().doubles.pollLast();
        if (array == null || array.length < rowCount) {
            array = new double[BufferPool.getCapacity(rowCount)];
        }
        doubles = array;
        return array;
    }

    public float[] getFloats(int rowCount) {
        float[] array = floats != null ? floats : pool.getFreeArrays().floats.pollLast();
        if (array == null || array.length < rowCount) {
            array = new float[BufferPool.getCapacity(rowCount)];
        }
        floats = array;
        return array;
    }

    public long[] getLongs(int rowCount) {
        long[] array = longs != null ? longs : pool.getFreeArrays().longs.pollLast();
        if (array == null || array.length < rowCount) {
            array = new long[BufferPool.getCapacity(rowCount)];
        }
        longs = array;
        return array;
    }

    public int[] getInts(int rowCount) {
        int[] array = ints != null ? ints : pool.getFreeArrays().ints.pollLast();
        if (array == null || array.length < rowCount) {
            array = new int[BufferPool.getCapacity(rowCount)];
        }
        ints = array;
        return array;
    }

    /** Leaves the int array to the vectors built on it. The next {@link #getInts} returns another. */
    public void detachInts() {
        ints = null;
    }

    public long[] getBitmap(int rowCount) {
        long[] array = bitmap != null ? bitmap : pool.getFreeArrays().bitmaps.pollLast();
        if (array == null || array.length < Bitmaps.getWordCount(rowCount)) {
            array = Bitmaps.allocate(BufferPool.getCapacity(rowCount));
        }
        bitmap = array;
        return array;
    }

    /** Returns rows {@code rows[0, count)} of the source, in this buffer's arrays; row -1 gives NULL. */
    public ColumnVector gatherRows(ColumnVector source, int[] rows, int count) {
        ColumnVector reusable = switch (source) {
            case DoubleColumn _ -> new DoubleColumn(getDoubles(count));
            case FloatColumn _ -> new FloatColumn(getFloats(count));
            case LongColumn _ -> new LongColumn(getLongs(count), null);
            case IntColumn _ -> new IntColumn(getInts(count), null);
            case BytesColumn column -> new BytesColumn(getInts(count), column.dictionary());
            case BooleanColumn _, DecimalColumn _ -> null;
        };
        return Vectors.gather(source, rows, 0, count, reusable);
    }

    /** Returns the selected ones of the source's {@code rowCount} rows, in this buffer's arrays. */
    public ColumnVector compressRows(ColumnVector source, Selection rows, int rowCount) {
        int capacity = rows.getCount() + ArrayLease.PADDING;
        return switch (source) {
            case FloatColumn(float[] values) -> {
                CompressKernels.compressValues(values, rows, rowCount, getFloats(capacity), 0);
                yield new FloatColumn(getFloats(capacity));
            }
            case DoubleColumn(double[] values) -> {
                CompressKernels.compressValues(values, rows, rowCount, getDoubles(capacity), 0);
                yield new DoubleColumn(getDoubles(capacity));
            }
            case IntColumn(int[] values, long[] nulls)
            when nulls == null -> {
                CompressKernels.compressValues(values, rows, rowCount, getInts(capacity), 0);
                yield new IntColumn(getInts(capacity), null);
            }
            case LongColumn(long[] values, long[] nulls)
            when nulls == null -> {
                CompressKernels.compressValues(values, rows, rowCount, getLongs(capacity), 0);
                yield new LongColumn(getLongs(capacity), null);
            }
            case BytesColumn(int[] codes, BytesDictionary dictionary) -> {
                CompressKernels.compressValues(codes, rows, rowCount, getInts(capacity), 0);
                yield new BytesColumn(getInts(capacity), dictionary);
            }
            default -> gatherRows(source, rows.getRows(), rows.getCount());
        };
    }

    /** Returns the arrays to the pool, which invalidates every vector built on them. */
    public void release() {
        if (bitmap != null) {
            pool.getFreeArrays().bitmaps.addLast(bitmap);
            bitmap = null;
        }
        if (doubles != null) {
            pool.getFreeArrays().doubles.addLast(doubles);
            doubles = null;
        }
        if (floats != null) {
            pool.getFreeArrays().floats.addLast(floats);
            floats = null;
        }
        if (longs != null) {
            pool.getFreeArrays().longs.addLast(longs);
            longs = null;
        }
        if (ints != null) {
            pool.getFreeArrays().ints.addLast(ints);
            ints = null;
        }
    }
}
