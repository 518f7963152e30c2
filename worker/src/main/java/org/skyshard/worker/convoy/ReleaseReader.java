package org.skyshard.worker.convoy;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.ColumnCost;
import org.skyshard.storage.scan.ScanDemand;
import org.skyshard.storage.scan.ScanSizes;
import org.skyshard.storage.scan.ScanStore;

/** Opens scans of the chunks of one release's partitioned table and its children. Thread-safe. */
record ReleaseReader(ScanStore store, ScanSizes sizes, ReleaseManifest manifest, String sliceTable) {

    List<ColumnCost> getColumnCosts(ScanDemand demand, RoaringBitmap chunks) {
        return store.getColumnCosts(manifest, demand, chunks);
    }
}
