package org.skyshard.worker.convoy;

import java.util.List;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.Slice;

/** Reads the chunks of one release for convoys. Thread-safe. */
public interface ChunkLoader {
    /** Returns the memory that loading these columns of the chunk takes. */
    long getByteCount(int chunk, ColumnSet columns);

    /** Reads and verifies the columns, and divides the chunk into slices of the partitioned table. */
    LoadedChunk load(int chunk, String sliceTable, ColumnSet columns);

    /** {@code release} frees the chunk's buffers. */
    record LoadedChunk(ChunkData data, List<Slice> slices, Runnable release) {}
}
