package org.skyshard.cluster.registry;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.node.NodeRole;

/**
 * Keeps a node's ephemeral entry {@code /nodes/ID} present across session expiries.
 *
 * <p>A new process replaces its predecessor's entry, so a restart does not wait for the old session to expire. Later
 * it replaces only its own, so two live processes with one ID do not displace each other in a loop.
 */
public final class NodeRegistration implements Subscription {
    static final String NODES_PATH = "/nodes";

    private final ZooKeeperStore store;
    private final NodeInfo node;
    private final BackgroundTask renewal;
    private final Subscription watch;
    private volatile Subscription entry;
    private volatile boolean suspended;

    /** Returns once the node is registered. */
    public NodeRegistration(ZooKeeperStore store, NodeInfo node) {
        this.store = store;
        this.node = node;
        if (node.role() == NodeRole.WORKER) {
            KnownWorkers.recordWorker(store, node);
        }
        entry = store.createEphemeral(getPath(node.id()), node.toMessage().toByteArray(), _ -> true);
        renewal = new BackgroundTask("registration", Duration.ofSeconds(30), this::renewEntry);
        watch = store.watchSubtree(getPath(node.id()), _ -> renewal.requestRun());
        renewal.start();
        renewal.requestRun();
    }

    /** Returns the IDs of all registered nodes with one request. */
    public static List<String> listNodeIds(MetadataStore store) {
        return store.listChildren(NODES_PATH);
    }

    static String getPath(String nodeId) {
        return NODES_PATH + "/" + nodeId;
    }

    static Optional<NodeInfo> readNode(MetadataStore store, String nodeId) {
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
                    node.toMessage().toByteArray(),
                    data -> NodeInfo.parseBytes(data).incarnation() == node.incarnation());
        } else if (readNode(store, node.id()).filter(node::equals).isPresent()) {
            store.commit(new MetadataOperation.Delete(getPath(node.id()), MetadataOperation.ANY_VERSION));
        }
    }
}
