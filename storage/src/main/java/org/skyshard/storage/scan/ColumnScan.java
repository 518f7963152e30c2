package org.skyshard.storage.scan;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.PageDirectory.Extent;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.pruning.RowPruner;
import org.skyshard.storage.pruning.SlicePlanner;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ChunkScan.ScanSlice;

/** Reads the pages that hold the rows which the demands' constraints allow. */
final class ColumnScan implements ChunkScan {
    private record SliceGroup(List<Slice> slices, long byteCount) {}

    /** The rows of one file in a segment's slices, and in the next segment's first slice. */
    private record FileRows(FileSegment segment, RangeSet<Integer> sliceRows, RangeSet<Integer> nextRows) {}

    private final ScanStore store;
    private final ChunkRead chunkRead;
    private final String sliceTable;
    private final List<ScanDemand> demands;
    private final List<BitSet> rowsByDemand = new ArrayList<>();
    private final List<SliceGroup> segments = new ArrayList<>();
    private final boolean fillsCache;
    private final long segmentByteLimit;
    private final int columnCount;
    private final double[] sliceBytes;
    private final Map<String, BitSet> childPages;
    private final Map<String, RowSubset> subsets = new ConcurrentHashMap<>();
    /** The bytes of the whole columns, plus those that cost as much as the scattered reads. */
    private double addedCostBytes;

    ColumnScan(ScanStore store, ChunkRead chunkRead, String sliceTable, List<ScanDemand> demands, ScanSizes sizes) {
        this(store, chunkRead, sliceTable, demands, sizes, SelectedRows.ALL, true);
    }

    /**
     * @param selectedRows restricts all demands
     * @param fillsCache see {@link ChunkDemand}
     */
    ColumnScan(
            ScanStore store,
            ChunkRead chunkRead,
            String sliceTable,
            List<ScanDemand> demands,
            ScanSizes sizes,
            SelectedRows selectedRows,
            boolean fillsCache) {
        childPages = selectedRows.childPages();
        this.fillsCache = fillsCache;
        this.store = store;
        this.chunkRead = chunkRead;
        this.sliceTable = sliceTable;
        this.demands = demands;
        RowPruner pruner = new RowPruner(chunkRead, sliceTable, false);
        BitSet rows = new BitSet();
        for (ScanDemand demand : demands) {
            rowsByDemand.add(pruner.findRows(demand.constraints()));
            if (selectedRows.parentRows() != null) {
                rowsByDemand.getLast().and(BitSetUtil.bitsetOf(selectedRows.parentRows()));
            }
            rows.or(rowsByDemand.getLast());
        }
        ScanDemand union = ScanDemand.uniteColumns(demands);
        Map<String, BitSet> columns = union.sliceColumns();
        List<String> childTables = columns.keySet().stream()
                .filter(table -> !table.equals(sliceTable))
                .toList();
        double byteCount = 0;
        long rowCount = 1;
        for (Map.Entry<String, BitSet> entry : columns.entrySet()) {
            int tableRowCount = chunkRead.getPart(entry.getKey()).getRows().getRowCount();
            byteCount += tableRowCount * estimateRowBytes(chunkRead.getSchema(entry.getKey()), entry.getValue());
            rowCount += tableRowCount;
        }
        columnCount = columns.values().stream().mapToInt(BitSet::cardinality).sum();
        segmentByteLimit = sizes.getSegmentBytes(columnCount);
        List<Slice> slices = SlicePlanner.divideRows(
                chunkRead,
                sliceTable,
                childTables,
                rows,
                sizes.getSliceRowCount(byteCount / rowCount, !childTables.isEmpty()));
        sliceBytes = new double[slices.size()];
        columns.forEach((table, indexes) -> addSliceBytes(slices, table, indexes));
        groupSlices(slices);
        if (!slices.isEmpty()) {
            union.wholeColumns()
                    .forEach((table, indexes) ->
                            addedCostBytes += chunkRead.getPart(table).getRows().getRowCount()
                                    * estimateRowBytes(chunkRead.getSchema(table), indexes));
        }
    }

    @Override
    public long[] getSegmentBytes() {
        return segments.stream().mapToLong(SliceGroup::byteCount).toArray();
    }

    @Override
    public long estimateCostBytes() {
        return Arrays.stream(getSegmentBytes()).sum() + Math.round(addedCostBytes);
    }

    @Override
    public ScanSegment planSegment(int index, IntPredicate isActive) {
        List<ScanSlice> slices = new ArrayList<>();
        return new ScanSegment(
                store.planReads(segmentByteLimit, reads -> slices.addAll(planSlices(index, isActive, reads))), slices);
    }

