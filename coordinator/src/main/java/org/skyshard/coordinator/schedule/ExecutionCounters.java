package org.skyshard.coordinator.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.skyshard.common.client.ScanTail;
import org.skyshard.coordinator.api.QueryCost;

/** Counts the cost, the retries and other irregular events of one query. A counter that is zero is absent. */
final class ExecutionCounters {
    private final Map<String, Long> values = new TreeMap<>();
    private final Map<Integer, ChunkTimeline> timelinesByStage = new HashMap<>();

    void add(String name, long increment) {
        if (increment != 0) {
            values.merge(name, increment, Long::sum);
        }
    }

    /** Records that a scan stage accepted a partial. A stage that completes replaces the {@link ScanTail} counters of earlier ones. */
    void recordPartial(StageExecution stage, String workerId, long elapsedMillis) {
        ChunkTimeline timeline = timelinesByStage.computeIfAbsent(stage.id, _ -> new ChunkTimeline());
        timeline.recordPartial(
                workerId,
                stage.getLedger().getAcceptedCount(),
                stage.getLedger().getPlannedCount(),
                elapsedMillis);
        if (stage.isComplete()) {
            values.keySet().removeIf(name -> name.startsWith(ScanTail.WORKER_COUNTER_PREFIX));
            values.putAll(timeline.createCounters());
        }
    }

    Map<String, Long> getValues() {
        return new TreeMap<>(values);
    }

    QueryCost getCost() {
        return QueryCost.readCounters(values);
    }
}
