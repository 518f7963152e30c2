package org.skyshard.storage.parquet.encoding;

import static org.skyshard.storage.parquet.encoding.DecodeKernels.BYTES;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import org.jspecify.annotations.Nullable;

/**
 * Codes the byte of frequency rank r as r zeros and a one, which suits exponents. An unused byte takes the code of only zeros,
 * so every set bit ends a value.
 */
final class UnaryCode {
    /** Takes the position of a {@link ByteAlphabet}'s bit width. */
    static final int MARKER = 0;

    /** The length of Zstandard's longest code. */
    private static final int MAXIMUM_VALUE_COUNT = 11;

    /** The marker, and the bytes in the order of their ranks. */
    static final int STORED_BYTES = 1 + MAXIMUM_VALUE_COUNT;

    /** For each byte of a stream, the number of zeros before each of its set bits, in one byte each. */
    private static final long[] ZERO_COUNTS = createZeroCounts();

    private UnaryCode() {}

    /** Returns null if there are too many distinct bytes, or no unused one below the rarest. */
    static @Nullable HuffmanCode findCode(int[] distinctValues, int[] frequencies) {
        if (distinctValues.length < 3 || distinctValues.length > MAXIMUM_VALUE_COUNT) {
            return null;
        }
        int[] keys = new int[distinctValues.length];
        Arrays.setAll(keys, index -> -frequencies[distinctValues[index]] << Byte.SIZE | distinctValues[index]);
        Arrays.sort(keys);
        int unusedValue = 0;
        while (frequencies[unusedValue] > 0) {
            unusedValue++;
        }
        // Zstandard assigns the codes of one length in the order of their bytes.
        if (unusedValue > (keys[keys.length - 1] & 0xFF)) {
            return null;
        }
        HuffmanCode code = new HuffmanCode(HuffmanWeights.MANY_LENGTHS);
        code.addValue(unusedValue, 0, keys.length);
        code.description.writeByte(MARKER);
        for (int rank = 0; rank < keys.length; rank++) {
            code.addValue(keys[rank] & 0xFF, 1, rank + 1);
            code.description.writeByte(keys[rank]);
        }
        code.description.writeBytes(new byte[MAXIMUM_VALUE_COUNT - keys.length]);
        return code;
    }

    /** Decodes the stream in {@code bytes[start, end)}. It may overwrite 8 bytes after the ranks. */
    static void decodeRanks(byte[] bytes, int start, int end, int targetOffset) {
        // The stream's first set bit gives one rank too many.
        byte previous = bytes[targetOffset - 1];
        int carriedZeroCount = 0;
        for (int position = end - 1, offset = targetOffset - 1; position >= start; position--) {
            int bits = bytes[position] & 0xFF;
            LittleEndian.putLong(bytes, offset, ZERO_COUNTS[bits] + carriedZeroCount);
            offset += Integer.bitCount(bits);
            carriedZeroCount = bits == 0 ? carriedZeroCount + Byte.SIZE : Integer.numberOfTrailingZeros(bits);
        }
        bytes[targetOffset - 1] = previous;
    }

    /** Replaces ranks by their bytes. It may overwrite one vector after them. */
    static void convertRanks(byte[] bytes, int codeOffset, int offset, int count) {
        ByteVector values = ByteVector.fromArray(BYTES, bytes, codeOffset + 1);
        for (int index = 0; index < count; index += BYTES.length()) {
            ByteVector.fromArray(BYTES, bytes, offset + index)
                    .selectFrom(values)
                    .intoArray(bytes, offset + index);
        }
    }

    private static long[] createZeroCounts() {
        long[] counts = new long[256];
        for (int bits = 0; bits < counts.length; bits++) {
            for (int bit = Byte.SIZE - 1, shift = 0; bit >= 0; bit--) {
                if ((bits >>> bit & 1) == 0) {
                    counts[bits] += 1L << shift;
                } else {
                    shift += Byte.SIZE;
                }
            }
        }
        return counts;
    }
}
