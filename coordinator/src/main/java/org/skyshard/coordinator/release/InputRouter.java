package org.skyshard.coordinator.release;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.partition.ByteDistribution;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.SentinelId;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.storage.proto.TableEntry;

/** Runs the phases from READ_KEYS to ROUTE_ROWS. Only keys are shuffled by ID; whole rows cross the network once, to their chunks. */
record InputRouter(
        LoadManifest manifest,
        @Nullable ParentRelease parent,
        @Nullable BaseRelease base,
        LoadOptions options) {
    /** The estimate of a full chunk's size then has a standard deviation of 1/8. */
    private static final int SAMPLES_PER_CHUNK = 64;

    /** See {@code PhaseContext.parent_hash}. */
    static String getParentHash(@Nullable ParentRelease parent, @Nullable BaseRelease base) {
        return parent != null ? parent.getManifest().getHash() : base == null ? "" : base.getHash();
    }

    LoadSource.WritePlan routeRows(List<InspectedTable> inspectedTables, PhaseRunner runner, LoadSettings settings) {
        InputPlan input = new InputPlan(manifest, inspectedTables, settings, parent, base, runner.getWorkers());
        runner.declareDemand(input.estimateDemand(options.getReplicationFactor()));
        ChunkMap parentChunks = parent != null
                ? ChunkMap.fromManifest(parent.getManifest())
                : base != null && base.sharesUnits() ? ChunkMap.fromManifest(base.getManifest()) : null;
        long chunkBytes = options.getChunkBytes(
                input.estimatePartitionedBytes(), input.getSchemas(), input::estimateRowBytes, settings);
        PhaseContext context = PhaseContext.newBuilder()
                .addAllTables(input.planTables(chunkBytes))
                .setOverlapDegrees(manifest.overlapDegrees())
                .setParentHash(getParentHash(parent, base))
                .setBaseHash(parent != null && base != null ? base.getHash() : "")
                .addAllChunkStarts(parentChunks == null ? List.of() : parentChunks.getStarts())
                .setIdPartitionCount(input.getIdPartitionCount())
                .setSampleBytes((double) chunkBytes / SAMPLES_PER_CHUNK)
                .setBufferBytes(settings.getSegmentBytes())
                .build();

        BaseExtension extension = base == null ? null : BaseExtension.findExtension(base, context, runner);

        // The concatenated samples, and the sums of the other fields.
        UnitResult.Builder keys = UnitResult.newBuilder();
        context = checkKeys(runner, input, extension, context, keys);

        ByteDistribution distribution = ByteDistribution.fromSamples(
                IntStream.range(0, keys.getPositionSamplesCount())
                        .mapToLong(keys::getPositionSamples)
                        .toArray(),
                context.getSampleBytes());
        ChunkMap chunks = extension != null && parent == null
                ? extension.splitChunks(distribution, chunkBytes, options)
                : parentChunks != null
                        ? parentChunks
                        : options.createChunkMap(distribution, chunkBytes, manifest.overlapDegrees());
        context = context.toBuilder()
                .clearChunkStarts()
                .addAllChunkStarts(chunks.getStarts())
                .build();
        context = runner.runPhase(Phase.ASSIGN_CHUNKS, context, input.createIdUnits(), (_, _) -> {});
        Long attachedRowCount = keys.getAttachedRowCount();
        FileDigests inputDigests = new FileDigests();
        if (extension != null) {
            context = extension.routeRows(
                    context, input.getUnits(), chunks, Set.copyOf(keys.getAdoptionChunksList()), inputDigests);
            attachedRowCount =
                    keys.getAdoptionChunksCount() > 0 ? null : attachedRowCount + extension.countAttachedRows();
        } else {
            // Other files affect a unit's routes only through the parents' positions, so it survives their correction.
            context =
                    context.toBuilder().setInputDigest(keys.getPositionDigest()).build();
            context = runner.runPhase(
                    Phase.ROUTE_ROWS,
                    context,
                    input.getUnits(),
                    (unit, result) -> inputDigests.addResult(input.getUnits().get(unit), result));
        }
        return new LoadSource.WritePlan(
                context,
                chunks,
                distribution,
                input.getReplicatedSplits(),
                input.getRowCounts(),
                attachedRowCount,
                inputDigests,
                extension);
    }

    /**
     * Runs READ_KEYS and CHECK_IDS, and merges their results into {@code keys}. If they find sentinel IDs, or the parent of one, they run again,
     * because only then is the position of each such row sampled.
     */
    private static PhaseContext checkKeys(
            PhaseRunner runner,
            InputPlan input,
            @Nullable BaseExtension extension,
            PhaseContext context,
            UnitResult.Builder keys) {
        BiConsumer<Integer, UnitResult> mergeKeys = (_, result) -> {
            if (result.hasDuplicate()) {
                throw input.createDuplicateError(result.getDuplicate());
            }
            // addAllPositionSamples would copy all earlier samples for each unit.
            result.getPositionSamplesList().forEach(keys::addPositionSamples);
            result.getAdoptionChunksList().forEach(keys::addAdoptionChunks);
            keys.addAllSentinelIds(result.getSentinelIdsList())
                    .addAllAdoptedSentinelIds(result.getAdoptedSentinelIdsList())
                    .setPositionDigest(keys.getPositionDigest() + result.getPositionDigest())
                    .setAttachedRowCount(keys.getAttachedRowCount() + result.getAttachedRowCount());
        };
        PhaseContext next = extension != null
                ? extension.readKeys(context, input.getUnits(), mergeKeys)
                : runner.runPhase(Phase.READ_KEYS, context, input.getUnits(), mergeKeys);
        next = runner.runPhase(Phase.CHECK_IDS, next, input.createIdUnits(), mergeKeys);
        if (keys.getSentinelIdsCount() == 0 && keys.getAdoptedSentinelIdsCount() == 0) {
            return next;
        }
        PhaseContext.Builder repeated = context.toBuilder();
        for (SentinelId adopted : keys.getAdoptedSentinelIdsList()) {
            TableEntry.Builder schema =
                    repeated.getTablesBuilder(adopted.getTable()).getSchemaBuilder();
            List<String> remainingIds = schema.getSentinelIdsList().stream()
                    .filter(id -> !id.equals(adopted.getId()))
                    .toList();
            schema.clearSentinelIds().addAllSentinelIds(remainingIds);
        }
        keys.getSentinelIdsList().stream()
                .sorted(Comparator.comparing(SentinelId::getId))
                .forEach(sentinel -> repeated.getTablesBuilder(sentinel.getTable())
                        .getSchemaBuilder()
                        .addSentinelIds(sentinel.getId()));
        return checkKeys(runner, input, extension, repeated.build(), keys.clear());
    }
}
