package org.skyshard.storage.scan;

import org.skyshard.storage.release.ReleaseManifest;

/**
 * What one scan reads from a chunk of one release.
 *
 * @param fillsCache whether the chunk's selected columns enter a page cache that cannot hold all columns
 */
public record ChunkDemand(
        ReleaseManifest manifest, int chunkId, String sliceTable, ScanDemand demand, boolean fillsCache) {}
