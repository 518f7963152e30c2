package org.skyshard.storage.release;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Searches the files of one index shard, oldest and largest first. For one thread.
 *
 * @param files each opens its file at the first call
 * @param hasUniqueKeys whether a key belongs to at most one parent row. That row then has all children of the key, and ends the search.
 */
public record IndexShard(List<Supplier<IdIndex>> files, IndexChunks chunks, boolean hasUniqueKeys) {
    /** See {@link IdIndex#adviseKey}. */
    public void adviseKey(long key) {
        files.forEach(file -> file.get().adviseKey(key));
    }

    /** Adds the key's distinct locations that are not obsolete. */
    public void collectLocations(long key, List<RowLocation> locations) {
        List<RowLocation> entries = new ArrayList<>();
        for (Supplier<IdIndex> file : files) {
            if (hasUniqueKeys && containsParentRow(entries)) {
                break;
            }
            file.get().collectLocations(key, entries);
        }
        for (RowLocation entry : files.size() > 1 && entries.size() > 1 ? new LinkedHashSet<>(entries) : entries) {
            int chunk = chunks.findChunk(entry.chunkId());
            if (chunk != IndexChunks.OBSOLETE) {
                locations.add(new RowLocation(key, chunk, entry.row()));
            }
        }
    }

    private boolean containsParentRow(List<RowLocation> entries) {
        for (RowLocation entry : entries) {
            if (entry.row() >= 0 && chunks.findChunk(entry.chunkId()) != IndexChunks.OBSOLETE) {
                return true;
            }
        }
        return false;
    }
}
