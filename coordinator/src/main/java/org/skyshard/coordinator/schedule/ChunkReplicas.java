package org.skyshard.coordinator.schedule;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Where a release's chunks are now. Repair changes the answers. */
public interface ChunkReplicas {
    /** Returns a chunk's workers, in the order of preference that all coordinators share. */
    List<String> getWorkers(int chunk);

    /** Returns a set that contains every chunk of which the worker has a replica, and no other chunk. Do not modify it. */
    RoaringBitmap getChunks(String workerId);
}
