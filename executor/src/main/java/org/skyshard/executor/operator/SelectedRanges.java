package org.skyshard.executor.operator;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;

/** The maximal ranges of consecutive selected rows. Range i is {@code [bounds[2 * i], bounds[2 * i + 1])}. */
@SuppressWarnings("ArrayRecordComponent")
public record SelectedRanges(int[] bounds) {
    /** From this mean length on, copying each range is faster than compressing vectors. */
    private static final int MINIMUM_MEAN_LENGTH = 40;

    /** Returns null if the ranges are short. {@code bitmap} has {@code selectedCount} set bits, none beyond {@code rowCount}. */
    static @Nullable SelectedRanges findRanges(long[] bitmap, int rowCount, int selectedCount) {
        int wordCount = Bitmaps.getWordCount(rowCount);
        int maximumRangeCount = selectedCount / MINIMUM_MEAN_LENGTH;
        int rangeCount = 0;
        long previousBit = 0;
        for (int word = 0; word < wordCount; word++) {
            long bits = bitmap[word];
            rangeCount += Long.bitCount(bits & ~(bits << 1 | previousBit));
            if (rangeCount > maximumRangeCount) {
                return null;
            }
            previousBit = bits >>> 63;
        }
        int[] bounds = new int[2 * rangeCount];
        int boundCount = 0;
        previousBit = 0;
        for (int word = 0; word < wordCount; word++) {
            long bits = bitmap[word];
            for (long changes = bits ^ (bits << 1 | previousBit); changes != 0; changes &= changes - 1) {
                bounds[boundCount++] = (word << 6) + Long.numberOfTrailingZeros(changes);
            }
            previousBit = bits >>> 63;
        }
        if (boundCount < bounds.length) {
            bounds[boundCount] = rowCount;
        }
        return new SelectedRanges(bounds);
    }

    /** Copies the ranges of one array to another, from {@code offset} on. The target may be the source. */
    <T> void copyValues(T source, T target, int offset) {
        for (int index = 0, position = offset; index < bounds.length; index += 2) {
            int length = bounds[index + 1] - bounds[index];
            System.arraycopy(source, bounds[index], target, position, length);
            position += length;
        }
    }
}
