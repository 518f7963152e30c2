package org.skyshard.ingest.reader.page;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * A Parquet file in which column chunks can be replaced by temporary copies with small pages. The library decodes whole pages in the
 * heap, and DuckDB's have up to 100 MB. Each copy has its own range of offsets, far beyond the end of the file.
 */
public final class RepagedInputFile implements InputFile {
    /** Just above a million 8-byte values, so that the usual large row groups are read directly. */
    private static final long MINIMUM_PAGE_LIMIT = 9 << 20;

    /** A page is in the heap compressed, decompressed and decoded, beside its successor. */
    private static final int PAGE_COPY_COUNT = 4;

    private static final int WINDOW_VALUE_COUNT = 1 << 18;
    private static final int OFFSET_BITS = 50;

    private final TableFile file;
    private final ExecutionContext context;
    private final List<Path> copyPaths = new CopyOnWriteArrayList<>();

    private final InputFile original;
    private final List<ChecksummedCopy> copies = new CopyOnWriteArrayList<>();
    private final BitSet arrayColumns = new BitSet();
    private final Map<Integer, Long> peakRowValueCounts = new HashMap<>();

    public RepagedInputFile(TableFile file, ExecutionContext context) throws IOException {
        this.file = file;
        this.context = context;
        original = file.openParquet();
    }

    /** Refuses a row of this leaf column with far more elements than an array may have, if it is in a large page. */
    public void limitArrayLength(int columnIndex) {
        arrayColumns.set(columnIndex);
    }

    /** Returns a copy of {@code chunk} if it has a page that is too large for reading {@code columnCount} columns, otherwise itself. */
    public ColumnChunk splitLargePages(ColumnChunk chunk, ColumnSchema column, int columnCount) throws IOException {
        ColumnMetaData metadata = chunk.metaData();
        long pageLimit =
                Math.max(MINIMUM_PAGE_LIMIT, 2 * (context.getMemory().getLimitBytes() / PAGE_COPY_COUNT / columnCount));
        if (estimateHeapBytes(metadata.totalUncompressedSize(), metadata.numValues()) <= pageLimit
                || !MappedPages.isSupported(metadata.codec())) {
            return chunk;
        }
        long largestPageBytes = findLargestPage(chunk);
        // One batch of adjacent long arrays may exceed an upload's limit, even if their pages are small.
        boolean mayExceedLimit = largestPageBytes > 0
                && arrayColumns.get(column.columnIndex())
                && Long.BYTES * metadata.numValues() > file.limits().maximumBytes();
        if (largestPageBytes <= pageLimit && !mayExceedLimit) {
            return chunk;
        }
        Path path = context.createSpillFile();
        copyPaths.add(path);
        ChecksummedCopy copy = writeCopy(chunk, column, path);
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

    /** Returns the values per row in the densest parts of the copies, which can far exceed the mean of the footer. */
    public long getPeakRowValueCount() {
        return peakRowValueCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the heap bytes of the largest data page, or 0 if one of the pages cannot be rewritten. */
    private long findLargestPage(ColumnChunk chunk) throws IOException {
        long largestBytes = 0;
        try (InputStream input = openChunk(chunk)) {
            for (long valueCount = 0; valueCount < chunk.metaData().numValues(); ) {
                PageHeader header = Util.readPageHeader(input);
                if (PageSplitter.isSupported(header)) {
                    int pageValueCount = PageSplitter.getValueCount(header);
                    valueCount += pageValueCount;
                    largestBytes = Math.max(
                            largestBytes, estimateHeapBytes(header.getUncompressed_page_size(), pageValueCount));
                } else if (header.getType() == PageType.DICTIONARY_PAGE) {
                    checkFitsInHeap(chunk, "a dictionary", header.getUncompressed_page_size());
                } else {
                    return 0;
                }
                input.skipNBytes(header.getCompressed_page_size());
            }
        }
        return largestBytes;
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

    private ChecksummedCopy writeCopy(ColumnChunk chunk, ColumnSchema column, Path path) throws IOException {
        Path pageFile = context.createSpillFile();
        DictionaryUsage usage = new DictionaryUsage(WINDOW_VALUE_COUNT);
        try (InputStream input = openChunk(chunk);
                ChecksummedCopy output = new ChecksummedCopy(path)) {
            for (long valueCount = 0; valueCount < chunk.metaData().numValues(); ) {
                context.checkCancelled();
                PageHeader header = Util.readPageHeader(input);
                int pageBytes = header.getUncompressed_page_size();
                file.limits().checkDecompressedBytes(output.getLength() + pageBytes);
                context.reserveDisk(2L * pageBytes + header.getCompressed_page_size());
                try (Arena arena = Arena.ofConfined()) {
                    ByteBuffer page = MappedPages.decompressPage(
                            input, header, chunk.metaData().codec(), pageFile, arena);
                    if (header.getType() == PageType.DICTIONARY_PAGE) {
                        Util.writePageHeader(
                                new PageHeader(PageType.DICTIONARY_PAGE, pageBytes, pageBytes)
                                        .setDictionary_page_header(header.getDictionary_page_header()),
                                output);
                        Channels.newChannel(output).write(page);
                    } else {
                        new PageSplitter(column, header, page)
                                .writePages(output, usage, rowValueCount -> checkRowLength(column, rowValueCount));
                        valueCount += PageSplitter.getValueCount(header);
                    }
                }
            }
            peakRowValueCounts.merge(column.columnIndex(), usage.computePeakRowBytes(), Math::max);
            return output;
        } catch (IOException e) {
            if (LocalFileStore.isDiskFull(e)) {
                throw LocalFileStore.convertFailure(path.toString(), e);
            }
            throw e;
        } finally {
            Files.deleteIfExists(pageFile);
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

    private static long estimateHeapBytes(long uncompressedBytes, long valueCount) {
        return Math.max(uncompressedBytes, Long.BYTES * valueCount);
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
            Files.deleteIfExists(path);
        }
    }
}
