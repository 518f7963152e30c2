package org.skyshard.common.chunk;

import java.util.Arrays;
import org.skyshard.common.vector.ColumnVector;

/**
 * {@link DictionaryCodes} that mostly ascend, as the visits of a light curve do. Each set bit of the first {@code maskCount} masks, in order, is
 * one row: bit b of mask i has the code {@code 64 * wordIndexes[i] + b}. No mask is zero. A lookup thus compresses its table, 64 entries at a time.
 */
@SuppressWarnings("ArrayRecordComponent")
public record CodeMasks(long[] masks, int[] wordIndexes, int maskCount, ColumnVector entries, int entryCount) {
    /** Reuses its arrays, so a result is valid until the next {@link #addMask}. */
    public static final class Builder {
        private long[] masks = new long[0];
        private int[] wordIndexes = new int[0];
        private int maskCount;

        public void clearMasks() {
            maskCount = 0;
        }

        public void addMask(int wordIndex, long mask) {
            if (maskCount == masks.length) {
                masks = Arrays.copyOf(masks, 2 * maskCount + Long.SIZE);
                wordIndexes = Arrays.copyOf(wordIndexes, masks.length);
            }
            masks[maskCount] = mask;
            wordIndexes[maskCount++] = wordIndex;
        }

        public CodeMasks buildMasks(ColumnVector entries, int entryCount) {
            return new CodeMasks(masks, wordIndexes, maskCount, entries, entryCount);
        }
    }
}