    /** Returns the rows of {@code table} that have these indexes in the scan's slices. */
    BitSet findRows(String table, BitSet indexes) {
        return childPages.containsKey(table) && !indexes.isEmpty()
                ? getSubset(table).findRows(indexes)
                : indexes;
    }

    int getColumnCount() {
        return columnCount;
    }

    /** Passes each slice, in order, with its estimated size. */
    void visitSlices(ObjDoubleConsumer<Slice> visitor) {
        List<Slice> slices =
                segments.stream().flatMap(segment -> segment.slices.stream()).toList();
        IntStream.range(0, slices.size()).forEach(index -> visitor.accept(slices.get(index), sliceBytes[index]));
    }

    /** Divides the same slices into other segments, which may be empty and whose sizes the caller estimates. */
    void replaceSegments(List<List<Slice>> slicesBySegment) {
        segments.clear();
        slicesBySegment.forEach(slices -> segments.add(new SliceGroup(slices, 0)));
    }

    /** As {@link #planSegment}, but adds to the reads of the caller. */
    List<ScanSlice> planSlices(int index, IntPredicate isActive, SegmentReads reads) {
        SegmentData data = new SegmentData(
                chunkRead, new HashMap<>(), new HashMap<>(), Maps.toMap(childPages.keySet(), this::getSubset));
        List<ScanSlice> slices = new ArrayList<>();
        BitSet demandIndexes = new BitSet();
        for (Slice slice : segments.get(index).slices) {
            slices.add(new ScanSlice(data, slice, findDemands(slice, isActive)));
            demandIndexes.or(slices.getLast().demandIndexes());
        }
        ScanDemand union = ScanDemand.uniteColumns(
                demandIndexes.stream().mapToObj(demands::get).toList());

        union.getAllColumns().forEach((table, columns) -> {
            ChunkTableEntry part = chunkRead.getPart(table);
            BitSet wholeColumns = union.wholeColumns().getOrDefault(table, new BitSet());
            if (part.getRows().getRowCount() > 0) {
                data.tables().put(table, planFiles(index, reads, table, part.getRows(), columns, wholeColumns));
            }
            if (part.getOverlap().getRowCount() > 0 && !wholeColumns.isEmpty()) {
                data.overlaps()
                        .put(table, planFiles(index, reads, table, part.getOverlap(), wholeColumns, wholeColumns));
            }
        });
        return slices;
    }

    @Override
    public void close() {
        chunkRead.close();
    }

    private RowSubset getSubset(String table) {
        return subsets.computeIfAbsent(
                table,
                _ -> new RowSubset(new TablePages(chunkRead.getFiles(table))
                        .findRows(Objects.requireNonNull(childPages.get(table)))));
    }

    static double estimateRowBytes(TableSchema schema, BitSet columns) {
        return (double) columns.stream()
                        .mapToLong(column -> schema.statistics().get(column).byteCount())
                        .sum()
                / Math.max(1, schema.rowCount());
    }

    /** Counts each page for the first slice that needs it. */
    private void addSliceBytes(List<Slice> slices, String table, BitSet columns) {
        if (slices.isEmpty() || !chunkRead.getPart(table).hasRows()) {
            return;
        }
        double rowBytes = estimateRowBytes(chunkRead.getSchema(table), columns);
        double seekBytes = (double) columns.cardinality() * store.seekCost.getBytes();
        ChunkTable files = chunkRead.getFiles(table);
        int[] countedEndRows = new int[files.getFileCount()];
        for (int index = 0; index < slices.size(); index++) {
            for (ChunkTable.FileRange range : findFileRanges(slices.get(index), table)) {
                PageDirectory directory = files.getDirectory(range.file());
                int firstRow = directory.getFirstRow(directory.findPage(range.firstRow()));
                int endRow = directory.getFirstRow(directory.findPage(range.endRow() - 1) + 1);
                // A short gap costs no more than its bytes.
                int gapRowCount = firstRow - countedEndRows[range.file()];
                addedCostBytes += Math.clamp(gapRowCount * rowBytes, 0, seekBytes);
                sliceBytes[index] += (endRow - Math.max(firstRow, countedEndRows[range.file()])) * rowBytes;
                countedEndRows[range.file()] = endRow;
            }
        }
    }

    /** Forms segments of similar size, since a small last one would have small reads. */
    private void groupSlices(List<Slice> slices) {
        double totalBytes = Arrays.stream(sliceBytes).sum();
        double targetBytes = totalBytes / Math.max(1, Math.ceil(totalBytes / segmentByteLimit));
        double byteCount = 0;
        for (int first = 0, end = 1; end <= slices.size(); end++) {
            byteCount += sliceBytes[end - 1];
            if (end == slices.size() || byteCount + sliceBytes[end] / 2 > targetBytes) {
                segments.add(new SliceGroup(slices.subList(first, end), Math.round(byteCount)));
                first = end;
                byteCount = 0;
            }
        }
    }

