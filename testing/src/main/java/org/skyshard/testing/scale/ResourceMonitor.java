package org.skyshard.testing.scale;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.skyshard.cli.cluster.LocalNode;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.CounterService;
import org.skyshard.common.SkyshardException;

/** Prints the resource use of the nodes, and the workers' and clients' traffic, for each interval. */
final class ResourceMonitor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final ClusterRuntime observer;
    private final List<LocalNode> nodes;
    private final WorkerFleet fleet;
    private final LookupLoad lookups;
    private final BackgroundTask task = new BackgroundTask("resource-monitor", INTERVAL, this::printInterval);
    private final long startNanos = System.nanoTime();
    private final Map<String, Long> lastValues = new HashMap<>();

    ResourceMonitor(ClusterRuntime observer, List<LocalNode> nodes, WorkerFleet fleet, LookupLoad lookups) {
        this.observer = observer;
        this.nodes = nodes;
        this.fleet = fleet;
        this.lookups = lookups;
        task.start();
        task.requestRun();
    }

    /** Returns the CPU time of a node's process, or 0 if it is down. */
    static long getCpuNanos(LocalNode node) {
        return node.findProcess()
                .flatMap(process -> process.info().totalCpuDuration())
                .orElse(Duration.ZERO)
                .toNanos();
    }

    private void printInterval() {
        long nanos = System.nanoTime();
        double intervalNanos = computeIncrease("time", nanos);
        StringBuilder line =
                new StringBuilder(String.format(Locale.ROOT, "  %4.0f s | cores", (nanos - startNanos) / 1e9));
        nodes.forEach(node -> line.append(
                String.format(Locale.ROOT, " %.2f", computeIncrease(node.getId(), getCpuNanos(node)) / intervalNanos)));
        line.append(" | heap MB");
        observer.getMembership()
                .getCoordinators()
                .forEach(node -> line.append(' ').append(fetchHeapMegabytes(node)));
        line.append(" | ").append(lookups.drainSummary()).append(" | per second:");
        fleet.getCounters().createSnapshot().forEach((name, value) -> {
            lastValues.putIfAbsent(name, 0L);
            double rate = computeIncrease(name, value) * 1e9 / intervalNanos;
            line.append(rate > 0 ? String.format(Locale.ROOT, " %s %.0f", name, rate) : "");
        });
        System.out.println(
                intervalNanos > 0
                        ? line
                        : "  cores are of "
                                + nodes.stream().map(LocalNode::getId).toList());
    }

    private String fetchHeapMegabytes(NodeInfo node) {
        try {
            return Long.toString(
                    CounterService.fetchCounters(observer.getChannels(), node).getOrDefault("heap_used_bytes", 0L)
                            >> 20);
        } catch (SkyshardException e) {
            return e.getCode().name();
        }
    }

    private long computeIncrease(String name, long value) {
        return value - Objects.requireNonNullElse(lastValues.put(name, value), value);
    }

    @Override
    public void close() {
        task.close();
    }
}
