package org.skyshard.planner.logical;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.WindowCall;
import org.skyshard.plan.WindowCalls;
import org.skyshard.planner.scalar.Scalar;

/**
 * A call of a window function, without its partitioning and ordering.
 *
 * @param template the plan's message without the fields that refer to columns
 * @param aggregation present if the template's kind is AGGREGATE
 */
public record WindowFunction(
        WindowCall template,
        List<Scalar> arguments,
        @Nullable Aggregation aggregation) {
    public static final WindowFunction ROW_NUMBER = createRanking(WindowCall.Kind.ROW_NUMBER);

    public static WindowFunction createRanking(WindowCall.Kind kind) {
        return new WindowFunction(createDefaultFrame().setKind(kind).build(), List.of(), null);
    }

    /** Returns a template with the frame RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW. */
    public static WindowCall.Builder createDefaultFrame() {
        return WindowCall.newBuilder().setEnd(WindowCall.Bound.newBuilder().setKind(WindowCall.Bound.Kind.CURRENT_ROW));
    }

    public WindowFunction mapScalars(UnaryOperator<Scalar> transform) {
        return new WindowFunction(
                template,
                arguments.stream().map(transform).toList(),
                aggregation == null ? null : aggregation.mapScalars(transform));
    }

    public List<Scalar> getScalars() {
        return aggregation == null ? arguments : aggregation.getScalars();
    }

    /** Returns true if the frame extends from the partition's start to the current row, without an exclusion. */
    public boolean hasRunningFrame() {
        return template.getStart().getKind() == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING
                && template.getEnd().getKind() == WindowCall.Bound.Kind.CURRENT_ROW
                && template.getExclusion() == WindowCall.Exclusion.EXCLUDE_NO_OTHERS;
    }

    /** Returns true if the result can depend on the order of rows with equal sort keys. */
    public boolean dependsOnPeerOrder() {
        return switch (template.getKind()) {
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
            case AGGREGATE -> template.getFrameUnit() == WindowCall.FrameUnit.ROWS;
            default -> true;
        };
    }

    /** Returns true if the result depends on the order of the rows but not on which are peers, so that keys can be appended to ORDER BY. */
    public boolean ignoresPeerGroups() {
        return switch (template.getKind()) {
            case ROW_NUMBER, NTILE, LAG, LEAD -> true;
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
            case AGGREGATE -> hasRowFrame();
            case FIRST_VALUE ->
                hasRowFrame()
                        || WindowCalls.coversPartition(template, true)
                        || (hasRunningFrame() && !template.getIgnoreNulls());
            default -> hasRowFrame() || WindowCalls.coversPartition(template, true);
        };
    }

    private boolean hasRowFrame() {
        return template.getFrameUnit() == WindowCall.FrameUnit.ROWS
                && (template.getExclusion() == WindowCall.Exclusion.EXCLUDE_NO_OTHERS
                        || template.getExclusion() == WindowCall.Exclusion.EXCLUDE_CURRENT_ROW);
    }
}
