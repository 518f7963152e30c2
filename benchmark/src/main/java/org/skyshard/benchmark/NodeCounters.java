package org.skyshard.benchmark;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The cumulative counters of each node at one moment. */
record NodeCounters(Map<String, Map<String, Long>> nodes) {
    static NodeCounters fetchCounters(Coordinators coordinators) throws JsonProcessingException {
        String json = coordinators.sendRequest(Duration.ofSeconds(30), client -> client.getText("/admin/counters"));
        return new NodeCounters(RunFiles.MAPPER.readValue(json, new TypeReference<>() {}));
    }

    /** Sums each counter's increase over the nodes. A restarted node counts from its restart, and a lost one not at all. */
    Map<String, Long> subtract(NodeCounters earlier) {
        Map<String, Long> totals = new TreeMap<>();
        nodes.forEach((node, counters) -> {
            Map<String, Long> before = earlier.nodes.getOrDefault(node, Map.of());
            boolean restarted = counters.getOrDefault("cpu_nanos", 0L) < before.getOrDefault("cpu_nanos", 0L);
            counters.forEach((name, value) ->
                    totals.merge(name, value - (restarted ? 0 : before.getOrDefault(name, 0L)), Long::sum));
        });
        return totals;
    }
}
