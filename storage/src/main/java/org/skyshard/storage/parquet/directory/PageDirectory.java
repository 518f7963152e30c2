package org.skyshard.storage.parquet.directory;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.skyshard.common.DataType;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.LittleEndian;
import org.skyshard.storage.parquet.encoding.PageEntry;

/**
 * One chunk read's view of the location, checksum, encoding and value range of every page of a file. The directory repeats the
 * Thrift metadata in a form that needs no parsing and is checksummed, which the footer and page headers are not. Methods
 * that take a column, and those for child offsets, may read the file and throw its corruption. Thread-safe.
 */
public final class PageDirectory {
    /** The records of the row copy that share a digest. Part of the stored format. */
    public static final int DIGEST_ROW_COUNT = 64;

    private static final DataType[] TYPES = DataType.values();

    /** Bytes {@code [offset, offset + length)} of a file. */
    public record Extent(long offset, long length) {
        public long getEnd() {
            return offset + length;
        }
    }

    public final RangeReader reader;
    private final DirectoryRoot root;
    private final DirectoryShape shape;
    private final BlockLoader blocks;

    /** {@code fileName} identifies the file in the cache. */
    public PageDirectory(String fileName, DirectoryRoot root, BlockCache cache, RangeReader reader) {
        this.root = root;
        this.reader = reader;
        shape = root.shape;
        blocks = new BlockLoader(fileName, root, cache, reader);
    }

    public int getRowCount() {
        return getFirstRow(getPageCount());
    }

    public int getColumnCount() {
        return shape.types().length;
    }

    public int getPageCount() {
        return shape.getPageCount();
    }

    public int getRowGroupCount() {
        return shape.getRowGroupCount();
    }

    /** For {@link #getPageCount}, returns the row count. */
    public int getFirstRow(int page) {
        return shape.pageFirstRows()[page];
    }

    /** For {@link #getRowGroupCount}, returns the page count. */
    public int getFirstPage(int rowGroup) {
        return shape.rowGroupFirstPages()[rowGroup];
    }

    public int findPage(int row) {
        int[] firstRows = shape.pageFirstRows();
        // Most files have pages of one size, and the branches of a binary search are unpredictable.
        int page = firstRows.length < 2 || row < 0 ? 0 : row / Math.max(1, firstRows[1]);
        return page < firstRows.length - 1 && firstRows[page] <= row && row < firstRows[page + 1]
                ? page
                : findInterval(firstRows, row);
    }

    public int findRowGroup(int page) {
        return findInterval(shape.rowGroupFirstPages(), page);
    }

    public Optional<ValueSet> findValueSet(int column) {
        return root.valueSets.stream().filter(set -> set.column() == column).findFirst();
    }

    public boolean hasRowCopy() {
        return root.hasRowCopy();
    }

    /** Loads the entries of these columns of a row group, in fewer reads than their use would. */
    public void loadEntries(int rowGroup, int[] columns) {
        BitSet indexes = new BitSet();
        for (int column : columns) {
            indexes.set(shape.getEntryBlock(column, rowGroup));
        }
        blocks.loadBlocks(indexes);
    }

    /** Returns the first child row of the parents {@code firstParent} to {@code endParent}, inclusive. The orphans follow the last parent. */
    public int[] getChildOffsets(int firstParent, int endParent) {
        int[] offsets = new int[endParent - firstParent + 1];
        if (offsets.length > 0) {
            BitSet indexes = new BitSet();
            indexes.set(
                    shape.getOffsetBlock(firstParent),
                    shape.getOffsetBlock(Objects.checkIndex(endParent, shape.childOffsetCount())) + 1);
            blocks.loadBlocks(indexes);
        }
        for (int parent = firstParent; parent <= endParent; ) {
            int index = parent % shape.blockOffsetCount();
            int count = Math.min(shape.blockOffsetCount() - index, endParent + 1 - parent);
            ByteBuffer.wrap(blocks.getBlock(shape.getOffsetBlock(parent)))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asIntBuffer()
                    .get(index, offsets, parent - firstParent, count);
            parent += count;
        }
        return offsets;
    }

    public int getChildOffset(int parentRow) {
        byte[] block = blocks.getBlock(shape.getOffsetBlock(Objects.checkIndex(parentRow, shape.childOffsetCount())));
        return LittleEndian.getInt(block, parentRow % shape.blockOffsetCount() * Integer.BYTES);
    }

