package org.skyshard.storage.merge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.skyshard.storage.parquet.directory.PageDirectory;

/**
 * Where the rows of one file lie among those of the older files of its table. A <em>position</em> is a row index in the merge of
 * this file and the older ones. A <em>run</em> is a sequence of the file's rows with consecutive positions. Thread-safe.
 */
public final class FileRuns {
    /** Collects the positions of a new file's rows. Not thread-safe. */
    public static final class Builder {
        private final IntArrayList pairs = new IntArrayList();
        private int rowCount;
        private int previousOlderRowCount = -1;

        /** Adds the file's next row, which follows {@code olderRowCount} rows of the older files. */
        public void addRow(int olderRowCount) {
            if (olderRowCount != previousOlderRowCount) {
                pairs.add(Math.addExact(olderRowCount, rowCount));
                pairs.add(rowCount);
                previousOlderRowCount = olderRowCount;
            }
            rowCount++;
        }

        public int getRunCount() {
            return pairs.size() / 2;
        }

        /** Returns the stored form, which follows the child offsets: each run's first position and first row. */
        public int[] toArray() {
            return pairs.toIntArray();
        }
    }

    private static final int POSITION = 0;
    private static final int FILE_ROW = 1;

    private final PageDirectory directory;
    private final int olderRowCount;
    private final int rowCount;

    /** 0 if all rows follow those of the older files. */
    private final int runCount;

    private final int firstPairIndex;

    FileRuns(PageDirectory directory, int runCount, int olderRowCount) {
        this.directory = directory;
        this.runCount = runCount;
        this.olderRowCount = olderRowCount;
        rowCount = directory.getRowCount();
        firstPairIndex = directory.getChildOffsetCount() - 2 * runCount;
    }

    /** Returns the number of parents for which the file has child offsets. */
    int getParentCount() {
        return firstPairIndex - 1;
    }

    /** Returns the number of the file's rows whose positions are less than {@code position}. */
    int countRowsBefore(int position) {
        if (runCount == 0) {
            return Math.max(0, position - olderRowCount);
        }
        int run = findRun(POSITION, position, olderRowCount + rowCount);
        return run < 0 ? 0 : Math.min(getEndRow(run), getField(run, FILE_ROW) + position - getField(run, POSITION));
    }

    /** Returns the position of the row with the index {@code olderRow} in the merge of the older files. */
    int locateOlderRow(int olderRow) {
        int low = 0;
        int high = runCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getField(middle, POSITION) - getField(middle, FILE_ROW) <= olderRow) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return olderRow + (low == 0 ? 0 : getEndRow(low - 1));
    }

    int locateRow(int fileRow) {
        return listRuns(fileRow, fileRow + 1)[POSITION];
    }

    /** Returns pairs of the first position and the length of the runs of rows {@code [firstRow, endRow)}, which is not empty. */
    int[] listRuns(int firstRow, int endRow) {
        if (runCount == 0) {
            return new int[] {olderRowCount + firstRow, endRow - firstRow};
        }
        int[] pairs = directory.getChildOffsets(
                firstPairIndex + 2 * findRun(FILE_ROW, firstRow, rowCount),
                firstPairIndex + 2 * findRun(FILE_ROW, endRow - 1, rowCount) + 1);
        pairs[POSITION] += firstRow - pairs[FILE_ROW];
        pairs[FILE_ROW] = firstRow;
        for (int index = FILE_ROW; index < pairs.length; index += 2) {
            pairs[index] = (index + 2 < pairs.length ? pairs[index + 2] : endRow) - pairs[index];
        }
        return pairs;
    }

    /**
     * Returns the last run whose field is at most {@code value}, or -1. The search widens from an interpolated run, and so loads fewer
     * directory blocks than a binary search.
     */
    private int findRun(int field, int value, int maximumValue) {
        int low = (int) ((long) runCount * value / (maximumValue + 1L));
        int high = low + 1;
        for (int step = 1; low >= 0 && getField(low, field) > value; step *= 4) {
            high = low;
            low = Math.max(-1, low - step);
        }
        for (int step = 1; high < runCount && getField(high, field) <= value; step *= 4) {
            low = high;
            high = Math.min(runCount, high + step);
        }
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (getField(middle, field) <= value) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int getEndRow(int run) {
        return run + 1 == runCount ? rowCount : getField(run + 1, FILE_ROW);
    }

    private int getField(int run, int field) {
        return directory.getChildOffset(firstPairIndex + 2 * run + field);
    }
}
