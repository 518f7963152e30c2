package org.skyshard.ingest.unit;

import java.math.BigInteger;
import java.util.Map;
import java.util.function.Function;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.ingest.generator.CatalogGenerator;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.ingest.partition.IndexSink;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.release.ChunkWriter;

/** The synthetic catalog, which each worker generates in stored order without a shuffle. */
record GeneratedRows(CatalogGenerator generator, LoadPhase phase) implements RowSource {
    @Override
    public void writeChunk(int chunk, ChunkWriter writer, UnitFileWriter output) {
        CatalogGenerator.ChunkRows rows = generator.generateChunk(
                phase.getChunks(), chunk, phase.getContext().getOverlapDegrees());
        writer.writeTable(HollisSchema.OBJECT.name(), rows.objects());
        writer.writeOverlap(HollisSchema.OBJECT.name(), rows.overlap());
        writer.writeChildren(HollisSchema.DETECTION.name(), rows.detectionOffsets(), rows.detections());
    }

    @Override
    public Map<String, BigInteger> readIndexShard(int table, int shard, IndexSink sink) {
        return generator.generateIndexShard(
                phase.getChunks(), shard, phase.getContext().getTables(table).getIndexShardCount(), sink);
    }

    @Override
    public <T> T readReplicatedTable(UnitRequest unit, Function<BatchSource, T> reader) {
        return reader.apply(generator.generateVisits());
    }
}
