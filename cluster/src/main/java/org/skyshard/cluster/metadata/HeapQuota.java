package org.skyshard.cluster.metadata;

import java.util.List;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * Divides a member's heap between subtrees. A subtree may grow to twice the capacity that is still free, so one alone gets two thirds,
 * and no number of them exhausts it.
 */
final class HeapQuota {
    /** The heap of an empty member, and its cache of recent transactions. The shares apply to the remainder. */
    private static final long FIXED_BYTES = 48 << 20;

    private static final double CAPACITY_SHARE = 0.8;

    /** A subtree below {@link #SMALL_SUBTREE_BYTES} may grow until the store has this share. */
    private static final double RESERVE_SHARE = 0.85;

    private static final long SMALL_SUBTREE_BYTES = 256 << 10;

    private HeapQuota() {}

    /** Returns the bytes, up to {@code maximumBytes}, by which the subtree at {@code path} may grow. */
    static long computeQuota(DataTree tree, String path, long heapBytes, long maximumBytes) {
        long totalBytes =
                tree.cachedApproximateDataSize() + (long) tree.getNodeCount() * MetadataStore.ENTRY_OVERHEAD_BYTES;
        // The whole store bounds the subtree, which saves its traversal.
        if (computeGrowth(totalBytes, totalBytes, heapBytes) >= maximumBytes) {
            return maximumBytes;
        }
        return Math.clamp(computeGrowth(measureSubtree(tree, path), totalBytes, heapBytes), 0, maximumBytes);
    }

    private static long computeGrowth(long subtreeBytes, long totalBytes, long heapBytes) {
        long usableBytes = heapBytes - FIXED_BYTES;
        long freeBytes = (long) (CAPACITY_SHARE * usableBytes) - totalBytes;
        return Math.max(
                (2 * freeBytes - subtreeBytes) / 3,
                Math.min(SMALL_SUBTREE_BYTES - subtreeBytes, (long) (RESERVE_SHARE * usableBytes) - totalBytes));
    }

    private static long measureSubtree(DataTree tree, String path) {
        DataNode node = tree.getNode(path);
        if (node == null) {
            return 0;
        }
        byte[] data;
        List<String> childNames;
        synchronized (node) {
            data = node.getData();
            childNames = List.copyOf(node.getChildren());
        }
        return MetadataStore.ENTRY_OVERHEAD_BYTES
                + path.length()
                + (data == null ? 0 : data.length)
                + childNames.stream()
                        .mapToLong(name -> measureSubtree(tree, path + "/" + name))
                        .sum();
    }
}
