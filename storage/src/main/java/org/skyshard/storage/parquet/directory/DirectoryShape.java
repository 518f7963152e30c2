package org.skyshard.storage.parquet.directory;

import org.skyshard.storage.parquet.encoding.PageEntry;

/**
 * The pages and row groups of a file, and the numbering of its directory's blocks: page entries, then child offsets, then
 * one row index for each page if the file has a row copy.
 *
 * @param pageFirstRows ends with the row count; all columns share page boundaries
 * @param rowGroupFirstPages ends with the page count
 * @param blockRowGroupCount an entry block covers this many row groups of {@code blockColumnCount} columns. For each of
 *     its columns it lists the data pages and then each row group's dictionary page
 * @param blockOffsetCount the child offsets in one block
 */
public record DirectoryShape(
        int[] types,
        int[] pageFirstRows,
        int[] rowGroupFirstPages,
        int blockRowGroupCount,
        int blockColumnCount,
        int childOffsetCount,
        int blockOffsetCount) {
    int getPageCount() {
        return pageFirstRows.length - 1;
    }

    int getRowGroupCount() {
        return rowGroupFirstPages.length - 1;
    }

    int getEntryBlock(int column, int rowGroup) {
        return rowGroup / blockRowGroupCount * Math.ceilDiv(types.length, blockColumnCount) + column / blockColumnCount;
    }

    /** Returns an entry's byte offset in its block. {@code page} is -1 for the dictionary page. */
    int getEntryPosition(int column, int rowGroup, int page) {
        int firstRowGroup = rowGroup - rowGroup % blockRowGroupCount;
        int endRowGroup = Math.min(getRowGroupCount(), firstRowGroup + blockRowGroupCount);
        int firstPage = rowGroupFirstPages[firstRowGroup];
        int pageCount = rowGroupFirstPages[endRowGroup] - firstPage;
        int index = page < 0 ? pageCount + rowGroup - firstRowGroup : page - firstPage;
        return (column % blockColumnCount * (pageCount + endRowGroup - firstRowGroup) + index) * PageEntry.STORED_BYTES;
    }

    int getOffsetBlock(int parentRow) {
        return Math.ceilDiv(getRowGroupCount(), blockRowGroupCount) * Math.ceilDiv(types.length, blockColumnCount)
                + parentRow / blockOffsetCount;
    }

    int getRowIndexBlock(int page) {
        return getOffsetBlock(0) + Math.ceilDiv(childOffsetCount, blockOffsetCount) + page;
    }
}
