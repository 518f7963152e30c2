package org.skyshard.executor.aggregate.clustered;

import org.skyshard.executor.aggregate.accumulator.Grouping;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowBatch;
import org.skyshard.executor.operator.Selection;

/**
 * The groups of a batch of whole clusters, each of which is one run of positions.
 *
 * @param starts the first position of each group, whose row is selected
 * @param ends the end of each group's positions
 * @param clusterGroups the groups of each cluster
 */
record ClusterGroups(
        InputRows rows, Grouping grouping, int[] starts, int[] ends, int count, RowBatch.Runs clusterGroups) {
    static ClusterGroups createFromRuns(InputRows rows, RunDivision division, ArrayLease lease) {
        Clusters clusters = division.groups();
        int count = clusters.getCount();

        int[] offsets = clusters.segments().offsets();
        int[] starts = rows.isDense() ? clusters.firstRows() : offsets;
        int[] ends = rows.isDense() ? clusters.endRows() : lease.copyInts(offsets, 1, count);
        int[] sequence = Indexes.getIdentity(count + 1);
        Grouping grouping = Grouping.createFromRuns(rows.getCount(), starts, ends, sequence, count);
        return new ClusterGroups(rows, grouping, starts, ends, count, division.clusterGroups());
    }

    static ClusterGroups createFromDivision(ClusterDivider.Division division, ArrayLease lease) {
        Segments segments = division.segments();
        boolean isInOrder = Indexes.isIdentity(division.segmentGroups());
        int[] starts = isInOrder ? segments.offsets() : lease.takeInts(segments.count());
        int[] ends =
                isInOrder ? lease.copyInts(segments.offsets(), 1, segments.count()) : lease.takeInts(segments.count());
        for (int segment = 0; !isInOrder && segment < segments.count(); segment++) {
            starts[division.segmentGroups()[segment]] = segments.offsets()[segment];
            ends[division.segmentGroups()[segment]] = segments.offsets()[segment + 1];
        }
        return new ClusterGroups(
                InputRows.createFromList(division.rows(), segments.getPositionCount()),
                Grouping.createFromSegments(segments, division.segmentGroups(), lease),
                starts,
                ends,
                segments.count(),
                division.clusterGroups());
    }

    /** Returns the number of positions of the selected groups. */
    int countPositions(Selection groups) {
        int[] indexes = groups.getRows();
        int positionCount = 0;
        for (int i = 0; i < groups.getCount(); i++) {
            positionCount += ends[indexes[i]] - starts[indexes[i]];
        }
        return positionCount;
    }

    /** Writes the rows of one selected group after another, and returns the segment of each. */
    Segments listRows(Selection groups, long[] selectedRows, int[] output) {
        int[] indexes = groups.getRows();
        int[] offsets = new int[groups.getCount() + 1];
        int end = 0;
        for (int i = 0; i < groups.getCount(); i++) {
            for (int position = starts[indexes[i]]; position < ends[indexes[i]]; position++) {
                int row = rows.getRow(position);
                output[end] = row;
                end += (int) (selectedRows[row >>> 6] >>> row) & 1;
            }
            offsets[i + 1] = end;
        }
        return new Segments(offsets, groups.getCount());
    }
}
