package org.skyshard.plan;

/** Properties of a window call that the planner and the executor both use. */
public final class WindowCalls {
    private WindowCalls() {}

    /** Returns true if every row's frame is its whole partition. */
    public static boolean coversPartition(WindowCall call, boolean isOrdered) {
        boolean allPeers = !isOrdered && call.getFrameUnit() != WindowCall.FrameUnit.ROWS;
        WindowCall.Bound.Kind start = call.getStart().getKind();
        WindowCall.Bound.Kind end = call.getEnd().getKind();
        return call.getExclusion() == WindowCall.Exclusion.EXCLUDE_NO_OTHERS
                && (start == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING
                        || (allPeers && start == WindowCall.Bound.Kind.CURRENT_ROW))
                && (end == WindowCall.Bound.Kind.UNBOUNDED_FOLLOWING
                        || (allPeers && end == WindowCall.Bound.Kind.CURRENT_ROW));
    }
}
