package org.skyshard.storage.release;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.RowRanges;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.sky.CoordinateRange;
import org.skyshard.common.sky.SkyRegion;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.parquet.ParquetTable;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.PageRegions;
import org.skyshard.storage.proto.FileEntry;
import org.skyshard.storage.proto.TableEntry;

/** A long-lived table that holds no file: each reader opens it through the cache, and so sees a repaired replica. */
public final class ReplicatedTable implements TableData {
    /** Searching an index for a key costs about as much as testing this many rows. */
    private static final int ROWS_PER_INDEX_SEARCH = 1000;

    private final TableEntry table;
    private final Function<FileEntry, FileSource> opener;
    private final Supplier<List<CoordinateRange>> centerRanges = Suppliers.memoize(this::readCenterRanges);

    public ReplicatedTable(TableEntry table, Function<FileEntry, FileSource> opener) {
        this.table = table;
        this.opener = opener;
    }

    @Override
    public int getRowCount() {
        return table.getReplicatedFile().getRowCount();
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        return openRows().openColumn(columnIndex);
    }

    @Override
    public RowRanges findRows(List<Integer> keyColumns, Batch keys) {
        for (int index = 0; index < table.getSecondaryIndexesCount(); index++) {
            List<Integer> columns = table.getSecondaryIndexes(index).getColumnsList();
            if (keyColumns.containsAll(columns)) {
                List<ColumnVector> values = columns.stream()
                        .map(column -> keys.getColumn(keyColumns.indexOf(column)))
                        .toList();
                RowRanges rows = searchIndex(index, IdKeys.getKeys(values, keys.rowCount()));
                if (rows != null) {
                    return rows;
                }
            }
        }
        return KeyScanner.findRows(openRows(), keyColumns, keys);
    }

    @Override
    public RowRanges findRegionRows(List<SkyRegion> regions) {
        PageDirectory pages = openRows().getDirectory();
        PageRegions pageRegions = new PageRegions(centerRanges.get(), regions);
        RowRanges rows = new RowRanges();
        for (int page = 0; page < pages.getPageCount(); page++) {
            if (!pageRegions.findCandidates(page).isEmpty()) {
                rows.addRange(pages.getFirstRow(page), pages.getFirstRow(page + 1));
            }
        }
        return rows;
    }

    private List<CoordinateRange> readCenterRanges() {
        BoundsColumns bounds = Objects.requireNonNull(BoundsColumns.findSortingBounds(TableEntries.toSchema(table)));
        return PageRegions.readRanges(openRows().getDirectory(), bounds.ra(), bounds.dec());
    }

    /** Returns null if the keys are too many, or one of them has too many rows. */
    private @Nullable RowRanges searchIndex(int index, long[] keys) {
        if (keys.length > Math.max(ROWS_PER_INDEX_SEARCH, getRowCount() / ROWS_PER_INDEX_SEARCH)) {
            return null;
        }
        IdIndex shard = new IdIndex(opener.apply(table.getReplicatedIndexes(index)), 1);
        List<RowLocation> locations = new ArrayList<>();
        RoaringBitmap rows = new RoaringBitmap();
        for (long key : keys) {
            locations.clear();
            shard.collectLocations(key, locations);
            for (RowLocation location : locations) {
                if (location.row() == RowLocation.ALL_ROWS) {
                    return null;
                }
                rows.add(location.row());
            }
        }
        RowRanges ranges = new RowRanges();
        rows.forEach((int row) -> ranges.addRange(row, row + 1));
        return ranges;
    }

    private ParquetTable openRows() {
        return opener.apply(table.getReplicatedFile()).createTable();
    }
}
