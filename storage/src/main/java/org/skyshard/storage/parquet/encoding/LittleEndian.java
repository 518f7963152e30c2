package org.skyshard.storage.parquet.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned access to byte arrays. */
public final class LittleEndian {
    /** Spare bytes at the end of every buffer, so that a word or vector access may pass the last value. */
    public static final int PADDING = 128;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    /** Returns {@code buffer} if it holds {@code length} bytes and the padding, otherwise a new, empty array. */
    public static byte[] ensureCapacity(byte[] buffer, int length) {
        return buffer.length - PADDING >= length ? buffer : new byte[length + (length >> 4) + PADDING];
    }
}
