package org.skyshard.common.vector;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Converts batches to and from self-describing bytes. The container supplies the checksum.
 *
 * <p>Layout, little-endian: version (1 byte), total length, row count and column count (4 bytes each), then for each
 * column a tag byte and its arrays. Where the tag has {@link #HAS_NULLS}, a NULL bitmap precedes them. A string column
 * is its entry count, offsets and bytes (only the entries in use), then codes of 1 byte if they fit, else of 4.
 */
public final class BatchCodec {
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 13;
    private static final int BOOLEAN = 0;
    private static final int INT = 1;
    private static final int LONG = 2;
    private static final int FLOAT = 3;
    private static final int DOUBLE = 4;
    private static final int DECIMAL = 5;
    private static final int BYTES = 6;
    private static final int HAS_NULLS = 0x40;

    private BatchCodec() {}

    public static byte[] encode(Batch batch) {
        return encode(batch, null).array();
    }

    /**
     * Returns a heap buffer with the bytes from 0 to its limit.
     *
     * @param reusable an earlier result, which is overwritten if it is large enough
     */
    public static ByteBuffer encode(Batch batch, @Nullable ByteBuffer reusable) {
        int rowCount = batch.rowCount();
        List<ColumnVector> columns = compactDictionaries(batch).columns();
        int length = Math.toIntExact(computeEncodedBytes(new Batch(rowCount, columns)));
        ByteBuffer output =
                reusable != null && reusable.capacity() >= length ? reusable.clear() : ByteBuffer.allocate(length);
        output.order(ByteOrder.LITTLE_ENDIAN)
                .put(VERSION)
                .putInt(length)
                .putInt(rowCount)
                .putInt(columns.size());
        for (ColumnVector column : columns) {
            writeColumn(output, column, rowCount);
        }
        return output.flip();
    }

    /** {@code batch} has no unused dictionary entries. */
    public static long computeEncodedBytes(Batch batch) {
        long totalBytes = HEADER_BYTES;
        for (ColumnVector column : batch.columns()) {
            totalBytes += getEncodedBytes(column, batch.rowCount());
        }
        return totalBytes;
    }

    /** Returns the batch with the dictionaries that it has after encoding and decoding: without entries that no row uses. */
    public static Batch compactDictionaries(Batch batch) {
        int rowCount = batch.rowCount();
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        columns.replaceAll(column -> column instanceof BytesColumn strings && !hasEntryPerRow(strings, rowCount)
                ? Vectors.copyRange(column, 0, rowCount)
                : column);
        return new Batch(rowCount, columns);
    }

    /** Returns the row count of the batch at the buffer's position. */
    public static int readRowCount(ByteBuffer buffer) {
        return buffer.slice().order(ByteOrder.LITTLE_ENDIAN).getInt(Byte.BYTES + Integer.BYTES);
    }

    public static Batch decode(byte[] bytes) {
        return decode(ByteBuffer.wrap(bytes));
    }

    /** Reads one batch, which shares nothing with the buffer, and advances the buffer past it. */
    public static Batch decode(ByteBuffer buffer) {
        ByteBuffer input = buffer.slice().order(ByteOrder.LITTLE_ENDIAN);
        try {
            byte version = input.get();
            if (version != VERSION) {
                throw new SkyshardException(
                        ErrorCode.CORRUPT_DATA, "batch format version is " + version + ", expected " + VERSION);
            }
            input.limit(input.getInt());
            int rowCount = input.getInt();
            int columnCount = input.getInt();
            List<ColumnVector> columns = new ArrayList<>();
            for (int index = 0; index < columnCount; index++) {
                columns.add(readColumn(input, rowCount));
            }
            buffer.position(buffer.position() + input.limit());
            return new Batch(rowCount, columns);
        } catch (BufferUnderflowException | IllegalArgumentException failure) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "truncated or invalid batch in " + buffer.remaining() + " bytes", failure);
        }
    }

    private static long getEncodedBytes(ColumnVector column, int rowCount) {
        long bytes = 1 + Vectors.getByteSize(column, rowCount);
        if (column instanceof BytesColumn(int[] _, BytesDictionary dictionary)) {
            return bytes + Integer.BYTES - (hasByteCodes(dictionary.size()) ? 3L * rowCount : 0);
        }
        return bytes + (getNulls(column) == null ? 0 : (long) Long.BYTES * Bitmaps.getWordCount(rowCount));
    }

    /** Returns true if row i has entry i and there are no others, as for aggregate states, so that a copy removes nothing. */
    private static boolean hasEntryPerRow(BytesColumn column, int rowCount) {
        boolean matches =
                column.dictionary().size() == rowCount && column.dictionary().offsets()[0] == 0;
        for (int row = 0; matches && row < rowCount; row++) {
            matches = column.codes()[row] == row;
        }
        return matches;
    }

    private static boolean hasByteCodes(int entryCount) {
        return entryCount <= Byte.MAX_VALUE;
    }

    private static long @Nullable [] getNulls(ColumnVector vector) {
        return switch (vector) {
            case BooleanColumn column -> column.nulls();
            case IntColumn column -> column.nulls();
            case LongColumn column -> column.nulls();
            case DecimalColumn column -> column.nulls();
            case FloatColumn _, DoubleColumn _, BytesColumn _ -> null;
        };
    }

    private static void writeColumn(ByteBuffer output, ColumnVector vector, int rowCount) {
        long[] nulls = getNulls(vector);
        int tagPosition = output.position();
        output.put((byte) 0);
        if (nulls != null) {
            writeLongs(output, nulls, Bitmaps.getWordCount(rowCount));
        }
        int tag = switch (vector) {
            case BooleanColumn column -> {
                writeLongs(output, column.values(), Bitmaps.getWordCount(rowCount));
                yield BOOLEAN;
            }
            case IntColumn column -> {
                advance(output, rowCount, Integer.BYTES).asIntBuffer().put(column.values(), 0, rowCount);
                yield INT;
            }
            case LongColumn column -> {
                writeLongs(output, column.values(), rowCount);
                yield LONG;
            }
            case FloatColumn column -> {
                advance(output, rowCount, Float.BYTES).asFloatBuffer().put(column.values(), 0, rowCount);
                yield FLOAT;
            }
            case DoubleColumn column -> {
                advance(output, rowCount, Double.BYTES).asDoubleBuffer().put(column.values(), 0, rowCount);
                yield DOUBLE;
            }
            case DecimalColumn column -> {
                writeLongs(output, column.high(), rowCount);
                writeLongs(output, column.low(), rowCount);
                yield DECIMAL;
            }
            case BytesColumn column -> {
                writeStrings(output, column, rowCount);
                yield BYTES;
            }
        };
        output.put(tagPosition, (byte) (tag | (nulls == null ? 0 : HAS_NULLS)));
    }

    private static ColumnVector readColumn(ByteBuffer input, int rowCount) {
        int tag = input.get();
        long[] nulls = (tag & HAS_NULLS) == 0 ? null : readLongs(input, Bitmaps.getWordCount(rowCount));
        return switch (tag & ~HAS_NULLS) {
            case BOOLEAN -> new BooleanColumn(readLongs(input, Bitmaps.getWordCount(rowCount)), nulls);
            case INT -> new IntColumn(readInts(input, 0, rowCount), nulls);
            case LONG -> new LongColumn(readLongs(input, rowCount), nulls);
            case FLOAT -> {
                ByteBuffer bytes = advance(input, rowCount, Float.BYTES);
                float[] values = new float[rowCount];
                bytes.asFloatBuffer().get(values);
                yield new FloatColumn(values);
            }
            case DOUBLE -> {
                ByteBuffer bytes = advance(input, rowCount, Double.BYTES);
                double[] values = new double[rowCount];
                bytes.asDoubleBuffer().get(values);
                yield new DoubleColumn(values);
            }
            case DECIMAL -> new DecimalColumn(readLongs(input, rowCount), readLongs(input, rowCount), nulls);
            case BYTES -> readStrings(input, rowCount);
            default -> throw new IllegalArgumentException("unknown column tag " + tag);
        };
    }

    private static void writeStrings(ByteBuffer output, BytesColumn column, int rowCount) {
        BytesDictionary dictionary = column.dictionary();
        output.putInt(dictionary.size());
        advance(output, dictionary.size(), Integer.BYTES).asIntBuffer().put(dictionary.offsets(), 1, dictionary.size());
        output.put(dictionary.data(), 0, dictionary.offsets()[dictionary.size()]);
        int[] codes = column.codes();
        if (hasByteCodes(dictionary.size())) {
            ByteBuffer bytes = advance(output, rowCount, 1);
            for (int row = 0; row < rowCount; row++) {
                bytes.put(row, (byte) codes[row]);
            }
        } else {
            advance(output, rowCount, Integer.BYTES).asIntBuffer().put(codes, 0, rowCount);
        }
    }

    private static BytesColumn readStrings(ByteBuffer input, int rowCount) {
        int entryCount = input.getInt();
        int[] offsets = readInts(input, 1, entryCount);
        ByteBuffer entries = advance(input, offsets[entryCount], 1);
        byte[] data = new byte[offsets[entryCount]];
        entries.get(data);
        BytesDictionary dictionary = new BytesDictionary(data, offsets, entryCount);
        if (!hasByteCodes(entryCount)) {
            return new BytesColumn(readInts(input, 0, rowCount), dictionary);
        }
        ByteBuffer bytes = advance(input, rowCount, 1);
        int[] codes = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            codes[row] = bytes.get(row);
        }
        return new BytesColumn(codes, dictionary);
    }

    private static void writeLongs(ByteBuffer output, long[] values, int count) {
        advance(output, count, Long.BYTES).asLongBuffer().put(values, 0, count);
    }

    private static long[] readLongs(ByteBuffer input, int count) {
        ByteBuffer bytes = advance(input, count, Long.BYTES);
        long[] values = new long[count];
        bytes.asLongBuffer().get(values);
        return values;
    }

    private static int[] readInts(ByteBuffer input, int leadingZeroCount, int count) {
        ByteBuffer bytes = advance(input, count, Integer.BYTES);
        int[] values = new int[leadingZeroCount + count];
        bytes.asIntBuffer().get(values, leadingZeroCount, count);
        return values;
    }

    /** Returns the next {@code count} elements as a slice, before anything is allocated for them. */
    private static ByteBuffer advance(ByteBuffer buffer, int count, int elementBytes) {
        if (count < 0 || (long) count * elementBytes > buffer.remaining()) {
            throw new BufferUnderflowException();
        }
        ByteBuffer slice = buffer.slice(buffer.position(), count * elementBytes).order(ByteOrder.LITTLE_ENDIAN);
        buffer.position(buffer.position() + count * elementBytes);
        return slice;
    }
}
