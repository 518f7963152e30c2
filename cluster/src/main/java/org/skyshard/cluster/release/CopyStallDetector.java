package org.skyshard.cluster.release;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ReplicaStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers that have had copies to make and received no byte for the stall timeout. Such a worker is excluded
 * from receiving units for twice that time, or until it restarts. Not thread-safe.
 */
final class CopyStallDetector {
    private static final Logger LOG = LoggerFactory.getLogger(CopyStallDetector.class);

    private record Progress(long copiedBytes, long changedNanos) {}

    private final Duration stallTimeout;
    private final Map<NodeInfo, Progress> progressByWorker = new HashMap<>();
    private final Map<NodeInfo, Long> excludedSinceNanos = new HashMap<>();

    CopyStallDetector(Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
    }

    /** Returns the free bytes of each worker that is not excluded. */
    Map<NodeInfo, Long> selectReceivers(Map<NodeInfo, ReplicaStatus> statuses, long nowNanos) {
        progressByWorker.keySet().retainAll(statuses.keySet());
        excludedSinceNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos > 2 * stallTimeout.toNanos());
        Map<NodeInfo, Long> receivers = new HashMap<>();
        statuses.forEach((worker, status) -> {
            Progress progress = progressByWorker.get(worker);
            if (!status.getHasPendingCopies()) {
                progressByWorker.remove(worker);
            } else if (progress == null || progress.copiedBytes() != status.getCopiedBytes()) {
                progressByWorker.put(worker, new Progress(status.getCopiedBytes(), nowNanos));
            } else if (nowNanos - progress.changedNanos() > stallTimeout.toNanos()
                    && excludedSinceNanos.put(worker, nowNanos) == null) {
                LOG.warn(
                        "{} has copied nothing for {} s; its moves go to other workers",
                        worker.id(),
                        stallTimeout.toSeconds());
            }
            if (!excludedSinceNanos.containsKey(worker)) {
                receivers.put(worker, status.getAvailableBytes());
            }
        });
        return receivers;
    }
}
