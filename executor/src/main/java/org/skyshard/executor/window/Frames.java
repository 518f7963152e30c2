package org.skyshard.executor.window;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import org.skyshard.executor.aggregate.input.Indexes;
import org.skyshard.executor.aggregate.input.Segments;
import org.skyshard.executor.aggregate.range.Ranges;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.WindowCall;

/** Computes the frame of each position, as up to three disjoint ranges in window order. */
final class Frames {
    private Frames() {}

    static List<Ranges> computeFrames(WindowCall call, OrderedRows ordered) {
        int[] starts = computeBounds(call.getFrameUnit(), call.getStart(), 0, ordered);
        int[] ends = computeBounds(call.getFrameUnit(), call.getEnd(), 1, ordered);
        return applyExclusion(
                call.getExclusion(), new Ranges(starts, ends), 0, side -> expandBounds(ordered.getPeerGroups(), side));
    }

    /** The frames belong to the rows from {@code firstPosition} on, whose peers' start (side 0) or end {@code peerBounds} gives. */
    static List<Ranges> applyExclusion(
            WindowCall.Exclusion exclusion, Ranges frames, int firstPosition, IntFunction<int[]> peerBounds) {
        if (exclusion == WindowCall.Exclusion.EXCLUDE_NO_OTHERS) {
            return List.of(frames);
        }
        int[] starts = frames.starts();
        int[] ends = frames.ends();
        int[] rowStarts = Indexes.createSequence(firstPosition, starts.length);
        int[] rowEnds = Indexes.createSequence(firstPosition + 1, starts.length);
        boolean onlyRow = exclusion == WindowCall.Exclusion.EXCLUDE_CURRENT_ROW;
        int[] excludedStarts = onlyRow ? rowStarts : peerBounds.apply(0);
        int[] excludedEnds = onlyRow ? rowEnds : peerBounds.apply(1);
        Ranges before = new Ranges(starts, combineBounds(ends, excludedStarts, Math::min));
        Ranges after = new Ranges(combineBounds(starts, excludedEnds, Math::max), ends);
        if (exclusion != WindowCall.Exclusion.EXCLUDE_TIES) {
            return List.of(before, after);
        }
        Ranges row = new Ranges(combineBounds(starts, rowStarts, Math::max), combineBounds(ends, rowEnds, Math::min));
        return List.of(before, row, after);
    }

    static boolean isUnbounded(WindowCall.Bound bound) {
        return bound.getKind() == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING
                || bound.getKind() == WindowCall.Bound.Kind.UNBOUNDED_FOLLOWING;
    }

    /** Returns the positions at which each row's frame and excluded peers begin and end. */
    static List<int[]> listBounds(WindowCall call, OrderedRows ordered, boolean includingUnbounded) {
        List<int[]> bounds = new ArrayList<>();
        for (int side = 0; side < 2; side++) {
            WindowCall.Bound bound = side == 0 ? call.getStart() : call.getEnd();
            if (includingUnbounded || !isUnbounded(bound)) {
                bounds.add(computeBounds(call.getFrameUnit(), bound, side, ordered));
            }
            if (call.getExclusionValue() >= WindowCall.Exclusion.EXCLUDE_GROUP_VALUE) {
                bounds.add(expandBounds(ordered.getPeerGroups(), side));
            }
        }
        return bounds;
    }

    /** {@code side} is 0 for the start of the frame, and 1 for its exclusive end. */
    private static int[] computeBounds(
            WindowCall.FrameUnit unit, WindowCall.Bound bound, int side, OrderedRows ordered) {
        WindowCall.Bound.Kind kind = bound.getKind();
        if (isUnbounded(bound)) {
            return expandBounds(ordered.getPartitions(), kind == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING ? 0 : 1);
        }
        if (unit == WindowCall.FrameUnit.RANGE && kind != WindowCall.Bound.Kind.CURRENT_ROW) {
            return RangeBounds.computeBounds(bound, side, ordered);
        }
        if (unit != WindowCall.FrameUnit.ROWS && kind == WindowCall.Bound.Kind.CURRENT_ROW) {
            return expandBounds(ordered.getPeerGroups(), side);
        }
        long shift = getShift(bound, side);
        Segments peers = unit == WindowCall.FrameUnit.ROWS ? null : ordered.getPeerGroups();
        int[] peerIndexes = peers == null ? null : peers.computeSegmentIndexes();
        int[] offsets = ordered.getPartitions().offsets();
        int[] bounds =
                Indexes.createSequence(Math.clamp(shift, -ordered.getCount(), ordered.getCount()), ordered.getCount());
        for (int partition = 0; partition < ordered.getPartitions().count(); partition++) {
            int start = offsets[partition];
            int end = offsets[partition + 1];
            int limitedShift = Math.clamp(shift, start - end, end - start);
            if (peers == null || peerIndexes == null) {
                // Only the bounds near one end of the partition lie outside it.
                for (int i = start; i < start - limitedShift; i++) {
                    bounds[i] = start;
                }
                for (int i = end - limitedShift; i < end; i++) {
                    bounds[i] = end;
                }
            } else {
                for (int i = start; i < end; i++) {
                    bounds[i] = Math.clamp(
                            peers.offsets()[Math.clamp(peerIndexes[i] + limitedShift, 0, peers.count())], start, end);
                }
            }
        }
        return bounds;
    }

    /** Returns the number of rows or peer groups from the start of the current one to the bound. */
    static long getShift(WindowCall.Bound bound, int side) {
        long distance = Math.min(bound.getOffset().getLongValue(), Integer.MAX_VALUE);
        return side
                + switch (bound.getKind()) {
                    case PRECEDING -> -distance;
                    case FOLLOWING -> distance;
                    default -> 0;
                };
    }

    /** Returns the start (side 0) or the end (side 1) of each position's segment. */
    static int[] expandBounds(Segments segments, int side) {
        int count = segments.getPositionCount();
        if (segments.count() == count) {
            return Indexes.createSequence(side, count);
        }
        try (ArrayLease lease = new ArrayLease()) {
            return Arrays.copyOf(segments.expandValues(segments.offsets(), side, lease.takeInts(count)), count);
        }
    }

    private static int[] combineBounds(int[] first, int[] second, IntBinaryOperator operator) {
        int[] bounds = new int[first.length];
        Arrays.setAll(bounds, i -> operator.applyAsInt(first[i], second[i]));
        return bounds;
    }
}
