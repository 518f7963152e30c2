package org.skyshard.coordinator.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.coordinator.node.FakeNodes;
import org.skyshard.exchange.protocol.LeaseRequest;

class RouteSelectorTest {
    private final FakeNodes nodes = new FakeNodes();
    private final NodeInfo peer = nodes.startNode("peer", NodeRole.COORDINATOR);
    private final RouteSelector selector = new RouteSelector(
            nodes.localNode,
            nodes,
            nodes.channels,
            Reflection.newProxy(ReleaseCatalog.class, (_, _, _) -> false),
            nodes.health);

    @BeforeEach
    void silenceWorkers() {
        nodes.silenceNode(nodes.startNode("worker-0", NodeRole.WORKER));
        nodes.silenceNode(nodes.startNode("worker-1", NodeRole.WORKER));
        nodes.health.callNode(peer, LeaseRequest.getDefaultInstance());
    }

    @AfterEach
    void closeNodes() {
        nodes.close();
    }

    private boolean waitForRedirect(Duration timeout) {
        selector.probeRandomWorker();
        return Concurrency.waitUntil(() -> selector.selectRoute().equals(new Route.Redirect(peer)), timeout);
    }

    @Test
    void redirectsToASilentPeer() {
        nodes.silenceNode(peer);
        assertThat(waitForRedirect(Duration.ofMinutes(1))).isTrue();
    }

    @Test
    void doesNotRedirectToAPeerWhoseProcessHasEnded() {
        nodes.killNode(peer);
        assertThat(waitForRedirect(RouteSelector.SILENCE_TIMEOUT.multipliedBy(3)))
                .isFalse();
    }
}
