package org.skyshard.storage.parquet.encoding;

import org.jspecify.annotations.Nullable;

/**
 * {@code 2^bitWidth} byte values in three ascending runs, such as the leading bytes of zero, of positive and of negative
 * numbers. A code's byte is {@code base + code}, plus each gap whose split the code has reached.
 */
record ByteAlphabet(int bitWidth, int base, int firstSplit, int firstGap, int secondSplit, int secondGap) {
    static final int MAXIMUM_BIT_WIDTH = 6;
    static final int STORED_BYTES = 6;
    private static final int BYTE_VALUE_COUNT = 256;

    /** Returns the smallest alphabet with these two or more byte values, or null if its codes would be too wide. */
    static @Nullable ByteAlphabet findAlphabet(int[] ascendingValues) {
        int largest = findLargestGap(ascendingValues, 0);
        int second = findLargestGap(ascendingValues, largest);
        int first = Math.min(largest, second);
        int last = Math.max(largest, second);
        int firstGap = getGap(ascendingValues, first);
        int lastGap = getGap(ascendingValues, last);
        int maximum = ascendingValues[ascendingValues.length - 1];
        int span = maximum - ascendingValues[0] + 1;
        // A Huffman table's description needs two weights before its last symbol.
        int bitWidth = Math.max(
                maximum < 2 ? 2 : 1, Integer.SIZE - Integer.numberOfLeadingZeros(span - firstGap - lastGap - 1));
        if (bitWidth > MAXIMUM_BIT_WIDTH) {
            return null;
        }
        int size = 1 << bitWidth;
        if (size >= span) {
            return new ByteAlphabet(bitWidth, Math.min(ascendingValues[0], BYTE_VALUE_COUNT - size), 0, 0, 0, 0);
        }
        // Spare codes go to the values at the start of the gaps.
        firstGap = Math.min(firstGap, span - size);
        lastGap = span - size - firstGap;
        int base = ascendingValues[0];
        int firstSplit = ascendingValues[first] - base - firstGap;
        return new ByteAlphabet(
                bitWidth, base, firstSplit, firstGap, ascendingValues[last] - base - firstGap - lastGap, lastGap);
    }

    static ByteAlphabet parse(byte[] bytes, int position) {
        return new ByteAlphabet(
                bytes[position],
                bytes[position + 1] & 0xFF,
                bytes[position + 2],
                bytes[position + 3] & 0xFF,
                bytes[position + 4],
                bytes[position + 5] & 0xFF);
    }

    HuffmanCode createCode() {
        HuffmanCode huffmanCode = new HuffmanCode(HuffmanWeights.ONE_LENGTH);
        for (int field : new int[] {bitWidth, base, firstSplit, firstGap, secondSplit, secondGap}) {
            huffmanCode.description.writeByte(field);
        }
        for (int code = 0; code < 1 << bitWidth; code++) {
            huffmanCode.addValue(getValue(code), code, bitWidth);
        }
        return huffmanCode;
    }

    int getValue(int code) {
        return base + code + (code >= firstSplit ? firstGap : 0) + (code >= secondSplit ? secondGap : 0);
    }

    /** Returns the index of the value after the largest gap but {@code excluded}; 0 if there is none. */
    private static int findLargestGap(int[] values, int excluded) {
        int largest = 0;
        for (int index = 1; index < values.length; index++) {
            if (index != excluded && getGap(values, index) > getGap(values, largest)) {
                largest = index;
            }
        }
        return largest;
    }

    private static int getGap(int[] values, int index) {
        return index == 0 ? 0 : values[index] - values[index - 1] - 1;
    }
}
