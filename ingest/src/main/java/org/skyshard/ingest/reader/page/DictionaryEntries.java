package org.skyshard.ingest.reader.page;

import dev.hardwood.InputFile;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.reader.ParquetMetadataReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/** The library copies a dictionary entry for each row that refers to it, so a batch can be far larger than its pages. */
public final class DictionaryEntries {
    record Page(PageHeader header, long bodyOffset) {
        long getEndOffset() {
            return bodyOffset + header.getCompressed_page_size();
        }
    }

    private static final int INITIAL_HEADER_BYTES = 256;
    private static final int MAXIMUM_HEADER_BYTES = 64 << 20;

    /** Rows of this size still give batches of a few hundred rows. */
    private static final int MAXIMUM_UNMEASURED_ROW_BYTES = 16 << 10;

    private static final long WINDOW_BYTES = 4 << 20;
    private static final DecompressorFactory DECOMPRESSORS = new DecompressorFactory(null);

    private DictionaryEntries() {}

    /** Returns the dictionary bytes per row by which to size batches. A long entry may be rare, so its references are counted. */
    public static long estimateRowBytes(InputFile input, List<RowGroup> rowGroups, int[] columnIndexes)
            throws IOException {
        long worstCaseBytes = computeWorstCaseBytes(input, rowGroups, columnIndexes);
        if (worstCaseBytes <= MAXIMUM_UNMEASURED_ROW_BYTES) {
            return worstCaseBytes;
        }
        FileSchema schema = FileSchema.fromSchemaElements(
                ParquetMetadataReader.readMetadata(input).schema());
        long rowBytes = 0;
        for (int index : columnIndexes) {
            DictionaryUsage usage = new DictionaryUsage(WINDOW_BYTES / columnIndexes.length);
            for (RowGroup rowGroup : rowGroups) {
                if (rowGroup.numRows() > 0) {
                    scanChunk(input, rowGroup.columns().get(index), schema.getColumn(index), usage);
                }
            }
            rowBytes += usage.computePeakRowBytes();
        }
        return rowBytes;
    }

    /** Returns the bytes of a row with the mean number of values, each of which is the longest entry of its column's dictionary. */
    private static long computeWorstCaseBytes(InputFile input, List<RowGroup> rowGroups, int[] columnIndexes)
            throws IOException {
        long maximumBytes = 0;
        for (RowGroup rowGroup : rowGroups) {
            long rowBytes = 0;
            for (int index : columnIndexes) {
                ColumnChunk chunk = rowGroup.columns().get(index);
                if (rowGroup.numRows() > 0) {
                    rowBytes += readEntryLengths(input, chunk).intStream().max().orElse(0)
                            * Math.ceilDiv(chunk.metaData().numValues(), rowGroup.numRows());
                }
            }
            maximumBytes = Math.max(maximumBytes, rowBytes);
        }
        return maximumBytes;
    }

    private static void scanChunk(InputFile input, ColumnChunk chunk, ColumnSchema column, DictionaryUsage usage)
            throws IOException {
        IntList entryLengths = readEntryLengths(input, chunk);
        long offset = chunk.chunkStartOffset();
        for (long valueCount = 0;
                !entryLengths.isEmpty() && valueCount < chunk.metaData().numValues(); ) {
            Page page = readPage(input, chunk, offset);
            offset = page.getEndOffset();
            if (PageSplitter.isSupported(page.header())) {
                valueCount += PageSplitter.getValueCount(page.header());
                if (PageSplitter.hasDictionaryIndexes(page.header()) && fitsInHeap(page)) {
                    new PageSplitter(column, page.header(), decompressPage(input, chunk, page))
                            .scanIndexes(usage::startRow, index -> usage.addValue(entryLengths.getInt(index)));
                }
            } else if (page.header().getType() != PageType.DICTIONARY_PAGE) {
                return;
            }
        }
    }

    /** Returns no length if the chunk has no dictionary of byte arrays. */
    private static IntList readEntryLengths(InputFile input, ColumnChunk chunk) throws IOException {
        ColumnMetaData metadata = chunk.metaData();
        IntList lengths = new IntArrayList();
        if (metadata.type() != PhysicalType.BYTE_ARRAY
                || metadata.totalCompressedSize() < 2
                || metadata.encodings().stream()
                        .noneMatch(encoding -> encoding.name().endsWith("_DICTIONARY"))) {
            return lengths;
        }
        byte[] prefix = new byte[2];
        input.readRange(chunk.chunkStartOffset(), prefix.length).get(prefix);
        // In Thrift's compact encoding, a header starts with its page type, and 4 is DICTIONARY_PAGE.
        if (prefix[1] != 4) {
            return lengths;
        }
        Page page = readPage(input, chunk, chunk.chunkStartOffset());
        ByteBuffer entries = fitsInHeap(page) ? decompressPage(input, chunk, page) : ByteBuffer.allocate(0);
        while (entries.remaining() >= Integer.BYTES) {
            int entryBytes = Math.clamp(entries.getInt(), 0, entries.remaining());
            lengths.add(entryBytes);
            entries.position(entries.position() + entryBytes);
        }
        return lengths;
    }

    /** Reading the column reports a page that does not fit. */
    private static boolean fitsInHeap(Page page) {
        return page.header().getUncompressed_page_size() <= Runtime.getRuntime().maxMemory() / 2;
    }

    /** The length of a header is not stored, and its statistics may hold long values. */
    static Page readPage(InputFile input, ColumnChunk chunk, long offset) throws IOException {
        long availableBytes = Math.min(MAXIMUM_HEADER_BYTES, input.length() - offset);
        for (long byteCount = INITIAL_HEADER_BYTES; ; byteCount *= 8) {
            byte[] prefix = new byte[(int) Math.min(byteCount, availableBytes)];
            input.readRange(offset, prefix.length).get(prefix);
            ByteArrayInputStream remainder = new ByteArrayInputStream(prefix);
            try {
                PageHeader header = Util.readPageHeader(remainder);
                return new Page(header, offset + prefix.length - remainder.available());
            } catch (IOException e) {
                if (byteCount >= availableBytes || remainder.available() > 0) {
                    throw new IOException(
                            "column " + chunk.metaData().pathInSchema() + " has a damaged page header", e);
                }
            }
        }
    }

    /** The levels of a version 2 page are never compressed. */
    static ByteBuffer decompressPage(InputFile input, ColumnChunk chunk, Page page) throws IOException {
        int pageBytes = page.header().getUncompressed_page_size();
        ByteBuffer body = input.readRange(page.bodyOffset(), page.header().getCompressed_page_size())
                .slice();
        Decompressor decompressor =
                DECOMPRESSORS.getDecompressor(chunk.metaData().codec());
        DataPageHeaderV2 version2 = page.header().getData_page_header_v2();
        if (version2 == null) {
            return ByteBuffer.wrap(decompressor.decompress(body, pageBytes), 0, pageBytes)
                    .order(ByteOrder.LITTLE_ENDIAN);
        }
        int levelBytes = version2.getRepetition_levels_byte_length() + version2.getDefinition_levels_byte_length();
        if (!version2.isIs_compressed() || pageBytes == levelBytes) {
            return body;
        }
        int valueBytes = pageBytes - levelBytes;
        return ByteBuffer.allocate(pageBytes)
                .put(body.slice(0, levelBytes))
                .put(
                        decompressor.decompress(body.slice(levelBytes, body.limit() - levelBytes), valueBytes),
                        0,
                        valueBytes)
                .flip();
    }
}
