package org.skyshard.storage.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.apache.parquet.format.Encoding;
import org.skyshard.common.DataType;

/**
 * The location, checksum, encoding and value range of every page of a file. It repeats the Thrift metadata in a form that
 * needs no parsing and is checksummed, which the footer and page headers are not. All columns share page boundaries.
 *
 * <p>Layout, little-endian: the version; four counted arrays of 32-bit integers (column types, the first row of each page,
 * the first page of each row group, child offsets); and for each column a 40-byte {@link PageEntry} for each data page and
 * then for each row group's dictionary page.
 */
public final class PageDirectory {
    static final int FORMAT_VERSION = 2;

    /** Its page checksums are CRC-32, which takes twice the time of CRC-32C on processors without AVX-512. */
    private static final int CRC32_VERSION = 1;

    private static final int ENTRY_BYTES = 40;
    private static final int MINIMUM_OFFSET = 24;
    private static final int MAXIMUM_OFFSET = 32;
    private static final DataType[] TYPES = DataType.values();

    /** Bytes {@code [offset, offset + length)} of a file. */
    public record Extent(long offset, long length) {}

    private final int version;
    private final int[] types;
    private final int[] pageFirstRows;
    private final int[] rowGroupFirstPages;
    private final int[] childOffsets;
    private final ByteBuffer entries;

    private PageDirectory(
            int version,
            int[] types,
            int[] pageFirstRows,
            int[] rowGroupFirstPages,
            int[] childOffsets,
            ByteBuffer entries) {
        this.version = version;
        this.types = types;
        this.pageFirstRows = pageFirstRows;
        this.rowGroupFirstPages = rowGroupFirstPages;
        this.childOffsets = childOffsets;
        this.entries = entries.order(ByteOrder.LITTLE_ENDIAN);
    }

    static PageDirectory create(
            int[] types, int[] pageFirstRows, int[] rowGroupFirstPages, int[] childOffsets, List<PageEntry> pages) {
        ByteBuffer entries = ByteBuffer.allocate(pages.size() * ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (PageEntry page : pages) {
            entries.putLong(page.offset())
                    .putInt(page.length())
                    .putInt(page.checksum())
                    .putInt(page.valueCount())
                    .putInt(page.encoding().getValue())
                    .putDouble(page.minimum())
                    .putDouble(page.maximum());
        }
        return new PageDirectory(
                FORMAT_VERSION, types, pageFirstRows, rowGroupFirstPages, childOffsets, entries.flip());
    }

    /** The caller has verified the checksum. Throws IllegalArgumentException for an unknown version. */
    public static PageDirectory parse(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int version = input.getInt();
        if (version < CRC32_VERSION || version > FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "page directory version=" + version + ", expected 1 to " + FORMAT_VERSION);
        }
        return new PageDirectory(
                version,
                readInts(input),
                readInts(input),
                readInts(input),
                readInts(input),
                ByteBuffer.wrap(Arrays.copyOfRange(bytes, input.position(), bytes.length)));
    }

    /** Returns the CRC-32 of the first {@code length} bytes: the checksum of a directory, and of a page in its header. */
    public static int computeChecksum(byte[] bytes, int length) {
        return computeChecksum(new CRC32(), bytes, length);
    }

    /** Returns the checksum that a new directory stores for a page's body. */
    static int computeEntryChecksum(byte[] body, int length) {
        return computeChecksum(new CRC32C(), body, length);
    }

    /** Returns the checksum of a page's body, by the algorithm of this directory's version. */
    int computePageChecksum(byte[] body, int length) {
        return version == CRC32_VERSION ? computeChecksum(body, length) : computeEntryChecksum(body, length);
    }

    private static int computeChecksum(Checksum checksum, byte[] bytes, int length) {
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    byte[] toBytes() {
        ByteSink output = new ByteSink();
        output.writeInt(version);
        for (int[] array : List.of(types, pageFirstRows, rowGroupFirstPages, childOffsets)) {
            output.writeInt(array.length);
            Arrays.stream(array).forEach(output::writeInt);
        }
        byte[] entryBytes = new byte[entries.limit()];
        entries.get(0, entryBytes);
        output.writeBytes(entryBytes);
        return output.toByteArray();
    }

    public int getRowCount() {
        return pageFirstRows[getPageCount()];
    }

    public int getColumnCount() {
        return types.length;
    }

    public int getPageCount() {
        return pageFirstRows.length - 1;
    }

    public int getRowGroupCount() {
        return rowGroupFirstPages.length - 1;
    }

    /** For {@link #getPageCount}, returns the row count. */
    public int getFirstRow(int page) {
        return pageFirstRows[page];
    }

    /** The caller must not modify the array. */
    public int[] getChildOffsets() {
        return childOffsets;
    }

    /** Returns the page's least value converted to double; positive infinity if every row is NULL. */
    public double getMinimum(int column, int page) {
        return entries.getDouble(getEntryOffset(column, page) + MINIMUM_OFFSET);
    }

    /** Returns the page's greatest value converted to double; negative infinity if every row is NULL. */
    public double getMaximum(int column, int page) {
        return entries.getDouble(getEntryOffset(column, page) + MAXIMUM_OFFSET);
    }

    /** Returns the bytes that hold a column chunk's page bodies. */
    public Extent getExtent(int column, int rowGroup) {
        PageEntry dictionary = getDictionaryPage(column, rowGroup);
        PageEntry first = dictionary.length() > 0 ? dictionary : getPage(column, rowGroupFirstPages[rowGroup]);
        PageEntry last = getPage(column, rowGroupFirstPages[rowGroup + 1] - 1);
        return new Extent(first.offset(), last.offset() + last.length() - first.offset());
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
            page = Math.min(lastPage + 1, rowGroupFirstPages[rowGroup + 1]);
            PageEntry last = getPage(column, page - 1);
            extents.add(new Extent(offset, last.offset() + last.length() - offset));
        }
        return extents;
    }

    DataType getType(int column) {
        return TYPES[types[column]];
    }

    int findPage(int row) {
        return findInterval(pageFirstRows, row);
    }

    int findRowGroup(int page) {
        return findInterval(rowGroupFirstPages, page);
    }

    PageEntry getDictionaryPage(int column, int rowGroup) {
        return getPage(column, getPageCount() + rowGroup);
    }

    PageEntry getPage(int column, int page) {
        int offset = getEntryOffset(column, page);
        return new PageEntry(
                entries.getLong(offset),
                entries.getInt(offset + 8),
                entries.getInt(offset + 12),
                entries.getInt(offset + 16),
                Encoding.findByValue(entries.getInt(offset + 20)),
                entries.getDouble(offset + MINIMUM_OFFSET),
                entries.getDouble(offset + MAXIMUM_OFFSET));
    }

    private int getEntryOffset(int column, int page) {
        return (column * (getPageCount() + getRowGroupCount()) + page) * ENTRY_BYTES;
    }

    private static int findInterval(int[] starts, int value) {
        int index = Arrays.binarySearch(starts, value);
        return index >= 0 ? index : -index - 2;
    }

    private static int[] readInts(ByteBuffer input) {
        int[] values = new int[input.getInt()];
        input.asIntBuffer().get(values);
        input.position(input.position() + values.length * Integer.BYTES);
        return values;
    }
}
