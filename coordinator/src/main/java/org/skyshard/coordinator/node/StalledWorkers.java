package org.skyshard.coordinator.node;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers whose scans made no progress for a whole timeout, although they answer probes and lookups. All scans of this
 * coordinator avoid such a worker until it restarts or makes progress during a trial task, whose output is discarded. Thread-safe.
 */
public final class StalledWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(StalledWorkers.class);

    private record Stall(long incarnation, long reportNanos) {}

    private final Membership membership;
    private final RpcChannels channels;
    private final Map<String, Stall> stalls = new ConcurrentHashMap<>();
    private final Set<String> trialWorkerIds = ConcurrentHashMap.newKeySet();

    StalledWorkers(Counters counters, Membership membership, RpcChannels channels) {
        this.membership = membership;
        this.channels = channels;
        counters.registerGauge("stalled_workers", () -> listWorkerIds().size());
    }

    public void reportStall(String workerId) {
        if (getStallNanos(workerId) < 0) {
            membership.findNode(workerId).ifPresent(worker -> {
                stalls.put(workerId, new Stall(worker.incarnation(), System.nanoTime()));
                LOG.warn("the scans of worker {} make no progress; other replicas take its chunks", workerId);
            });
        }
    }

    /** Returns the time since the worker was first reported, or -1 if it is not stalled. */
    public long getStallNanos(String workerId) {
        Stall stall = stalls.get(workerId);
        return stall != null
                        && membership
                                .findNode(workerId)
                                .filter(worker -> worker.incarnation() == stall.incarnation())
                                .isPresent()
                ? System.nanoTime() - stall.reportNanos()
                : -1;
    }

    public List<String> listWorkerIds() {
        return stalls.keySet().stream()
                .filter(workerId -> getStallNanos(workerId) >= 0)
                .toList();
    }

    /** Starts a trial task unless the worker has one. Does not block. */
    public void startTrial(String workerId, Supplier<TaskRequest> request, Duration timeout) {
        NodeInfo worker = membership.findNode(workerId).orElse(null);
        if (worker != null && trialWorkerIds.add(workerId)) {
            TaskServiceGrpc.newStub(channels.getChannel(worker, PriorityClass.BULK))
                    .withDeadlineAfter(timeout)
                    .executeTask(request.get(), new TrialObserver(workerId));
        }
    }

    private final class TrialObserver implements StreamObserver<TaskEvent> {
        private final String workerId;
        private long progressCount = Long.MAX_VALUE;

        TrialObserver(String workerId) {
            this.workerId = workerId;
        }

        @Override
        public void onNext(TaskEvent event) {
            // A large chunk takes longer than the trial. Only a task in a convoy reports a backlog, and counts only
            // scans.
            boolean progressed = event.hasPartial() || event.getProgressCount() > progressCount;
            progressCount = event.hasBacklogNanos() ? event.getProgressCount() : progressCount;
            if (progressed && stalls.remove(workerId) != null) {
                LOG.info("worker {} scans again", workerId);
            }
        }

        @Override
        public void onError(Throwable failure) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            trialWorkerIds.remove(workerId);
        }
    }
}
