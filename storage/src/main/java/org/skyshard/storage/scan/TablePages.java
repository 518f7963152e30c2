package org.skyshard.storage.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.merge.ChunkTable.FileRange;
import org.skyshard.storage.parquet.directory.PageDirectory;

/** Converts between the rows of a table in one chunk and its pages, which are numbered through all its files. Thread-safe. */
final class TablePages {
    interface PagePredicate {
        boolean acceptsPage(int file, int filePage);
    }

    private final ChunkTable files;
    /** Each file's first page, then the page count. */
    private final int[] firstPages;

    TablePages(ChunkTable files) {
        this.files = files;
        firstPages = new int[files.getFileCount() + 1];
        for (int file = 0; file < files.getFileCount(); file++) {
            firstPages[file + 1] = firstPages[file] + files.getDirectory(file).getPageCount();
        }
    }

    int getPageCount() {
        return firstPages[files.getFileCount()];
    }

    BitSet selectPages(PagePredicate predicate) {
        BitSet pages = new BitSet();
        for (int file = 0; file < files.getFileCount(); file++) {
            for (int page = firstPages[file]; page < firstPages[file + 1]; page++) {
                pages.set(page, predicate.acceptsPage(file, page - firstPages[file]));
            }
        }
        return pages;
    }

    /** Returns the pages that hold one of {@code rows}. */
    BitSet findPages(BitSet rows) {
        return selectPages((file, page) -> containsAny(
                file,
                files.getDirectory(file).getFirstRow(page),
                files.getDirectory(file).getFirstRow(page + 1) - 1,
                rows));
    }

    /** Returns the rows that {@code pages} hold. */
    BitSet findRows(BitSet pages) {
        BitSet rows = new BitSet();
        for (int file = 0; file < files.getFileCount(); file++) {
            FileRange allRows = new FileRange(file, 0, files.getDirectory(file).getRowCount());
            for (FileRange range : intersectRange(allRows, pages)) {
                addRows(file, range.firstRow(), range.endRow() - 1, rows);
            }
        }
        return rows;
    }

    /** Returns the parts of a non-empty range that lie in {@code pages}, in ascending order. */
    List<FileRange> intersectRange(FileRange range, BitSet pages) {
        PageDirectory directory = files.getDirectory(range.file());
        int fileFirstPage = firstPages[range.file()];
        int endPage = fileFirstPage + directory.findPage(range.endRow() - 1) + 1;
        List<FileRange> parts = new ArrayList<>();
        int first = pages.nextSetBit(fileFirstPage + directory.findPage(range.firstRow()));
        while (first >= 0 && first < endPage) {
            int end = Math.min(endPage, pages.nextClearBit(first));
            parts.add(new FileRange(
                    range.file(),
                    Math.max(range.firstRow(), directory.getFirstRow(first - fileFirstPage)),
                    Math.min(range.endRow(), directory.getFirstRow(end - fileFirstPage))));
            first = pages.nextSetBit(end);
        }
        return parts;
    }

    /** Bisects the file rows until they are adjacent in the merged table too. */
    private void addRows(int file, int firstFileRow, int lastFileRow, BitSet rows) {
        int firstRow = files.locateRow(file, firstFileRow);
        int lastRow = files.locateRow(file, lastFileRow);
        if (lastRow - firstRow == lastFileRow - firstFileRow) {
            rows.set(firstRow, lastRow + 1);
        } else {
            int middle = (firstFileRow + lastFileRow) >>> 1;
            addRows(file, firstFileRow, middle, rows);
            addRows(file, middle + 1, lastFileRow, rows);
        }
    }

    private boolean containsAny(int file, int firstFileRow, int lastFileRow, BitSet rows) {
        int firstRow = files.locateRow(file, firstFileRow);
        int lastRow = files.locateRow(file, lastFileRow);
        if (rows.get(firstRow, lastRow + 1).isEmpty()) {
            return false;
        }
        int middle = (firstFileRow + lastFileRow) >>> 1;
        return lastRow - firstRow == lastFileRow - firstFileRow
                || containsAny(file, firstFileRow, middle, rows)
                || containsAny(file, middle + 1, lastFileRow, rows);
    }
}
