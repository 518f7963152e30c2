package org.skyshard.coordinator.release;

import com.google.common.hash.Hasher;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.generator.CatalogGenerator;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.GeneratorOptions;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.TablePlan;
import org.skyshard.storage.release.TableEntries;

/** The synthetic catalog. Its chunk map follows from the model, so nothing is read or shuffled. */
final class GeneratorSource implements LoadSource {
    /** The stored size is at least this fraction of the generator's estimate. */
    private static final double MINIMUM_SIZE_RATIO = 0.7;

    private final String release;
    private final LoadOptions options;
    private final GeneratorOptions generatorOptions;
    private final CatalogGenerator generator;

    GeneratorSource(String release, GeneratorOptions generatorOptions, LoadOptions options) {
        this.release = release;
        this.options = options;
        this.generatorOptions = generatorOptions;
        generator = new CatalogGenerator(generatorOptions);
    }

    @Override
    public String getRelease() {
        return release;
    }

    @Override
    public LoadOptions getOptions() {
        return options;
    }

    @Override
    public void hashInputs(Hasher hasher) {
        hasher.putString(generatorOptions.toString(), StandardCharsets.UTF_8);
    }

    @Override
    public WritePlan prepareRows(PhaseRunner runner, LoadSettings settings) {
        double totalBytes = generator.estimateBytes(0, ChunkMap.INDEX_COUNT);
        runner.declareDemand(new LoadSpace.Demand(
                MINIMUM_SIZE_RATIO * totalBytes, totalBytes, false, options.getReplicationFactor()));
        long objectBytes = (long) (totalBytes / Math.max(1, generatorOptions.getObjectCount()));
        long chunkBytes = options.getChunkBytes(totalBytes, generator.getTables(), _ -> objectBytes, settings);
        ChunkMap chunks = options.createChunkMap(generator::estimateBytes, chunkBytes, HollisSchema.OVERLAP_DEGREES);
        PhaseContext.Builder context = PhaseContext.newBuilder()
                .setGenerator(generatorOptions)
                .setOverlapDegrees(HollisSchema.OVERLAP_DEGREES)
                .addAllChunkStarts(chunks.getStarts());
        Map<String, Long> rowCounts = new HashMap<>();
        for (TableSchema table : generator.getTables()) {
            TablePlan.Builder plan = context.addTablesBuilder().setSchema(TableEntries.toEntry(table));
            if (table.kind() == TableKind.PARTITIONED) {
                rowCounts.put(table.name(), generatorOptions.getObjectCount());
                plan.setIndexShardCount(LoadSource.getIndexShardCount(generatorOptions.getObjectCount(), settings));
            }
        }
        return new WritePlan(
                context.build(), chunks, generator::estimateBytes, List.of(), rowCounts, null, new FileDigests(), null);
    }
}
