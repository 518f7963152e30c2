package org.skyshard.coordinator.schedule;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.ChunkRows;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialList;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.plan.StageModel;
import org.skyshard.plan.StageOutput;
import org.skyshard.plan.Stages;

/** Builds the requests of one round of assignments for a stage, from the frozen output of its inputs. */
final class TaskRequests {
    /** The payload of one stage that the owner holds in memory and in checkpoints; the rest stays on the producers. */
    private static final long INLINE_BYTES_PER_STAGE = 8 << 20;

    private static final long MAXIMUM_INLINE_BYTES_PER_TASK = 1 << 20;

    private final SchedulerContext context;
    private final QuerySpecification query;
    private final StageExecution stage;
    private final ByteString encodedStage;
    private final ByteString outputKey;
    private final int taskCount;
    private final long scanAgeNanos;
    private final boolean computesRowChecksum;
    private final boolean coalescesUnits;
    private final double inlineBytesPerUnit;
    private final Map<Integer, List<Partial>> outputsByStage = new HashMap<>();
    /** Each input partial without its units and payload, which would be copied for every consumer. */
    private final IdentityHashMap<Partial, Partial> headers = new IdentityHashMap<>();

    TaskRequests(SchedulerContext context, StageExecution stage, int taskCount) {
        Preconditions.checkState(stage.hasCompleteInputs(), "stage %s has an incomplete input", stage.id);
        this.context = context;
        this.query = context.query();
        this.stage = stage;
        this.encodedStage = stage.stage.toByteString();
        this.outputKey =
                stage.isChunkStage() && !query.interactive() && query.key().getEpoch() > 0
                        ? OutputKeys.computeKey(query, stage)
                        : ByteString.EMPTY;
        this.taskCount = taskCount;
        this.scanAgeNanos =
                stage.startedUnits.isEmpty() ? 0 : context.environment().getNanos() - stage.startNanos;
        this.computesRowChecksum = stage.needsRowChecksum();
        this.coalescesUnits = !query.interactive()
                && !stage.isChunkStage()
                && stage.computeCoalescedUnitCount(
                                context.environment().getReachableWorkers().size())
                        > 1;
        this.inlineBytesPerUnit = (double) computeInlineBytes(context, stage)
                / Math.max(
                        1,
                        stage.getLedger().getPlannedCount() - stage.getLedger().getAcceptedCount());
    }

    private static long computeInlineBytes(SchedulerContext context, StageExecution stage) {

        // An inline broadcast is copied into the request of every consumer.
        int copyCount = !context.query().interactive() && stage.isBroadcast()
                ? 1 + context.environment().getReachableWorkers().size()
                : 1;
        return Math.clamp(
                INLINE_BYTES_PER_STAGE / copyCount - stage.getInlineBytes(),
                0,
                context.environment().getInlineBudget().computeGrantBytes() / copyCount);
    }

    /** @param foreignChunks the units that are chunks with their first replica on another worker */
    TaskRequest createRequest(RoaringBitmap units, RoaringBitmap foreignChunks) {
        long inlineBytes = query.interactive()
                ? INLINE_BYTES_PER_STAGE / Math.max(1, taskCount)
                : (long) (inlineBytesPerUnit * units.getCardinality());
        TaskRequest.Builder request = context.createRequest(stage)
                .setStage(encodedStage)
                .setUnits(UnitSets.encode(units))
                .setStageTaskCount(taskCount)
                .setCoalescesUnits(coalescesUnits)
                .setElapsedNanos(context.getElapsedNanos())
                .setInputTimeoutNanos(context.getHolderTimeoutNanos())
                .setComputesRowChecksum(computesRowChecksum)
                .setWritesRowGroups(query.storesRowGroups()
                        && !query.interactive()
                        && stage.id == query.plan().getStagesCount() - 1)
                .setIsolated(!query.interactive() && stage.failures.needsIsolation(units))
                .setInlineByteLimit(Math.min(MAXIMUM_INLINE_BYTES_PER_TASK, inlineBytes));
        if (!foreignChunks.isEmpty()) {
            request.setForeignChunks(UnitSets.encode(foreignChunks));
        }
        if (stage.isChunkStage() && !query.interactive()) {
            request.setRegional(query.getSource(stage).regional()).setScanAgeNanos(scanAgeNanos);
        }
        int groupSize = stage.getGroupSize();
        RoaringBitmap groups = groupSize == 1
                ? units
                : RoaringBitmap.bitmapOf(
                        units.stream().map(unit -> unit / groupSize).toArray());
        if (!outputKey.isEmpty() && !request.getIsolated()) {
            request.setOutputKey(outputKey).setOwner(query.owner());
        }
        for (StageExecution input : stage.inputs) {
            boolean routed = Stages.hasChunkOutput(input.stage);
            boolean partitioned = input.stage.getOutput().getKind() != StageOutput.Kind.GATHER && !routed;
            PartialList.Builder partials = PartialList.newBuilder()
                    .setPartitioned(partitioned)
                    .setRouted(routed)
                    .setGroupSize(input.stage.getOutput().getGroupSize());
            for (Partial partial : outputsByStage.computeIfAbsent(input.id, _ -> input.getOutput())) {
                if (routed && !RoaringBitmap.intersects(UnitSets.decode(partial.getRoutedChunks()), units)) {
                    continue;
                }
                partials.addPartials(
                        routed
                                ? selectChunks(partial, units)
                                : partitioned
                                        ? selectPartitions(partial, groups)
                                        : partial.getHolderId().isEmpty() ? partial : getHeader(partial));
            }
            request.putInputs(input.id, partials.build());
        }
        IntFunction<StoredRows> storedRows = query.getSource(stage).storedRows();
        if (storedRows != null) {
            units.forEach((int unit) -> request.putStoredRows(unit, storedRows.apply(unit)));
        }
        for (StageModel model : stage.stage.getModelsList()) {
            request.putModelRows(
                    model.getHash(), query.getSource(stage).modelRows().apply(model));
        }
        StageChunks chunks = query.stageChunks().get(stage.id);
        if (chunks != null && !chunks.rowsByChunk().isEmpty()) {
            units.forEach((int chunk) -> {
                ChunkRows rows = chunks.rowsByChunk().get(chunk);
                if (rows != null) {
                    request.addChunkRows(rows);
                }
            });
        }
        return request.build();
    }

    private Partial selectChunks(Partial partial, RoaringBitmap chunks) {
        RoaringBitmap routedChunks = RoaringBitmap.and(UnitSets.decode(partial.getRoutedChunks()), chunks);
        Partial.Builder selected = selectPartitions(partial, routedChunks).toBuilder();
        selected.getReplicasBuilderList().forEach(Partial.Builder::clearRoutedChunks);
        return selected.setRoutedChunks(UnitSets.encode(routedChunks)).build();
    }

    private Partial getHeader(Partial partial) {
        return headers.computeIfAbsent(partial, _ -> {
            Partial.Builder header = partial.toBuilder().clearUnits().clearInlinePartitions();
            header.getReplicasBuilderList().forEach(Partial.Builder::clearUnits);
            return header.build();
        });
    }

    private Partial selectPartitions(Partial partial, RoaringBitmap partitions) {
        Partial header = getHeader(partial);
        if (partial.getInlinePartitionsCount() == 0) {
            return header;
        }
        Partial.Builder selected = header.toBuilder();
        partitions.forEach((int partition) -> {
            ByteString frames = partial.getInlinePartitionsMap().get(partition);
            if (frames != null) {
                selected.putInlinePartitions(partition, frames);
            }
        });
        return selected.build();
    }
}
