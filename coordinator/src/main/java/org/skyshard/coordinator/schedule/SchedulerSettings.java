package org.skyshard.coordinator.schedule;

import java.time.Duration;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;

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
    public static final SchedulerSettings DEFAULT = readSettings(Settings.EMPTY);

    public static SchedulerSettings readSettings(Settings settings) {
        return new SchedulerSettings(
                settings.getValue(NodeSettings.QUERY_HEARTBEAT_TIMEOUT),
                settings.getValue(NodeSettings.QUERY_PROGRESS_TIMEOUT),
                settings.getValue(NodeSettings.QUERY_UNAVAILABLE_GRACE),
                settings.findValue(NodeSettings.QUERY_UNAVAILABLE_GRACE).orElse(Duration.ofMinutes(5)),
                settings.getValue(NodeSettings.QUERY_HOLDER_TIMEOUT),
                settings.getValue(NodeSettings.QUERY_REPLICATION_AGE),
                settings.getValue(NodeSettings.QUERY_HEDGE_DELAY),
                settings.getValue(NodeSettings.QUERY_DUPLICATED_PERCENT));
    }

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
