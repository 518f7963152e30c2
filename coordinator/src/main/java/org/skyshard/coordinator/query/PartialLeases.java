package org.skyshard.coordinator.query;

import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;

/** Keeps the partial files of this coordinator's queries alive on the nodes that hold them. Thread-safe. */
public final class PartialLeases {
    /** A request to each holder costs a coordinator more than the tasks of the scan did. */
    private static final int MINIMUM_DEFERRED_HOLDER_COUNT = 16;

    private final NodeHealth health;
    private final Queue<QueryKey> deferredQueries = new ConcurrentLinkedQueue<>();
    private final Map<QueryKey, Set<String>> holdersByQuery = new ConcurrentHashMap<>();

    public PartialLeases(NodeHealth health) {
        this.health = health;
    }

    void addPartial(QueryKey query, Partial partial) {
        partial.getReplicasList().forEach(replica -> addPartial(query, replica));
        if (!partial.getHolderId().isEmpty()) {
            holdersByQuery
                    .computeIfAbsent(query, _ -> ConcurrentHashMap.newKeySet())
                    .add(partial.getHolderId());
        }
    }

    /** Has the query's files deleted. */
    public void release(QueryKey query) {
        Set<String> holderIds = holdersByQuery.remove(query);
        if (holderIds != null) {
            holderIds.forEach(holderId -> sendRequest(
                    holderId, LeaseRequest.newBuilder().addReleased(query).build()));
        }
    }

    /** As {@link #release}, for a query that never runs again. If it has many holders, they are told by the next {@link #sendDeferredReleases}. */
    public void releaseEndedQuery(QueryKey query) {
        if (holdersByQuery.getOrDefault(query, Set.of()).size() < MINIMUM_DEFERRED_HOLDER_COUNT) {
            release(query);
        } else {
            deferredQueries.add(query);
        }
    }

    /** Sends one request to each holder. */
    public void sendDeferredReleases() {
        Map<QueryKey, Set<String>> released = new HashMap<>();
        for (QueryKey query; (query = deferredQueries.poll()) != null; ) {
            released.computeIfAbsent(query, holdersByQuery::remove);
        }
        sendRequests(released, LeaseRequest.Builder::addReleased);
    }

    /** Stops renewing, and leaves the files to the query's next owner. */
    public void abandon(QueryKey query) {
        holdersByQuery.remove(query);
    }

    /** Sends one request to each holder. */
    public void renewAll() {
        sendRequests(holdersByQuery, LeaseRequest.Builder::addRenewed);
    }

    private void sendRequests(Map<QueryKey, Set<String>> queries, BiConsumer<LeaseRequest.Builder, QueryKey> addQuery) {
        Map<String, LeaseRequest.Builder> requests = new HashMap<>();
        queries.forEach((query, holderIds) -> holderIds.forEach(holderId ->
                addQuery.accept(requests.computeIfAbsent(holderId, _ -> LeaseRequest.newBuilder()), query)));
        requests.forEach((holderId, request) -> sendRequest(holderId, request.build()));
    }

    private void sendRequest(String nodeId, LeaseRequest request) {
        Thread.startVirtualThread(() -> {
            try {
                health.findSurvivingNode(nodeId).ifPresent(node -> health.callNode(node, request));
            } catch (SkyshardException e) {
                // A lease outlasts several renewals, and an unreleased one expires.
                health.reportFailure(nodeId);
            }
        });
    }
}
