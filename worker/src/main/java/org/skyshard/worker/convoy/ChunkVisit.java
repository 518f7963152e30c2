package org.skyshard.worker.convoy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.worker.convoy.ChunkLoader.LoadedChunk;

/** One read of one chunk for all the queries that needed it at that moment. Guarded by the scheduler's lock. */
final class ChunkVisit {
    final Convoy convoy;
    final int chunk;
    final List<OpenPartial> riders;
    final ColumnSet columns;
    final long byteCount;

    @Nullable
    LoadedChunk loaded;

    int startedSliceCount;
    int finishedSliceCount;

    @Nullable
    SkyshardException failure;

    ChunkVisit(Convoy convoy, int chunk, List<OpenPartial> riders) {
        this.convoy = convoy;
        this.chunk = chunk;
        this.riders = riders;
        this.columns = riders.size() == 1 ? riders.getFirst().task.columns : ColumnSet.unite(riders);
        this.byteCount = getLoader().getByteCount(chunk, columns);
    }

    ChunkLoader getLoader() {
        return riders.getFirst().task.loader;
    }
}
