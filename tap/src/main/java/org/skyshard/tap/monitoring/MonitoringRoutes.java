package org.skyshard.tap.monitoring;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;
import org.skyshard.tap.backend.TapBackend;
import org.skyshard.tap.http.Access;
import org.skyshard.tap.http.HttpCall;
import org.skyshard.tap.http.Router;
import org.skyshard.tap.http.Routes;

/** Health checks, Prometheus metrics, and the operator's view of counters and jobs. */
public final class MonitoringRoutes implements Routes {
    /** The counter {@code disk_0_free_bytes} becomes the metric {@code disk_free_bytes} with the label {@code disk="0"}. */
    private static final Pattern DISK_COUNTER = Pattern.compile("disk_(\\d+)_(.*)");

    private static final String PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final TapBackend backend;
    private final PrometheusMeterRegistry registry;
    private final BooleanSupplier isWarmingUp;

    /** A node that has left must have a series with the value 0, on which an alert can fire. */
    private final Set<String> knownNodeIds = ConcurrentHashMap.newKeySet();

    public MonitoringRoutes(TapBackend backend, PrometheusMeterRegistry registry, BooleanSupplier isWarmingUp) {
        this.backend = backend;
        this.registry = registry;
        this.isWarmingUp = isWarmingUp;
    }

    @Override
    public void addRoutes(Router router) {
        router.addRoute("GET", "/health", Access.PUBLIC, call -> call.sendText("up\n"));
        router.addRoute("GET", "/health/ready", Access.PUBLIC, this::sendReadiness);
        router.addRoute("GET", "/metrics", Access.MONITOR, call -> call.sendText(PROMETHEUS_TYPE, registry.scrape()));
        router.addRoute(
                "GET",
                "/metrics/cluster",
                Access.MONITOR,
                call -> call.sendText(PROMETHEUS_TYPE, formatClusterMetrics()));
        router.addRoute(
                "GET",
                "/admin/counters",
                Access.MONITOR,
                call -> call.sendJson(backend.getQueryService().getNodeCounters()));
        router.addRoute("POST", "/admin/jobs/{id}/abort", Access.OPERATOR, call -> {
            backend.getJobService().abortJob(call.getPathParameter("id"));
            call.sendText("aborted\n");
        });
    }

    private void sendReadiness(HttpCall call) throws IOException {
        List<String> problems = new ArrayList<>(backend.findReadinessProblems());
        if (isWarmingUp.getAsBoolean()) {
            problems.add("the coordinator is warming up, and another one is running");
        }
        call.setStatus(problems.isEmpty() ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503);
        call.sendText((problems.isEmpty() ? "ready" : String.join("\n", problems)) + "\n");
    }

    /** Node counters do not say whether they are cumulative, so they are untyped. IDs and names need no escaping. */
    private String formatClusterMetrics() {
        Map<String, StringBuilder> families = new TreeMap<>();
        Map<String, Map<String, Long>> countersByNode =
                backend.getQueryService().getNodeCounters();
        knownNodeIds.addAll(countersByNode.keySet());
        knownNodeIds.addAll(backend.listExpectedNodeIds());
        knownNodeIds.stream()
                .sorted()
                .forEach(
                        node -> addSample(families, "node_up", "node", node, countersByNode.containsKey(node) ? 1 : 0));
        countersByNode.forEach((node, counters) -> counters.forEach((name, value) -> {
            Matcher disk = DISK_COUNTER.matcher(name);
            if (disk.matches()) {
                addSample(
                        families,
                        "node_disk_" + disk.group(2),
                        formatLabel("node", node) + "," + formatLabel("disk", disk.group(1)),
                        value);
            } else {
                addSample(families, "node_" + name, "node", node, value);
            }
        }));
        backend.getReleases().releases().forEach(release -> {
            List<TapBackend.DegradedChunk> degraded =
                    backend.getReplicaHealth(release.name()).degradedChunks();
            long unavailableCount = degraded.stream()
                    .filter(chunk -> chunk.liveReplicaCount() == 0)
                    .count();
            addSample(families, "chunks", "release", release.name(), release.chunkCount());
            addSample(families, "degraded_chunks", "release", release.name(), degraded.size());
            addSample(families, "unavailable_chunks", "release", release.name(), unavailableCount);
        });
        return String.join("", families.values());
    }

    private static void addSample(
            Map<String, StringBuilder> families, String name, String label, String labelValue, long value) {
        addSample(families, name, formatLabel(label, labelValue), value);
    }

    private static void addSample(Map<String, StringBuilder> families, String name, String labels, long value) {
        families.computeIfAbsent(name, _ -> new StringBuilder())
                .append("skyshard_" + name + "{" + labels + "} " + value + "\n");
    }

    private static String formatLabel(String name, String value) {
        return name + "=\"" + value + "\"";
    }
}
