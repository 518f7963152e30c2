package org.skyshard.storage.parquet;

import com.google.common.base.Preconditions;
import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.BooleanColumn;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DecimalColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.storage.parquet.ColumnValues.WordRange;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.parquet.encoding.DefinitionLevels;
import org.skyshard.storage.parquet.encoding.DeltaEncoding;
import org.skyshard.storage.parquet.encoding.HybridEncoding;
import org.skyshard.storage.parquet.encoding.PageEntry;
import org.skyshard.storage.parquet.encoding.SplitPageEncoder;
import org.skyshard.storage.parquet.encoding.WordDictionary;

/** Chooses the encoding of each column chunk and writes its pages. Reusable, by one thread. */
final class ColumnChunkWriter {
    /** Longer strings are left out of statistics, which would otherwise inflate the footer. */
    private static final int MAX_STATISTIC_LENGTH = 256;

    /** Fewer values would not repay the frames' headers. */
    private static final int MIN_SPLIT_VALUE_COUNT = 256;

    /** Field 32767 of type binary, which Parquet reserves for extensions and other readers skip. */
    private static final byte[] EXTENSION_FIELD = {8, (byte) 0xFE, (byte) 0xFF, 3};

    /** A column chunk that has been written. Each page but the last has {@code pageRowCount} rows. */
    record WrittenChunk(
            int rowCount,
            int pageRowCount,
            ColumnChunk metadata,
            @Nullable ColumnIndex columnIndex,
            OffsetIndex offsetIndex,
            PageEntry dictionary,
            List<PageEntry> pages) {}

    /** Receives a column chunk's {@code words[0, count)}, or the entries of its dictionary. It must not retain or modify the array. */
    interface WordListener {
        void acceptWords(long[] words, int count, boolean isDictionary, boolean hasNull);
    }

    private final CountingOutputStream output;
    private int pageRowCount;
    private final ByteSink body = new ByteSink();
    private final ByteSink header = new ByteSink();
    private final WordDictionary dictionary = new WordDictionary();
    private @Nullable SplitPageEncoder splitEncoder;
    private @Nullable SharedCodes sharedCodes;
    private int[] parentFirstRows = new int[0];
    private boolean writesArrayNullCounts;
    private long savedBytes;
    private long[] words = new long[0];
    private long[] validity = new long[0];

    /** {@code pageRowCount} is a multiple of 64. */
    ColumnChunkWriter(CountingOutputStream output, int pageRowCount) {
        this.output = output;
        this.pageRowCount = pageRowCount;
    }

    /** Sets the page size of the following chunks: a multiple of 64, and at most the initial size. */
    void setPageRowCount(int rowCount) {
        pageRowCount = rowCount;
    }

    int getPageRowCount() {
        return pageRowCount;
    }

    /** Compresses the floating-point column chunks that get no dictionary. */
    void enableCompression(SplitPageEncoder encoder) {
        Preconditions.checkArgument(
                pageRowCount <= SplitPageEncoder.MAXIMUM_ROW_COUNT,
                "pageRowCount=%s is too large to compress",
                pageRowCount);
        splitEncoder = encoder;
    }

    /** Gives the column chunks of arrays statistics that count the levels without a value. By default they have no statistics. */
    void enableArrayNullCounts() {
        writesArrayNullCounts = true;
    }

    /** Starts a row group of a child table, whose parents start at the strictly ascending {@code firstRows}. */
    void beginChildRowGroup(int[] firstRows) {
        parentFirstRows = firstRows;
        sharedCodes = new SharedCodes();
    }

    WrittenChunk writeChunk(ColumnSchema column, ColumnVector vector, int rowCount) throws IOException {
        return writeChunk(column, vector, rowCount, (_, _, _, _) -> {});
    }

