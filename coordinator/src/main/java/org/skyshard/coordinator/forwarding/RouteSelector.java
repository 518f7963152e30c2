package org.skyshard.coordinator.forwarding;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.coordinator.node.NodeHealth;

/**
 * Decides whether this coordinator is cut off. Silent workers alone do not show that, since they may be down or paused:
 * they must stay silent after a peer has reached them. For one thread.
 */
final class RouteSelector {
    /** A probe that is pending for this long makes the selector probe other nodes too. */
    static final Duration SUSPICION_DELAY = Duration.ofMillis(150);

    /** With the intervals before and after it, this keeps the first lookup after a partition under 2 s. */
    static final Duration SILENCE_TIMEOUT = Duration.ofMillis(700);

    /** For this long after a partition the timeout is halved, because a flapping link restarts it again and again. */
    private static final Duration FLAPPING_PERIOD = Duration.ofSeconds(10);

    private static final int SAMPLED_WORKER_COUNT = 4;

    private final NodeInfo localNode;
    private final Membership membership;
    private final LinkChecks links;
    private final ReleaseCatalog catalog;
    private final NodeHealth health;
    private long cutOffNanos = System.nanoTime() - FLAPPING_PERIOD.toNanos();

    RouteSelector(
            NodeInfo localNode,
            Membership membership,
            RpcChannels channels,
            ReleaseCatalog catalog,
            NodeHealth health) {
        this.localNode = localNode;
        this.membership = membership;
        this.links = new LinkChecks(channels, health);
        this.catalog = catalog;
        this.health = health;
    }

    /** Probes one worker, for a query that may be waiting for something other than a task, such as a new manifest. */
    void probeRandomWorker() {
        List<NodeInfo> workers = membership.getWorkers();
        if (!workers.isEmpty()) {
            health.requestProbe(workers.get(ThreadLocalRandom.current().nextInt(workers.size()))
                    .id());
        }
    }

    Route selectRoute() {
        Route route = findRoute();
        if (!(route instanceof Route.Local)) {
            cutOffNanos = System.nanoTime();
        }
        return route;
    }

    /** Returns a route to any peer that answers, for a query that cannot run here. Thread-safe. */
    Route findPeerRoute() {
        return shuffleNodes(membership.getCoordinators()).stream()
                .filter(node -> !node.id().equals(localNode.id())
                        && health.findReachableNode(node.id()).isPresent())
                .findFirst()
                .<Route>map(Route.Forward::new)
                .orElse(Route.LOCAL);
    }

    /** Describes the evidence for the latest route to a peer. */
    String describeCause() {
        return isReleaseUnknown()
                ? "it cannot pin the current release"
                : "it does not reach " + sampleWorkerIds(listUnreachableWorkers());
    }

    private Duration getSilenceTimeout() {
        return System.nanoTime() - cutOffNanos < FLAPPING_PERIOD.toNanos()
                ? SILENCE_TIMEOUT.dividedBy(2)
                : SILENCE_TIMEOUT;
    }

    private Route findRoute() {
        List<NodeInfo> peers = shuffleNodes(membership.getCoordinators());
        peers.removeIf(node -> node.id().equals(localNode.id()));
        if (peers.isEmpty()
                || (!isReleaseUnknown()
                        && health.listSilentNodes(SUSPICION_DELAY).isEmpty())) {
            return Route.LOCAL;
        }
        Iterables.concat(peers, Iterables.limit(shuffleNodes(membership.getWorkers()), SAMPLED_WORKER_COUNT))
                .forEach(node -> health.requestProbe(node.id()));
        Set<String> silentIds = health.listSilentNodes(getSilenceTimeout());
        List<NodeInfo> answeringPeers =
                peers.stream().filter(peer -> !silentIds.contains(peer.id())).toList();
        // A peer's probe starts later than the first worker's, and asking a silent peer would delay the redirection.
        Set<String> slowIds = health.listSilentNodes(getSilenceTimeout().dividedBy(2));
        for (NodeInfo peer : answeringPeers) {
            if (!slowIds.contains(peer.id()) && needsForwarding(peer)) {
                return new Route.Forward(peer);
            }
        }
        if (!answeringPeers.isEmpty() || !lacksConnectivity() || health.hasRecentAnswer(getSilenceTimeout())) {
            return Route.LOCAL;
        }
        return peers.stream()
                .filter(peer ->
                        health.mayBePartitioned(peer.id(), getSilenceTimeout().dividedBy(2)))
                .findFirst()
                .<Route>map(Route.Redirect::new)
                .orElse(Route.LOCAL);
    }

    private boolean needsForwarding(NodeInfo peer) {
        List<NodeInfo> suspects = listSilentWorkers(SUSPICION_DELAY);
        if (hasSeveralWorkers(suspects)) {
            sampleWorkerIds(suspects).forEach(workerId -> links.startCheck(peer, workerId));
        }
        // Checked again afterwards, because the peer may take long to answer.
        return isCutOff() && links.isPeerConnected(peer, sampleWorkerIds(listUnreachableWorkers())) && isCutOff();
    }

    private boolean isCutOff() {
        return isReleaseUnknown() || !listUnreachableWorkers().isEmpty();
    }

    private boolean lacksConnectivity() {
        return isReleaseUnknown() || hasSeveralWorkers(listSilentWorkers(getSilenceTimeout()));
    }

    private boolean isReleaseUnknown() {
        return catalog.isPinningBlocked(getSilenceTimeout());
    }

    /** Returns the workers whose links have failed. One is enough if another worker is down, since both may hold a chunk. */
    private List<NodeInfo> listUnreachableWorkers() {
        List<NodeInfo> silentWorkers = listSilentWorkers(getSilenceTimeout());
        if (!hasSeveralWorkers(silentWorkers)) {
            return List.of();
        }
        // A peer is asked after SUSPICION_DELAY, so this timeout expires with the silence timeout and delays no
        // detection.
        Duration timeout = getSilenceTimeout().minus(SUSPICION_DELAY);
        return silentWorkers.stream()
                .filter(worker -> links.hasFailedLink(worker.id(), timeout))
                .toList();
    }

    private List<NodeInfo> listSilentWorkers(Duration duration) {
        Set<String> silentIds = health.listSilentNodes(duration);
        return membership.getWorkers().stream()
                .filter(worker -> silentIds.contains(worker.id()))
                .toList();
    }

    /** One of several workers does not count, because other replicas serve its chunks. */
    private boolean hasSeveralWorkers(List<NodeInfo> workers) {
        return workers.size() >= Math.clamp(membership.getWorkers().size(), 1, 2);
    }

    private static List<String> sampleWorkerIds(List<NodeInfo> workers) {
        return shuffleNodes(workers).stream()
                .limit(SAMPLED_WORKER_COUNT)
                .map(NodeInfo::id)
                .toList();
    }

    private static List<NodeInfo> shuffleNodes(List<NodeInfo> nodes) {
        List<NodeInfo> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled);
        return shuffled;
    }
}
