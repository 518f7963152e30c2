package org.skyshard.cluster.registry;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.NodeMessage;

/**
 * Keeps a node's ephemeral entry {@code /nodes/ID} present across session expiries.
 *
 * <p>A new process replaces the entry of its predecessor in the same data directory, so a restart does not wait for the old
 * session to expire. Later it replaces only its own, so two live processes with one ID do not displace each other in a loop.
 */
public final class NodeRegistration implements Subscription {
    static final String NODES_PATH = "/nodes";

    /** An entry outlives its process by one session timeout and a few ticks. */
    static final int EXPIRY_TIMEOUT_COUNT = 3;

    private final ZooKeeperStore store;
    private final NodeInfo node;
    private final byte[] entryData;
    private final BackgroundTask renewal;
    private final Subscription watch;
    private volatile Subscription entry;
    private volatile boolean suspended;

    /** Returns once the node is registered. */
    public NodeRegistration(ZooKeeperStore store, NodeInfo node, String directoryId) {
        this.store = store;
        this.node = node;
        entryData =
                node.toMessage().toBuilder().setDirectoryId(directoryId).build().toByteArray();
        if (node.role() == NodeRole.WORKER) {
            KnownWorkers.recordWorker(store, node);
        }
        entry = store.createEphemeral(getPath(node.id()), entryData, data -> isPredecessor(data, node, directoryId));
        renewal = new BackgroundTask("registration", Duration.ofSeconds(30), this::renewEntry);
        watch = store.watchSubtree(getPath(node.id()), _ -> renewal.requestRun());
        renewal.start();
        renewal.requestRun();
    }

    /**
     * Waits until an entry that has the node's ID, but another data directory, has expired, as after a lost disk. Returns its
     * node as soon as {@code isRunning} accepts it, or if it does not expire.
     */
    public static Optional<NodeInfo> awaitFreeId(
            ZooKeeperStore store,
            NodeInfo node,
            String directoryId,
            Duration sessionTimeout,
            Predicate<NodeInfo> isRunning) {
        // An election renews every session.
        AtomicLong startNanos = new AtomicLong(System.nanoTime());
        try (Subscription _ = store.addConnectionListener(() -> startNanos.set(System.nanoTime()))) {
            while (true) {
                Optional<NodeInfo> other = store.getValue(getPath(node.id()))
                        .filter(value -> !isPredecessor(value.data(), node, directoryId))
                        .map(value -> NodeInfo.parseBytes(value.data()));
                if (other.isEmpty()
                        || isRunning.test(other.get())
                        || System.nanoTime() - startNanos.get() > EXPIRY_TIMEOUT_COUNT * sessionTimeout.toNanos()) {
                    return other;
                }
                Concurrency.sleepFor(Duration.ofMillis(100));
            }
        }
    }

    /** Returns the time of the cluster's first registration. Unlike the ID of its store, a restore keeps it. */
    public static long readClusterId(ZooKeeperStore store) {
        return store.createAndGetCreationMillis(NODES_PATH);
    }

    private static boolean isPredecessor(byte[] entryData, NodeInfo node, String directoryId) {
        NodeMessage entry = NodeInfo.parseMessage(entryData);
        return entry.getDirectoryId().isEmpty()
                ? entry.getRole().equals(node.role().name())
                : entry.getDirectoryId().equals(directoryId);
    }

    /** Returns the IDs of all registered nodes with one request. */
    public static List<String> listNodeIds(MetadataStore store) {
        return store.listChildren(NODES_PATH);
    }

    static String getPath(String nodeId) {
        return NODES_PATH + "/" + nodeId;
    }

    public static Optional<NodeInfo> readNode(MetadataStore store, String nodeId) {
        return store.getValue(getPath(nodeId)).map(value -> NodeInfo.parseBytes(value.data()));
    }

    static List<NodeInfo> readAllNodes(ZooKeeperStore store) {
        return store.readChildren(NODES_PATH).stream().map(NodeInfo::parseBytes).toList();
    }

    /** Removes the entry in the background while {@code suspended} is true, and restores it afterwards. */
    public void setSuspended(boolean suspended) {
        this.suspended = suspended;
        renewal.requestRun();
    }

    @Override
    public void close() {
        watch.close();
        renewal.close();
        if (store.isConnected()) {
            entry.close();
        }
    }

    private void renewEntry() {
        if (!suspended) {
            entry = store.createEphemeral(
                    getPath(node.id()),
                    entryData,
                    data -> NodeInfo.parseBytes(data).incarnation() == node.incarnation());
        } else if (readNode(store, node.id()).filter(node::equals).isPresent()) {
            store.commit(new MetadataOperation.Delete(getPath(node.id()), MetadataOperation.ANY_VERSION));
        }
    }
}
