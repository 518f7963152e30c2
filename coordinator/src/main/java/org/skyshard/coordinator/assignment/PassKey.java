package org.skyshard.coordinator.assignment;

import com.google.common.base.Splitter;
import java.util.List;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.storage.release.ReleaseManifest;

/** Names the scans that have the same owners. Workers and {@link ChunkOwners} know only its text. */
record PassKey(String manifestHash, boolean readsChildren, boolean isCached, String sliceTable) {
    static PassKey parseKey(String text) {
        List<String> parts = Splitter.on(' ').limit(4).splitToList(text);
        return new PassKey(
                parts.get(0), parts.get(1).equals("children"), parts.get(2).equals("cached"), parts.get(3));
    }

    String formatKey() {
        return String.join(
                " ", manifestHash, readsChildren ? "children" : "parent", isCached ? "cached" : "uncached", sliceTable);
    }

    /** Returns the tables whose rows determine the time of a chunk. */
    List<String> listTables(ReleaseManifest manifest) {
        return manifest.getSchema().tables().stream()
                .filter(table -> table.name().equals(sliceTable)
                        || readsChildren && table.getSliceTable().equals(sliceTable))
                .map(TableSchema::name)
                .toList();
    }
}
