package org.skyshard.coordinator.release;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.skyshard.common.schema.TableKind;
import org.skyshard.ingest.InputSplits;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.partition.ByteDistribution;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.HivePartitions;
import org.skyshard.ingest.reader.TableFile;

/** The files of a manifest. Only keys are shuffled by ID; whole rows cross the network once, to their chunks. */
final class FileSource implements LoadSource {
    /** The estimate of a full chunk's size then has a standard deviation of 1/8. */
    private static final int SAMPLES_PER_CHUNK = 64;

    private final LoadManifest manifest;
    private final LoadOptions options;
    private final List<InputSplit> files = new ArrayList<>();

    FileSource(LoadManifest manifest, LoadOptions options) {
        this.manifest = manifest;
        this.options = options;
        for (int table = 0; table < manifest.tables().size(); table++) {
            for (TableFile file : manifest.tables().get(table).files()) {
                files.add(InputSplits.describeFile(table, file));
            }
        }
    }

    @Override
    public String getRelease() {
        return manifest.release();
    }

    @Override
    public LoadOptions getOptions() {
        return options;
    }

    @Override
    public String describeInputs() {
        return manifest.toString() + files;
    }

    @Override
    public WritePlan prepareRows(PhaseRunner runner, LoadSettings settings) {
        UnitResult[] inspections = new UnitResult[files.size()];
        PhaseContext.Builder partitionColumns = PhaseContext.newBuilder();
        manifest.tables()
                .forEach(table -> partitionColumns
                        .addTablesBuilder()
                        .setSchema(InputSplits.toEntry(HivePartitions.findColumns(table.files()))));
        runner.runPhase(
                Phase.INSPECT,
                partitionColumns.build(),
                createUnits(files),
                (file, result) -> inspections[file] = result);
        InputPlan input = new InputPlan(manifest, files, List.of(inspections), settings);
        long chunkBytes = options.getChunkBytes(input.estimatePartitionedBytes(), settings);
        PhaseContext context = PhaseContext.newBuilder()
                .addAllTables(input.getTables())
                .setOverlapDegrees(manifest.overlapDegrees())
                .setIdPartitionCount(input.getIdPartitionCount())
                .setSampleBytes((double) chunkBytes / SAMPLES_PER_CHUNK)
                .build();

        LongArrayList samples = new LongArrayList();
        BiConsumer<Integer, UnitResult> collectSamples = (_, result) -> {
            if (result.hasDuplicate()) {
                throw input.createDuplicateError(result.getDuplicate());
            }
            samples.addAll(result.getPositionSamplesList());
        };
        List<UnitRequest> splitUnits = createUnits(input.findSplits(kind -> kind != TableKind.REPLICATED));
        context = runner.runPhase(Phase.READ_KEYS, context, splitUnits, collectSamples);
        context = runner.runPhase(
                Phase.RESOLVE_KEYS, context, createPartitionUnits(input.getIdPartitionCount()), collectSamples);

        ByteDistribution distribution = ByteDistribution.fromSamples(samples.toLongArray(), context.getSampleBytes());
        ChunkMap chunks = options.createChunkMap(distribution, chunkBytes, manifest.overlapDegrees());
        context = runner.runPhase(
                Phase.ROUTE_ROWS,
                context.toBuilder().addAllChunkStarts(chunks.getStarts()).build(),
                splitUnits,
                (_, _) -> {});
        return new WritePlan(context, chunks, distribution, input.findSplits(kind -> kind == TableKind.REPLICATED));
    }

    private List<UnitRequest> createPartitionUnits(int partitionCount) {
        List<UnitRequest> units = new ArrayList<>();
        for (int table = 0; table < manifest.tables().size(); table++) {
            for (int partition = 0;
                    partition < partitionCount && manifest.tables().get(table).kind() == TableKind.PARTITIONED;
                    partition++) {
                units.add(UnitRequest.newBuilder()
                        .setTable(table)
                        .setPartition(partition)
                        .build());
            }
        }
        return units;
    }

    private static List<UnitRequest> createUnits(List<InputSplit> splits) {
        return splits.stream()
                .map(split -> UnitRequest.newBuilder().addSplits(split).build())
                .toList();
    }
}
