package org.skyshard.storage.scan;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.PageDirectory.Extent;
import org.skyshard.storage.parquet.directory.ValueSet;
import org.skyshard.storage.parquet.encoding.PageEntry;
import org.skyshard.storage.release.ChunkRead;

/**
 * Reads only the distinct values of a numeric column, as a table without children: each file's {@link ValueSet}, or else the
 * dictionaries of its row groups. If none of these passes a filter, no row does. Each list is one slice, and ends with a NULL if
 * its rows have one.
 */
final class DictionaryScan implements ChunkScan {
    /** The values of a file's pages {@code [firstPage, endPage)}, which are the scan's rows from {@code firstRow} on. */
    private record Dictionary(
            int firstPage,
            int endPage,
            Extent extent,
            Function<ParquetTable, ColumnVector> reader,
            int valueCount,
            boolean hasNull,
            int firstRow) {
        int getEndRow() {
            return firstRow + valueCount + (hasNull ? 1 : 0);
        }
    }

    private final ScanStore store;
    private final ChunkRead chunkRead;
    private final String table;
    private final int column;
    private final ChunkTable files;
    /** The indexes of the files that have a dictionary. Each is a segment. */
    private final List<Integer> segmentFiles = new ArrayList<>();
    /** By file. */
    private final List<List<Dictionary>> dictionaries = new ArrayList<>();

    private int rowCount;

    /** The table must have rows in the chunk. */
    DictionaryScan(ScanStore store, ChunkRead chunkRead, String table, int column) {
        this.store = store;
        this.chunkRead = chunkRead;
        this.table = table;
        this.column = column;
        files = chunkRead.getFiles(table);
        for (int file = 0; file < files.getFileCount(); file++) {
            dictionaries.add(listDictionaries(files.getDirectory(file)));
            if (!dictionaries.getLast().isEmpty()) {
                segmentFiles.add(file);
            }
        }
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the pages that have one of {@code passedRows} in their dictionary, or have no dictionary. */
    BitSet findPages(BitSet passedRows) {
        List<BitSet> rejectedPages = new ArrayList<>();
        for (List<Dictionary> fileDictionaries : dictionaries) {
            BitSet pages = new BitSet();
            for (Dictionary dictionary : fileDictionaries) {
                pages.set(
                        dictionary.firstPage,
                        dictionary.endPage,
                        passedRows
                                .get(dictionary.firstRow, dictionary.getEndRow())
                                .isEmpty());
            }
            rejectedPages.add(pages);
        }
        return new TablePages(files)
                .selectPages((file, page) -> !rejectedPages.get(file).get(page));
    }

    @Override
    public long[] getSegmentBytes() {
        return segmentFiles.stream().mapToLong(this::computeBufferBytes).toArray();
    }

    @Override
    public long estimateCostBytes() {
        return dictionaries.stream()
                .flatMap(List::stream)
                .mapToLong(dictionary -> dictionary.extent.length() + store.seekCost.getBytes())
                .sum();
    }

    @Override
    public ScanSegment planSegment(int index, IntPredicate isActive) {
        int file = segmentFiles.get(index);
        List<ScanSlice> slices = new ArrayList<>();
        SegmentReads segmentReads = store.planReads(computeBufferBytes(file), reads -> {
            FileSegment segment = new FileSegment(store, (ScanFile) files.getSource(file), reads);
            ParquetTable pages = new ParquetTable(files.getDirectory(file), segment);
            List<Extent> extents = new ArrayList<>();
            for (Dictionary dictionary : dictionaries.get(file)) {
                extents.add(dictionary.extent);
                slices.add(new ScanSlice(
                        new SegmentData(chunkRead, Map.of(table, viewEntries(pages, dictionary)), Map.of(), Map.of()),
                        new Slice(table, dictionary.firstRow, dictionary.getEndRow(), false),
                        BitSet.valueOf(new long[] {1})));
            }
            // Queries for other visits need the same few pages.
            segment.addExtents(extents, true);
            segment.finishPlan(store.getPageGapBytes());
        });
        return new ScanSegment(segmentReads, slices);
    }

    @Override
    public void close() {
        chunkRead.close();
    }

    private List<Dictionary> listDictionaries(PageDirectory directory) {
        List<Dictionary> list = new ArrayList<>();
        ValueSet set = directory.findValueSet(column).orElse(null);
        if (set != null) {
            Extent extent = new Extent(set.block().offset(), set.block().length());
            list.add(new Dictionary(
                    0,
                    directory.getPageCount(),
                    extent,
                    pageTable -> pageTable.readValueSet(set),
                    set.valueCount(),
                    set.hasNull(),
                    rowCount));
            rowCount = list.getLast().getEndRow();
            return list;
        }
        for (int rowGroup : IntStream.range(0, directory.getRowGroupCount()).toArray()) {
            int firstPage = directory.getFirstPage(rowGroup);
            int endPage = directory.getFirstPage(rowGroup + 1);
            List<PageEntry> pages = IntStream.range(firstPage, endPage)
                    .mapToObj(page -> directory.getPage(column, page))
                    .toList();
            if (pages.stream().allMatch(PageEntry::isCoded)) {
                PageEntry page = directory.getDictionaryPage(column, rowGroup);
                boolean hasNull = pages.stream().mapToInt(PageEntry::valueCount).sum()
                        < directory.getFirstRow(endPage) - directory.getFirstRow(firstPage);
                list.add(new Dictionary(
                        firstPage,
                        endPage,
                        new Extent(page.offset(), page.length()),
                        pageTable -> pageTable.getEntryVector(column, rowGroup, page.valueCount()),
                        page.valueCount(),
                        hasNull,
                        rowCount));
                rowCount = list.getLast().getEndRow();
            }
        }
        return list;
    }

    private long computeBufferBytes(int file) {
        return dictionaries.get(file).stream()
                .mapToLong(dictionary -> dictionary.extent.length() + 2L * BufferPool.ALIGNMENT)
                .sum();
    }

    /** Only the dictionary's own rows can be read from the result. */
    private TableData viewEntries(ParquetTable pages, Dictionary dictionary) {
        Supplier<ColumnVector> values = Suppliers.memoize(() -> dictionary.reader.apply(pages));
        return new TableData() {
            @Override
            public int getRowCount() {
                return dictionary.getEndRow();
            }

            @Override
            public ColumnReader openColumn(int columnIndex) {
                return (firstRow, count) -> {
                    int firstValue = firstRow - dictionary.firstRow;
                    int valueCount = Math.min(count, dictionary.valueCount - firstValue);
                    ColumnBuilder builder =
                            ColumnBuilder.create(pages.getDirectory().getType(column));
                    builder.appendRange(values.get(), firstValue, valueCount);
                    if (valueCount < count) {
                        builder.appendNull();
                    }
                    return builder.build();
                };
            }
        };
    }
}
