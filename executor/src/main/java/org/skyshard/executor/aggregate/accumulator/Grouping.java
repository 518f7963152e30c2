package org.skyshard.executor.aggregate.accumulator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.Prefetch;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.InputRows;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.executor.operator.RowSelection;
import org.skyshard.executor.operator.Selection;

/**
 * Assigns the positions of {@code InputRows} to groups: either one group ID for each position, or one for each run of
 * consecutive positions. Runs are much faster, because accumulators reduce them with vector instructions. A position
 * outside every run must be invalid. Runs may overlap only for {@linkplain StateDefinition#isCombinable combinable}
 * states.
 */
public final class Grouping {

    private static final int SHORT_RUN_LENGTH = 4;
    private static final int LONG_RUN_LENGTH = 80;
    private static final int[] NO_RUNS = {};

    private final int count;
    private final int[] runStarts;
    private final int[] runEnds;
    private final int[] runGroups;
    private final int runCount;
    private boolean mayOverlap;
    private int @Nullable [] groupIds;
    private @Nullable CountAccumulator sharedCounts;

    /** If not empty, the group of a position is {@code cellGroups[cells[position]]}. */
    private int[] cells = NO_RUNS;

    private int[] cellGroups = NO_RUNS;
    private ArrayLease idLease = ArrayLease.UNPOOLED;

    private Grouping(int count, int[] runStarts, int[] runEnds, int[] runGroups, int runCount) {
        this.count = count;
        this.runStarts = runStarts;
        this.runEnds = runEnds;
        this.runGroups = runGroups;
        this.runCount = runCount;
    }

    public static Grouping createFromIds(int[] groupIds, int count) {
        Grouping grouping = new Grouping(count, NO_RUNS, NO_RUNS, NO_RUNS, 0);
        grouping.groupIds = groupIds;
        return grouping;
    }

    /** Loads group IDs only on demand. {@code counts} will include the positions, as after {@link #shareCounts}. */
    static Grouping createFromCells(CellBatch batch, CountAccumulator counts, ArrayLease lease) {
        Grouping grouping = new Grouping(batch.count, NO_RUNS, NO_RUNS, NO_RUNS, 0);
        if (batch.groups == null) {
            grouping.groupIds = batch.cells;
        } else {
            grouping.cells = batch.cells;
            grouping.cellGroups = batch.groups.getGroups();
        }
        grouping.sharedCounts = counts;
        grouping.idLease = lease;
        return grouping;
    }

    public static Grouping createSingleGroup(int count) {
        return createFromRuns(count, new int[1], new int[] {count}, new int[1], 1);
    }

    public static Grouping createFromSegments(Segments segments, int[] groups, ArrayLease lease) {
        int[] ends = lease.copyInts(segments.offsets(), 1, segments.count());
        return createFromRuns(segments.getPositionCount(), segments.offsets(), ends, groups, segments.count());
    }

    /** Of {@code count} positions, {@code [starts[i], ends[i])} belong to {@code groups[i]}. The runs are ascending and disjoint. */
    public static Grouping createFromRuns(int count, int[] starts, int[] ends, int[] groups, int runCount) {
        return new Grouping(count, starts, ends, groups, runCount);
    }

    /** Group i has the positions {@code [starts[i], ends[i])}, for each position i. Neither bound decreases. */
    public static Grouping createFromFrames(int count, int[] starts, int[] ends) {
        Grouping grouping = new Grouping(count, starts, ends, Indexes.getIdentity(count), count);
        grouping.mayOverlap = true;
        return grouping;
    }

    /** Returns the same disjoint runs, with {@code shift} added to each group ID. */
    public Grouping shiftRunGroups(int shift, ArrayLease lease) {
        int[] groups = lease.takeInts(runCount);
        for (int run = 0; run < runCount; run++) {
            groups[run] = runGroups[run] + shift;
        }
        return createFromRuns(count, runStarts, runEnds, groups, runCount);
    }

