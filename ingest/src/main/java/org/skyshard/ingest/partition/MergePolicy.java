package org.skyshard.ingest.partition;

import com.google.common.math.IntMath;
import java.util.List;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.release.IdKeys;

/**
 * Chooses which files of a chunk's table or an index shard an append merges with its new rows. It approximates the binomial
 * schedule, which writes the fewest rows for a bounded file count, from the files' sizes alone (journal/appends.md).
 */
public final class MergePolicy {
    public static final int MAXIMUM_FILE_COUNT = 4;

    /** An older file's size is multiplied by 2 to a power in this range, so that equal chunks do not all merge in the same append. */
    private static final double MINIMUM_STAGGER_EXPONENT = -1;

    private static final double STAGGER_EXPONENT_RANGE = 3;

    private MergePolicy() {}

    /** Returns how many of the oldest files stay. {@code staggerKey} is the same in every append to this chunk or shard. */
    public static int countKeptFiles(List<FileEntry> files, long newRowCount, long staggerKey) {
        if (newRowCount == 0) {
            return files.size();
        }
        if (files.size() < MAXIMUM_FILE_COUNT) {
            return files.size() == 1 && files.getFirst().getRowCount() == 0 ? 0 : files.size();
        }
        double stagger = StrictMath.pow(
                2, MINIMUM_STAGGER_EXPONENT + STAGGER_EXPONENT_RANGE * (IdKeys.getKey(~staggerKey) >>> 11) * 0x1p-53);
        int keptCount = MAXIMUM_FILE_COUNT - 1;
        double mergedRowCount = (double) (newRowCount + files.getLast().getRowCount());
        for (; keptCount > 0; keptCount--) {
            int olderRowCount = files.get(keptCount - 1).getRowCount();
            int fileCount = MAXIMUM_FILE_COUNT - keptCount;
            if (estimateWriteCount(mergedRowCount / newRowCount, fileCount)
                    < estimateWriteCount(stagger * olderRowCount / newRowCount, fileCount + 1)) {
                break;
            }
            mergedRowCount += olderRowCount;
        }
        return keptCount;
    }

    /** Approximates the m for which the binomial coefficient (m + fileCount, fileCount) is {@code appendCount}. */
    private static double estimateWriteCount(double appendCount, int fileCount) {
        return StrictMath.pow(IntMath.factorial(fileCount) * appendCount, 1.0 / fileCount) - (fileCount + 1) / 2.0;
    }
}
