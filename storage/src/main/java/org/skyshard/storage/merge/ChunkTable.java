package org.skyshard.storage.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.skyshard.common.chunk.TableData;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.parquet.IntSequence;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.proto.FileEntry;

/**
 * The open files of one table or overlap in one chunk, oldest first. A <em>row</em> is an index in the merged table, and a
 * <em>file row</em> one in a file. Only a child table's files interleave; all others are concatenated. Thread-safe.
 */
public final class ChunkTable {
    private static final int OFFSET_WINDOW_SIZE = 1 << 16;

    /** The file rows {@code [firstRow, endRow)} of the file with the index {@code file}. */
    public record FileRange(int file, int firstRow, int endRow) {
        public int getRowCount() {
            return endRow - firstRow;
        }
    }

    private final List<FileSource> sources = new ArrayList<>();
    private final List<ParquetTable> files = new ArrayList<>();
    private final List<FileRuns> runs = new ArrayList<>();
    private final int rowCount;
    private final TableData rows;

    /** {@code entry} has at least one file. */
    public ChunkTable(FileEntry entry, Function<FileEntry, FileSource> opener) {
        int olderRowCount = 0;
        for (FileEntry file : FileParts.listFiles(entry)) {
            sources.add(opener.apply(file));
            files.add(sources.getLast().createTable());
            runs.add(new FileRuns(sources.getLast().getDirectory(), file.getRunCount(), olderRowCount));
            olderRowCount += file.getRowCount();
        }
        rowCount = olderRowCount;
        rows = mergeFiles(files);
    }

    public int getFileCount() {
        return files.size();
    }

    public int getRowCount() {
        return rowCount;
    }

    public FileSource getSource(int file) {
        return sources.get(file);
    }

    public ParquetTable getFile(int file) {
        return files.get(file);
    }

    public PageDirectory getDirectory(int file) {
        return files.get(file).getDirectory();
    }

    public TableData getRows() {
        return rows;
    }

    /** Merges other views of the files, one for each. The view of an only file is returned as it is. */
    public TableData mergeFiles(List<? extends TableData> views) {
        return views.size() == 1 ? views.getFirst() : new MergedTable(this, views);
    }

    public boolean hasRowCopy() {
        return files.stream().allMatch(file -> file.getDirectory().hasRowCopy());
    }

    /** See {@link ParquetTable#openRowCopy()}. */
    public TableData openRowCopy() {
        return mergeFiles(files.stream().map(ParquetTable::openRowCopy).toList());
    }

    /** Returns the non-empty ranges that hold the rows {@code [firstRow, endRow)}, in the order of the files. */
    public List<FileRange> findFileRanges(int firstRow, int endRow) {
        List<FileRange> ranges = new ArrayList<>(files.size());
        int firstPosition = firstRow;
        int endPosition = endRow;
        for (int file = files.size() - 1; firstPosition < endPosition; file--) {
            FileRange range = new FileRange(
                    file,
                    getRuns(file).countRowsBefore(firstPosition),
                    getRuns(file).countRowsBefore(endPosition));
            if (range.getRowCount() > 0) {
                ranges.addFirst(range);
            }
            firstPosition -= range.firstRow;
            endPosition -= range.endRow;
        }
        return ranges;
    }

    /** Returns the row that a file row is. */
    public int locateRow(int file, int fileRow) {
        int row = getRuns(file).locateRow(fileRow);
        for (int newer = file + 1; newer < files.size(); newer++) {
            row = getRuns(newer).locateOlderRow(row);
        }
        return row;
    }

    /** The newest file has the merged table's offsets. Parents that were appended after it have no child rows. */
    public int getChildOffset(int parentRow) {
        return files.getLast().getDirectory().getChildOffset(Math.min(parentRow, getParentCount()));
    }

    /** Returns the child offsets of {@code firstParent} to {@code endParent}, inclusive. */
    public int[] getChildOffsets(int firstParent, int endParent) {
        int[] stored = files.getLast()
                .getDirectory()
                .getChildOffsets(Math.min(firstParent, getParentCount()), Math.min(endParent, getParentCount()));
        if (endParent <= getParentCount()) {
            return stored;
        }
        int[] offsets = Arrays.copyOf(stored, endParent - firstParent + 1);
        Arrays.fill(offsets, stored.length, offsets.length, stored[stored.length - 1]);
        return offsets;
    }

    /** As {@link #getChildOffsets} for the first {@code parentCount} parents, but decodes a window at a time. For one thread. */
    public IntSequence viewChildOffsets(int parentCount) {
        return new IntSequence(parentCount + 1, new IntUnaryOperator() {
            private int[] window = new int[0];
            private int windowStart;

            @Override
            public int applyAsInt(int parent) {
                if (parent < windowStart || parent - windowStart >= window.length) {
                    // A reader of the offsets of a parent and its successor returns to the former.
                    windowStart = Math.max(0, parent - 1);
                    window = getChildOffsets(
                            windowStart, windowStart + Math.min(OFFSET_WINDOW_SIZE, parentCount - windowStart));
                }
                return window[parent - windowStart];
            }
        });
    }

    /** Returns the parent row of a child row, or {@code orphanResult} for an orphan. */
    public int findParent(int childRow, int orphanResult) {
        int low = 0;
        int high = getParentCount();
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (getChildOffset(middle) <= childRow) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low == getParentCount() ? orphanResult : low;
    }

    FileRuns getRuns(int file) {
        return runs.get(file);
    }

    private int getParentCount() {
        return runs.getLast().getParentCount();
    }
}
