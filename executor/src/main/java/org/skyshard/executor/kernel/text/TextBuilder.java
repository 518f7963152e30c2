package org.skyshard.executor.kernel.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ByteWords;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.executor.kernel.VectorBuffer;

/** Builds the VARCHAR result of a kernel row by row, within the limit on one query's computed text in a batch. */
public final class TextBuilder {
    /** Vectors are in no memory budget, so all threads together get a sixteenth of the heap. */
    private static final int MAXIMUM_BATCH_BYTES = Math.clamp(
            Runtime.getRuntime().maxMemory() / 16 / Runtime.getRuntime().availableProcessors(), 16 << 20, 256 << 20);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long LOW_BITS = 0x0101010101010101L;

    private final VectorBuffer output;
    private final int[] codes;
    private final int[] offsets;
    private byte[] data = {};
    private int byteCount;
    private int entryCount;
    private int rowCount;

    public TextBuilder(int rowCapacity, VectorBuffer output) {
        this.output = output;
        codes = output.getInts(rowCapacity);
        offsets = new int[rowCapacity + 1];
    }

    void appendBytes(byte[] source, int start, int end) {
        int length = end - start;
        if (length <= Long.BYTES && start <= source.length - Long.BYTES) {
            appendWord((long) LONGS.get(source, start), length);
            return;
        }
        if (length > data.length - byteCount) {
            growData((long) byteCount + length);
        }
        ByteWords.copyBytes(source, start, data, byteCount, length);
        byteCount += length;
    }

    /** Appends the {@code length} least significant bytes of the word, from the lowest on. */
    public void appendWord(long word, int length) {
        if (Long.BYTES > data.length - byteCount) {
            growData((long) byteCount + Long.BYTES);
        }
        LONGS.set(data, byteCount, word);
        byteCount += length;
    }

    /** Changes the case of the 26 ASCII letters from {@code firstLetter} on, in all rows so far. */
    void invertLetterCase(int firstLetter) {
        if (byteCount > data.length - Long.BYTES) {
            data = Arrays.copyOf(data, byteCount + Long.BYTES);
        }
        for (int offset = 0; offset < byteCount; offset += Long.BYTES) {
            long word = (long) LONGS.get(data, offset);
            // Each addition sets the high bit of the bytes from one limit on.
            long lowBits = word & ~Utf8Text.HIGH_BITS;
            long letters =
                    (lowBits + (0x80 - firstLetter) * LOW_BITS) & ~(lowBits + (0x80 - 26 - firstLetter) * LOW_BITS);
            LONGS.set(data, offset, word ^ (letters & ~word & Utf8Text.HIGH_BITS) >>> 2);
        }
    }

    public void appendString(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        appendBytes(bytes, 0, bytes.length);
    }

    /** Makes the bytes since the previous row the next row's value. */
    public void finishRow() {
        codes[rowCount++] = entryCount++;
        offsets[entryCount] = byteCount;
    }

    public void repeatLastValue() {
        codes[rowCount++] = entryCount - 1;
    }

    public void appendNullRow() {
        codes[rowCount++] = BytesColumn.NULL_CODE;
    }

    public BytesColumn buildColumn() {
        output.getPool().getFreeArrays().textBytes += byteCount;
        return new BytesColumn(codes, new BytesDictionary(data, offsets, entryCount));
    }

    private void growData(long requiredBytes) {
        long availableBytes = MAXIMUM_BATCH_BYTES - output.getPool().getFreeArrays().textBytes;
        if (requiredBytes > availableBytes) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the strings that the query computes for a batch of " + (offsets.length - 1)
                            + " rows exceed the limit of " + MAXIMUM_BATCH_BYTES + " bytes");
        }
        long expectedBytes = Math.min(requiredBytes / (rowCount + 1) + 2, 32) * offsets.length;
        data = Arrays.copyOf(data, (int) Math.min(availableBytes, Math.max(expectedBytes, requiredBytes * 3 / 2)));
    }
}
