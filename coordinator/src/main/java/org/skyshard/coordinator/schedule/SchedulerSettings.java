package org.skyshard.coordinator.schedule;

import java.time.Duration;

/**
 * The scheduler's deadlines.
 *
 * @param heartbeatTimeout the silence after which a task is given up
 * @param progressTimeout how long a node may send heartbeats without making progress on any task
 * @param unavailableGrace how long a unit may have no reachable replica before the query fails
 * @param maximumUnavailableGrace what that period can grow to for a query that has run long
 * @param holderTimeout the longest wait for an unreachable node that holds accepted output
 * @param replicationAge the elapsed time from which a query keeps a replica of all its output
 * @param hedgeDelay when an interactive task is duplicated within the hedging budget; at ten times this, regardless
 * @param duplicatedPercent the last share of a scan's chunks, which idle replicas may duplicate
 */
public record SchedulerSettings(
        Duration heartbeatTimeout,
        Duration progressTimeout,
        Duration unavailableGrace,
        Duration maximumUnavailableGrace,
        Duration holderTimeout,
        Duration replicationAge,
        Duration hedgeDelay,
        int duplicatedPercent) {
    public static final SchedulerSettings DEFAULT = new SchedulerSettings(
            Duration.ofSeconds(6),
            Duration.ofSeconds(60),
            Duration.ofSeconds(15),
            Duration.ofMinutes(5),
            Duration.ofMinutes(5),
            Duration.ofMinutes(30),
            Duration.ofMillis(40),
            3);

    public SchedulerSettings withHedgeDelay(Duration delay) {
        return new SchedulerSettings(
                heartbeatTimeout,
                progressTimeout,
                unavailableGrace,
                maximumUnavailableGrace,
                holderTimeout,
                replicationAge,
                delay,
                duplicatedPercent);
    }
}
