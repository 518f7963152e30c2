package org.skyshard.storage.scan;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.pruning.RowPruner;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.ReleaseManifest;

/** Opens the scans that find and read the {@link SelectedRows} of the chunks of one partitioned table and its children. Thread-safe. */
public record SelectiveScans(ScanStore store, ScanSizes sizes, ReleaseManifest manifest, String sliceTable) {
    /**
     * Opens a scan that includes the rows, from their pages or from the row copy, whichever costs less.
     *
     * @param keepsRowIndexes excludes the row copy, whose rows have other indexes
     */
    public ChunkScan openRows(int chunkId, ScanDemand demand, SelectedRows rows, boolean keepsRowIndexes) {
        return store.createScan(manifest, chunkId, chunkRead -> {
            ChunkScan pages = openPages(chunkRead, demand, rows);
            RoaringBitmap parentRows = rows.parentRows();
            if (keepsRowIndexes
                    || parentRows == null
                    || pages.estimateCostBytes() == 0
                    || !demand.wholeColumns().isEmpty()
                    || !demand.sliceColumns().keySet().stream().allMatch(sliceTable::equals)
                    || !chunkRead.getFiles(sliceTable).hasRowCopy()) {
                return pages;
            }
            ChunkScan records = new RecordScan(store, chunkRead, sliceTable, parentRows.toArray(), sizes);
            return records.estimateCostBytes() < pages.estimateCostBytes() ? records : pages;
        });
    }

    /** Opens a scan of the rows for a filter on {@code table}. */
    public FilterScan openColumnFilter(int chunkId, String table, ScanDemand demand, SelectedRows rows) {
        return store.createScan(manifest, chunkId, chunkRead -> {
            ColumnScan scan = openPages(chunkRead, demand, rows);
            return new FilterScan(
                    scan,
                    manifest.getRowCount(chunkId, table),
                    indexes -> selectRows(chunkRead, table, scan.findRows(table, indexes)));
        });
    }

    /** Opens a {@link DictionaryScan}, whose slices have {@code table} as their partitioned table. */
    public FilterScan openDictionaryFilter(int chunkId, String table, int column) {
        return store.createScan(manifest, chunkId, chunkRead -> {
            if (!chunkRead.getPart(table).hasRows()) {
                return createConstantFilter(chunkRead, SelectedRows.NONE);
            }
            DictionaryScan scan = new DictionaryScan(store, chunkRead, table, column);
            return new FilterScan(
                    scan, scan.getRowCount(), entries -> selectPages(chunkRead, table, scan.findPages(entries)));
        });
    }

    /**
     * Opens a scan without slices, which selects the rows that the page directories allow for the constraints.
     *
     * @param rowFilteredTables the child tables of which a row that fails a range constraint may be skipped by itself
     */
    public FilterScan openDirectoryFilter(int chunkId, List<RowConstraint> constraints, Set<String> rowFilteredTables) {
        return store.createScan(manifest, chunkId, chunkRead -> {
            SelectedRows rows = selectParents(
                    chunkRead, new RowPruner(chunkRead, sliceTable, false).findRows(constraints), Map.of());
            for (RowConstraint constraint : constraints) {
                if (!rows.isEmpty()
                        && constraint instanceof RowConstraint.Range range
                        && rowFilteredTables.contains(range.table())) {
                    ChunkTable files = chunkRead.getFiles(range.table());
                    BitSet pages = new TablePages(files).selectPages((file, page) -> {
                        PageDirectory directory = files.getDirectory(file);
                        return range.intersectsBounds(
                                directory.getMinimum(range.column(), page), directory.getMaximum(range.column(), page));
                    });
                    rows = rows.intersectRows(selectPages(chunkRead, range.table(), pages));
                }
            }
            return createConstantFilter(chunkRead, rows);
        });
    }

    /** Returns the bytes that cost as much as one more read. */
    public int getSeekBytes() {
        return store.seekCost.getBytes();
    }

    /** Returns {@link ChunkScan#estimateCostBytes} for all rows of the chunk, from the manifest alone. */
    public double estimateFullCostBytes(int chunkId, ScanDemand demand) {
        double costBytes = 0;
        for (Map.Entry<String, BitSet> entry : demand.getAllColumns().entrySet()) {
            TableSchema table = manifest.getSchema().getTable(entry.getKey());
            costBytes += manifest.getRowCount(chunkId, entry.getKey())
                    * ColumnScan.estimateRowBytes(table, entry.getValue());
        }
        return costBytes;
    }

    private ColumnScan openPages(ChunkRead chunkRead, ScanDemand demand, SelectedRows rows) {
        return new ColumnScan(store, chunkRead, sliceTable, List.of(demand), sizes, rows, true);
    }

    private FilterScan createConstantFilter(ChunkRead chunkRead, SelectedRows rows) {
        return new FilterScan(
                openPages(chunkRead, new ScanDemand(Map.of(), Map.of(), List.of()), SelectedRows.NONE), 0, _ -> rows);
    }

    private SelectedRows selectPages(ChunkRead chunkRead, String table, BitSet pages) {
        TablePages tablePages = new TablePages(chunkRead.getFiles(table));
        return pages.cardinality() == tablePages.getPageCount()
                ? SelectedRows.ALL
                : selectRows(chunkRead, table, tablePages.findRows(pages));
    }

    /** Selects rows of the partitioned table, or the parents and pages of rows of a child table. */
    private SelectedRows selectRows(ChunkRead chunkRead, String table, BitSet rows) {
        if (rows.isEmpty() || table.equals(sliceTable)) {
            return selectParents(chunkRead, rows, Map.of());
        }
        int[] offsets = chunkRead.getChildOffsets(table);
        BitSet parentRows = new BitSet();
        for (int row = rows.nextSetBit(0), parent = 0; row >= 0; ) {
            while (parent + 1 < offsets.length && offsets[parent + 1] <= row) {
                parent++;
            }
            parentRows.set(parent);
            row = parent + 1 < offsets.length ? rows.nextSetBit(offsets[parent + 1]) : -1;
        }
        TablePages tablePages = new TablePages(chunkRead.getFiles(table));
        BitSet pages = tablePages.findPages(rows);
        return selectParents(
                chunkRead,
                parentRows,
                pages.cardinality() == tablePages.getPageCount() ? Map.of() : Map.of(table, pages));
    }

    private SelectedRows selectParents(ChunkRead chunkRead, BitSet rows, Map<String, BitSet> childPages) {
        boolean hasOrphans = chunkRead.getEntry().getTablesList().stream().anyMatch(part -> part.getOrphanCount() > 0);
        int rowCount = chunkRead.getPart(sliceTable).getRows().getRowCount() + (hasOrphans ? 1 : 0);
        if (!rows.isEmpty() && rows.nextClearBit(0) >= rowCount) {
            return new SelectedRows(null, childPages);
        }
        RoaringBitmap bitmap = BitSetUtil.bitmapOf(rows);
        bitmap.runOptimize();
        return new SelectedRows(bitmap, childPages);
    }
}
