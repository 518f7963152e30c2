package org.skyshard.executor.window;

import java.util.Arrays;
import org.skyshard.executor.aggregate.input.Segments;

/**
 * Locates rows in memory within a larger partition.
 *
 * @param firstIndex the index in the partition of the first row
 * @param partitionRowCount the size of the partition
 * @param firstPeerStart the index in the partition of the first row's first peer
 * @param firstPeerGroup the number of peer groups before that of the first row
 */
record PartitionExcerpt(long firstIndex, long partitionRowCount, long firstPeerStart, long firstPeerGroup) {
    /** Returns the excerpt that starts at {@code position} of this one, whose peer groups are given. */
    PartitionExcerpt skipRows(int position, Segments peers) {
        int found = Arrays.binarySearch(peers.offsets(), 0, peers.count(), position);
        int group = found >= 0 ? found : -found - 2;
        long peerStart = group == 0 ? firstPeerStart : firstIndex + peers.offsets()[group];
        return new PartitionExcerpt(firstIndex + position, partitionRowCount, peerStart, firstPeerGroup + group);
    }
}
