package org.skyshard.storage.release;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.chunk.Slice;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.file.LookupSource;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.PageDirectory.Extent;

/** Chooses how a lookup reads its slices of one chunk, and starts those reads together. */
public final class LookupPlanner {
    /** Bounds the reads that one request puts in the disk's queue at once. */
    private static final long MAXIMUM_ADVISED_BYTES = 16 << 20;

    private LookupPlanner() {}

    /** Makes the chunk read read the slices' table from its row copy, if it has one that costs less than the columns' pages. */
    public static void chooseLayout(ChunkRead chunkRead, List<Slice> slices, int[] columns) {
        String table = slices.getFirst().table();
        if (!chunkRead.getPart(table).hasRows() || !chunkRead.getFiles(table).hasRowCopy()) {
            return;
        }
        ChunkTable files = chunkRead.getFiles(table);
        BitSet[] pagesByFile = new BitSet[files.getFileCount()];
        Arrays.setAll(pagesByFile, _ -> new BitSet());
        long rowCopyCost = 0;
        for (Slice slice : slices) {
            for (ChunkTable.FileRange range : files.findFileRanges(slice.firstRow(), slice.endRow())) {
                PageDirectory directory = files.getDirectory(range.file());
                pagesByFile[range.file()].set(
                        directory.findPage(range.firstRow()), directory.findPage(range.endRow() - 1) + 1);
                rowCopyCost += LookupSource.OPERATION_BYTES + range.getRowCount() * directory.estimateRecordBytes();
            }
        }
        TableSchema schema = chunkRead.getSchema(table);
        long byteCount = 0;
        for (int column : columns) {
            byteCount += schema.statistics().get(column).byteCount();
        }
        double rowBytes = (double) byteCount / schema.rowCount();
        double pageCost = 0;
        for (int file = 0; file < pagesByFile.length; file++) {
            BitSet pages = pagesByFile[file];
            pageCost += rowBytes * files.getDirectory(file).getFirstRow(1) * pages.cardinality();
            for (int page = pages.nextSetBit(0); page >= 0; page = pages.nextSetBit(pages.nextClearBit(page))) {
                pageCost += (double) columns.length * LookupSource.OPERATION_BYTES;
            }
        }
        if (rowCopyCost < pageCost) {
            chunkRead.selectRowCopy(table);
        }
    }

    /** Starts reading what the slices need of the columns of their table or of a child table. */
    public static void adviseSlices(ChunkRead chunkRead, List<Slice> slices, String table, int[] columns) {
        Map<FileSource, List<Extent>> extentsBySource = new HashMap<>();
        long byteCount = 0;
        for (Slice slice : slices) {
            boolean isParent = table.equals(slice.table());
            int firstRow = isParent ? slice.firstRow() : chunkRead.getChildOffset(table, slice.firstRow());
            int endRow = isParent ? slice.endRow() : chunkRead.getChildOffset(table, slice.endRow());
            if (firstRow < endRow && byteCount < MAXIMUM_ADVISED_BYTES) {
                ChunkTable files = chunkRead.getFiles(table);
                for (ChunkTable.FileRange range : files.findFileRanges(firstRow, endRow)) {
                    PageDirectory directory = files.getDirectory(range.file());
                    List<Extent> extents = chunkRead.readsRowCopy(table)
                            ? findRecordExtents(directory, range.firstRow(), range.endRow())
                            : findPageExtents(directory, columns, range.firstRow(), range.endRow());
                    byteCount += extents.stream().mapToLong(Extent::length).sum();
                    extentsBySource
                            .computeIfAbsent(files.getSource(range.file()), _ -> new ArrayList<>())
                            .addAll(extents);
                }
            }
        }
        extentsBySource.forEach(FileSource::adviseExtents);
    }

    static List<Extent> findPageExtents(PageDirectory directory, int[] columns, int firstRow, int endRow) {
        directory.loadEntries(directory.findRowGroup(directory.findPage(firstRow)), columns);
        List<Extent> extents = new ArrayList<>();
        for (int column : columns) {
            extents.addAll(directory.findExtents(column, firstRow, endRow));
        }
        return extents;
    }

    private static List<Extent> findRecordExtents(PageDirectory directory, int firstRow, int endRow) {
        List<Extent> extents = new ArrayList<>();
        for (int row = firstRow, end; row < endRow; row = end) {
            end = Math.min(endRow, directory.getFirstRow(directory.findPage(row) + 1));
            extents.add(directory.findRowExtent(row, end));
        }
        return extents;
    }
}
