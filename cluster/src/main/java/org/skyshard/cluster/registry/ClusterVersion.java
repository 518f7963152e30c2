package org.skyshard.cluster.registry;

import java.time.Duration;
import java.util.List;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lowest {@link FormatLevel} with which a node can register. A coordinator raises it to its own once no outdated node remains.
 * The metadata store enforces it, also when a paused node registers again. See journal/cluster-version.md.
 */
public final class ClusterVersion implements Subscription {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterVersion.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private final ZooKeeperStore store;
    private final Membership membership;
    private final BackgroundTask task = new BackgroundTask("cluster-version", CHECK_INTERVAL, this::raiseIfUpgraded);
    private final Subscription listener;
    /** Used by the task's thread only. */
    private boolean isRaised;

    /** Starts to wait for the end of a rolling upgrade, on a coordinator. */
    public ClusterVersion(ZooKeeperStore store, Membership membership) {
        this.store = store;
        this.membership = membership;
        listener = membership.addListener(task::requestRun);
        task.startWithRun();
    }

    /** Returns 0 until a cluster has run with version 0.6.0 or later on all nodes. */
    public static int readLevel(ZooKeeperStore store) {
        return store.readCreationLevel(NodeRegistration.NODES_PATH);
    }

    /** Throws CONFLICT if this process is too old for the cluster, or too new for a node that stays registered. */
    public static void checkLocalNode(ZooKeeperStore store, Duration sessionTimeout) {
        int level = readLevel(store);
        if (level > FormatLevel.CURRENT) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "the cluster was upgraded to format level " + level + ", and this version reads only level "
                            + FormatLevel.CURRENT + "; upgrade this node");
        }
        // The entries of a cluster that was killed as a whole outlive it. A cluster with a recent version can have
        // none.
        if (level < FormatLevel.PREVIOUS
                && !Concurrency.waitUntil(
                        () -> listUnsupportedNodeIds(store).isEmpty(),
                        sessionTimeout.multipliedBy(NodeRegistration.EXPIRY_TIMEOUT_COUNT))) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "a rolling upgrade starts from version 0.5.0, but "
                            + listUnsupportedNodeIds(store).stream().limit(10).toList()
                            + " run an earlier one; upgrade to 0.5.0 first, or stop all nodes");
        }
    }

    @Override
    public void close() {
        listener.close();
        task.close();
    }

    private static List<String> listUnsupportedNodeIds(ZooKeeperStore store) {
        return NodeRegistration.readAllNodes(store).stream()
                .filter(node -> node.formatLevel() < FormatLevel.PREVIOUS)
                .map(NodeInfo::id)
                .toList();
    }

    private void raiseIfUpgraded() {
        if (!isRaised && membership.listUnstoppedNodesBelow(FormatLevel.CURRENT).isEmpty()) {
            if (store.raiseCreationLevel(NodeRegistration.NODES_PATH, FormatLevel.CURRENT)) {
                LOG.info("nodes below format level {} can no longer register", FormatLevel.CURRENT);
            }
            isRaised = true;
        }
    }
}
