package org.skyshard.planner.binding;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.skyshard.plan.WindowCall;
import org.skyshard.planner.logical.WindowFunction;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ExpressionCodec;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.syntax.WindowDefinition;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.Intervals;

/** Binds window frames. */
final class FrameBinder {
    private FrameBinder() {}

    /**
     * Returns true for a RANGE frame with an offset whose key is a duration, and which is therefore computed in microseconds. In days,
     * the key and the offset would both be rounded, and rows at the frame's boundary would be lost.
     */
    static boolean usesMicros(SqlWindow window, List<WindowBinder.SortExpression> order) {
        return !window.isRows()
                && (window.getLowerBound() instanceof SqlCall || window.getUpperBound() instanceof SqlCall)
                && order.size() == 1
                && Intervals.isDuration(order.getFirst().value());
    }

    /** Returns a call with only the frame set. */
    static WindowCall.Builder bindFrame(
            ExpressionBinder expressions, SqlWindow window, List<WindowBinder.SortExpression> order) {
        WindowCall.Builder call = WindowFunction.createDefaultFrame();
        SqlNode lower = window.getLowerBound();
        SqlNode upper = window.getUpperBound();
        if (lower == null) {
            return call;
        }
        call.setFrameUnit(((WindowDefinition) window).getFrameUnit());
        boolean usesMicros = usesMicros(window, order);
        call.setStart(bindBound(expressions, lower, call.getFrameUnit(), order, usesMicros));
        if (upper != null) {
            call.setEnd(bindBound(expressions, upper, call.getFrameUnit(), order, usesMicros));
        }
        if (call.getStart().getKind() == WindowCall.Bound.Kind.UNBOUNDED_FOLLOWING
                || call.getEnd().getKind() == WindowCall.Bound.Kind.UNBOUNDED_PRECEDING
                || call.getStart().getKindValue() > call.getEnd().getKindValue()) {
            throw SqlErrors.create(window, "the window frame starts after its end");
        }
        // Calcite's enum is not public. Its constants have the plan's names, except that one is singular.
        String exclusion = window.getExclude().getValueAs(Enum.class).name();
        return exclusion.equals("EXCLUDE_NO_OTHER") ? call : call.setExclusion(WindowCall.Exclusion.valueOf(exclusion));
    }

    private static WindowCall.Bound.Builder bindBound(
            ExpressionBinder expressions,
            SqlNode node,
            WindowCall.FrameUnit unit,
            List<WindowBinder.SortExpression> order,
            boolean usesMicros) {
        WindowCall.Bound.Builder bound = WindowCall.Bound.newBuilder();
        if (!(node instanceof SqlCall call)) {
            return bound.setKind(
                    SqlWindow.isCurrentRow(node)
                            ? WindowCall.Bound.Kind.CURRENT_ROW
                            : SqlWindow.isUnboundedPreceding(node)
                                    ? WindowCall.Bound.Kind.UNBOUNDED_PRECEDING
                                    : WindowCall.Bound.Kind.UNBOUNDED_FOLLOWING);
        }
        Scalar offset = expressions.bind(call.operand(0));
        if (unit != WindowCall.FrameUnit.RANGE) {
            offset = Coercions.toBigint("a ROWS or GROUPS frame", offset);
        } else if (order.size() != 1
                || !Types.isNumeric(order.getFirst().value().type())) {
            throw SqlErrors.create(node, "a RANGE frame with an offset needs exactly one numeric ORDER BY expression");
        } else if (usesMicros) {
            offset = Intervals.fromDays(Coercions.toDouble("a RANGE frame", offset))
                    .micros();
        } else if (Types.isFloatingPoint(order.getFirst().value().type()) || !Types.isInteger(offset.type())) {
            offset = Coercions.toDouble("a RANGE frame", offset);
        } else {
            offset = Coercions.toBigint("a RANGE frame", offset);
        }
        if (!(Simplifier.simplify(offset) instanceof Constant constant && Constant.getNumber(constant) >= 0)) {
            throw SqlErrors.create(node, "a frame offset must be a non-negative constant");
        }
        return bound.setKind(
                        call.getKind() == SqlKind.PRECEDING
                                ? WindowCall.Bound.Kind.PRECEDING
                                : WindowCall.Bound.Kind.FOLLOWING)
                .setOffset(ExpressionCodec.encodeLiteral(constant));
    }
}
