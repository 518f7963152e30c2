package org.skyshard.benchmark;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The cumulative counters of each node at the moment {@code nanos}. */
record NodeCounters(Map<String, Map<String, Long>> nodes, long nanos) {
    static NodeCounters fetchCounters(Coordinators coordinators) {
        return coordinators.sendRequest(Duration.ofSeconds(30), client -> {
            long nanos = System.nanoTime();
            return parseCounters(client.getText("/admin/counters"), nanos);
        });
    }

    List<String> listWorkerIds() {
        return listNodesWith("scan_bytes_read");
    }

    List<String> listCoordinatorIds() {
        return listNodesWith("running_scans");
    }

    private List<String> listNodesWith(String counterName) {
        return nodes.keySet().stream()
                .filter(node -> getCounters(node).containsKey(counterName))
                .sorted()
                .toList();
    }

    Map<String, Long> getCounters(String node) {
        return nodes.getOrDefault(node, Map.of());
    }

    /** Sums each counter's increase over the nodes. A lost node does not count. */
    Map<String, Long> subtract(NodeCounters earlier) {
        Map<String, Long> totals = new TreeMap<>();
        for (String node : nodes.keySet()) {
            subtractNode(node, earlier).forEach((name, increase) -> totals.merge(name, increase, Long::sum));
        }
        return totals;
    }

    /** Returns the increase of each counter of one node. A restarted node counts from its restart. */
    Map<String, Long> subtractNode(String node, NodeCounters earlier) {
        Map<String, Long> before = earlier.getCounters(node);
        Map<String, Long> increases = new TreeMap<>(getCounters(node));
        if (increases.getOrDefault("cpu_nanos", 0L) >= before.getOrDefault("cpu_nanos", 0L)) {
            increases.replaceAll((name, value) -> value - before.getOrDefault(name, 0L));
        }
        return increases;
    }

    private static NodeCounters parseCounters(String json, long nanos) {
        try {
            return new NodeCounters(RunFiles.MAPPER.readValue(json, new TypeReference<>() {}), nanos);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
