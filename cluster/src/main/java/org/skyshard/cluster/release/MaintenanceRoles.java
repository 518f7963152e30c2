package org.skyshard.cluster.release;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;

/**
 * Decides which coordinators repair files. One that is registered but reaches at most half of the workers, or for long fewer than another, gives up its
 * share of the jobs and the publication of placements. One whose rounds of planning fail or hang gives up the latter. Thread-safe.
 */
final class MaintenanceRoles {
    /** One poll also fails when the coordinator itself was paused. */
    private static final int ISOLATED_POLL_COUNT = 2;

    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    /** Longer than a dead worker stays registered, since every change of the maintainers makes them read their shares again. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

    private final ReleaseServices services;
    private final CoordinatorFlag isolated;
    private final CoordinatorFlag partitioned;
    private final CoordinatorFlag stalled;
    private final AtomicInteger failedPollCount = new AtomicInteger();
    private volatile Map<NodeInfo, Long> silenceStartNanos = Map.of();
    private volatile int silentWorkerCount;
    private volatile long lastRoundNanos = System.nanoTime();

    MaintenanceRoles(ReleaseServices services) {
        this.services = services;
        isolated = new CoordinatorFlag(services, "isolated-coordinators");
        partitioned = new CoordinatorFlag(services, "partitioned-coordinators");
        stalled = new CoordinatorFlag(services, "stalled-coordinators");
    }

    void recordPoll(ReplicaMonitor.PollResult poll, long nowNanos) {
        List<NodeInfo> workers = services.membership().getWorkers();
        boolean hasFailed = !workers.isEmpty() && 2 * poll.statuses().size() <= workers.size();
        failedPollCount.updateAndGet(count -> hasFailed ? Math.min(count + 1, ISOLATED_POLL_COUNT) : 0);
        silenceStartNanos = workers.stream()
                .filter(worker -> !poll.statuses().containsKey(worker))
                .collect(
                        Collectors.toMap(worker -> worker, worker -> silenceStartNanos.getOrDefault(worker, nowNanos)));
        silentWorkerCount = (int) silenceStartNanos.values().stream()
                .filter(startNanos -> nowNanos - startNanos >= SILENCE_TIMEOUT.toNanos())
                .count();
    }

    /** Records a round that planned every release. */
    void recordRound() {
        lastRoundNanos = System.nanoTime();
    }

    /** Call this periodically, on another thread than the rounds. */
    void updateFlags() {
        if (services.membership().isConnected()) {
            isolated.updateFlag(failedPollCount.get() == ISOLATED_POLL_COUNT);
            partitioned.updateLevel(silentWorkerCount);
            stalled.updateFlag(System.nanoTime() - lastRoundNanos > STALL_TIMEOUT.toNanos());
        }
    }

    List<NodeInfo> listMaintainers() {
        return partitioned.excludeFlagged(
                isolated.excludeFlagged(services.membership().getCoordinators()));
    }

    boolean isLeader() {
        return services.membership().isConnected()
                && stalled.excludeFlagged(listMaintainers()).stream()
                        .limit(1)
                        .anyMatch(node -> node.id().equals(services.localNode().id()));
    }
}
