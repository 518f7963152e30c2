package org.skyshard.storage.parquet;

import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.encoding.CodeBitmaps;
import org.skyshard.storage.parquet.encoding.DefinitionLevels;
import org.skyshard.storage.parquet.encoding.DeltaEncoding;
import org.skyshard.storage.parquet.encoding.HybridEncoding;
import org.skyshard.storage.parquet.encoding.LittleEndian;
import org.skyshard.storage.parquet.encoding.PageEntry;
import org.skyshard.storage.parquet.encoding.SplitPageDecoder;

/**
 * Holds one verified page of a column, and a <em>span</em> of its rows. The page's non-NULL values are available as
 * dictionary codes, as planes, as decoded deltas or in PLAIN form. {@link ArrayDecoder} reads the levels of its pages itself. For one thread.
 */
final class PageCursor {
    private static final byte[] NO_BYTES = new byte[0];
    private static final long[] NO_WORDS = new long[0];
    private static final int[] NO_CODES = new int[0];

    private @Nullable ParquetTable table;
    private int column;

    private final SplitPageDecoder planes = new SplitPageDecoder();
    private byte[] body = NO_BYTES;
    private long[] deltaValues = NO_WORDS;
    private long[] pageValidity = NO_WORDS;
    private long[] spanValidity = NO_WORDS;
    private int[] codes = NO_CODES;
    private boolean isDecoded;
    private PageEntry entry = PageEntry.ABSENT;
    private PageEntry dictionaryEntry = PageEntry.ABSENT;
    private int rowGroup;
    private int firstRow;
    private int endRow;
    private int valuesOffset;
    private int spanFirstRow;
    private int spanFirstValue;
    private int spanValueCount;

    /** Moves to a column, or to none if {@code newTable} is null, and keeps the buffers. */
    void attach(@Nullable ParquetTable newTable, int newColumn) {
        table = newTable;
        column = newColumn;
        entry = PageEntry.ABSENT;
        firstRow = 0;
        endRow = 0;
    }

    /** Frees the page buffer of a cursor that is attached to no column. */
    void releaseBody() {
        body = NO_BYTES;
    }

    void checkRange(int row, int rowCount) {
        Objects.checkFromIndexSize(row, rowCount, getTable().getRowCount());
    }

    /** Moves to the span that starts at {@code row}, and returns its row count: at most {@code maximumRowCount}. */
    int seekSpan(int row, int maximumRowCount) {
        if (row < firstRow || row >= endRow) {
            loadPage(row);
        }
        int rowCount = Math.min(maximumRowCount, endRow - row);
        spanFirstRow = row - firstRow;
        if (entry.valueCount() == endRow - firstRow) {
            spanFirstValue = row - firstRow;
            spanValueCount = rowCount;
        } else if (rowCount == endRow - firstRow) {
            spanFirstValue = 0;
            spanValueCount = entry.valueCount();
            System.arraycopy(pageValidity, 0, spanValidity, 0, pageValidity.length);
        } else {
            spanFirstValue = countValuesBefore(row - firstRow);
            spanValueCount = countValuesBefore(row - firstRow + rowCount) - spanFirstValue;
            Arrays.fill(spanValidity, 0);
            Bitmaps.orRange(pageValidity, row - firstRow, spanValidity, 0, rowCount);
        }
        return rowCount;
    }

    /** Returns the index of the span's first row in its page. */
    int getFirstRow() {
        return spanFirstRow;
    }

    /** Returns the index, among the page's non-NULL values, of the span's first one. */
    int getFirstValue() {
        return spanFirstValue;
    }

    int getPageRowCount() {
        return endRow - firstRow;
    }

    int getValueCount() {
        return spanValueCount;
    }

    /** Returns the span's non-NULL rows as a bitmap. Defined only if the span has a NULL row, and up to its end. */
    long[] getValidity() {
        return spanValidity;
    }

    /** Returns the current page's entry, which is a new object whenever a page is loaded. */
    PageEntry getEntry() {
        return entry;
    }

    boolean isCoded() {
        return entry.isCoded();
    }

    boolean isSplit() {
        return entry.encoding() == Encoding.BYTE_STREAM_SPLIT;
    }

    /** Requires {@link #isSplit}. */
    SplitPageDecoder getPlanes() {
        return planes;
    }

    /** Returns whether the span is a whole page whose codes or deltas are not decoded yet. */
    boolean isUndecodedPage() {
        return !isDecoded && spanValueCount == endRow - firstRow;
    }

    /** Stores {@code base} plus each of the page's codes. The target needs 32 spare elements. */
    void decodeCodes(int base, int[] target, int targetOffset) {
        if (entry.encoding() == PageEntry.CODE_BITMAPS) {
            CodeBitmaps.decodePage(body, entry.valueCount(), base, target, targetOffset);
        } else {
            HybridEncoding.decode(body, valuesOffset, entry.valueCount(), base, target, targetOffset);
        }
    }

    /** Returns whether the page of {@code row} consists of {@link CodeBitmaps}. It loads no page. */
    boolean hasCodeBitmaps(int row) {
        PageDirectory directory = getTable().getDirectory();
        return directory.getPage(column, directory.findPage(row)).encoding() == PageEntry.CODE_BITMAPS;
    }

    /** Adds the span's masks, or returns false if its page has another encoding. */
    boolean tryAddMasks(CodeMasks.Builder masks) {
        if (entry.encoding() != PageEntry.CODE_BITMAPS) {
            return false;
        }
        CodeBitmaps.addMasks(body, spanFirstValue, spanFirstValue + spanValueCount, masks);
        return true;
    }

