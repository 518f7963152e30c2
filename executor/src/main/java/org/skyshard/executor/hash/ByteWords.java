package org.skyshard.executor.hash;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads byte strings eight bytes at a time. */
public final class ByteWords {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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

    private static long readLastWord(byte[] data, int start, int end) {
        long word = 0;
        for (int index = end - 1; index >= start; index--) {
            word = word << Byte.SIZE | data[index] & 0xFF;
        }
        return word;
    }
}
