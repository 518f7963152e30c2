package org.skyshard.ingest.unit;

import java.math.BigInteger;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.release.ChunkWriter;

/** Where a worker gets the rows of a release's files. One instance serves one unit. */
interface RowSource {
    /** Passes all tables of the chunk to the writer, and whatever {@link #readIndexShard} needs to {@code output}. */
    void writeChunk(UnitRequest unit, int chunk, ChunkWriter writer, UnitFileWriter output);

    /** Passes a shard's entries (key, chunk and row) to {@code reader} in key order, and returns its share of each known total. */
    Map<String, BigInteger> readIndexShard(UnitRequest unit, Consumer<BatchSource> reader);

    /** Returns the result of {@code reader} for the rows of a replicated table. */
    <T> T readReplicatedTable(UnitRequest unit, Function<BatchSource, T> reader);
}