    int[] getCodes() {
        if (!isDecoded) {
            if (codes.length < entry.valueCount() + LittleEndian.PADDING) {
                codes = new int[endRow - firstRow + LittleEndian.PADDING];
            }
            decodeCodes(0, codes, 0);
            isDecoded = true;
        }
        return codes;
    }

    /** Requires {@link #isCoded}. */
    PageEntry getDictionaryEntry() {
        return dictionaryEntry;
    }

    Object getDictionary() {
        return getTable().getDictionary(column, rowGroup);
    }

    /** Returns whether a range that is not empty has no NULL and the codes of one dictionary without a range. It loads no page. */
    boolean hasOneDictionary(int row, int rowCount) {
        PageDirectory directory = getTable().getDirectory();
        int firstPage = directory.findPage(row);
        int lastPage = directory.findPage(row + rowCount - 1);
        int firstRowGroup = directory.findRowGroup(firstPage);
        for (int page = firstPage; page <= lastPage; page++) {
            PageEntry candidate = directory.getPage(column, page);
            if (!candidate.isCoded()
                    || candidate.valueCount() < directory.getFirstRow(page + 1) - directory.getFirstRow(page)) {
                return false;
            }
        }
        return lastPage < directory.getFirstPage(firstRowGroup + 1)
                && !directory.getDictionaryPage(column, firstRowGroup).hasRange();
    }

    /**
     * Estimates, from the sizes of their pages, how many of the rows take {@code byteLimit} bytes. Pages with less than
     * {@code minimumRowBytes} for each row do not count. It loads no page.
     */
    int limitRowCount(int row, int rowCount, long byteLimit, int minimumRowBytes) {
        PageDirectory directory = getTable().getDirectory();
        long remainingBytes = byteLimit;
        int count = 0;
        for (int page = directory.findPage(row); count < rowCount && remainingBytes > 0; page++) {
            int pageEndRow = directory.getFirstRow(page + 1);
            int rowBytes =
                    Math.ceilDiv(directory.getPage(column, page).length(), pageEndRow - directory.getFirstRow(page));
            int spanCount = pageEndRow - row - count;
            if (rowBytes >= minimumRowBytes) {
                spanCount = (int) Math.min(spanCount, Math.ceilDiv(remainingBytes, rowBytes));
                remainingBytes -= (long) spanCount * rowBytes;
            }
            count += spanCount;
        }
        return Math.min(count, rowCount);
    }

    ColumnVector getEntryVector() {
        return getTable().getEntryVector(column, rowGroup, dictionaryEntry.valueCount());
    }

    boolean hasDeltas() {
        return entry.encoding() == Encoding.DELTA_BINARY_PACKED;
    }

    /** Stores the span's non-NULL values. Requires {@link #hasDeltas}, and 32 spare elements in the target. */
    void decodeDeltas(long[] target, int targetOffset) {
        if (isUndecodedPage()) {
            DeltaEncoding.decode(body, valuesOffset, target, targetOffset);
        } else {
            System.arraycopy(getDeltaValues(), spanFirstValue, target, targetOffset, spanValueCount);
        }
    }

    /** Returns the page's non-NULL values. Requires {@link #hasDeltas}. */
    long[] getDeltaValues() {
        if (!isDecoded) {
            if (deltaValues.length < entry.valueCount() + LittleEndian.PADDING) {
                deltaValues = new long[endRow - firstRow + LittleEndian.PADDING];
            }
            DeltaEncoding.decode(body, valuesOffset, deltaValues, 0);
            isDecoded = true;
        }
        return deltaValues;
    }

    byte[] getPlainBytes() {
        return body;
    }

    int getPlainOffset() {
        return valuesOffset;
    }

    private ParquetTable getTable() {
        return Objects.requireNonNull(table, "the reader is detached");
    }

    private void loadPage(int row) {
        PageDirectory directory = getTable().getDirectory();
        int page = directory.findPage(row);
        // A failed read overwrites the body, so no row may appear to be loaded until it succeeds.
        endRow = firstRow;
        entry = directory.getPage(column, page);
        rowGroup = directory.findRowGroup(page);
        if (isSplit()) {
            int width = ParquetTypes.getWidth(directory.getType(column));
            var _ = getTable().readPage(column, rowGroup, entry, planes.prepareBuffer(entry, width));
            planes.decodePlanes(entry, width);
        } else {
            body = getTable().readPage(column, rowGroup, entry, body);
            valuesOffset = Integer.BYTES + LittleEndian.getInt(body, 0);
        }
        firstRow = directory.getFirstRow(page);
        endRow = directory.getFirstRow(page + 1);
        if (entry.valueCount() < endRow - firstRow) {
            loadValidity(endRow - firstRow);
        }
        if (isCoded()) {
            dictionaryEntry = directory.getDictionaryPage(column, rowGroup);
        }
        isDecoded = false;
    }

    private void loadValidity(int rowCount) {
        int wordCount = Bitmaps.getWordCount(rowCount);
        if (pageValidity.length <= wordCount) {
            pageValidity = new long[wordCount + 1];
            spanValidity = new long[wordCount + 1];
        }
        if (isSplit()) {
            planes.decodeLevels(rowCount, pageValidity);
        } else if (!getTable().getDirectory().getType(column).isArray()) {
            DefinitionLevels.decode(body, 0, rowCount, pageValidity);
        }
    }

    private int countValuesBefore(int pageRow) {
        int count = Long.bitCount(pageValidity[pageRow >>> 6] & (1L << pageRow) - 1);
        for (int word = 0; word < pageRow >>> 6; word++) {
            count += Long.bitCount(pageValidity[word]);
        }
        return count;
    }
}
