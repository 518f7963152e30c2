package org.skyshard.cluster.membership;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.NodeRole;
import org.skyshard.cluster.Subscription;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.common.SkyshardException;

/** The workers' {@link Membership}: entries are read when needed and cached briefly. Only a full list is expensive. */
public final class OnDemandMembership implements Membership {
    private static final long NODE_CACHE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LIST_CACHE_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(20);

    private record CachedNode(NodeInfo node, long readNanos) {}

    private final ZooKeeperStore store;
    private final Map<String, CachedNode> cachedNodes = new ConcurrentHashMap<>();
    private List<NodeInfo> workers = List.of();
    private List<NodeInfo> coordinators = List.of();
    private long listExpiryNanos = System.nanoTime();

    public OnDemandMembership(ZooKeeperStore store) {
        this.store = store;
    }

    @Override
    public synchronized List<NodeInfo> getWorkers() {
        refreshLists();
        return workers;
    }

    @Override
    public synchronized List<NodeInfo> getCoordinators() {
        refreshLists();
        return coordinators;
    }

    @Override
    public Optional<NodeInfo> findNode(String nodeId) {
        CachedNode cached = cachedNodes.get(nodeId);
        if (cached != null && (!store.isConnected() || System.nanoTime() - cached.readNanos() < NODE_CACHE_NANOS)) {
            return Optional.of(cached.node());
        }
        try {
            Optional<NodeInfo> node = NodeRegistration.readNode(store, nodeId);
            node.ifPresentOrElse(
                    found -> cachedNodes.put(nodeId, new CachedNode(found, System.nanoTime())),
                    () -> cachedNodes.remove(nodeId));
            return node;
        } catch (SkyshardException failure) {
            return Optional.ofNullable(cached).map(CachedNode::node).or(() -> {
                throw failure;
            });
        }
    }

    @Override
    public boolean isConnected() {
        return store.isConnected();
    }

    @Override
    public Subscription addListener(Runnable listener) {
        return store.addConnectionListener(listener);
    }

    private void refreshLists() {
        if (store.isConnected() && System.nanoTime() - listExpiryNanos >= 0) {
            List<NodeInfo> nodes = NodeRegistration.readAllNodes(store);
            List<NodeInfo> currentWorkers = nodes.stream()
                    .filter(node -> node.role() == NodeRole.WORKER)
                    .toList();
            workers = currentWorkers.equals(workers) ? workers : currentWorkers;
            coordinators = nodes.stream()
                    .filter(node -> node.role() == NodeRole.COORDINATOR)
                    .toList();
            listExpiryNanos = System.nanoTime() + LIST_CACHE_NANOS_PER_NODE * nodes.size();
        }
    }
}
