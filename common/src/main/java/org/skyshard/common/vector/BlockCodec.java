package org.skyshard.common.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes shuffled rows about as compactly as a chunk stores them. An encoder is for one thread.
 *
 * <p>Layout, little-endian: the row count and the column count (4 bytes each), then a tag byte for each column. For a
 * numeric column there follow a NULL bitmap if the tag says so, a bit width and a shift (1 byte each), the least value,
 * and the bit-packed differences of the non-NULL values from it. The other columns follow as one {@link BatchCodec} batch.
 */
public final class BlockCodec {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int INT = 0;
    private static final int FLOAT = 1;
    private static final int LONG = 2;
    private static final int DOUBLE = 3;
    private static final int OTHER = 4;
    private static final int HAS_NULLS = 0x40;

    /** A wider value may span nine bytes, so it is stored in 64 bits. */
    private static final int MAXIMUM_PACKED_WIDTH = 56;

    private ByteBuffer output = ByteBuffer.allocate(0);
    private long[] values = new long[0];

    /** Encodes rows {@code [first, first + count)}. The result is valid until the next call. */
    public ByteBuffer encode(Batch rows, int first, int count) {
        output.clear();
        values = values.length < count ? new long[count] : values;
        reserveBytes(2 * Integer.BYTES).putInt(count).putInt(rows.columns().size());
        List<ColumnVector> others = new ArrayList<>();
        for (ColumnVector column : rows.columns()) {
            reserveBytes((Long.BYTES + 1) * count + 4 * Long.BYTES);
            int tag = loadValues(column, first, count);
            if (tag == OTHER) {
                output.put((byte) tag);
                others.add(Vectors.slice(column, first, count));
            } else {
                packValues(tag, writeNulls(tag, column, first, count));
            }
        }
        // This also pads the packed values, which are read eight bytes at a time.
        byte[] tail = BatchCodec.encode(new Batch(count, others));
        return reserveBytes(tail.length).put(tail).flip();
    }

    /** Requires bytes whose checksum has been verified. */
    public static Batch decode(byte[] bytes) {
        return decode(bytes, 0);
    }

    /** Decodes the block that starts at {@code offset}. The batch shares nothing with {@code bytes}. */
    public static Batch decode(byte[] bytes, int offset) {
        ByteBuffer input = ByteBuffer.wrap(bytes).position(offset).order(ByteOrder.LITTLE_ENDIAN);
        long[] values = new long[input.getInt()];
        @Nullable ColumnVector[] numeric = new ColumnVector[input.getInt()];
        for (int column = 0; column < numeric.length; column++) {
            int tag = input.get();
            if (tag != OTHER) {
                long[] nulls = (tag & HAS_NULLS) == 0 ? null : Bitmaps.allocate(values.length);
                int valueCount = values.length;
                for (int word = 0; nulls != null && word < nulls.length; word++) {
                    nulls[word] = input.getLong();
                    valueCount -= Long.bitCount(nulls[word]);
                }
                unpackValues(tag & ~HAS_NULLS, bytes, input, values, valueCount);
                numeric[column] = createColumn(tag & ~HAS_NULLS, values, valueCount, nulls);
            }
        }
        Iterator<ColumnVector> others = BatchCodec.decode(input).columns().iterator();
        return new Batch(
                values.length,
                Arrays.stream(numeric)
                        .map(column -> column == null ? others.next() : column)
                        .toList());
    }

    /** The sign of a floating-point number moves to the lowest bit, so that similar magnitudes have small differences. */
    private int loadValues(ColumnVector column, int first, int count) {
        long[] target = values;
        return switch (column) {
            case IntColumn(int[] source, long[] nulls) -> {
                for (int row = 0; row < count; row++) {
                    target[row] = source[first + row];
                }
                yield nulls == null ? INT : INT | HAS_NULLS;
            }
            case LongColumn(long[] source, long[] nulls) -> {
                System.arraycopy(source, first, target, 0, count);
                yield nulls == null ? LONG : LONG | HAS_NULLS;
            }
            case FloatColumn(float[] source) -> {
                boolean hasNulls = false;
                for (int row = 0; row < count; row++) {
                    hasNulls |= Float.isNaN(source[first + row]);
                    target[row] =
                            Integer.rotateLeft(Float.floatToRawIntBits(source[first + row]), 1) ^ Integer.MIN_VALUE;
                }
                yield hasNulls ? FLOAT | HAS_NULLS : FLOAT;
            }
            case DoubleColumn(double[] source) -> {
                boolean hasNulls = false;
                for (int row = 0; row < count; row++) {
                    hasNulls |= Double.isNaN(source[first + row]);
                    target[row] = Long.rotateLeft(Double.doubleToRawLongBits(source[first + row]), 1) ^ Long.MIN_VALUE;
                }
                yield hasNulls ? DOUBLE | HAS_NULLS : DOUBLE;
            }
            default -> OTHER;
        };
    }

