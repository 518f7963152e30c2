package org.skyshard.ingest.reader.page;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.reader.input.DecodingLimits;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.reader.page.DictionaryEntries.Page;

/**
 * A Parquet file in which column chunks can be replaced by temporary copies with small pages. The library decodes whole pages in the
 * heap, and DuckDB's have up to 100 MB. Each copy has its own range of offsets, far beyond the end of the file.
 */
public final class RepagedInputFile implements InputFile {
    /** A list element is decoded with two levels and a dictionary index. */
    public static final int DECODED_ELEMENT_BYTES = 20;

    /** Just above a million 8-byte values, so that the usual large row groups are read directly. */
    private static final long MINIMUM_PAGE_LIMIT = 9 << 20;

    /** A page is in the heap compressed, decompressed and decoded, beside its successor. */
    private static final int PAGE_COPY_COUNT = 4;

    private static final int WINDOW_BYTES = DECODED_ELEMENT_BYTES << 18;
    private static final int OFFSET_BITS = 50;

    private final TableFile file;
    private final ExecutionContext context;
    private final List<Path> copyPaths = new CopyOnWriteArrayList<>();

    private final InputFile original;
    private final List<ChecksummedCopy> copies = new CopyOnWriteArrayList<>();
    private final BitSet arrayColumns = new BitSet();
    private final Map<Integer, Long> peakRowBytes = new HashMap<>();
    private long longPrefixBytes;

    public RepagedInputFile(TableFile file, ExecutionContext context) throws IOException {
        this.file = file;
        this.context = context;
        original = file.openParquet();
    }

    /** Refuses a row of this leaf column with far more elements than an array may have, if it is in a large page. */
    public void limitArrayLength(int columnIndex) {
        arrayColumns.set(columnIndex);
    }

    /** Replaces each chunk of {@code columns} that has a page that is too large, by itself or beside those of the other columns. */
    public void splitLargePages(List<RowGroup> rowGroups, List<ColumnSchema> columns) throws IOException {
        long[] valueCounts = columns.stream()
                .mapToLong(column -> rowGroups.stream()
                        .mapToLong(rowGroup ->
                                getChunk(rowGroup, column).metaData().numValues())
                        .sum())
                .toArray();
        for (RowGroup rowGroup : rowGroups) {
            splitRowGroup(rowGroup, columns, valueCounts);
        }
    }

    private void splitRowGroup(RowGroup rowGroup, List<ColumnSchema> columns, long[] valueCounts) throws IOException {
        int columnCount = columns.size();
        long heapBytes = Runtime.getRuntime().maxMemory();
        // Several uploads are decoded at once. Their admission counts every column, but the elements of only one list.
        boolean hasLists = columns.stream().anyMatch(column -> column.maxRepetitionLevel() > 0);
        int uploadHeapDivisor = hasLists ? 8 : 4;
        long totalLimit = heapBytes / (file.limits().isUpload() ? uploadHeapDivisor : 2);
        long pageLimit =
                Math.max(MINIMUM_PAGE_LIMIT, 2 * (context.getMemory().getLimitBytes() / PAGE_COPY_COUNT / columnCount));
        PageSizes[] sizes = columns.stream()
                .map(column ->
                        PageSizes.createForWholeChunk(getChunk(rowGroup, column).metaData()))
                .toArray(PageSizes[]::new);
        IntToLongFunction estimateReaderBytes =
                index -> sizes[index].estimateReaderBytes(columns.get(index), valueCounts[index]);
        boolean mayExceedTotal =
                IntStream.range(0, columnCount).mapToLong(estimateReaderBytes).sum() > totalLimit;
        for (int index = 0; index < columnCount; index++) {
            ColumnChunk chunk = getChunk(rowGroup, columns.get(index));
            if (mayExceedTotal
                    || sizes[index].estimatePageBytes() > pageLimit
                    || chunk.metaData().encodings().contains(Encoding.DELTA_BYTE_ARRAY)) {
                sizes[index] = measurePages(chunk, columns.get(index), pageLimit, columnCount);
            }
        }
        long totalBytes =
                IntStream.range(0, columnCount).mapToLong(estimateReaderBytes).sum();
        long readerLimit = totalBytes > totalLimit ? totalLimit / columnCount : Long.MAX_VALUE;
        for (int index = 0; index < columnCount; index++) {
            ColumnSchema column = columns.get(index);
            ColumnChunk chunk = getChunk(rowGroup, column);
            long largestPageBytes = sizes[index].estimatePageBytes();
            // One batch of adjacent long arrays may exceed an upload's limit, even if their pages are small.
            boolean mayExceedLimit = largestPageBytes > 0
                    && arrayColumns.get(column.columnIndex())
                    && Long.BYTES * chunk.metaData().numValues()
                            > Math.max(pageLimit, file.limits().maximumBytes());
            if (largestPageBytes <= pageLimit
                    && estimateReaderBytes.applyAsLong(index) <= readerLimit
                    && !mayExceedLimit) {
                continue;
            }
            try {
                rowGroup.columns().set(column.columnIndex(), copyChunk(chunk, column, largestPageBytes, readerLimit));
            } catch (SkyshardException e) {
                // A load has other workers. An upload must also work on a coordinator with a full or read-only disk.
                if (e.getCode() != ErrorCode.RESOURCE_EXHAUSTED
                        || !file.limits().isUpload()
                        || totalBytes > heapBytes / 3) {
                    throw e;
                }
                deleteIfPresent(copyPaths.removeLast());
                measureRows(chunk, column);
            }
        }
    }

