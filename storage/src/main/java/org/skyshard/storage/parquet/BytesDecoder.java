package org.skyshard.storage.parquet;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.encoding.LittleEndian;
import org.skyshard.storage.parquet.encoding.PageEntry;

/**
 * Decodes strings. Rows of one dictionary-encoded column chunk share its dictionary object, so that consumers can cache
 * results for its entries. A PLAIN page is its own dictionary, unless its strings are long: then only the requested rows are copied.
 */
final class BytesDecoder extends ColumnDecoder {
    private static final BytesDictionary EMPTY = new BytesDictionary(new byte[0], new int[1], 0);

    /** The mean size of a row in a page of long strings: those, their lengths, and the page's definition levels. */
    private static final int LONG_ROW_BYTES = Batch.LONG_TEXT_BYTES + Integer.BYTES + 1;

    /** The codes from {@code firstRow} to the next segment refer to {@code dictionary}. */
    private record Segment(int firstRow, BytesDictionary dictionary) {}

    private final List<Segment> segments = new ArrayList<>();
    private int[] codes = new int[0];
    private PageEntry parsedPage = PageEntry.ABSENT;
    private BytesDictionary pageStrings = EMPTY;
    private boolean hasReadLongStrings;

    /** If {@link #parsedPage} has long strings: the index of one of its values, and that value's offset in the body. */
    private int cursorValue;

    private int cursorOffset;

    BytesDecoder(DataType type) {
        super(type);
    }

    @Override
    public void detach() {
        super.detach();
        segments.clear();
        parsedPage = PageEntry.ABSENT;
        pageStrings = EMPTY;
        if (hasReadLongStrings) {
            page.releaseBody();
            hasReadLongStrings = false;
        }
    }

    @Override
    public int limitRowCount(int firstRow, int rowCount) {
        return page.limitRowCount(firstRow, rowCount, Batch.TARGET_ARRAY_BYTES, LONG_ROW_BYTES);
    }

    /** Parses {@code count} length-prefixed strings from {@code bytes[offset, end)}. */
    static BytesDictionary parseStrings(byte[] bytes, int offset, int end, int count) {
        byte[] data = new byte[end - offset - count * Integer.BYTES];
        int[] offsets = new int[count + 1];
        for (int index = 0, position = offset; index < count; index++) {
            int length = LittleEndian.getInt(bytes, position);
            System.arraycopy(bytes, position + Integer.BYTES, data, offsets[index], length);
            offsets[index + 1] = offsets[index] + length;
            position += Integer.BYTES + length;
        }
        return new BytesDictionary(data, offsets, count);
    }

    @Override
    void allocate(int rowCapacity) {
        codes = new int[rowCapacity];
    }

    @Override
    void beginRead(int rowCount) {
        segments.clear();
    }

    @Override
    void decodeSpan(int targetRow, int rowCount) {
        boolean coded = page.isCoded();
        boolean isLong = !coded && page.getEntry().length() / page.getPageRowCount() >= LONG_ROW_BYTES;
        BytesDictionary dictionary =
                coded ? (BytesDictionary) page.getDictionary() : isLong ? parseSpanStrings() : getPageStrings();
        if (segments.isEmpty() || segments.getLast().dictionary != dictionary) {
            segments.add(new Segment(targetRow, dictionary));
        }
        boolean hasNulls = page.getValueCount() < rowCount;
        if (coded && page.isUndecodedPage()) {
            page.decodeCodes(0, codes, targetRow);
            return;
        }
        if (coded && !hasNulls) {
            System.arraycopy(page.getCodes(), page.getFirstValue(), codes, targetRow, rowCount);
            return;
        }
        for (int row = 0, value = isLong ? 0 : page.getFirstValue(); row < rowCount; row++) {
            if (hasNulls && !Bitmaps.isSet(page.getValidity(), row)) {
                codes[targetRow + row] = BytesColumn.NULL_CODE;
            } else {
                codes[targetRow + row] = coded ? page.getCodes()[value] : value;
                value++;
            }
        }
    }

    private BytesDictionary parseSpanStrings() {
        hasReadLongStrings = true;
        if (parsedPage != page.getEntry() || cursorValue > page.getFirstValue()) {
            parsedPage = page.getEntry();
            pageStrings = EMPTY;
            cursorValue = 0;
            cursorOffset = page.getPlainOffset();
        }
        int startOffset = advanceCursor(page.getFirstValue());
        int endOffset = advanceCursor(page.getFirstValue() + page.getValueCount());
        return parseStrings(page.getPlainBytes(), startOffset, endOffset, page.getValueCount());
    }

    /** Returns the offset in the page's body of {@code value}, which is at least {@link #cursorValue}. */
    private int advanceCursor(int value) {
        for (; cursorValue < value; cursorValue++) {
            cursorOffset += Integer.BYTES + LittleEndian.getInt(page.getPlainBytes(), cursorOffset);
        }
        return cursorOffset;
    }

    private BytesDictionary getPageStrings() {
        if (parsedPage != page.getEntry()) {
            parsedPage = page.getEntry();
            pageStrings = parseStrings(
                    page.getPlainBytes(), page.getPlainOffset(), parsedPage.length(), parsedPage.valueCount());
        }
        return pageStrings;
    }

    @Override
    ColumnVector createVector(int rowCount) {
        if (rowCount == 0 || segments.size() == 1) {
            return new BytesColumn(codes, rowCount == 0 ? EMPTY : segments.getFirst().dictionary);
        }
        ColumnBuilder merged = ColumnBuilder.create(DataType.BINARY);
        for (int index = 0; index < segments.size(); index++) {
            Segment segment = segments.get(index);
            int endRow = index + 1 < segments.size() ? segments.get(index + 1).firstRow : rowCount;
            merged.appendRange(new BytesColumn(codes, segment.dictionary), segment.firstRow, endRow - segment.firstRow);
        }
        return merged.build();
    }
}
