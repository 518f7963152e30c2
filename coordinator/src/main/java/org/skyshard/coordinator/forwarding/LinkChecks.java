package org.skyshard.coordinator.forwarding;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.protocol.ConnectivityRequest;
import org.skyshard.coordinator.protocol.ConnectivityResponse;
import org.skyshard.coordinator.protocol.ForwardingServiceGrpc;

/**
 * Tells a failed link from a slow worker. A worker that resumes after a pause answers all coordinators at about the same time, in
 * any order. So a link has failed only if its worker stays silent for a while after it has answered a peer. Thread-safe.
 */
final class LinkChecks {
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(600);

    private final RpcChannels channels;
    private final NodeHealth health;
    private final Set<String> pendingWorkerIds = ConcurrentHashMap.newKeySet();

    /** When a peer first reported that it reaches a silent worker. */
    private final Map<String, Long> reportNanosByWorker = new ConcurrentHashMap<>();

    LinkChecks(RpcChannels channels, NodeHealth health) {
        this.channels = channels;
        this.health = health;
    }

    /** Asks the peer whether it reaches the worker, unless a request is pending or a peer has reached it. Does not wait. */
    void startCheck(NodeInfo peer, String workerId) {
        if (getReportAgeNanos(workerId) >= 0 || !pendingWorkerIds.add(workerId)) {
            return;
        }
        Futures.addCallback(
                checkConnectivity(peer, List.of(workerId)),
                new FutureCallback<>() {
                    @Override
                    public void onSuccess(@Nullable ConnectivityResponse response) {
                        if (response != null && response.getConnected()) {
                            reportNanosByWorker.put(workerId, System.nanoTime());
                        }
                        pendingWorkerIds.remove(workerId);
                    }

                    @Override
                    public void onFailure(Throwable failure) {
                        pendingWorkerIds.remove(workerId);
                    }
                },
                MoreExecutors.directExecutor());
    }

    /** Returns whether the worker has been silent since before a peer reached it, and for at least {@code duration} since. */
    boolean hasFailedLink(String workerId, Duration duration) {
        return getReportAgeNanos(workerId) >= duration.toNanos();
    }

    /** Returns whether the peer now runs its own queries and reaches one of the workers, if there are any. */
    boolean isPeerConnected(NodeInfo peer, List<String> workerIds) {
        try {
            return Objects.requireNonNull(Futures.getUnchecked(checkConnectivity(peer, workerIds)))
                    .getConnected();
        } catch (UncheckedExecutionException _) {
            return false;
        }
    }

    /** Returns -1 if no peer has reached the worker during its current silence. */
    private long getReportAgeNanos(String workerId) {
        Long reportNanos = reportNanosByWorker.get(workerId);
        if (reportNanos == null) {
            return -1;
        }
        long ageNanos = System.nanoTime() - reportNanos;
        return health.isSilent(workerId, ageNanos) ? ageNanos : -1;
    }

    private ListenableFuture<ConnectivityResponse> checkConnectivity(NodeInfo peer, List<String> workerIds) {
        return ForwardingServiceGrpc.newFutureStub(channels.getChannel(peer, PriorityClass.INTERACTIVE))
                .withDeadlineAfter(PEER_TIMEOUT)
                .checkConnectivity(ConnectivityRequest.newBuilder()
                        .addAllWorkerIds(workerIds)
                        .build());
    }
}
