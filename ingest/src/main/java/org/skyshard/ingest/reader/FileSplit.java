package org.skyshard.ingest.reader;

/**
 * Consecutive rows of a file that can be read without the others.
 *
 * @param startByte with {@code endByte}, the range of a Parquet file's row groups; unused in other formats
 * @param decimalComma whether the numbers of a delimited text file have a decimal comma
 */
public record FileSplit(long firstRow, long rowCount, long startByte, long endByte, boolean decimalComma) {
    static FileSplit createWholeFile(long rowCount, boolean decimalComma) {
        return new FileSplit(0, rowCount, 0, Long.MAX_VALUE, decimalComma);
    }
}
