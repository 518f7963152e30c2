package org.skyshard.executor.aggregate.clustered;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.hash.CachedGroupTable;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.SelectedRuns;
import org.skyshard.executor.spill.RowCopier;

/** Divides clusters into groups by further key columns, whose combination is the subkey. For one thread. */
public final class ClusterDivider {
    private static final int MAXIMUM_RETAINED_SUBKEY_COUNT = 1 << 12;

    /** The scalar steps for each row of a division by subkey IDs. */
    private static final int GENERAL_STEP_COUNT = 8;

    private final List<Integer> subkeyColumns = new ArrayList<>();
    private final List<DataType> subkeyTypes = new ArrayList<>();
    private CachedGroupTable subkeys;

    /** The subkey consists of the key columns other than the clustered one. */
    public ClusterDivider(List<DataType> inputTypes, List<Integer> keyColumns, int clusteredColumn) {
        for (int column : keyColumns) {
            if (column != clusteredColumn) {
                subkeyColumns.add(column);
                subkeyTypes.add(inputTypes.get(column));
            }
        }
        subkeys = new CachedGroupTable(subkeyTypes);
    }

    /**
     * The selected rows of a batch by group. The groups are numbered cluster by cluster.
     *
     * @param rows the rows of one group after another, ascending in each; an array of the lease
     * @param segments the positions of each group in {@code rows}
     * @param segmentGroups the group of each segment
     * @param clusterGroups the groups of each cluster
     */
    public record Division(int[] rows, Segments segments, int[] segmentGroups, RowBatch.Runs clusterGroups) {}

    /** Returns null unless the rows of each group are adjacent. {@link #divideClusters} then divides the batch. */
    public @Nullable RunDivision divideByRuns(RowBatch batch, Clusters clusters, ArrayLease lease) {
        if (subkeys.getGroupCount() > MAXIMUM_RETAINED_SUBKEY_COUNT) {
            subkeys = new CachedGroupTable(subkeyTypes);
        }
        return subkeyColumns.isEmpty()
                ? RunDivision.createUndivided(clusters)
                : RunDivision.divideClusters(batch, clusters, subkeyColumns, subkeys, lease);
    }

    public Division divideClusters(RowBatch batch, Clusters clusters, ArrayLease lease) {
        int count = batch.getSelection().getCount();
        int[] groupedRows = lease.takeInts(count);
        CodeBitmaps codes = CodeBitmaps.divideRows(batch, subkeyColumns, GENERAL_STEP_COUNT, lease);
        if (codes != null && areDistinct(codes.insertKeys(batch, subkeyColumns, subkeys))) {
            return divideByCodes(codes, clusters, batch.getRowCount(), groupedRows, lease);
        }
        int[] rows = batch.getSelection().getRows();
        int[] ids = lease.takeInts(count);
        subkeys.insertSelection(
                RowCopier.viewColumns(batch, subkeyColumns), batch.getSelection(), batch.getRowCount(), ids);
        int[] groupOffsets = subkeys.getGroupCount() <= Long.SIZE
                ? assignFewGroups(clusters.segments(), ids)
                : assignGroups(clusters.segments(), ids);
        int groupCount = groupOffsets[clusters.getCount()];
        return new Division(
                groupedRows,
                Segments.sortByIds(rows, ids, count, groupCount, groupedRows, lease),
                Indexes.getIdentity(groupCount),
                new RowBatch.Runs(groupOffsets, clusters.getCount()));
    }

    /** Orders the rows by code, and finds each group's extent by counting bits. */
    private Division divideByCodes(
            CodeBitmaps codes, Clusters clusters, int batchRowCount, int[] groupedRows, ArrayLease lease) {
        InputRows.listRows(codes.selections(), batchRowCount, groupedRows);
        int[] codeOffsets = codes.computeSegments().offsets();
        int clusterCount = clusters.getCount();
        int[] offsets = lease.takeInts(codes.selections().size() * clusterCount + 1);
        int[] segmentGroups = lease.takeInts(codes.selections().size() * clusterCount);
        int[] groupOffsets = lease.takeZeroInts(clusterCount + 1);
        int[] clusterOffsets = lease.takeInts(clusterCount + 1);
        offsets[0] = 0;
        clusterOffsets[0] = 0;
        System.arraycopy(clusters.endRows(), 0, clusterOffsets, 1, clusterCount);
        int segmentCount = 0;
        for (int code = 0; code < codes.selections().size(); code++) {
            try (ArrayLease temporary = new ArrayLease()) {
                SelectedRuns runs = SelectedRuns.findRuns(
                        new RowBatch.Runs(clusterOffsets, clusterCount),
                        codes.selections().get(code).getBitmap(),
                        temporary);
                System.arraycopy(runs.sourceIndexes(), 0, segmentGroups, segmentCount, runs.count());
                runs.copyEnds(codeOffsets[code], offsets, segmentCount + 1);
                segmentCount += runs.count();
            }
        }
        for (int segment = 0; segment < segmentCount; segment++) {
            groupOffsets[segmentGroups[segment] + 1]++;
        }
        for (int cluster = 0; cluster < clusterCount; cluster++) {
            groupOffsets[cluster + 1] += groupOffsets[cluster];
        }
        int[] nextGroups = lease.copyInts(groupOffsets, 0, clusterCount);
        for (int segment = 0; segment < segmentCount; segment++) {
            segmentGroups[segment] = nextGroups[segmentGroups[segment]]++;
        }
        return new Division(
                groupedRows,
                new Segments(offsets, segmentCount),
                segmentGroups,
                new RowBatch.Runs(groupOffsets, clusterCount));
    }

    /** Replaces the subkey IDs by group IDs, and returns the first group of each cluster. */
    private int[] assignGroups(Segments clusters, int[] ids) {
        int[] latestGroups = new int[subkeys.getGroupCount()];
        Arrays.fill(latestGroups, -1);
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
                groupCount -= newMask;
            }
            groupOffsets[cluster + 1] = groupCount;
        }
        return groupOffsets;
    }

    /** As {@link #assignGroups}, with each cluster's set of subkey IDs in one word. */
    private static int[] assignFewGroups(Segments clusters, int[] ids) {
        int[] groupOffsets = new int[clusters.count() + 1];
        for (int cluster = 0, firstGroup = 0; cluster < clusters.count(); cluster++) {
            int start = clusters.offsets()[cluster];
            int end = clusters.offsets()[cluster + 1];
            long presentIds = 0;
            for (int i = start; i < end; i++) {
                presentIds |= 1L << ids[i];
            }
            for (int i = start; i < end; i++) {
                ids[i] = firstGroup - 1 + Long.bitCount(presentIds << ~ids[i]);
            }
            firstGroup += Long.bitCount(presentIds);
            groupOffsets[cluster + 1] = firstGroup;
        }
        return groupOffsets;
    }

    private static boolean areDistinct(int[] values) {
        return new IntOpenHashSet(values).size() == values.length;
    }
}
