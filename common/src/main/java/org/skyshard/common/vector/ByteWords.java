package org.skyshard.common.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and copies byte strings eight bytes at a time. */
public final class ByteWords {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Up to this length, calling the general copy routine costs more than the copy. */
    private static final int MAXIMUM_WORD_COPY_BYTES = 64;

    private ByteWords() {}

    /** Returns the first eight bytes of {@code data[start, end)} in little-endian order, with zeros for those that it lacks. */
    public static long readWord(byte[] data, int start, int end) {
        if (start <= data.length - Long.BYTES) {
            // Two shifts, because one by 64 bits would shift nothing.
            int halfShift = Math.max(0, Math.min(end - start, Long.BYTES)) * (Byte.SIZE / 2);
            return (long) LONGS.get(data, start) & ~(-1L << halfShift << halfShift);
        }
        return readLastWord(data, start, end);
    }

    /** As {@link System#arraycopy} between different arrays, but it may also overwrite the seven bytes after the target range. */
    public static void copyBytes(byte[] source, int start, byte[] target, int targetStart, int length) {
        if (length > MAXIMUM_WORD_COPY_BYTES
                || start + length > source.length - Long.BYTES
                || targetStart + length > target.length - Long.BYTES) {
            System.arraycopy(source, start, target, targetStart, length);
            return;
        }
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            LONGS.set(target, targetStart + offset, (long) LONGS.get(source, start + offset));
        }
    }

    private static long readLastWord(byte[] data, int start, int end) {
        long word = 0;
        for (int index = end - 1; index >= start; index--) {
            word = word << Byte.SIZE | data[index] & 0xFF;
        }
        return word;
    }
}
