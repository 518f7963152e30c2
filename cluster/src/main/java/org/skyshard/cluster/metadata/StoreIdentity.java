package org.skyshard.cluster.metadata;

import java.time.Instant;
import java.util.Set;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * The ID of a metadata store: the creation time, in milliseconds, of the entry that the first node to connect creates. It is
 * replicated and checksummed with the data, and the stores of every earlier version have it.
 */
public final class StoreIdentity {
    /** The ID of a store to which nothing has been written. */
    static final long UNUSED = 0;

    private static final long WITHOUT_BARRIER = 1;
    private static final Set<String> INITIAL_ENTRIES = Set.of("zookeeper", ZooKeeperStore.BARRIER_PATH.substring(1));

    private StoreIdentity() {}

    /** The ID counts only once another entry exists, because its own creation may be rolled back until then. */
    static long readStoreId(DataTree tree) {
        DataNode root = tree.getNode("/");
        if (root == null) {
            return UNUSED;
        }
        synchronized (root) {
            if (INITIAL_ENTRIES.containsAll(root.getChildren())) {
                return UNUSED;
            }
        }
        DataNode barrier = tree.getNode(ZooKeeperStore.BARRIER_PATH);
        return barrier == null ? WITHOUT_BARRIER : barrier.stat.getCtime();
    }

    /** Gives a tree that is about to be saved the ID of a new store. */
    static void renewStoreId(DataTree tree) {
        DataNode barrier = tree.getNode(ZooKeeperStore.BARRIER_PATH);
        if (barrier != null) {
            barrier.stat.setCtime(Math.max(System.currentTimeMillis(), barrier.stat.getCtime() + 1));
        }
    }

    public static String describeStore(long storeId) {
        return storeId == UNUSED ? "an empty store" : "the store created at " + Instant.ofEpochMilli(storeId);
    }
}
