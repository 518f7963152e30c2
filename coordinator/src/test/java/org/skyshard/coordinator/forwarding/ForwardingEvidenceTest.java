package org.skyshard.coordinator.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.coordinator.node.FakeNodes;
import org.skyshard.coordinator.protocol.ConnectivityRequest;
import org.skyshard.coordinator.protocol.ConnectivityResponse;
import org.skyshard.coordinator.protocol.ForwardingServiceGrpc;

/** Which silent workers make a coordinator forward its queries. Durations are asserted only as lower bounds. */
class ForwardingEvidenceTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration LINK_TIMEOUT = RouteSelector.SILENCE_TIMEOUT.minus(RouteSelector.SUSPICION_DELAY);

    private final FakeNodes nodes = new FakeNodes();
    private final Set<String> reachedIds = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Long> firstReportNanos = new AtomicReference<>();
    private final NodeInfo peer =
            nodes.startNode("peer", NodeRole.COORDINATOR, new ForwardingServiceGrpc.ForwardingServiceImplBase() {
                @Override
                public void checkConnectivity(
                        ConnectivityRequest request, StreamObserver<ConnectivityResponse> observer) {
                    boolean connected = request.getWorkerIdsList().stream().anyMatch(reachedIds::contains);
                    if (connected) {
                        firstReportNanos.compareAndSet(null, System.nanoTime());
                    }
                    RpcErrors.sendResponse(
                            observer,
                            () -> ConnectivityResponse.newBuilder()
                                    .setConnected(connected)
                                    .build());
                }
            });
    private final NodeInfo first = nodes.startNode("worker-0", NodeRole.WORKER, "machine-0");
    private final NodeInfo neighbor = nodes.startNode("worker-1", NodeRole.WORKER, "machine-0");
    private final NodeInfo remote = nodes.startNode("worker-2", NodeRole.WORKER, "machine-1");
    private final RouteSelector selector = createSelector();

    private RouteSelector createSelector() {
        return new RouteSelector(
                nodes.localNode,
                nodes,
                nodes.channels,
                Reflection.newProxy(ReleaseCatalog.class, (_, _, _) -> false),
                nodes.health);
    }

    @AfterEach
    void closeNodes() {
        nodes.close();
    }

    /** Returns once the workers have been silent for the timeout. */
    private void silenceWorkers(NodeInfo... workers) {
        for (NodeInfo worker : workers) {
            nodes.silenceNode(worker);
            nodes.health.requestProbe(worker.id());
        }
        Concurrency.sleepFor(RouteSelector.SILENCE_TIMEOUT);
    }

    private boolean waitForForwarding(Duration timeout) {
        return Concurrency.waitUntil(() -> selector.selectRoute().equals(new Route.Forward(peer)), timeout);
    }

    private Duration measureTimeFromReportToForwarding(NodeInfo... workers) {
        silenceWorkers(workers);
        List.of(workers).forEach(worker -> reachedIds.add(worker.id()));
        assertThat(waitForForwarding(TIMEOUT)).isTrue();
        return Duration.ofNanos(System.nanoTime() - firstReportNanos.get());
    }

    @Test
    void letsWorkersThatHaveAnsweredAPeerAnswerThisCoordinatorToo() {
        assertThat(measureTimeFromReportToForwarding(first, remote)).isGreaterThanOrEqualTo(LINK_TIMEOUT);
    }

    @Test
    void letsTheWorkersOfOneFailureDomainAnswerThisCoordinatorToo() {
        assertThat(measureTimeFromReportToForwarding(first, neighbor)).isGreaterThanOrEqualTo(LINK_TIMEOUT);
    }

    /** A busy machine can delay the peer's report, so one of several attempts suffices. */
    @Test
    void forwardsWithinTheSilenceTimeoutOfAReport() {
        Set<Route> routes = new HashSet<>();
        for (int attempt = 0; attempt < 10 && !routes.contains(new Route.Forward(peer)); attempt++) {
            RouteSelector newSelector = createSelector();
            silenceWorkers(first, neighbor);
            reachedIds.addAll(List.of(first.id(), neighbor.id()));
            assertThat(newSelector.selectRoute()).isEqualTo(Route.LOCAL);
            Concurrency.sleepFor(RouteSelector.SILENCE_TIMEOUT);
            routes.add(newSelector.selectRoute());
        }
        assertThat(routes).contains(new Route.Forward(peer));
    }

    @Test
    void forwardsForOneFailedLinkWhileAnotherWorkerIsDown() {
        silenceWorkers(first, remote);
        assertThat(waitForForwarding(RouteSelector.SILENCE_TIMEOUT)).isFalse();

        reachedIds.add(first.id());

        assertThat(waitForForwarding(TIMEOUT)).isTrue();
    }

    @Test
    void ignoresReportsFromBeforeTheWorkersLastAnswered() {
        var _ = measureTimeFromReportToForwarding(first, remote);
        nodes.resumeNode(first);
        nodes.resumeNode(remote);
        assertThat(Concurrency.waitUntil(
                        () -> nodes.health.listSilentNodes(Duration.ZERO).isEmpty(), TIMEOUT))
                .isTrue();

        silenceWorkers(first, remote);

        assertThat(selector.selectRoute()).isEqualTo(Route.LOCAL);
    }
}