    /** Returns true if that many runs are, on average, long enough to reduce each one in vector registers. */
    public static boolean areRunsLong(int runCount, int positionCount) {
        return (long) LONG_RUN_LENGTH * runCount <= positionCount;
    }

    boolean hasLongRuns() {
        return hasRuns() && !mayOverlap && areRunsLong(runCount, count);
    }

    /** Returns true if the runs are so many that a scalar pass over the positions costs less than vector steps for each run. */
    boolean hasShortRuns() {
        return mayOverlap || (long) SHORT_RUN_LENGTH * runCount > count;
    }

    /** Returns true if the first runs, which may overlap, have so few positions each that scalar loops are faster. */
    boolean hasNarrowRuns() {
        int sampleCount = Math.min(runCount, Long.SIZE);
        long positionCount = 0;
        for (int run = 0; run < sampleCount; run++) {
            positionCount += runEnds[run] - runStarts[run];
        }
        return hasShortRuns() && positionCount <= 2L * SHORT_RUN_LENGTH * sampleCount;
    }

    public int getCount() {
        return count;
    }

    /**
     * Without runs, counts the positions once, in {@code counts}, for accumulators that all receive this grouping. Each
     * of them then only subtracts its invalid positions.
     */
    public void shareCounts(CountAccumulator counts) {
        if (!hasRuns()) {
            counts.addAllPositions(this);
            sharedCounts = counts;
        }
    }

    @Nullable
    CountAccumulator getSharedCounts() {
        return sharedCounts;
    }

    boolean hasRuns() {
        return runCount > 0;
    }

    public int getRunCount() {
        return runCount;
    }

    int[] getRunStarts() {
        return runStarts;
    }

    public int[] getRunEnds() {
        return runEnds;
    }

    public int[] getRunGroups() {
        return runGroups;
    }

    /** Returns the group of each position, unless runs overlap. */
    int[] getGroupIds() {
        if (groupIds == null && cells.length > 0) {
            groupIds = Indexes.gatherElements(cellGroups, cells, count, idLease.takeInts(count));
        } else if (groupIds == null) {
            int[] expanded = new int[count];
            for (int run = 0; run < runCount; run++) {
                Arrays.fill(expanded, runStarts[run], runEnds[run], runGroups[run]);
            }
            groupIds = expanded;
        }
        return groupIds;
    }

    /** Returns the group of each selected position, in an array of the lease. */
    int[] gatherGroups(Selection positions, ArrayLease lease) {
        int selectedCount = positions.getCount();
        int[] elements = Indexes.gatherElements(
                cells.length > 0 ? cells : getGroupIds(),
                positions.getRows(),
                selectedCount,
                lease.takeInts(selectedCount));
        return cells.length > 0 ? Indexes.gatherElements(cellGroups, elements, selectedCount, elements) : elements;
    }

    /** Sets the bit of each position whose group may differ from that of the previous one. The runs must not overlap. */
    void markGroupChanges(long[] changes) {
        for (int run = 0; run < runCount; run++) {
            Bitmaps.set(changes, runStarts[run]);
        }
        if (!hasRuns()) {
            Segments.markChanges(
                    new IntColumn(cells.length > 0 ? cells : getGroupIds(), null),
                    InputRows.createFromSelection(RowSelection.createAll(count), count),
                    changes);
        }
    }

    /** Visits every pair of a group and one of its positions. For the rare paths. */
    void visitPositions(PositionVisitor visitor) {
        for (int run = 0; run < runCount; run++) {
            for (int i = runStarts[run]; i < runEnds[run]; i++) {
                visitor.visitPosition(runGroups[run], i);
            }
        }
        for (int i = 0; !hasRuns() && i < count; i++) {
            visitor.visitPosition(getGroupIds()[i], i);
        }
    }

    /** Loads an array that is indexed by group into the cache, if the positions will access it at random. */
    void prefetchStates(long[] states) {
        if (Prefetch.areScattered(getGroupIds(), count)) {
            Prefetch.loadArray(states, count);
        }
    }

    @FunctionalInterface
    interface PositionVisitor {
        void visitPosition(int group, int position);
    }
}
