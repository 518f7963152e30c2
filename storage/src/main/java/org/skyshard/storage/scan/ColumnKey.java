package org.skyshard.storage.scan;

import org.skyshard.storage.release.ReleaseManifest;

/**
 * One column in all releases of a lineage.
 *
 * @param table without the name of its catalog
 */
public record ColumnKey(String lineage, String table, int index) {
    public ColumnKey(ReleaseManifest manifest, String table, int index) {
        this(manifest.getLineage(), manifest.getSchema().getSimpleName(table), index);
    }
}
