package org.skyshard.executor.kernel.text;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.skyshard.common.Preemption;
import org.skyshard.common.vector.ByteWords;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;

/** A reusable view of one VARCHAR value: the UTF-8 bytes {@code data[start, end)}. */
final class Utf8Text {
    static final long HIGH_BITS = 0x8080808080808080L;
    /** A batch of shorter texts needs no cancellation check. */
    private static final int MINIMUM_COUNTED_BYTES = 64;

    byte[] data = {};
    int start;
    int end;

    /** Returns false if the row is NULL. */
    boolean readRow(ColumnVector vector, int row) {
        BytesColumn column = (BytesColumn) vector;
        int code = column.codes()[row];
        if (code == BytesColumn.NULL_CODE) {
            return false;
        }
        data = column.dictionary().data();
        start = column.dictionary().offsets()[code];
        end = column.dictionary().offsets()[code + 1];
        countBytes(end - start);
        return true;
    }

    boolean isAscii() {
        long bits = 0;
        for (int offset = start; offset < end; offset += Long.BYTES) {
            bits |= ByteWords.readWord(data, offset, end);
        }
        return (bits & HIGH_BITS) == 0;
    }

    /** Returns the number of code points before {@code endOffset}. */
    int countCodePoints(int endOffset) {
        int count = endOffset - start;
        for (int offset = start; offset < endOffset; offset += Long.BYTES) {
            long word = ByteWords.readWord(data, offset, endOffset);
            // A continuation byte starts with the bits 10.
            count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
        }
        return count;
    }

    /** Returns the offset {@code count} code points after {@code firstOffset}, or the end. */
    int skipCodePoints(int firstOffset, long count) {
        int offset = firstOffset;
        for (long index = 0; index < count && offset < end; index++) {
            do {
                offset++;
            } while (offset < end && isContinuation(data[offset]));
        }
        return offset;
    }

    /** Returns the offset of the last code point. The text is not empty. */
    int findLastCodePoint() {
        int offset = end - 1;
        while (offset > start && isContinuation(data[offset])) {
            offset--;
        }
        return offset;
    }

    /** Returns the first offset of {@code bytes[first, last)} from {@code firstOffset} on, or -1. */
    int findBytes(int firstOffset, byte[] bytes, int first, int last) {
        int length = last - first;
        for (int offset = firstOffset; offset <= end - length; offset++) {
            if (length == 0 || data[offset] == bytes[first]) {
                countBytes(length);
                if (Arrays.equals(data, offset, offset + length, bytes, first, last)) {
                    countBytes(offset - firstOffset);
                    return offset;
                }
            }
        }
        countBytes(end - firstOffset);
        return -1;
    }

    /** See {@link Preemption#countSteps}. */
    static void countBytes(int byteCount) {
        if (byteCount >= MINIMUM_COUNTED_BYTES) {
            Preemption.countSteps(byteCount);
        }
    }

    @Override
    public String toString() {
        return new String(data, start, end - start, StandardCharsets.UTF_8);
    }

    private static boolean isContinuation(byte value) {
        return value < (byte) 0xC0;
    }
}
