package org.skyshard.cluster.registry;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinators' {@link Membership}: a complete view that a watch keeps current, at one read per change. */
public final class WatchedMembership implements Membership, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedMembership.class);

    /** The outdated nodes of earlier views, by ID, until they register with the current level. */
    private final Map<String, NodeInfo> formerOutdatedNodes = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(FormatLevel.OUTDATED_NODE_RETENTION)
            .<String, NodeInfo>build()
            .asMap();

    private final ZooKeeperStore store;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final BackgroundTask notifier =
            new BackgroundTask("membership-listeners", Duration.ofDays(1), () -> listeners.forEach(Runnable::run));
    private final Subscription watch;
    private volatile MembershipView view = MembershipView.EMPTY;

    /** Returns once the view is loaded. */
    public WatchedMembership(ZooKeeperStore store) {
        this.store = store;
        watch = store.watchSubtree(NodeRegistration.NODES_PATH, this::reloadPath);
        try {
            reloadPath(NodeRegistration.NODES_PATH);
        } catch (RuntimeException failure) {
            watch.close();
            throw failure;
        }
        store.addConnectionListener(notifier::requestRun);
        notifier.start();
    }

    @Override
    public List<NodeInfo> getWorkers() {
        return view.workers();
    }

    @Override
    public List<NodeInfo> getCoordinators() {
        return view.coordinators();
    }

    @Override
    public Optional<NodeInfo> findNode(String nodeId) {
        return Optional.ofNullable(view.nodes().get(nodeId));
    }

    @Override
    public List<NodeInfo> listRecentOutdatedNodes() {
        return Stream.concat(listOutdatedNodes().stream(), formerOutdatedNodes.values().stream())
                .distinct()
                .toList();
    }

    @Override
    public List<NodeInfo> listUnstoppedNodesBelow(int level) {
        return listRecentNodesBelow(level).stream()
                .filter(node -> node.equals(view.nodes().get(node.id()))
                        || !new PlannedShutdowns(store).wasStopped(node.getProcessName()))
                .toList();
    }

    @Override
    public boolean isConnected() {
        return store.isConnected();
    }

    @Override
    public Subscription addListener(Runnable listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    @Override
    public void close() {
        watch.close();
        notifier.close();
    }

    private synchronized void reloadPath(String path) {
        MembershipView previous = view;
        Map<String, NodeInfo> nodes = new HashMap<>();
        if (path.equals(NodeRegistration.NODES_PATH)) {
            NodeRegistration.readAllNodes(store).forEach(node -> nodes.put(node.id(), node));
        } else {
            String nodeId = path.substring(path.lastIndexOf('/') + 1);
            nodes.putAll(previous.nodes());
            nodes.remove(nodeId);
            NodeRegistration.readNode(store, nodeId)
                    .ifPresentOrElse(
                            node -> nodes.put(nodeId, node), () -> LOG.info("node {} is no longer registered", nodeId));
        }
        if (!nodes.equals(previous.nodes())) {
            listOutdatedNodes().forEach(node -> formerOutdatedNodes.put(node.id(), node));
            formerOutdatedNodes
                    .keySet()
                    .removeIf(id -> nodes.containsKey(id) && nodes.get(id).formatLevel() >= FormatLevel.CURRENT);
            view = previous.replaceNodes(nodes.values());
            notifier.requestRun();
        }
    }
}
