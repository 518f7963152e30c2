package org.skyshard.ingest.reader.page;

import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.schema.ColumnSchema;

/** Upper bounds on the pages of a column chunk. {@code byteCount} is uncompressed, and includes shared prefixes. */
record PageSizes(long byteCount, long valueCount) {
    /** The page that the library is reading, and those of its read-ahead. */
    static final int DECODED_PAGE_COUNT = 3;

    static PageSizes createForWholeChunk(ColumnMetaData metadata) {
        return new PageSizes(metadata.totalUncompressedSize(), metadata.numValues());
    }

    PageSizes includePage(long pageBytes, long pageValueCount) {
        return new PageSizes(Math.max(byteCount, pageBytes), Math.max(valueCount, pageValueCount));
    }

    long estimatePageBytes() {
        return Math.max(byteCount, Long.BYTES * valueCount);
    }

    /** Returns the heap bytes that reading {@code column} takes, which has {@code totalValueCount} values in all row groups. */
    long estimateReaderBytes(ColumnSchema column, long totalValueCount) {
        long elementCount =
                column.maxRepetitionLevel() == 0 ? 0 : Math.min(totalValueCount, DECODED_PAGE_COUNT * valueCount);
        return Math.max(estimatePageBytes(), elementCount * RepagedInputFile.DECODED_ELEMENT_BYTES);
    }
}
