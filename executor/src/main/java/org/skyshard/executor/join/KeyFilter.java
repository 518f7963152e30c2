package org.skyshard.executor.join;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.hash.KeyHashes;
import org.skyshard.executor.spill.SpillFile;

/**
 * One bit for the key of each left row in a partition of a spilled join. Each thread and each partial result of a scan joins its own
 * left rows with all right rows, and with this filter hashes only those that may match.
 */
final class KeyFilter {
    private static final int BIT_COUNT = 1 << 20;

    private final List<Integer> rightKeys;
    private final BitSet bits = new BitSet(BIT_COUNT);

    private KeyFilter(List<Integer> rightKeys) {
        this.rightKeys = rightKeys;
    }

    /** Returns null if the join needs all right rows, or has no fewer left rows. */
    static @Nullable KeyFilter createFilter(JoinDefinition definition, SpillFile leftFile, long rightRowCount) {
        if (definition.getLeftKeys().isEmpty()
                || definition.keepsUnmatchedRightRows()
                || leftFile.getRowCount() >= rightRowCount) {
            return null;
        }
        KeyFilter filter = new KeyFilter(definition.getRightKeys());
        try (BatchSource source = leftFile.openReader()) {
            for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
                Arrays.stream(computeBitIndexes(batch, definition.getLeftKeys()))
                        .forEach(filter.bits::set);
            }
        }
        return filter;
    }

    /** Appends the rows of {@code rightRows} whose key a left row may have. */
    void appendCandidates(Batch rightRows, BatchBuilder output) {
        int[] bitIndexes = computeBitIndexes(rightRows, rightKeys);
        int[] rows = IntStream.range(0, bitIndexes.length)
                .filter(row -> bits.get(bitIndexes[row]))
                .toArray();
        output.appendRows(rightRows, rows, 0, rows.length);
    }

    private static int[] computeBitIndexes(Batch batch, List<Integer> keys) {
        long[] hashes = new long[batch.rowCount()];
        KeyHashes.hashRows(
                keys.stream().map(batch::getColumn).toList(),
                Indexes.createSequence(0, hashes.length),
                hashes.length,
                hashes);
        int[] bitIndexes = new int[hashes.length];
        Arrays.setAll(bitIndexes, row -> (int) HashCommon.mix(hashes[row]) & (BIT_COUNT - 1));
        return bitIndexes;
    }
}
