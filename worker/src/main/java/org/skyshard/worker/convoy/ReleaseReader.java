package org.skyshard.worker.convoy;

import java.util.BitSet;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.pruning.RowConstraint;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.release.RowLocation;
import org.skyshard.storage.scan.ChunkScan;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.storage.scan.ScanSizes;
import org.skyshard.storage.scan.ScanStore;

/** Opens scans of the chunks of one release's partitioned table and its children. Thread-safe. */
record ReleaseReader(ScanStore store, ScanSizes sizes, ReleaseManifest manifest, String sliceTable) {

    List<ColumnCost> getColumnCosts(ScanDemand demand, RoaringBitmap chunks) {
        return store.getColumnCosts(manifest, demand, chunks);
    }

    ChunkScan openScan(int chunk, List<ScanDemand> demands) {
        return store.openScan(manifest, chunk, sliceTable, demands, sizes);
    }

    /** @param parentRows includes the parent row count to select the orphans */
    ChunkScan openRows(int chunk, ScanDemand demand, RoaringBitmap parentRows) {
        int rowCount = manifest.getRowCount(chunk, sliceTable);
        int[] rows = parentRows.stream()
                .map(row -> row == rowCount ? RowLocation.ORPHANS : row)
                .toArray();
        return store.openRows(manifest, chunk, demand, new RowConstraint.Rows(sliceTable, rows), sizes);
    }

    BitSet findParentRows(int chunk, String table, BitSet rows) {
        return table.equals(sliceTable) ? rows : store.findParentRows(manifest, chunk, table, rows);
    }
}