    private static ColumnChunk getChunk(RowGroup rowGroup, ColumnSchema column) {
        return rowGroup.columns().get(column.columnIndex());
    }

    /** Reading the copy takes about half of {@code readerLimit} at most. */
    private ColumnChunk copyChunk(ColumnChunk chunk, ColumnSchema column, long largestPageBytes, long readerLimit)
            throws IOException {
        ColumnMetaData metadata = chunk.metaData();
        ChecksummedCopy copy =
                writeCopy(chunk, column, readerLimit / 2 / PageSizes.DECODED_PAGE_COUNT / DECODED_ELEMENT_BYTES);
        long byteCount = copy.getLength();
        // The library's limit on a column chunk.
        if (byteCount > Integer.MAX_VALUE) {
            checkFitsInHeap(chunk, "a page", largestPageBytes);
            return chunk;
        }
        copies.add(copy);
        long offset = (long) copies.size() << OFFSET_BITS;
        return new ColumnChunk(
                new ColumnMetaData(
                        metadata.type(),
                        metadata.encodings(),
                        metadata.pathInSchema(),
                        CompressionCodec.UNCOMPRESSED,
                        metadata.numValues(),
                        byteCount,
                        byteCount,
                        metadata.keyValueMetadata(),
                        offset,
                        null,
                        null,
                        null,
                        null,
                        null),
                null,
                null,
                null,
                null);
    }

