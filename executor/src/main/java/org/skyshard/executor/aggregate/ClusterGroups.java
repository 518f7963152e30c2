package org.skyshard.executor.aggregate;

import java.util.Arrays;
import org.skyshard.executor.operator.RowBatch;

/**
 * The groups of a batch of whole clusters, numbered cluster by cluster.
 *
 * @param samplePositions one position of each group
 * @param groupRuns the groups of each cluster
 */
record ClusterGroups(Grouping grouping, int groupCount, int[] samplePositions, RowBatch.Runs groupRuns) {
    static ClusterGroups createFromClusters(Segments clusters) {
        int[] sequence = Indexes.createSequence(0, clusters.count() + 1);
        return new ClusterGroups(
                Grouping.createFromRuns(clusters.offsets(), sequence, clusters.count()),
                clusters.count(),
                clusters.offsets(),
                new RowBatch.Runs(sequence, clusters.count()));
    }

    /** Divides each cluster by the IDs of the other keys, which it overwrites with group IDs. */
    static ClusterGroups createFromSubkeys(Segments clusters, int[] ids, int subkeyCount) {
        int[] latestGroups = new int[subkeyCount];
        Arrays.fill(latestGroups, -1);
        int[] samplePositions = new int[clusters.getPositionCount()];
        int[] groupOffsets = new int[clusters.count() + 1];
        int groupCount = 0;
        for (int cluster = 0; cluster < clusters.count(); cluster++) {
            int firstGroup = groupCount;
            int end = clusters.offsets()[cluster + 1];
            for (int i = clusters.offsets()[cluster]; i < end; i++) {
                int latest = latestGroups[ids[i]];
                int newMask = latest - firstGroup >> 31;
                int group = latest & ~newMask | groupCount & newMask;
                latestGroups[ids[i]] = group;
                ids[i] = group;
                samplePositions[group] = i;
                groupCount -= newMask;
            }
            groupOffsets[cluster + 1] = groupCount;
        }
        return new ClusterGroups(
                Grouping.createFromIds(ids, clusters.getPositionCount()),
                groupCount,
                samplePositions,
                new RowBatch.Runs(groupOffsets, clusters.count()));
    }
}