    /** Returns the slice's rows of its table or of a child table. */
    private List<ChunkTable.FileRange> findFileRanges(Slice slice, String table) {
        ChunkTable files = chunkRead.getFiles(table);
        if (table.equals(sliceTable)) {
            return files.findFileRanges(slice.firstRow(), slice.endRow());
        }
        List<ChunkTable.FileRange> ranges = files.findFileRanges(
                files.getChildOffset(slice.firstRow()),
                slice.includesOrphans() ? files.getRowCount() : files.getChildOffset(slice.endRow()));
        BitSet pages = childPages.get(table);
        return pages == null
                ? ranges
                : ranges.stream()
                        .flatMap(range -> new TablePages(files).intersectRange(range, pages).stream())
                        .toList();
    }

    private BitSet findDemands(Slice slice, IntPredicate isActive) {
        BitSet indexes = new BitSet();
        for (int index = 0; index < demands.size(); index++) {
            int row = rowsByDemand.get(index).nextSetBit(slice.firstRow());
            indexes.set(index, row >= 0 && (row < slice.endRow() || slice.includesOrphans()) && isActive.test(index));
        }
        return indexes;
    }

    private TableData planFiles(
            int index, SegmentReads reads, String table, FileEntry entry, BitSet columnIndexes, BitSet wholeColumns) {
        ChunkTable files = chunkRead.getFiles(entry);
        boolean hasNext =
                index + 1 < segments.size() && !segments.get(index + 1).slices.isEmpty();
        List<FileRows> rowsByFile = IntStream.range(0, files.getFileCount())
                .mapToObj(file -> new FileRows(
                        new FileSegment(store, (ScanFile) files.getSource(file), reads),
                        TreeRangeSet.create(),
                        TreeRangeSet.create()))
                .toList();
        if (!wholeColumns.equals(columnIndexes)) {
            for (Slice slice : segments.get(index).slices) {
                findFileRanges(slice, table)
                        .forEach(range -> rowsByFile
                                .get(range.file())
                                .sliceRows
                                .add(Range.closedOpen(range.firstRow(), range.endRow())));
            }
            if (hasNext) {
                findFileRanges(segments.get(index + 1).slices.getFirst(), table)
                        .forEach(range -> rowsByFile
                                .get(range.file())
                                .nextRows
                                .add(Range.closedOpen(range.firstRow(), range.endRow())));
            }
        }
        return files.mergeFiles(rowsByFile.stream()
                .map(rows -> planFile(rows, hasNext, table, columnIndexes, wholeColumns))
                .toList());
    }

    private TableData planFile(
            FileRows rows, boolean hasNext, String table, BitSet columnIndexes, BitSet wholeColumns) {
        FileSegment segment = rows.segment;
        PageDirectory directory = segment.file.getDirectory();
        RangeSet<Integer> allRows = TreeRangeSet.create(List.of(Range.closedOpen(0, directory.getRowCount())));
        loadEntries(directory, wholeColumns.isEmpty() ? rows.sliceRows : allRows, columnIndexes);
        List<ColumnCache.Column> columns =
                store.columnCache.getColumns(chunkRead.getManifest(), table, columnIndexes, new RoaringBitmap());
        store.columnCache.prepareUse(columns);
        for (ColumnCache.Column column : columns) {
            boolean whole = wholeColumns.get(column.index);
            List<Extent> extents = findExtents(directory, column.index, whole ? allRows : rows.sliceRows);
            segment.addColumn(column, column.isAdmitted() && (fillsCache || store.columnCache.isComplete()), extents);
            if (hasNext) {
                segment.retainCommonBytes(
                        extents, whole ? extents : findExtents(directory, column.index, rows.nextRows));
            }
        }
        segment.finishPlan(store.getPageGapBytes());
        return new ParquetTable(directory, segment);
    }

    private static void loadEntries(PageDirectory directory, RangeSet<Integer> rows, BitSet columns) {
        BitSet rowGroups = new BitSet();
        for (Range<Integer> range : rows.asRanges()) {
            rowGroups.set(
                    directory.findRowGroup(directory.findPage(range.lowerEndpoint())),
                    directory.findRowGroup(directory.findPage(range.upperEndpoint() - 1)) + 1);
        }
        int[] indexes = columns.stream().toArray();
        rowGroups.stream().forEach(rowGroup -> directory.loadEntries(rowGroup, indexes));
    }

    private static List<Extent> findExtents(PageDirectory directory, int column, RangeSet<Integer> rows) {
        List<Extent> extents = new ArrayList<>();
        for (Range<Integer> range : rows.asRanges()) {
            extents.addAll(directory.findExtents(column, range.lowerEndpoint(), range.upperEndpoint()));
        }
        return extents;
    }
}
