package org.skyshard.executor.aggregate.clustered;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.executor.aggregate.input.BitRanks;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.ValueRuns;
import org.skyshard.executor.spill.RowCopier;

/**
 * A division of clusters into groups whose rows are adjacent, so that no row is hashed or moved.
 *
 * @param clusterGroups the groups of each cluster
 */
public record RunDivision(Clusters groups, RowBatch.Runs clusterGroups) {
    static RunDivision createUndivided(Clusters clusters) {
        return new RunDivision(
                clusters, new RowBatch.Runs(Indexes.getIdentity(clusters.getCount() + 1), clusters.getCount()));
    }

    /** Returns null unless each of {@code keyColumns} has {@link ValueRuns}, and the selected rows of each group are adjacent. */
    static @Nullable RunDivision divideClusters(
            RowBatch batch, Clusters clusters, List<Integer> keyColumns, CachedGroupTable keys, ArrayLease lease) {
        Clusters runs = clusters;
        for (int column : keyColumns) {
            RowBatch.Runs valueRuns = ValueRuns.findRuns(batch, column);
            if (valueRuns == null) {
                return null;
            }
            runs = splitClusters(batch, runs, valueRuns, lease);
        }
        int[] keyIds = lease.takeInts(runs.getCount());
        keys.insertRows(RowCopier.viewColumns(batch, keyColumns), runs.firstRows(), runs.getCount(), keyIds);
        return joinRuns(clusters, runs, keyIds, keys.getGroupCount(), lease);
    }

    /** Returns the intersections of a cluster and a run that have a selected row. */
    private static Clusters splitClusters(RowBatch batch, Clusters clusters, RowBatch.Runs runs, ArrayLease lease) {
        long[] selected = batch.getSelection().getBitmap();
        BitRanks ranks = new BitRanks(selected, batch.getRowCount(), lease);
        int capacity = clusters.getCount() + runs.count();
        int[] offsets = lease.takeInts(capacity);
        int[] firstRows = lease.takeInts(capacity);
        int[] endRows = lease.takeInts(capacity);
        int count = 0;
        offsets[0] = 0;
        for (int cluster = 0, run = 0; cluster < clusters.getCount(); cluster++) {
            int row = clusters.firstRows()[cluster];
            while (offsets[count] < clusters.segments().offsets()[cluster + 1]) {
                firstRows[count] = BitRanks.findNextBit(selected, row);
                run = Indexes.findFirstGreater(runs.offsets(), run, runs.count(), firstRows[count]);
                row = Math.min(runs.offsets()[run], clusters.endRows()[cluster]);
                endRows[count++] = row;
                offsets[count] = ranks.countBefore(row);
            }
        }
        return new Clusters(new Segments(offsets, count), firstRows, endRows);
    }

    /** Joins a cluster's adjacent runs of one key, in the arrays of {@code runs}. Returns null if a key recurs after another. */
    private static @Nullable RunDivision joinRuns(
            Clusters clusters, Clusters runs, int[] keyIds, int keyCount, ArrayLease lease) {
        int[] offsets = runs.segments().offsets();
        // For each key, the group count after its latest group.
        int[] latestGroupEnds = lease.takeZeroInts(keyCount);
        int[] groupOffsets = lease.takeInts(clusters.getCount() + 1);
        int groupCount = 0;
        for (int cluster = 0, run = 0; cluster < clusters.getCount(); cluster++) {
            groupOffsets[cluster] = groupCount;
            for (; offsets[run] < clusters.segments().offsets()[cluster + 1]; run++) {
                if (latestGroupEnds[keyIds[run]] <= groupOffsets[cluster]) {
                    runs.firstRows()[groupCount++] = runs.firstRows()[run];
                    latestGroupEnds[keyIds[run]] = groupCount;
                } else if (latestGroupEnds[keyIds[run]] != groupCount) {
                    return null;
                }
                runs.endRows()[groupCount - 1] = runs.endRows()[run];
                offsets[groupCount] = offsets[run + 1];
            }
        }
        groupOffsets[clusters.getCount()] = groupCount;
        return new RunDivision(
                new Clusters(new Segments(offsets, groupCount), runs.firstRows(), runs.endRows()),
                new RowBatch.Runs(groupOffsets, clusters.getCount()));
    }
}
