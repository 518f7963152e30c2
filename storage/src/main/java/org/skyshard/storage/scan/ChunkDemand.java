package org.skyshard.storage.scan;

import org.skyshard.storage.release.ReleaseManifest;

/** What one scan reads from a chunk of one release. */
public record ChunkDemand(ReleaseManifest manifest, int chunkId, String sliceTable, ScanDemand demand) {}
