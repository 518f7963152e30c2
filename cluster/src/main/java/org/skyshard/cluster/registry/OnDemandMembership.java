package org.skyshard.cluster.registry;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The workers' {@link Membership}, which costs nothing while it is unused. While it is used, one small request per
 * interval checks whether any node has come or gone, and only then are all entries read, in batches.
 */
public final class OnDemandMembership implements Membership {
    private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Keeps the total rate of requests constant in a large cluster. */
    private static final long CHECK_INTERVAL_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(4);

    private final ZooKeeperStore store;
    private MembershipView view = MembershipView.EMPTY;
    private long viewVersion = -1;
    private long nextCheckNanos = System.nanoTime();

    public OnDemandMembership(ZooKeeperStore store) {
        this.store = store;
    }

    @Override
    public List<NodeInfo> getWorkers() {
        return refreshView().workers();
    }

    @Override
    public List<NodeInfo> getCoordinators() {
        return refreshView().coordinators();
    }

    @Override
    public Optional<NodeInfo> findNode(String nodeId) {
        // A node that is not in the view may have registered since.
        return Optional.ofNullable(refreshView().nodes().get(nodeId))
                .or(() -> store.isConnected() ? NodeRegistration.readNode(store, nodeId) : Optional.empty());
    }

    @Override
    public synchronized List<NodeInfo> listOutdatedNodes() {
        if (Membership.super.listOutdatedNodes().isEmpty()) {
            return List.of();
        }
        // The cached view may predate the end of the upgrade.
        nextCheckNanos = System.nanoTime();
        return Membership.super.listOutdatedNodes();
    }

    @Override
    public boolean isConnected() {
        return store.isConnected();
    }

    @Override
    public Subscription addListener(Runnable listener) {
        return store.addConnectionListener(listener);
    }

    private synchronized MembershipView refreshView() {
        if (store.isConnected() && System.nanoTime() - nextCheckNanos >= 0) {
            try {
                long version = store.getChildrenVersion(NodeRegistration.NODES_PATH);
                if (version != viewVersion) {
                    view = view.replaceNodes(NodeRegistration.readAllNodes(store));
                    viewVersion = version;
                }
            } catch (SkyshardException failure) {
                // Without a quorum the view keeps its last state.
                if (failure.getCode() != ErrorCode.UNAVAILABLE) {
                    throw failure;
                }
            }
            nextCheckNanos = System.nanoTime()
                    + Math.max(
                            MIN_CHECK_INTERVAL_NANOS,
                            CHECK_INTERVAL_NANOS_PER_NODE * view.nodes().size());
        }
        return view;
    }
}
