package org.skyshard.storage.parquet;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.BytesDictionary;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.encoding.LittleEndian;
import org.skyshard.storage.parquet.encoding.PageEntry;

/**
 * Decodes strings. Rows of one dictionary-encoded column chunk share its dictionary object, so that consumers can cache
 * results for its entries. A PLAIN page is its own dictionary.
 */
final class BytesDecoder extends ColumnDecoder {
    private static final BytesDictionary EMPTY = new BytesDictionary(new byte[0], new int[1], 0);

    /** The codes from {@code firstRow} to the next segment refer to {@code dictionary}. */
    private record Segment(int firstRow, BytesDictionary dictionary) {}

    private final List<Segment> segments = new ArrayList<>();
    private int[] codes = new int[0];
    private PageEntry parsedPage = PageEntry.ABSENT;
    private BytesDictionary pageStrings = EMPTY;

    BytesDecoder(DataType type) {
        super(type);
    }

    @Override
    public void detach() {
        super.detach();
        segments.clear();
        parsedPage = PageEntry.ABSENT;
        pageStrings = EMPTY;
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
        BytesDictionary dictionary = coded ? (BytesDictionary) page.getDictionary() : getPageStrings();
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
        for (int row = 0, value = page.getFirstValue(); row < rowCount; row++) {
            if (hasNulls && !Bitmaps.isSet(page.getValidity(), row)) {
                codes[targetRow + row] = BytesColumn.NULL_CODE;
            } else {
                codes[targetRow + row] = coded ? page.getCodes()[value] : value;
                value++;
            }
        }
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
