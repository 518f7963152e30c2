package org.skyshard.storage.release;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Searches all files of one index shard. For one thread. */
public record IndexShard(List<IdIndex> files, IndexChunks chunks) {
    /** See {@link IdIndex#adviseKey}. */
    public void adviseKey(long key) {
        files.forEach(file -> file.adviseKey(key));
    }

    /** Adds the key's distinct locations that are not obsolete. */
    public void collectLocations(long key, List<RowLocation> locations) {
        List<RowLocation> entries = new ArrayList<>();
        files.forEach(file -> file.collectLocations(key, entries));
        for (RowLocation entry : files.size() > 1 && entries.size() > 1 ? new LinkedHashSet<>(entries) : entries) {
            int chunk = chunks.findChunk(entry.chunkId());
            if (chunk != IndexChunks.OBSOLETE) {
                locations.add(new RowLocation(key, chunk, entry.row()));
            }
        }
    }
}
