package org.skyshard.storage.parquet;

import org.apache.parquet.format.Encoding;

/**
 * One page in the page directory.
 *
 * @param offset of the page's body, after its Thrift header
 * @param checksum of the body; see {@link PageDirectory#computePageChecksum}
 * @param valueCount the non-NULL values of a data page, or the entries of a dictionary page
 * @param minimum converted to double; above {@code maximum} if there is no value. A dictionary page has a range only if its entries are the consecutive 32-bit integers of that range
 */
record PageEntry(
        long offset, int length, int checksum, int valueCount, Encoding encoding, double minimum, double maximum) {
    /** Stands for the dictionary page of a column chunk that has none. */
    static final PageEntry ABSENT = new PageEntry(0, 0, 0, 0, Encoding.PLAIN, 0, 0);

    boolean hasRange() {
        return minimum <= maximum;
    }
}
