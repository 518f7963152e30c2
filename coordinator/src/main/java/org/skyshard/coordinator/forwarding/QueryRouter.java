package org.skyshard.coordinator.forwarding;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.QueryService;
import org.skyshard.coordinator.api.RedirectException;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.coordinator.query.TableChanges;
import org.skyshard.coordinator.schedule.UnreachableOwnerException;
import org.skyshard.exchange.memory.MemoryPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs synchronous queries here, or on a peer while this coordinator is cut off. A query that is waiting when that is
 * found starts again on the peer, unless it changes a table. Thread-safe.
 */
public final class QueryRouter implements QueryService, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRouter.class);
    private static final Duration SELECTION_INTERVAL = Duration.ofMillis(100);

    /** An older query keeps its progress, and moves only if it fails. */
    static final Duration MAXIMUM_RESTART_AGE = Duration.ofSeconds(5);

    private final Counters counters;
    private final QueryService localQueries;
    private final RouteSelector selector;
    private final PeerClient peerClient;
    private final Set<LocalAttempt> attempts = ConcurrentHashMap.newKeySet();
    private final BackgroundTask selection =
            new BackgroundTask("route-selection", SELECTION_INTERVAL, this::updateRoute);
    private volatile Route route = Route.LOCAL;

    public QueryRouter(
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            ReleaseCatalog catalog,
            NodeHealth health,
            QueryService localQueries,
            MemoryPool forwardingMemory) {
        this.counters = counters;
        this.localQueries = localQueries;
        selector = new RouteSelector(localNode, membership, channels, catalog, health);
        peerClient = new PeerClient(counters, channels, health, forwardingMemory);
    }

    public void start() {
        selection.start();
    }

    @Override
    public boolean admitQuery(String user) {
        return localQueries.admitQuery(user);
    }

    @Override
    public QueryResult executeQuery(QueryRequest request) {
        return routeQuery(request, false);
    }

    @Override
    public QueryResult executeOrRedirect(QueryRequest request) {
        return routeQuery(request, true);
    }

    @Override
    public boolean isForwarding() {
        return route instanceof Route.Forward;
    }

    @Override
    public boolean isIsolated() {
        return route instanceof Route.Redirect;
    }

    @Override
    public Map<String, Map<String, Long>> getNodeCounters() {
        return localQueries.getNodeCounters();
    }

    @Override
    public Optional<QueryResult> openResultOnPeer(String jobId) {
        return route instanceof Route.Forward forward
                ? Optional.of(peerClient.openJobResult(forward.peer(), jobId))
                : Optional.empty();
    }

    /** Returns the peer to which this coordinator forwards, if any. */
    public Optional<NodeInfo> findForwardingPeer() {
        return route instanceof Route.Forward(NodeInfo peer) ? Optional.of(peer) : Optional.empty();
    }

    /** Starts the detection of a partition, for a slow operation other than a query. */
    public void probeRandomWorker() {
        selector.probeRandomWorker();
    }

    boolean isLocal() {
        return route instanceof Route.Local;
    }

    /** After a peer has failed, the query waits here until it succeeds or the route is selected again. */
    private QueryResult routeQuery(QueryRequest request, boolean redirectable) {
        if (TableChanges.findChange(request.sql()).isPresent()) {
            return routeTableChange(request, redirectable);
        }
        Route selected = route;
        do {
            if (!isUsable(selected, redirectable)) {
                LocalAttempt attempt = new LocalAttempt(redirectable);
                attempts.add(attempt);
                try {
                    return localQueries.executeQuery(request);
                } catch (SkyshardException failure) {
                    Route interruptingRoute = attempt.finish();
                    selected = interruptingRoute instanceof Route.Local && isAvailabilityError(failure)
                            ? route
                            : interruptingRoute;
                    if (selected instanceof Route.Local && failure instanceof UnreachableOwnerException) {
                        selected = selector.findPeerRoute();
                    }
                    if (!isUsable(selected, redirectable)) {
                        throw failure;
                    }
                } finally {
                    attempt.finish();
                    attempts.remove(attempt);
                }
            }
            try {
                return executeElsewhere(selected, request);
            } catch (SkyshardException failure) {
                if (failure instanceof RedirectException || failure.getCode() != ErrorCode.UNAVAILABLE) {
                    throw failure;
                }
                selected = Route.LOCAL;
            }
        } while (request.retries().tryRestart());
        return localQueries.executeQuery(request);
    }

    /** Takes one route once, since an attempt that fails may have stored the statement as a job, which outlasts it. */
    private QueryResult routeTableChange(QueryRequest request, boolean redirectable) {
        request.retries().forbidRestarts();
        Route selected = route;
        try {
            return isUsable(selected, redirectable)
                    ? executeElsewhere(selected, request)
                    : localQueries.executeQuery(request);
        } catch (SkyshardException failure) {
            if (failure instanceof RedirectException || failure.getCode() != ErrorCode.UNAVAILABLE) {
                throw failure;
            }
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    failure.getMessage()
                            + "; the statement may have taken effect, or may continue as a job: check your tables and jobs",
                    failure);
        }
    }

    private QueryResult executeElsewhere(Route selected, QueryRequest request) {
        return switch (selected) {
            case Route.Forward(NodeInfo peer) -> peerClient.executeQuery(peer, request);
            case Route.Redirect(NodeInfo peer) -> {
                counters.getCounter("redirected_queries").increment();
                throw new RedirectException(peer.url());
            }
            case Route.Local _ -> throw new IllegalArgumentException("the route is local");
        };
    }

    private static boolean isUsable(Route candidate, boolean redirectable) {
        return candidate instanceof Route.Forward || (redirectable && candidate instanceof Route.Redirect);
    }

    private static boolean isAvailabilityError(SkyshardException failure) {
        return failure.getCode() == ErrorCode.UNAVAILABLE || failure.getCode() == ErrorCode.CHUNKS_UNAVAILABLE;
    }

    private void updateRoute() {
        if (attempts.stream()
                .anyMatch(attempt -> attempt.isOlderThan(RouteSelector.SUSPICION_DELAY)
                        && !attempt.isOlderThan(MAXIMUM_RESTART_AGE))) {
            selector.probeRandomWorker();
        }
        Route selected = selector.selectRoute();
        if (selected.getClass() != route.getClass()) {
            LOG.warn(
                    switch (selected) {
                        case Route.Local _ -> "synchronous queries run on this coordinator again";
                        case Route.Forward forward ->
                            "this coordinator is cut off; it forwards synchronous queries to "
                                    + forward.peer().id() + ", because " + selector.describeCause();
                        case Route.Redirect redirect ->
                            "no node answers; this coordinator redirects synchronous queries to "
                                    + redirect.peer().id();
                    });
        }
        route = selected;
        if (!isLocal()) {
            attempts.forEach(attempt -> attempt.interruptFor(selected));
        }
    }

    @Override
    public void close() {
        selection.close();
    }

    /** A query that runs here on the calling thread. */
    private static final class LocalAttempt {
        private final Thread thread = Thread.currentThread();
        private final long startNanos = System.nanoTime();
        private final boolean redirectable;
        private Route interruptingRoute = Route.LOCAL;
        private boolean finished;

        LocalAttempt(boolean redirectable) {
            this.redirectable = redirectable;
        }

        boolean isOlderThan(Duration age) {
            return System.nanoTime() - startNanos > age.toNanos();
        }

        synchronized void interruptFor(Route selected) {
            if (!finished
                    && interruptingRoute instanceof Route.Local
                    && isUsable(selected, redirectable)
                    && !isOlderThan(MAXIMUM_RESTART_AGE)) {
                interruptingRoute = selected;
                thread.interrupt();
            }
        }

        /** Clears an interruption by this class, and returns its route, or the local route if there was none. */
        synchronized Route finish() {
            if (!finished && !(interruptingRoute instanceof Route.Local)) {
                Thread.interrupted();
            }
            finished = true;
            return interruptingRoute;
        }
    }
}