    /** Writes the tag and the bitmap, removes the NULL rows from {@link #values}, and returns the remaining count. */
    private int writeNulls(int tag, ColumnVector column, int first, int count) {
        output.put((byte) tag);
        if ((tag & HAS_NULLS) == 0) {
            return count;
        }
        long[] nulls = Bitmaps.allocate(count);
        int valueCount = 0;
        for (int row = 0; row < count; row++) {
            if (column.isNull(first + row)) {
                Bitmaps.set(nulls, row);
            } else {
                values[valueCount++] = values[row];
            }
        }
        for (long word : nulls) {
            output.putLong(word);
        }
        return valueCount;
    }

    private void packValues(int tag, int count) {
        long[] source = values;
        long minimum = count == 0 ? 0 : source[0];
        long maximum = minimum;
        long differingBits = 0;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, source[index]);
            maximum = Math.max(maximum, source[index]);
            differingBits |= source[index] ^ source[0];
        }
        int shift = Long.numberOfTrailingZeros(differingBits) % Long.SIZE;
        int width = Long.SIZE - Long.numberOfLeadingZeros((maximum - minimum) >>> shift);
        width = width > MAXIMUM_PACKED_WIDTH ? Long.SIZE : width;
        output.put((byte) width).put((byte) shift);
        if ((tag & ~HAS_NULLS) <= FLOAT) {
            output.putInt((int) minimum);
        } else {
            output.putLong(minimum);
        }
        byte[] bytes = output.array();
        int position = output.arrayOffset() + output.position();
        long pending = 0;
        int pendingBitCount = 0;
        for (int index = 0; index < count; index++) {
            pending |= (source[index] - minimum) >>> shift << pendingBitCount;
            LONGS.set(bytes, position, pending);
            int bitCount = pendingBitCount + width;
            position += bitCount >>> 3;
            pendingBitCount = bitCount & 7;
            pending = pending >>> (bitCount - pendingBitCount) & ((1L << pendingBitCount) - 1);
        }
        output.position(position + Integer.signum(pendingBitCount));
    }

    private static void unpackValues(int type, byte[] bytes, ByteBuffer input, long[] values, int count) {
        int width = input.get();
        int shift = input.get();
        long minimum = type <= FLOAT ? input.getInt() : input.getLong();
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        long bit = (long) Byte.SIZE * input.position();
        for (int index = 0; index < count; index++, bit += width) {
            values[index] = minimum + (((long) LONGS.get(bytes, (int) (bit >>> 3)) >>> (bit & 7) & mask) << shift);
        }
        input.position((int) Math.ceilDiv(bit, Byte.SIZE));
    }

    private static ColumnVector createColumn(int type, long[] values, int valueCount, long @Nullable [] nulls) {
        // For both floating-point types, this decodes to NaN.
        long nullValue = type == FLOAT ? Integer.MAX_VALUE : Long.MAX_VALUE;
        for (int row = values.length - 1, index = valueCount; row >= index; row--) {
            values[row] = Bitmaps.isSet(nulls, row) ? nullValue : values[--index];
        }
        return switch (type) {
            case INT -> {
                int[] target = new int[values.length];
                for (int row = 0; row < target.length; row++) {
                    target[row] = (int) values[row];
                }
                yield new IntColumn(target, nulls);
            }
            case FLOAT -> {
                float[] target = new float[values.length];
                for (int row = 0; row < target.length; row++) {
                    target[row] = Float.intBitsToFloat(Integer.rotateRight((int) values[row] ^ Integer.MIN_VALUE, 1));
                }
                yield new FloatColumn(target);
            }
            case DOUBLE -> {
                double[] target = new double[values.length];
                for (int row = 0; row < target.length; row++) {
                    target[row] = Double.longBitsToDouble(Long.rotateRight(values[row] ^ Long.MIN_VALUE, 1));
                }
                yield new DoubleColumn(target);
            }
            default -> new LongColumn(values.clone(), nulls);
        };
    }

    private ByteBuffer reserveBytes(int byteCount) {
        if (output.remaining() < byteCount) {
            output = ByteBuffer.allocate(Math.max(2 * output.capacity(), Math.addExact(output.position(), byteCount)))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(output.flip());
        }
        return output;
    }
}
