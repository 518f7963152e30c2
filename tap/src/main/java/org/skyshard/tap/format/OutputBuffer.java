package org.skyshard.tap.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growable byte array for one thread, which encoders fill directly. */
final class OutputBuffer extends OutputStream {
    private static final int INITIAL_CAPACITY = 2048;
    private static final int MIN_DRAINED_BYTES = 256 << 10;

    private final StringBuilder digits = new StringBuilder(32);
    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int size;
    private long drainedBytes;
    private @Nullable Runnable drainAction;

    /** While it is set, an append calls {@code drainAction} instead of growing a buffer that has {@link #MIN_DRAINED_BYTES}. */
    void setDrainAction(@Nullable Runnable drainAction) {
        this.drainAction = drainAction;
    }

    /** Returns the size, including the bytes that {@link #drainBytes} has removed. */
    long getAppendedBytes() {
        return drainedBytes + size;
    }

    int getSize() {
        return size;
    }

    /** Returns the backing array, which the next append may replace. */
    byte[] getArray() {
        return bytes;
    }

    /** Appends {@code length} bytes of arbitrary content, and returns the offset of the first. */
    int extendBy(int length) {
        reserveBytes(length);
        size += length;
        return size - length;
    }

    /** Removes the first {@code length} bytes. */
    void discardPrefix(int length) {
        size -= length;
        System.arraycopy(bytes, length, bytes, 0, size);
    }

    /** Appends the contents of {@code source} and empties it. If this buffer is empty, the two exchange their arrays. */
    void moveFrom(OutputBuffer source) {
        if (size == 0) {
            byte[] emptyBytes = bytes;
            bytes = source.bytes;
            size = source.size;
            source.bytes = emptyBytes;
        } else {
            write(source.bytes, 0, source.size);
        }
        source.clear();
    }

    /** Empties the buffer and returns its contents, which the next append overwrites. */
    ByteBuffer drainBytes() {
        ByteBuffer contents = ByteBuffer.wrap(bytes, 0, size);
        drainedBytes += size;
        size = 0;
        return contents;
    }

    /** Releases the unused capacity. */
    void trimCapacity() {
        bytes = Arrays.copyOf(bytes, Math.max(size, INITIAL_CAPACITY));
    }

    void clear() {
        size = 0;
    }

    @Override
    public void write(int value) {
        reserveBytes(1);
        bytes[size++] = (byte) value;
    }

    @Override
    public void write(byte[] source) {
        write(source, 0, source.length);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        int start = extendBy(length);
        System.arraycopy(source, offset, bytes, start, length);
    }

    void appendText(CharSequence text) {
        write(text.toString().getBytes(UTF_8));
    }

    void appendLong(long value) {
        reserveBytes(20);
        size = NumberOutput.outputLong(value, bytes, size);
    }

    /** Appends the shortest decimal that reads back as the same double. */
    void appendDouble(double value) {
        digits.append(value);
        moveDigits();
    }

    /** Appends the shortest decimal that reads back as the same float. */
    void appendFloat(float value) {
        digits.append(value);
        moveDigits();
    }

    private void moveDigits() {
        int length = digits.length();
        int start = extendBy(length);
        for (int index = 0; index < length; index++) {
            bytes[start + index] = (byte) digits.charAt(index);
        }
        digits.setLength(0);
    }

    private void reserveBytes(int length) {
        if (length > bytes.length - size && drainAction != null && size >= MIN_DRAINED_BYTES) {
            drainAction.run();
        }
        if (length > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length), bytes.length + (bytes.length >> 1)));
        }
    }
}
