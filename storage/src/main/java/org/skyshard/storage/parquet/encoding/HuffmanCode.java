package org.skyshard.storage.parquet.encoding;

import java.util.Arrays;

/** The encoder's form of a {@link ByteAlphabet} or a {@link UnaryCode}. */
final class HuffmanCode {
    /** The form in the page header: a multiple of {@link ByteAlphabet#STORED_BYTES}. */
    final ByteSink description = new ByteSink();

    private final HuffmanWeights weightTable;
    private final byte[] codes = new byte[256];
    private final byte[] lengths = new byte[256];
    private int maximumLength;

    HuffmanCode(HuffmanWeights weightTable) {
        this.weightTable = weightTable;
    }

    /** {@code code} is the one that Zstandard derives from the lengths. */
    void addValue(int value, int code, int length) {
        codes[value] = (byte) code;
        lengths[value] = (byte) length;
        maximumLength = Math.max(maximumLength, length);
    }

    int countBits(int[] distinctValues, int[] frequencies) {
        return Arrays.stream(distinctValues)
                .map(value -> lengths[value] * frequencies[value])
                .sum();
    }

    void writeWeights(ByteSink output) {
        int[] weights = new int[lengths.length];
        Arrays.setAll(weights, value -> lengths[value] == 0 ? 0 : maximumLength + 1 - lengths[value]);
        weightTable.writeWeights(weights, output);
    }

    /** A stream is read from its end, so its first value has the highest bits, below one set bit. */
    void encodeStream(byte[] values, int from, int to, ByteSink output) {
        int position = output.allocate((to - from) * maximumLength / Byte.SIZE + 1);
        byte[] bytes = output.getArray();
        int pendingBits = 0;
        int pendingBitCount = 0;
        for (int index = to - 1; index >= from; index--) {
            int value = values[index] & 0xFF;
            pendingBits |= codes[value] << pendingBitCount;
            pendingBitCount += lengths[value];
            LittleEndian.putInt(bytes, position, pendingBits);
            position += pendingBitCount >>> 3;
            pendingBits >>>= pendingBitCount & ~7;
            pendingBitCount &= 7;
        }
        bytes[position] = (byte) (pendingBits | 1 << pendingBitCount);
        output.truncate(position + 1);
    }
}