    WrittenChunk writeChunk(ColumnSchema column, ColumnVector vector, int rowCount, WordListener listener)
            throws IOException {
        if (words.length < rowCount) {
            words = new long[rowCount];
            validity = Bitmaps.allocate(rowCount);
        }
        ColumnValues values = new ColumnValues(column.type(), vector);
        values.extractWords(rowCount, words, validity);
        int valueCount = countValues(0, rowCount);
        long chunkOffset = output.getCount();
        ArrayPageEncoder arrays = column.type().isArray() ? new ArrayPageEncoder(column.type()) : null;
        boolean coded = arrays == null
                && !(vector instanceof BooleanColumn || vector instanceof DecimalColumn)
                && dictionary.tryBuild(words, valueCount);
        listener.acceptWords(
                coded ? dictionary.getEntries() : words,
                coded ? dictionary.getSize() : valueCount,
                coded,
                valueCount < rowCount);
        SharedCodes sharing = coded && valueCount == rowCount && !(vector instanceof BytesColumn) ? sharedCodes : null;
        SharedCodes.Source codeSource = sharing == null ? null : sharing.adoptCodes(dictionary, words);
        AscendingCodes ascendingCodes = sharing == null || codeSource != null
                ? null
                : AscendingCodes.tryEncodeCodes(dictionary, rowCount, parentFirstRows, pageRowCount);
        PageEntry dictionaryPage = coded
                ? writeDictionaryPage(values, valueCount, codeSource == null && ascendingCodes == null)
                : PageEntry.ABSENT;
        boolean isFloatingPoint = column.type() == DataType.REAL || column.type() == DataType.DOUBLE;
        SplitPageEncoder encoder =
                isFloatingPoint && !coded && valueCount >= MIN_SPLIT_VALUE_COUNT ? splitEncoder : null;
        savedBytes = 0;
        long totalLevelCount = 0;
        List<PageEntry> pages = new ArrayList<>();
        List<PageLocation> locations = new ArrayList<>();
        List<@Nullable WordRange> ranges = new ArrayList<>();
        Set<Encoding> encodings = coded ? EnumSet.of(Encoding.RLE, Encoding.PLAIN) : EnumSet.of(Encoding.RLE);
        for (int firstRow = 0, from = 0; firstRow < rowCount; firstRow += pageRowCount) {
            int pageRows = Math.min(pageRowCount, rowCount - firstRow);
            int to = from + countValues(firstRow, firstRow + pageRows);
            WordRange range = from == to || arrays != null ? null : values.findRange(words, from, to);
            body.reset();
            int levelCount = pageRows;
            Encoding encoding = Encoding.PLAIN;
            if (arrays != null) {
                levelCount = arrays.encodePage(vector, firstRow, firstRow + pageRows, body);
            } else {
                DefinitionLevels.encode(validity, firstRow, pageRows, to - from, body);
                encoding = encoder != null ? Encoding.BYTE_STREAM_SPLIT : encodeValues(values, coded, from, to);
            }
            totalLevelCount += levelCount;
            long pageOffset = output.getCount();
            PageHeader pageHeader = new PageHeader(PageType.DATA_PAGE, body.size(), body.size())
                    .setData_page_header(new DataPageHeader(levelCount, encoding, Encoding.RLE, Encoding.RLE));
            if (encoder != null) {
                int width = ParquetTypes.getWidth(column.type());
                encoder.encodePage(body, words, from, to, width, findParentStarts(firstRow, pageRows, to - from));
                replaceBody(encoder, pageHeader, body.size() + (to - from) * width);
            } else {
                encodeHeader(pageHeader, body);
            }
            // Any range of a BytesColumn is unbounded in the directory.
            pages.add(
                    writePage(to - from, encoding, values, arrays != null && from < to ? new WordRange(0, 0) : range));
            locations.add(new PageLocation(pageOffset, (int) (output.getCount() - pageOffset), firstRow));
            ranges.add(range);
            encodings.add(encoding);
            from = to;
        }
        long size = output.getCount() - chunkOffset;
        if (ascendingCodes != null) {
            ascendingCodes.writePages(output, pages);
        }
        if (codeSource != null) {
            codeSource.redirectPages(pages);
        } else if (sharing != null) {
            sharing.addSource(dictionary, rowCount, size, pages);
        }
        ColumnMetaData metadata = new ColumnMetaData(
                ParquetTypes.getPhysicalType(column.type()),
                List.copyOf(encodings),
                ParquetTypes.getPath(column),
                encoder != null ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED,
                totalLevelCount,
                size + savedBytes,
                size,
                locations.getFirst().getOffset());
        if (arrays == null) {
            metadata.setStatistics(createStatistics(values, ranges).setNull_count(rowCount - valueCount));
        } else if (writesArrayNullCounts) {
            metadata.setStatistics(new Statistics().setNull_count(totalLevelCount - arrays.getValueCount()));
        }
        if (coded) {
            metadata.setDictionary_page_offset(chunkOffset);
        }
        return new WrittenChunk(
                rowCount,
                pageRowCount,
                new ColumnChunk(0).setMeta_data(metadata),
                arrays == null ? createColumnIndex(values, ranges, pages, rowCount) : null,
                new OffsetIndex(locations),
                dictionaryPage,
                pages);
    }

    private int countValues(int firstRow, int endRow) {
        int count = 0;
        for (int word = firstRow >>> 6; word < Bitmaps.getWordCount(endRow); word++) {
            count += Long.bitCount(validity[word]);
        }
        return count;
    }

    /** Returns the indexes, among a page's non-NULL values, at which the parent row changes. */
    private int[] findParentStarts(int firstRow, int rowCount, int valueCount) {
        IntStream.Builder starts = IntStream.builder();
        int previousStart = 0;
        int word = firstRow >>> 6;
        int precedingCount = 0;
        for (int parent = Math.abs(Arrays.binarySearch(parentFirstRows, firstRow) + 1);
                parent < parentFirstRows.length && parentFirstRows[parent] < firstRow + rowCount;
                parent++) {
            int row = parentFirstRows[parent];
            for (; word < row >>> 6; word++) {
                precedingCount += Long.bitCount(validity[word]);
            }
            int start = precedingCount + Long.bitCount(validity[word] & (1L << row) - 1);
            if (start > previousStart && start < valueCount) {
                starts.add(start);
                previousStart = start;
            }
        }
        return starts.build().toArray();
    }

