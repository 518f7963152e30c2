package org.skyshard.cluster.metadata.database;

import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * A tree on which transactions can be replayed although a snapshot taken under writes already has some of their effects.
 *
 * <p>If {@code /a} is deleted, and then {@code /a} and {@code /a/b} are created, the snapshot may have both. ZooKeeper's replay replaces
 * {@code /a} by an entry without children, and skips the creation of {@code /a/b}, which still exists. No listing or later snapshot
 * then includes it.
 */
public final class ReplayableTree extends DataTree {
    /** Only a replay deletes an entry that has children. Later transactions have created them, and do so again. */
    @Override
    public void deleteNode(String path, long zxid) throws KeeperException.NoNodeException {
        for (String child : listChildren(path)) {
            deleteNode(path + "/" + child, zxid);
        }
        super.deleteNode(path, zxid);
    }

    private List<String> listChildren(String path) {
        DataNode node = getNode(path);
        if (node == null) {
            return List.of();
        }
        synchronized (node) {
            return List.copyOf(node.getChildren());
        }
    }
}
