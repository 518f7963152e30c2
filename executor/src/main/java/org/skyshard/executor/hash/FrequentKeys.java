package org.skyshard.executor.hash;

import java.util.List;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * Finds the keys that have more than about one row in 4,000, from a sample. Each slot holds the majority candidate among
 * the key hashes that map to it. For one thread.
 */
public final class FrequentKeys {
    private static final int SLOT_COUNT = 4096;
    private static final int SAMPLE_INTERVAL = 61;
    private static final int FREQUENT_COUNT = 8;
    private static final int MAXIMUM_COUNT = 32;

    private final long[] slotHashes = new long[SLOT_COUNT];
    private final byte[] slotCounts = new byte[SLOT_COUNT];
    private int frequentKeyCount;

    /** Returns the selected rows that have a frequent key. */
    public Selection findFrequentRows(List<ColumnVector> keys, Selection selection, int rowCount) {
        int[] rows = selection.getRows();
        try (ArrayLease lease = new ArrayLease()) {
            int[] listedRows = lease.takeInts(selection.getCount());
            long[] hashes = lease.takeLongs(selection.getCount());
            int sampleCount = Math.ceilDiv(selection.getCount(), SAMPLE_INTERVAL);
            for (int i = 0; i < sampleCount; i++) {
                listedRows[i] = rows[i * SAMPLE_INTERVAL];
            }
            KeyHashes.hashRows(keys, listedRows, sampleCount, hashes);
            for (int i = 0; i < sampleCount; i++) {
                countHash(hashes[i]);
            }
            int count = 0;
            if (frequentKeyCount > 0) {
                KeyHashes.hashRows(keys, rows, selection.getCount(), hashes);
                for (int i = 0; i < selection.getCount(); i++) {
                    int slot = getSlot(hashes[i]);
                    if (slotHashes[slot] == hashes[i] && slotCounts[slot] >= FREQUENT_COUNT) {
                        listedRows[count++] = rows[i];
                    }
                }
            }
            return new RowSelection().setRows(listedRows, count, rowCount);
        }
    }

    private void countHash(long hash) {
        int slot = getSlot(hash);
        if (slotCounts[slot] == 0) {
            slotHashes[slot] = hash;
        }
        if (slotHashes[slot] != hash) {
            frequentKeyCount -= slotCounts[slot]-- == FREQUENT_COUNT ? 1 : 0;
        } else if (slotCounts[slot] < MAXIMUM_COUNT) {
            frequentKeyCount += ++slotCounts[slot] == FREQUENT_COUNT ? 1 : 0;
        }
    }

    private static int getSlot(long hash) {
        return (int) hash & SLOT_COUNT - 1;
    }
}