    /** Includes the runs that follow the offsets in a file that an append has added. */
    public int getChildOffsetCount() {
        return shape.childOffsetCount();
    }

    /** Returns the page's least value converted to double; positive infinity if every row is NULL. */
    public double getMinimum(int column, int page) {
        return getPage(column, page).minimum();
    }

    /** Returns the page's greatest value converted to double; negative infinity if every row is NULL. */
    public double getMaximum(int column, int page) {
        return getPage(column, page).maximum();
    }

    /** Returns the bytes that decoding rows {@code [firstRow, endRow)} of a column reads. The range is not empty. */
    public List<Extent> findExtents(int column, int firstRow, int endRow) {
        List<Extent> extents = new ArrayList<>(2);
        int lastPage = findPage(endRow - 1);
        for (int page = findPage(firstRow); page <= lastPage; ) {
            int rowGroup = findRowGroup(page);
            PageEntry dictionary = getDictionaryPage(column, rowGroup);
            if (dictionary.length() > 0 && !dictionary.hasRange()) {
                extents.add(new Extent(dictionary.offset(), dictionary.length()));
            }
            long offset = getPage(column, page).offset();
            page = Math.min(lastPage + 1, getFirstPage(rowGroup + 1));
            PageEntry last = getPage(column, page - 1);
            extents.add(new Extent(offset, last.offset() + last.length() - offset));
        }
        return extents;
    }

    /** Returns the bytes of the row copy that hold rows {@code [firstRow, endRow)}, which lie in one page. */
    public Extent findRowExtent(int firstRow, int endRow) {
        int page = findPage(firstRow);
        int block = shape.getRowIndexBlock(page);
        byte[] offsets = blocks.getBlock(block);
        int start = LittleEndian.getInt(offsets, (firstRow - getFirstRow(page)) * Integer.BYTES);
        int end = LittleEndian.getInt(offsets, (endRow - getFirstRow(page)) * Integer.BYTES);
        // A page's records end where its row index starts.
        long pageOffset =
                root.locateBlock(block).offset() - LittleEndian.getInt(offsets, getPageRowCount(page) * Integer.BYTES);
        return new Extent(pageOffset + start, (long) end - start);
    }

    /** Returns the mask of a record's checksum. It binds the record to its row and, through the row index, to this file's contents. */
    public int getChecksumMask(int row) {
        int page = findPage(row);
        int pageRow = row - getFirstRow(page);
        int digest = LittleEndian.getInt(
                blocks.getBlock(shape.getRowIndexBlock(page)),
                (getPageRowCount(page) + 1 + pageRow / DIGEST_ROW_COUNT) * Integer.BYTES);
        return computeChecksumMask(digest, pageRow);
    }

    /** Hashes both numbers. Part of the stored format. */
    public static int computeChecksumMask(int digest, int value) {
        return (int)
                (Checksums.mixBits((long) digest << Integer.SIZE | Integer.toUnsignedLong(value)) >>> Integer.SIZE);
    }

    private int getPageRowCount(int page) {
        return getFirstRow(page + 1) - getFirstRow(page);
    }

    /** Returns the mean size of the row copy's records in the first page, which starts the file. It reads nothing. */
    public long estimateRecordBytes() {
        return root.locateBlock(shape.getRowIndexBlock(0)).offset() / getFirstRow(1);
    }

    /** Returns the checksum of a page's body, by the algorithm of this directory's version. */
    public int computePageChecksum(byte[] body, int length) {
        return root.version == DirectoryRoot.FIRST_VERSION
                ? Checksums.computeCrc32(body, length)
                : Checksums.computeCrc32c(body, 0, length);
    }

    public DataType getType(int column) {
        return TYPES[shape.types()[column]];
    }

    public PageEntry getDictionaryPage(int column, int rowGroup) {
        return getEntry(column, rowGroup, -1);
    }

    public PageEntry getPage(int column, int page) {
        return getEntry(column, findRowGroup(page), page);
    }

    private PageEntry getEntry(int column, int rowGroup, int page) {
        return PageEntry.parse(
                blocks.getBlock(shape.getEntryBlock(column, rowGroup)), shape.getEntryPosition(column, rowGroup, page));
    }

    private static int findInterval(int[] starts, int value) {
        int index = Arrays.binarySearch(starts, value);
        return index >= 0 ? index : -index - 2;
    }
}
