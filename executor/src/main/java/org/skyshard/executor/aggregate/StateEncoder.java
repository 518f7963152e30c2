package org.skyshard.executor.aggregate;

import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;

/**
 * Converts the arguments of one accumulator to a fixed number of 64-bit words for each row, which a group combines by
 * addition or by maximum. Word w of a block's position i is at {@code offset + w * WORD_STRIDE + i}. For one thread.
 */
interface StateEncoder {
    /** The positions whose words fit the first-level cache. */
    int BLOCK_LENGTH = 256;

    /** Not a power of two, which would map all words of a position to one cache set. */
    int WORD_STRIDE = BLOCK_LENGTH + 24;

    /** The words of fewer rows than this can be added without overflow. */
    int MAXIMUM_ROW_COUNT = 2048 + BLOCK_LENGTH;

    int getWordCount();

    default boolean combinesByMaximum() {
        return false;
    }

    /**
     * Returns false if the batch cannot be encoded. This call and {@link #encodeBlock} clear the positions in {@code
     * valid} that the words do not include.
     */
    boolean beginBatch(List<ColumnVector> arguments, InputRows rows, long[] valid, ArrayLease lease);

    /** Writes neutral words at the positions that are in {@code selected} and not valid. The others may be arbitrary. */
    void encodeBlock(int start, int length, long[] selected, long[] words, int offset);

    /** Adds the combined words of {@code rowCount} rows, from {@code state[offset]} on, to the accumulator's group. */
    void addState(Accumulator accumulator, int group, int rowCount, long[] state, int offset);
}
