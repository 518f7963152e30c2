package org.skyshard.coordinator.query;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.node.NodeHealth;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.QueryKey;

/** Keeps the partial files of this coordinator's queries alive on the nodes that hold them. Thread-safe. */
public final class PartialLeases {
    private final NodeHealth health;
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

    /** Stops renewing, and leaves the files to the query's next owner. */
    public void abandon(QueryKey query) {
        holdersByQuery.remove(query);
    }

    /** Sends one request to each holder. */
    public void renewAll() {
        Map<String, LeaseRequest.Builder> requests = new HashMap<>();
        holdersByQuery.forEach((query, holderIds) ->
                holderIds.forEach(holderId -> requests.computeIfAbsent(holderId, _ -> LeaseRequest.newBuilder())
                        .addRenewed(query)));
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
