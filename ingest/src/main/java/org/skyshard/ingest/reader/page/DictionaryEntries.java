package org.skyshard.ingest.reader.page;

import dev.hardwood.InputFile;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** The library copies a dictionary entry for each row that refers to it, so a batch can be far larger than its pages. */
public final class DictionaryEntries {
    private static final int MAXIMUM_HEADER_BYTES = 256;
    private static final DecompressorFactory DECOMPRESSORS = new DecompressorFactory(null);

    private DictionaryEntries() {}

    /** Returns the bytes of a row with the mean number of values, each of which is the longest entry of its column's dictionary. */
    public static long estimateRowBytes(InputFile input, List<RowGroup> rowGroups, int[] columnIndexes)
            throws IOException {
        long maximumBytes = 0;
        for (RowGroup rowGroup : rowGroups) {
            long rowBytes = 0;
            for (int index : columnIndexes) {
                ColumnChunk chunk = rowGroup.columns().get(index);
                if (rowGroup.numRows() > 0 && chunk.metaData().type() == PhysicalType.BYTE_ARRAY) {
                    rowBytes += findLongestEntry(input, chunk)
                            * Math.ceilDiv(chunk.metaData().numValues(), rowGroup.numRows());
                }
            }
            maximumBytes = Math.max(maximumBytes, rowBytes);
        }
        return maximumBytes;
    }

    private static int findLongestEntry(InputFile input, ColumnChunk chunk) throws IOException {
        ColumnMetaData metadata = chunk.metaData();
        if (metadata.encodings().stream().noneMatch(encoding -> encoding.name().endsWith("_DICTIONARY"))) {
            return 0;
        }
        byte[] prefix = new byte[(int) Math.min(MAXIMUM_HEADER_BYTES, metadata.totalCompressedSize())];
        input.readRange(chunk.chunkStartOffset(), prefix.length).get(prefix);
        // In Thrift's compact encoding, a header starts with its page type, and 4 is DICTIONARY_PAGE.
        if (prefix.length < 2 || prefix[1] != 4) {
            return 0;
        }
        ByteArrayInputStream remainder = new ByteArrayInputStream(prefix);
        PageHeader header = Util.readPageHeader(remainder);
        int pageBytes = header.getUncompressed_page_size();
        if (pageBytes > Runtime.getRuntime().maxMemory() / 2) {
            // Reading the column reports this.
            return 0;
        }
        ByteBuffer compressed = input.readRange(
                chunk.chunkStartOffset() + prefix.length - remainder.available(), header.getCompressed_page_size());
        ByteBuffer entries = ByteBuffer.wrap(
                        DECOMPRESSORS.getDecompressor(metadata.codec()).decompress(compressed, pageBytes), 0, pageBytes)
                .order(ByteOrder.LITTLE_ENDIAN);
        int longestBytes = 0;
        while (entries.remaining() >= Integer.BYTES) {
            int entryBytes = Math.clamp(entries.getInt(), 0, entries.remaining());
            longestBytes = Math.max(longestBytes, entryBytes);
            entries.position(entries.position() + entryBytes);
        }
        return longestBytes;
    }
}
