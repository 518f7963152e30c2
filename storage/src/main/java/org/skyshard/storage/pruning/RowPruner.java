package org.skyshard.storage.pruning;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.RowSample;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.merge.ChunkTable;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.PageRegions;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.release.ChunkRead;
import org.skyshard.storage.release.Coordinates;
import org.skyshard.storage.release.IdKeys;
import org.skyshard.storage.release.RowLocation;

/**
 * Finds the parent rows of one chunk that may satisfy a constraint. In its results, bit {@code parentRowCount} stands for
 * the chunk's orphans.
 */
public final class RowPruner {
    /** With more regions than this on one page, the whole page is selected instead of testing its rows. */
    private static final int MAX_TESTED_REGION_COUNT = 32;

    private final ChunkRead chunkRead;
    private final TableSchema parent;
    private final int parentRowCount;
    private final boolean readsPositions;

    /** @param readsPositions whether a region selects single rows instead of whole pages */
    public RowPruner(ChunkRead chunkRead, String sliceTable, boolean readsPositions) {
        this.readsPositions = readsPositions;
        this.chunkRead = chunkRead;
        parent = chunkRead.getSchema(sliceTable);
        parentRowCount = chunkRead.getPart(sliceTable).getRows().getRowCount();
    }

    /** Returns the rows that may satisfy all the constraints. */
    public BitSet findRows(List<RowConstraint> constraints) {
        BitSet rows = new BitSet();
        rows.set(0, parentRowCount + 1);
        for (int index = 0; index < constraints.size() && !rows.isEmpty(); index++) {
            rows.and(findRows(constraints.get(index)));
        }
        return rows;
    }

    private BitSet findRows(RowConstraint constraint) {
        BitSet rows = new BitSet();
        switch (constraint) {
            case RowConstraint.Rows list -> {
                for (int row : list.rows()) {
                    if (row == RowLocation.ALL_ROWS) {
                        rows.set(0, parentRowCount + 1);
                    } else {
                        rows.set(RowLocation.isMarker(row) ? parentRowCount : row);
                    }
                }
            }
            case RowConstraint.Ids ids -> collectIdRows(ids.keys(), rows);
            case RowConstraint.Sample(String table, RowSample sample) -> collectSampleRows(table, sample, rows);
            case RowConstraint.Range range -> collectRangeRows(range, rows);
            case RowConstraint.Regions regions -> collectRegionRows(regions, rows);
        }
        return rows;
    }

    private void collectIdRows(long[] keys, BitSet rows) {
        long[] sorted = keys.clone();
        Arrays.sort(sorted);
        ColumnReader reader = chunkRead.getTable(parent.name()).openColumn(parent.idColumn());
        for (int firstRow = 0; firstRow < parentRowCount; firstRow += Batch.TARGET_ROW_COUNT) {
            int rowCount = Math.min(Batch.TARGET_ROW_COUNT, parentRowCount - firstRow);
            ColumnVector ids = reader.read(firstRow, rowCount);
            for (int row = 0; row < rowCount; row++) {
                if (Arrays.binarySearch(sorted, IdKeys.getKey(ids, row)) >= 0) {
                    rows.set(firstRow + row);
                }
            }
        }
        // Two VARCHAR IDs may share a key, so finding every key among the parents does not exclude the orphans.
        rows.set(parentRowCount, keys.length > 0);
    }

    private void collectRangeRows(RowConstraint.Range range, BitSet rows) {
        if (!chunkRead.getPart(range.table()).hasRows()) {
            return;
        }
        ChunkTable files = chunkRead.getFiles(range.table());
        for (int file = 0; file < files.getFileCount(); file++) {
            collectRangeRows(range, files, file, rows);
        }
    }

    private void collectRangeRows(RowConstraint.Range range, ChunkTable files, int file, BitSet rows) {
        PageDirectory pages = files.getDirectory(file);
        for (int page = 0, firstPage = 0; page <= pages.getPageCount(); page++) {
            if (page == pages.getPageCount()
                    || !range.intersectsBounds(
                            pages.getMinimum(range.column(), page), pages.getMaximum(range.column(), page))) {
                if (firstPage < page) {
                    selectParents(
                            range.table(),
                            files.locateRow(file, pages.getFirstRow(firstPage)),
                            files.locateRow(file, pages.getFirstRow(page) - 1) + 1,
                            rows);
                }
                firstPage = page + 1;
            }
        }
    }