    /** Returns the decoded bytes per row in the densest measured parts, which can far exceed the mean of the footer. */
    public long getPeakRowBytes() {
        return peakRowBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns sizes of 0 if one of the pages cannot be rewritten. Decompresses the pages with shared prefixes up to {@code pageLimit}. */
    private PageSizes measurePages(ColumnChunk chunk, ColumnSchema column, long pageLimit, int columnCount)
            throws IOException {
        PageSizes sizes = new PageSizes(0, 0);
        if (!MappedPages.isSupported(chunk.metaData().codec())) {
            return sizes;
        }
        DictionaryUsage usage = new DictionaryUsage(WINDOW_BYTES / columnCount);
        long offset = chunk.chunkStartOffset();
        for (long valueCount = 0; valueCount < chunk.metaData().numValues(); ) {
            context.checkCancelled();
            Page page = DictionaryEntries.readPage(original, chunk, offset);
            offset = page.getEndOffset();
            PageHeader header = page.header();
            long pageBytes = header.getUncompressed_page_size();
            if (PageSplitter.isSupported(header)) {
                int pageValueCount = PageSplitter.getValueCount(header);
                valueCount += pageValueCount;
                if (PageSplitter.hasSharedPrefixes(header) && pageBytes <= pageLimit) {
                    long prefixBytes = scanPage(chunk, column, page, usage);
                    pageBytes += prefixBytes;
                    longPrefixBytes +=
                            Math.max(0, prefixBytes - (long) DecodingLimits.MAXIMUM_SHARED_BYTES * pageValueCount);
                    file.limits().checkByteCount(longPrefixBytes);
                }
                sizes = sizes.includePage(pageBytes, pageValueCount);
            } else if (header.getType() == PageType.DICTIONARY_PAGE) {
                checkFitsInHeap(chunk, "a dictionary", pageBytes);
            } else {
                return new PageSizes(0, 0);
            }
        }
        recordPeak(column, usage);
        return sizes;
    }

    /** Measures the rows as {@link #writeCopy} does, but in the heap. */
    private void measureRows(ColumnChunk chunk, ColumnSchema column) throws IOException {
        DictionaryUsage usage = new DictionaryUsage(WINDOW_BYTES);
        long offset = chunk.chunkStartOffset();
        for (long valueCount = 0; valueCount < chunk.metaData().numValues(); ) {
            context.checkCancelled();
            Page page = DictionaryEntries.readPage(original, chunk, offset);
            offset = page.getEndOffset();
            if (PageSplitter.isSupported(page.header())) {
                valueCount += PageSplitter.getValueCount(page.header());
                var _ = scanPage(chunk, column, page, usage);
            }
        }
        recordPeak(column, usage);
    }

    private long scanPage(ColumnChunk chunk, ColumnSchema column, Page page, DictionaryUsage usage) throws IOException {
        return new PageSplitter(column, page.header(), DictionaryEntries.decompressPage(original, chunk, page))
                .scanPrefixes(usage);
    }

    private void recordPeak(ColumnSchema column, DictionaryUsage usage) {
        peakRowBytes.merge(column.columnIndex(), usage.computePeakRowBytes(), Math::max);
    }

    /** The library holds a page both decompressed and decoded. */
    private void checkFitsInHeap(ColumnChunk chunk, String description, long pageBytes) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (2 * pageBytes > heapBytes) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    file.name() + ": column " + chunk.metaData().pathInSchema() + " has " + description + " of "
                            + (pageBytes >> 20) + " MiB, which cannot be decoded in a heap of " + (heapBytes >> 20)
                            + " MiB; give the workers more memory, or rewrite the file with smaller row groups");
        }
    }

    /** Throws RESOURCE_EXHAUSTED if the disk is full or read-only. */
    private ChecksummedCopy writeCopy(ColumnChunk chunk, ColumnSchema column, long pageValueLimit) throws IOException {
        Path path = context.createSpillFile();
        copyPaths.add(path);
        Path pageFile = context.createSpillFile();
        DictionaryUsage usage = new DictionaryUsage(WINDOW_BYTES);
        long previousBytes =
                copies.stream().mapToLong(ChecksummedCopy::getLength).sum();
        try (InputStream input = openChunk(chunk);
                ChecksummedCopy output = new ChecksummedCopy(path, length -> checkCopyLength(previousBytes + length))) {
            for (long valueCount = 0; valueCount < chunk.metaData().numValues(); ) {
                context.checkCancelled();
                PageHeader header = Util.readPageHeader(input);
                int pageBytes = header.getUncompressed_page_size();
                file.limits().checkDecompressedBytes(previousBytes + output.getLength() + pageBytes);
                context.reserveDisk(2L * pageBytes + header.getCompressed_page_size());
                MappedPages.readPage(input, header, chunk.metaData().codec(), pageFile, page -> {
                    if (header.getType() == PageType.DICTIONARY_PAGE) {
                        Util.writePageHeader(
                                new PageHeader(PageType.DICTIONARY_PAGE, pageBytes, pageBytes)
                                        .setDictionary_page_header(header.getDictionary_page_header()),
                                output);
                        Channels.newChannel(output).write(page);
                    } else {
                        new PageSplitter(column, header, page)
                                .writePages(
                                        output,
                                        pageValueLimit,
                                        usage,
                                        rowValueCount -> checkRowLength(column, rowValueCount));
                    }
                });
                if (header.getType() != PageType.DICTIONARY_PAGE) {
                    valueCount += PageSplitter.getValueCount(header);
                }
            }
            recordPeak(column, usage);
            return output;
        } catch (IOException e) {
            if (file.limits().isUpload() && (LocalFileStore.isDiskFull(e) || e instanceof FileSystemException)) {
                throw new SkyshardException(
                        ErrorCode.RESOURCE_EXHAUSTED,
                        file.name() + ": the disk is full or not writable, so its large Parquet pages cannot be split",
                        e);
            }
            if (LocalFileStore.isDiskFull(e)) {
                throw LocalFileStore.convertFailure(path.toString(), e);
            }
            throw e;
        } finally {
            deleteIfPresent(pageFile);
        }
    }

    /** Shared prefixes make a copy far longer than the pages that it is made from. */
    private void checkCopyLength(long totalBytes) {
        context.checkCancelled();
        file.limits().checkDecompressedBytes(totalBytes);
        context.reserveDisk(ChecksummedCopy.CHECK_INTERVAL_BYTES);
    }

    /** A read-only disk also refuses to delete a file that does not exist. */
    private static void deleteIfPresent(Path path) throws IOException {
        if (Files.exists(path)) {
            Files.delete(path);
        }
    }

    /** A smaller excess is reported later, with its row. */
    private void checkRowLength(ColumnSchema column, int valueCount) {
        if (valueCount > 2 * ArrayEncoder.MAXIMUM_ELEMENT_COUNT && arrayColumns.get(column.columnIndex())) {
            throw file.createError("an array of column " + column.fieldPath() + " exceeds the limit of "
                    + ArrayEncoder.MAXIMUM_ELEMENT_COUNT + " elements");
        }
    }

    private InputStream openChunk(ColumnChunk chunk) throws IOException {
        return file.openRange(chunk.chunkStartOffset(), Long.MAX_VALUE);
    }

    @Override
    public void open() throws IOException {
        original.open();
    }

    @Override
    public ByteBuffer readRange(long offset, int byteCount) throws IOException {
        int copyNumber = (int) (offset >>> OFFSET_BITS);
        return copyNumber == 0
                ? original.readRange(offset, byteCount)
                : copies.get(copyNumber - 1).readRange(offset & (1L << OFFSET_BITS) - 1, byteCount);
    }

    @Override
    public long length() throws IOException {
        return original.length();
    }

    @Override
    public String name() {
        return original.name();
    }

    @Override
    public void close() throws IOException {
        for (Path path : copyPaths) {
            deleteIfPresent(path);
        }
    }
}
