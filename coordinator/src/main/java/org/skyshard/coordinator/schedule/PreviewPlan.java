package org.skyshard.coordinator.schedule;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.protocol.ExecutionSnapshot.StageSnapshot;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.partial.Partials;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.storage.release.ReleaseManifest;

/**
 * The execution that previews a job. Its last scan is limited to the chunks that the job has completed, so only the later stages run, on the
 * job's partial results. Any other scan must be a completed input of that one, such as a global statistic.
 *
 * @param completedFraction the share of the last scan's rows that those chunks have
 */
public record PreviewPlan(Map<Integer, StageChunks> stageChunks, ExecutionSnapshot snapshot, double completedFraction) {
    /** Throws INVALID_INPUT, with the reason, if the completed chunks give no meaningful answer. */
    public static PreviewPlan create(
            QueryPlan plan,
            Function<String, ReleaseManifest> manifestsByTable,
            Map<Integer, StageChunks> plannedChunks,
            String jobId,
            ExecutionSnapshot jobSnapshot,
            Predicate<String> isLiveNode) {
        int scanId = plannedChunks.keySet().stream()
                .max(Integer::compare)
                .orElseThrow(() -> createRefusal(jobId, "it scans no chunks of a release"));
        BitSet inputIds = findInputs(plan, scanId);
        checkScans(plan, plannedChunks, jobId, jobSnapshot, scanId, inputIds);
        // The chunks of a worker that is down would have to be scanned again.
        List<Partial> partials = listPartials(jobSnapshot, scanId).stream()
                .filter(partial -> partial.getHolderId().isEmpty() || isLiveNode.test(partial.getHolderId()))
                .toList();
        StageChunks planned = Objects.requireNonNull(plannedChunks.get(scanId));
        RoaringBitmap chunks = RoaringBitmap.and(planned.chunks(), collectUnits(partials));
        Map<Integer, StageChunks> stageChunks = new HashMap<>(plannedChunks);
        stageChunks.put(scanId, new StageChunks(chunks, planned.rowsByChunk(), 0, 0, false));
        ExecutionSnapshot.Builder snapshot = ExecutionSnapshot.newBuilder();
        for (int id = 0; id < plan.getStagesCount(); id++) {
            StageSnapshot.Builder stage = snapshot.addStagesBuilder();
            // The output of every other stage may derive from more chunks.
            if (id < jobSnapshot.getStagesCount() && (id == scanId || inputIds.get(id))) {
                stage.setConsumedChecksum(jobSnapshot.getStages(id).getConsumedChecksum());
                (id == scanId ? partials : listPartials(jobSnapshot, id))
                        .forEach(partial -> stage.addPartials(Partials.qualifyPartial(partial, jobId)));
            }
        }
        double plannedRowCount = countRows(manifestsByTable, plan.getStages(scanId), planned.chunks());
        return new PreviewPlan(
                stageChunks,
                snapshot.build(),
                plannedRowCount == 0
                        ? 1
                        : countRows(manifestsByTable, plan.getStages(scanId), chunks) / plannedRowCount);
    }

    private static void checkScans(
            QueryPlan plan,
            Map<Integer, StageChunks> plannedChunks,
            String jobId,
            ExecutionSnapshot snapshot,
            int scanId,
            BitSet inputIds) {
        plannedChunks.forEach((id, chunks) -> {
            if (id != scanId && !inputIds.get(id)) {
                throw createRefusal(jobId, "it combines several scans, which complete different chunks");
            }
        });
        if (plannedChunks.size() > 1 && inputIds.stream().anyMatch(id -> hasPercentileBounds(plan.getStages(id)))) {
            throw createRefusal(jobId, "its percentiles take two passes, whose results hold only for all chunks");
        }
        plannedChunks.forEach((id, chunks) -> {
            if (id != scanId
                    && listPartials(snapshot, scanId).isEmpty()
                    && !collectUnits(listPartials(snapshot, id)).contains(chunks.chunks())) {
                throw createRefusal(
                        jobId, "it scans " + plannedChunks.size() + " times, and has not begun its last scan yet");
            }
        });
    }

    private static boolean hasPercentileBounds(Stage stage) {
        return Stages.streamNodes(stage.getRoot())
                .flatMap(node -> node.getAggregate().getCallsList().stream())
                .anyMatch(call -> call.getFunction() == AggregateFunction.PERCENTILE_LOWER_BOUND);
    }

    /** Returns the stages from which the stage reads, directly or through others. */
    private static BitSet findInputs(QueryPlan plan, int stageId) {
        BitSet inputIds = new BitSet();
        for (int id = stageId; id >= 0; id--) {
            if (id == stageId || inputIds.get(id)) {
                Stages.getInputStages(plan.getStages(id)).forEach(inputIds::set);
            }
        }
        return inputIds;
    }

    private static List<Partial> listPartials(ExecutionSnapshot snapshot, int stageId) {
        return stageId < snapshot.getStagesCount() ? snapshot.getStages(stageId).getPartialsList() : List.of();
    }

    private static RoaringBitmap collectUnits(List<Partial> partials) {
        return RoaringBitmap.or(partials.stream()
                .map(partial -> UnitSets.decode(partial.getUnits()))
                .iterator());
    }

    private static double countRows(
            Function<String, ReleaseManifest> manifestsByTable, Stage stage, RoaringBitmap chunks) {
        return Stages.streamScans(stage)
                .filter(scan -> scan.getSource() == Scan.Source.SLICE)
                .map(Scan::getTable)
                .distinct()
                .mapToDouble(table -> {
                    ReleaseManifest manifest = manifestsByTable.apply(table);
                    return chunks.stream()
                            .mapToDouble(chunk -> (double) manifest.getRowCount(chunk, table))
                            .sum();
                })
                .sum();
    }

    private static SkyshardException createRefusal(String jobId, String reason) {
        return new SkyshardException(ErrorCode.INVALID_INPUT, "job " + jobId + " has no preview: " + reason);
    }
}
