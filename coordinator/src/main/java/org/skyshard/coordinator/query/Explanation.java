package org.skyshard.coordinator.query;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.skyshard.common.DataType;
import org.skyshard.common.client.ScanTail;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.Batches;
import org.skyshard.coordinator.protocol.ExecutionSnapshot;
import org.skyshard.coordinator.schedule.StageChunks;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.planner.PlanFormatter;

/** The result of EXPLAIN and EXPLAIN ANALYZE: one row for each line of text. */
final class Explanation {
    private static final List<ColumnSchema> COLUMNS = List.of(new ColumnSchema("plan", DataType.VARCHAR));

    private final PreparedQuery query;
    private final Map<Integer, StageChunks> stageChunks;
    private final boolean interactive;
    private final long startNanos;

    Explanation(PreparedQuery query, Map<Integer, StageChunks> stageChunks, boolean interactive) {
        this(query, stageChunks, interactive, System.nanoTime());
    }

    private Explanation(
            PreparedQuery query, Map<Integer, StageChunks> stageChunks, boolean interactive, long startNanos) {
        this.startNanos = startNanos;
        this.query = query;
        this.stageChunks = stageChunks;
        this.interactive = interactive;
    }

    Explanation withPlan(PreparedQuery revised, Map<Integer, StageChunks> revisedChunks) {
        return new Explanation(revised, revisedChunks, interactive, startNanos);
    }

    QueryOutput describePlan() {
        return createOutput(describeStages(_ -> List.of()));
    }

    QueryOutput describeExecution(ExecutionSnapshot snapshot) {
        List<String> lines = describeStages(
                id -> List.of(describePartials(snapshot.getStages(id).getPartialsList())));
        lines.add(String.format(Locale.ROOT, "Elapsed: %.3f s", (System.nanoTime() - startNanos) / 1e9));
        Map<String, Long> slowestWorkers = ScanTail.readSlowestWorkers(snapshot.getCountersMap());
        if (!slowestWorkers.isEmpty()) {
            lines.add(slowestWorkers.entrySet().stream()
                    .map(worker -> String.format(Locale.ROOT, "%s at %.3f s", worker.getKey(), worker.getValue() / 1e3))
                    .collect(Collectors.joining(", ", "Slowest workers: ", "")));
        }
        Maps.filterKeys(snapshot.getCountersMap(), name -> !name.startsWith(ScanTail.WORKER_COUNTER_PREFIX))
                .forEach((name, value) -> lines.add(name + ": " + value));
        return createOutput(lines);
    }

    private List<String> describeStages(IntFunction<List<String>> measurements) {
        List<String> lines = new ArrayList<>(List.of("Class: " + (interactive ? "interactive" : "scan")));
        for (int id = 0; id < query.plan().getStagesCount(); id++) {
            List<String> stageLines = PlanFormatter.describeStage(query.plan(), id, query::getTable);
            lines.add(stageLines.getFirst());
            StageChunks chunks = stageChunks.get(id);
            if (chunks != null) {
                lines.add("  chunks=" + chunks.chunks().getCardinality() + " of "
                        + query.sources()
                                .getRelease(query.plan().getStages(id).getSliceTable())
                                .getManifest()
                                .getChunkCount()
                        + ", estimated_rows="
                        + chunks.estimatedRowCount() + ", estimated_bytes=" + chunks.estimatedByteCount());
            }
            lines.addAll(measurements.apply(id));
            lines.addAll(stageLines.subList(1, stageLines.size()));
        }
        return lines;
    }

    private static String describePartials(List<Partial> partials) {
        return String.format(
                Locale.ROOT,
                "  actual: units=%d, partial_results=%d, output_rows=%d, output_bytes=%d, execution_seconds=%.3f",
                partials.stream()
                        .mapToInt(partial -> UnitSets.decode(partial.getUnits()).getCardinality())
                        .sum(),
                partials.size(),
                partials.stream().mapToLong(Partial::getRowCount).sum(),
                partials.stream().mapToLong(Partial::getByteCount).sum(),
                partials.stream().mapToLong(Partial::getExecutionNanos).sum() / 1e9);
    }

    private QueryOutput createOutput(List<String> lines) {
        ByteString frame = FrameCodec.encodeFrame(Batches.fromRows(
                List.of(DataType.VARCHAR), lines.stream().map(List::of).toList()));
        Partial partial = Partial.newBuilder()
                .setRowCount(lines.size())
                .setByteCount(frame.size())
                .putInlinePartitions(0, frame)
                .build();
        return QueryOutput.create(
                COLUMNS, List.of(partial), Long.MAX_VALUE, query.rowLimit().orElse(Long.MAX_VALUE));
    }
}