    private Encoding encodeValues(ColumnValues values, boolean coded, int from, int to) {
        if (coded) {
            HybridEncoding.encode(dictionary.getCodes(), from, to, body);
            return Encoding.RLE_DICTIONARY;
        }
        if (values.vector() instanceof LongColumn && DeltaEncoding.tryEncode(words, from, to, body)) {
            return Encoding.DELTA_BINARY_PACKED;
        }
        values.writePlain(words, from, to, body);
        return Encoding.PLAIN;
    }

    private PageEntry writeDictionaryPage(ColumnValues values, int valueCount, boolean mayChangeCodes)
            throws IOException {
        WordRange range = mayChangeCodes
                        && values.vector() instanceof IntColumn
                        && dictionary.tryMakeConsecutive(words, valueCount)
                ? new WordRange(dictionary.getEntries()[0], dictionary.getEntries()[dictionary.getSize() - 1])
                : null;
        body.reset();
        values.writePlain(dictionary.getEntries(), 0, dictionary.getSize(), body);
        PageHeader pageHeader = new PageHeader(PageType.DICTIONARY_PAGE, body.size(), body.size())
                .setDictionary_page_header(new DictionaryPageHeader(dictionary.getSize(), Encoding.PLAIN));
        encodeHeader(pageHeader, body);
        return writePage(dictionary.getSize(), Encoding.PLAIN, values, range);
    }

    private void encodeHeader(PageHeader pageHeader, ByteSink contents) throws IOException {
        header.reset();
        Util.writePageHeader(pageHeader.setCrc(Checksums.computeCrc32(contents.getArray(), contents.size())), header);
    }

    /** Replaces the levels in {@link #body} by the page as we read it: the end of its header, and then its frame. */
    private void replaceBody(SplitPageEncoder encoder, PageHeader pageHeader, int plainBytes) throws IOException {
        savedBytes += plainBytes - encoder.frame.size();
        encodeHeader(
                pageHeader.setUncompressed_page_size(plainBytes).setCompressed_page_size(encoder.frame.size()),
                encoder.frame);
        // The extension goes before the header's stop byte.
        header.truncate(header.size() - 1);
        header.writeBytes(EXTENSION_FIELD);
        header.writeVarint(encoder.alphabets.size());
        body.reset();
        encoder.alphabets.writeTo(body);
        body.writeByte(0);
        encoder.frame.writeTo(body);
    }

    private PageEntry writePage(int valueCount, Encoding encoding, ColumnValues values, @Nullable WordRange range)
            throws IOException {
        header.writeTo(output);
        long offset = output.getCount();
        body.writeTo(output);
        return new PageEntry(
                offset,
                body.size(),
                Checksums.computeCrc32c(body.getArray(), 0, body.size()),
                valueCount,
                encoding,
                range == null ? Double.POSITIVE_INFINITY : values.toDouble(range.minimum(), Double.NEGATIVE_INFINITY),
                range == null ? Double.NEGATIVE_INFINITY : values.toDouble(range.maximum(), Double.POSITIVE_INFINITY));
    }

    static Statistics createStatistics(ColumnValues values, List<@Nullable WordRange> ranges) {
        long[] bounds = new long[2 * ranges.size()];
        int count = 0;
        for (WordRange range : ranges) {
            if (range != null) {
                bounds[count++] = range.minimum();
                bounds[count++] = range.maximum();
            }
        }
        Statistics statistics = new Statistics();
        if (count > 0) {
            WordRange range = values.findRange(bounds, 0, count);
            byte[] minimum = values.toStatistic(range.minimum());
            byte[] maximum = values.toStatistic(range.maximum());
            if (Math.max(minimum.length, maximum.length) <= MAX_STATISTIC_LENGTH) {
                statistics.setMin_value(minimum).setMax_value(maximum);
            }
        }
        return statistics;
    }

    private @Nullable ColumnIndex createColumnIndex(
            ColumnValues values, List<@Nullable WordRange> ranges, List<PageEntry> pages, int rowCount) {
        ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
        for (int page = 0; page < pages.size(); page++) {
            WordRange range = ranges.get(page);
            byte[] minimum = range == null ? new byte[0] : values.toStatistic(range.minimum());
            byte[] maximum = range == null ? new byte[0] : values.toStatistic(range.maximum());
            if (Math.max(minimum.length, maximum.length) > MAX_STATISTIC_LENGTH) {
                return null;
            }
            index.addToNull_pages(range == null);
            index.addToMin_values(ByteBuffer.wrap(minimum));
            index.addToMax_values(ByteBuffer.wrap(maximum));
            index.addToNull_counts(Math.min(pageRowCount, rowCount - page * pageRowCount)
                    - pages.get(page).valueCount());
        }
        return index;
    }
}
