package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.generator.CatalogGenerator;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.release.ChunkWriter;

/** The synthetic catalog, which each worker generates in stored order without a shuffle. */
record GeneratedRows(CatalogGenerator generator, LoadPhase phase) implements RowSource {
    @Override
    public void writeChunk(UnitRequest unit, int chunk, ChunkWriter writer, UnitFileWriter output) {
        CatalogGenerator.ChunkRows rows = generator.generateChunk(
                phase.getChunks(), chunk, phase.getContext().getOverlapDegrees());
        writer.writeTable(HollisSchema.OBJECT.name(), rows.objects());
        writer.writeOverlap(HollisSchema.OBJECT.name(), rows.overlap());
        writer.writeChildren(HollisSchema.DETECTION.name(), rows.detectionOffsets(), rows.detections());
    }

    @Override
    public Map<String, BigInteger> readIndexShard(UnitRequest unit, Consumer<BatchSource> reader) {
        LongArrayList keys = new LongArrayList();
        IntArrayList chunks = new IntArrayList();
        IntArrayList rows = new IntArrayList();
        Map<String, BigInteger> totals = generator.generateIndexShard(
                phase.getChunks(),
                unit.getPartition(),
                phase.getContext().getTables(unit.getTable()).getIndexShardCount(),
                (key, chunk, row) -> {
                    keys.add(key);
                    chunks.add(chunk);
                    rows.add(row);
                });
        reader.accept(BatchSource.of(List.of(new Batch(
                keys.size(),
                List.of(
                        new LongColumn(keys.elements(), null),
                        new IntColumn(chunks.elements(), null),
                        new IntColumn(rows.elements(), null))))));
        return totals;
    }

    @Override
    public <T> T readReplicatedTable(UnitRequest unit, Function<BatchSource, T> reader) {
        return reader.apply(generator.generateVisits());
    }
}