    private void collectSampleRows(String table, RowSample sample, BitSet rows) {
        int rowCount = chunkRead.getPart(table).getRows().getRowCount();
        for (int firstRow = 0; firstRow < rowCount; firstRow += sample.blockRowCount()) {
            if (sample.containsBlock(chunkRead.getChunkId(), firstRow / sample.blockRowCount())) {
                selectParents(table, firstRow, Math.min(rowCount, firstRow + sample.blockRowCount()), rows);
            }
        }
    }

    /** Selects the rows {@code [firstRow, endRow)} of {@code table} or, if it is a child, their parents. */
    private void selectParents(String table, int firstRow, int endRow, BitSet rows) {
        if (chunkRead.getSchema(table).kind() == TableKind.CHILD) {
            ChunkTable files = chunkRead.getFiles(table);
            rows.set(files.findParent(firstRow, parentRowCount), files.findParent(endRow - 1, parentRowCount) + 1);
        } else {
            rows.set(firstRow, endRow);
        }
    }

    private void collectRegionRows(RowConstraint.Regions constraint, BitSet rows) {
        TableSchema table = chunkRead.getSchema(constraint.table());
        ChunkTableEntry part = chunkRead.getPart(constraint.table());
        if (!part.hasRows() || !table.hasPosition()) {
            rows.set(0, part.hasRows() ? parentRowCount + 1 : 0);
            return;
        }
        SkyPosition center = Healpix.getCenter(
                chunkRead.getEntry().getOrder(), chunkRead.getEntry().getCell());
        double cellRadius = Healpix.getCellRadius(chunkRead.getEntry().getOrder());
        List<SkyRegion> regions = Coordinates.narrowRegions(constraint.regions(), table);
        if (part.getOrphanCount() > 0
                && part.getOrphanRadius() >= 0
                && regions.stream()
                        .anyMatch(each -> each.mayIntersect(center.ra(), center.dec(), part.getOrphanRadius()))) {
            rows.set(parentRowCount);
        }
        List<SkyRegion> nearby = regions.stream()
                .map(region -> region.pad(part.getDisplacement()))
                .filter(region -> region.mayIntersect(center.ra(), center.dec(), cellRadius))
                .toList();
        if (!parent.hasPosition()
                || nearby.stream()
                        .anyMatch(each -> each.relateCircle(center.ra(), center.dec(), cellRadius)
                                == SkyRegion.Relation.CONTAINED)) {
            rows.set(0, parentRowCount);
        } else if (parentRowCount > 0) {
            ChunkTable files = chunkRead.getFiles(parent.name());
            for (int file = 0; file < files.getFileCount(); file++) {
                collectPageRows(nearby, files.getFile(file), files.locateRow(file, 0), rows);
            }
        }
    }

    private void collectPageRows(List<SkyRegion> regions, ParquetTable table, int olderRowCount, BitSet rows) {
        PageDirectory pages = table.getDirectory();
        PageRegions pageRegions =
                new PageRegions(PageRegions.readRanges(pages, parent.raColumn(), parent.decColumn()), regions);
        ColumnReader raReader = table.openColumn(parent.raColumn());
        ColumnReader decReader = table.openColumn(parent.decColumn());
        for (int page = 0; page < pages.getPageCount(); page++) {
            List<PageRegions.Candidate> candidates = pageRegions.findCandidates(page);
            int firstRow = pages.getFirstRow(page);
            int rowCount = pages.getFirstRow(page + 1) - firstRow;
            if (candidates.size() > (readsPositions ? MAX_TESTED_REGION_COUNT : 0)) {
                rows.set(olderRowCount + firstRow, olderRowCount + firstRow + rowCount);
            } else if (!candidates.isEmpty()) {
                double[] ra = Coordinates.toDoubles(raReader.read(firstRow, rowCount), rowCount);
                double[] dec = Coordinates.toDoubles(decReader.read(firstRow, rowCount), rowCount);
                for (PageRegions.Candidate candidate : candidates) {
                    for (int row = 0; row < rowCount; row++) {
                        if (candidate.mayContain(ra[row], dec[row])) {
                            rows.set(olderRowCount + firstRow + row);
                        }
                    }
                }
            }
        }
    }
}
