package org.skyshard.executor.api;

import java.util.List;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;

/** Runs CHUNKS fragments together, decoding each column and computing each shared expression once. Reusable, by one thread at a time. */
public interface SharedScan {
    /**
     * Executes the slice for instances whose stages have the slice's table as their slice table. A failure of one
     * instance is recorded in it and does not affect the others. A failure to read the chunk is thrown, and
     * invalidates all of them: later calls skip them, and they cannot be flushed. This scan must not be used again.
     */
    void execute(ChunkData chunk, Slice slice, List<FragmentInstance> instances);
}
