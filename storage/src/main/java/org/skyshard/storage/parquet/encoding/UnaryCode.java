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

    /** For each byte of a stream, the positions of its set bits from the most significant on, in one byte each. */
    private static final long[] BIT_POSITIONS = createBitPositions();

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

    /**
     * Stores the position of each set bit of the stream in {@code bytes[start, end)}, modulo 16, which exceeds the length of
     * every code. The first set bit precedes the values. It may overwrite 8 further bytes.
     */
    static void listSetBits(byte[] bytes, int start, int end, int targetOffset) {
        int offset = targetOffset;
        for (int position = end - 2; position >= start; position -= 2) {
            int firstBits = bytes[position + 1] & 0xFF;
            int secondBits = bytes[position] & 0xFF;
            LittleEndian.putLong(bytes, offset, BIT_POSITIONS[firstBits]);
            offset += Integer.bitCount(firstBits);
            LittleEndian.putLong(bytes, offset, BIT_POSITIONS[secondBits] | 0x0808_0808_0808_0808L);
            offset += Integer.bitCount(secondBits);
        }
        if (((end - start) & 1) != 0) {
            LittleEndian.putLong(bytes, offset, BIT_POSITIONS[bytes[start] & 0xFF]);
        }
    }

    /** Replaces the output of {@link #listSetBits} by its {@code count} values. It may overwrite one vector after them. */
    static void convertPositions(byte[] bytes, int codeOffset, int offset, int count) {
        // The byte of rank r follows the marker at index r + 1, which is also the length of its code.
        ByteVector values = ByteVector.fromArray(BYTES, bytes, codeOffset);
        for (int index = 0; index < count; index += BYTES.length()) {
            ByteVector.fromArray(BYTES, bytes, offset + index + 1)
                    .sub(ByteVector.fromArray(BYTES, bytes, offset + index))
                    .and((byte) 15)
                    .selectFrom(values)
                    .intoArray(bytes, offset + index);
        }
    }

    private static long[] createBitPositions() {
        long[] positions = new long[256];
        for (int bits = 0; bits < positions.length; bits++) {
            for (int position = 0, shift = 0; position < Byte.SIZE; position++) {
                if ((bits << position & 0x80) != 0) {
                    positions[bits] |= (long) position << shift;
                    shift += Byte.SIZE;
                }
            }
        }
        return positions;
    }
}
