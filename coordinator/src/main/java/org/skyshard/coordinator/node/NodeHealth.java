package org.skyshard.coordinator.node;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.LeaseResponse;
import org.skyshard.exchange.protocol.TaskServiceGrpc;
import org.skyshard.exchange.stream.TaskStreams;

/**
 * Which registered nodes this coordinator can reach. Membership alone notices a dead node only after seconds, and a
 * partition between two nodes never. A node becomes suspect when a call fails, and stays so until it answers a probe.
 * Thread-safe.
 */
public final class NodeHealth {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
    /** A suspect node receives no new work at once, but its running work and its output are given up only after this. */
    private static final Duration LOSS_DELAY = Duration.ofSeconds(5);
    /** Each interactive request earns one token, and a hedge costs this many. */
    private static final int TOKENS_PER_HEDGE = 10;

    private static final int MAXIMUM_TOKEN_COUNT = 500 * TOKENS_PER_HEDGE;

    private record Suspicion(long incarnation, long startNanos) {}

    private final NodeInfo localNode;
    private final Membership membership;
    private final RpcChannels channels;
    private final String localId;
    private final Map<String, Suspicion> suspicions = new ConcurrentHashMap<>();
    /** For each node that is being probed, when its first unanswered probe was requested. */
    private final Map<String, Long> probeStartNanos = new ConcurrentHashMap<>();

    /** For each such node, when the first probe was sent since its host last refused a connection. */
    private final Map<String, Long> unrefusedProbeNanos = new ConcurrentHashMap<>();

    private final StalledWorkers stalledWorkers;
    private final TaskStreams taskStreams;
    private volatile long answerNanos = System.nanoTime();
    private final AtomicInteger hedgeTokenCount = new AtomicInteger(MAXIMUM_TOKEN_COUNT);
    private final LongAdder allowedHedgeCount;
    private final LongAdder refusedHedgeCount;

    public NodeHealth(
            NodeConfiguration configuration,
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels) {
        this.localNode = localNode;
        this.membership = membership;
        this.channels = channels;
        this.localId = configuration.id();
        this.stalledWorkers = new StalledWorkers(counters, membership, channels);
        this.taskStreams = new TaskStreams(channels);
        this.allowedHedgeCount = counters.getCounter("allowed_hedges");
        this.refusedHedgeCount = counters.getCounter("refused_hedges");
        counters.registerGauge("silent_nodes", probeStartNanos::size);
    }

    public NodeInfo getLocalNode() {
        return localNode;
    }

    public TaskStreams getTaskStreams() {
        return taskStreams;
    }

    public StalledWorkers getStalledWorkers() {
        return stalledWorkers;
    }

    public Optional<NodeInfo> findReachableNode(String nodeId) {
        return findNode(nodeId).filter(node -> getSuspectNanos(node) < 0);
    }

    public List<String> getReachableWorkers() {
        return membership.getWorkers().stream()
                .filter(node -> getSuspectNanos(node) < 0)
                .map(NodeInfo::id)
                .toList();
    }

    /** Returns the node unless it is unregistered or has been suspect for long. */
    public Optional<NodeInfo> findSurvivingNode(String nodeId) {
        return findNode(nodeId).filter(node -> getSuspectNanos(node) < LOSS_DELAY.toNanos());
    }

    private Optional<NodeInfo> findNode(String nodeId) {
        return nodeId.equals(localId) ? Optional.of(localNode) : membership.findNode(nodeId);
    }

    /** Returns how long the node has been suspect, or -1. */
    private long getSuspectNanos(NodeInfo node) {
        Suspicion suspicion = suspicions.get(node.id());
        return suspicion == null || suspicion.incarnation() != node.incarnation()
                ? -1
                : System.nanoTime() - suspicion.startNanos();
    }

    public void reportFailure(String nodeId) {
        if (!nodeId.equals(localId)) {
            membership.findNode(nodeId).ifPresent(this::suspectNode);
            startProbing(nodeId, PROBE_INTERVAL);
        }
    }

    public void requestProbe(String nodeId) {
        startProbing(nodeId, Duration.ZERO);
    }

