package org.skyshard.storage.parquet.encoding;

import org.apache.parquet.format.Encoding;

/**
 * One page in the page directory.
 *
 * @param offset of the page's body, after its Thrift header; a BYTE_STREAM_SPLIT page starts at the alphabets in that header
 * @param checksum of the body; see {@code PageDirectory.computePageChecksum}
 * @param valueCount the non-NULL values of a data page, or the entries of a dictionary page
 * @param minimum converted to double; above {@code maximum} if there is no value. A dictionary page has a range only if its entries are the consecutive 32-bit integers of that range
 */
public record PageEntry(
        long offset, int length, int checksum, int valueCount, Encoding encoding, double minimum, double maximum) {
    /** Stands for the dictionary page of a column chunk that has none. */
    public static final PageEntry ABSENT = new PageEntry(0, 0, 0, 0, Encoding.PLAIN, 0, 0);

    /** Denotes a page of {@link CodeBitmaps}. Parquet uses this constant for no values. */
    public static final Encoding CODE_BITMAPS = Encoding.BIT_PACKED;

    public static final int STORED_BYTES = 40;

    public static PageEntry parse(byte[] bytes, int position) {
        return new PageEntry(
                LittleEndian.getLong(bytes, position),
                LittleEndian.getInt(bytes, position + 8),
                LittleEndian.getInt(bytes, position + 12),
                LittleEndian.getInt(bytes, position + 16),
                Encoding.findByValue(LittleEndian.getInt(bytes, position + 20)),
                Double.longBitsToDouble(LittleEndian.getLong(bytes, position + 24)),
                Double.longBitsToDouble(LittleEndian.getLong(bytes, position + 32)));
    }

    public void writeTo(ByteSink output) {
        output.writeLong(offset);
        output.writeInt(length);
        output.writeInt(checksum);
        output.writeInt(valueCount);
        output.writeInt(encoding.getValue());
        output.writeLong(Double.doubleToRawLongBits(minimum));
        output.writeLong(Double.doubleToRawLongBits(maximum));
    }

    public PageEntry withBody(long newOffset, int newLength, int newChecksum, Encoding newEncoding) {
        return new PageEntry(newOffset, newLength, newChecksum, valueCount, newEncoding, minimum, maximum);
    }

    public boolean isCoded() {
        return encoding == Encoding.RLE_DICTIONARY || encoding == CODE_BITMAPS;
    }

    public boolean hasRange() {
        return minimum <= maximum;
    }
}