    /** Returns the nodes that have not answered a probe for at least {@code duration}. */
    public Set<String> listSilentNodes(Duration duration) {
        long nanos = System.nanoTime();
        return Set.copyOf(Maps.filterValues(probeStartNanos, startNanos -> nanos - startNanos >= duration.toNanos())
                .keySet());
    }

    /** Returns whether the node has not answered a probe for {@code nanos}, as during a long garbage collection. */
    public boolean isSilent(String nodeId, long nanos) {
        Long startNanos = probeStartNanos.get(nodeId);
        return startNanos != null && System.nanoTime() - startNanos >= nanos;
    }

    /**
     * Returns whether the node's probes of the last {@code duration} have had neither an answer nor a refused connection. Only
     * such a node can be running behind a partition: the host of a process that has ended refuses connections.
     */
    public boolean mayBePartitioned(String nodeId, Duration duration) {
        Long sendNanos = unrefusedProbeNanos.get(nodeId);
        return sendNanos != null && System.nanoTime() - sendNanos >= duration.toNanos();
    }

    /** Returns whether any node has answered a probe within {@code duration}. */
    public boolean hasRecentAnswer(Duration duration) {
        return System.nanoTime() - answerNanos < duration.toNanos();
    }

    /** Probes a node that is slow to answer, and returns true if the hedging budget allows asking another. */
    public boolean reportSlowRequest(String nodeId) {
        startProbing(nodeId, Duration.ZERO);
        boolean allowed =
                hedgeTokenCount.getAndUpdate(count -> count >= TOKENS_PER_HEDGE ? count - TOKENS_PER_HEDGE : count)
                        >= TOKENS_PER_HEDGE;
        (allowed ? allowedHedgeCount : refusedHedgeCount).increment();
        return allowed;
    }

    /** Counts an interactive request towards the hedging budget, which keeps an overload from amplifying itself. */
    public void recordRequest() {
        hedgeTokenCount.updateAndGet(count -> Math.min(MAXIMUM_TOKEN_COUNT, count + 1));
    }

    /** Sends a lease request, which may be empty, and waits briefly for the answer. */
    public LeaseResponse callNode(NodeInfo node, LeaseRequest request) {
        return RpcErrors.invokeCall(
                () -> TaskServiceGrpc.newBlockingStub(channels.getChannel(node, PriorityClass.INTERACTIVE))
                        .withDeadlineAfter(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .updateLeases(request));
    }

    private void suspectNode(NodeInfo node) {
        suspicions.merge(
                node.id(),
                new Suspicion(node.incarnation(), System.nanoTime()),
                (old, fresh) -> old.incarnation() == fresh.incarnation() ? old : fresh);
    }

    private void startProbing(String nodeId, Duration delay) {
        if (probeStartNanos.putIfAbsent(nodeId, System.nanoTime()) == null) {
            Thread.ofVirtual().name("probe-" + nodeId).start(() -> {
                LockSupport.parkNanos(delay.toNanos());
                // The first failure may be the reset of an old connection, so a new one is tried at once.
                for (Duration interval = Duration.ZERO; !probeNode(nodeId); interval = PROBE_INTERVAL) {
                    LockSupport.parkNanos(interval.toNanos());
                }
                unrefusedProbeNanos.remove(nodeId);
                // In this order, a failure reported meanwhile either is cleared here or starts a new probe.
                probeStartNanos.remove(nodeId);
                suspicions.remove(nodeId);
            });
        }
    }

    /** Returns true if the node answered or is no longer registered. */
    private boolean probeNode(String nodeId) {
        Optional<NodeInfo> node = membership.findNode(nodeId);
        try {
            if (node.isPresent()) {
                unrefusedProbeNanos.putIfAbsent(nodeId, System.nanoTime());
                callNode(node.get(), LeaseRequest.getDefaultInstance());
                answerNanos = System.nanoTime();
            }
            return true;
        } catch (SkyshardException e) {
            if (RpcErrors.isConnectionRefused(e)) {
                unrefusedProbeNanos.remove(nodeId);
            }
            node.ifPresent(this::suspectNode);
            return false;
        }
    }
}
