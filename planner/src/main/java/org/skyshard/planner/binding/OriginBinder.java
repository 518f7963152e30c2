package org.skyshard.planner.binding;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.AngleScale;
import org.skyshard.planner.typing.ValueOrigin;

/** Derives the columns, angle units and constant factors that a bound expression is computed from. */
final class OriginBinder {
    private static final AngleScale DEGREES_PER_RADIAN = AngleScale.fromConstant(Constant.of(180 / Math.PI));

    private final ExpressionBinder expressions;

    OriginBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    ValueOrigin deriveOrigin(SqlNode node) {
        if (node.isA(SqlKind.QUERY)) {
            return getOrigin(expressions.getScope().scalarSubqueries.get(node));
        }
        if (node instanceof SqlIdentifier identifier) {
            ValueOrigin aliased = expressions.mapAlias(identifier, this::deriveOrigin);
            return aliased != null ? aliased : getOrigin(expressions.findField(identifier));
        }
        ValueOrigin origin = node instanceof SqlCall call
                ? expressions.getScope().bindInOperands(call, () -> deriveCallOrigin(call))
                : ValueOrigin.NONE;
        Scalar constant = origin.scale().hasAngle() ? null : expressions.findConstant(node);
        return constant != null && Types.isNumeric(constant.type())
                ? origin.withScale(AngleScale.fromConstant(constant))
                : origin;
    }

    private ValueOrigin deriveCallOrigin(SqlCall call) {
        if (call.getKind() == SqlKind.TIMES || call.getKind() == SqlKind.DIVIDE) {
            ValueOrigin left = deriveOrigin(call.operand(0));
            ValueOrigin right = deriveOrigin(call.operand(1));
            return call.getKind() == SqlKind.TIMES
                    ? left.mergeWith(right).withScale(left.scale().multiply(right.scale()))
                    : left.withScale(left.scale().divide(right.scale()));
        }
        String name = ExpressionBinder.getFunctionName(call);
        if (name.equals("SQRT") || name.equals("POWER") || name.equals("POW")) {
            Scalar power = name.equals("SQRT") ? Constant.of(0.5) : expressions.findConstant(call.operand(1));
            return power == null
                    ? ValueOrigin.NONE
                    : ValueOrigin.NONE.withScale(
                            deriveOrigin(call.operand(0)).scale().raiseToPower(power));
        }
        List<SqlNode> operands = ValueOperands.findOperands(expressions.getScope(), call);
        operands = operands.isEmpty() ? ValueOperands.findArithmeticOperands(call) : operands;
        ValueOrigin origin = operands.stream().map(this::deriveOrigin).reduce(ValueOrigin.NONE, ValueOrigin::mergeWith);
        if (operands.isEmpty() || name.equals("IN_UNIT")) {
            return origin.withScale(AngleScale.fromUnit(new UnitBinder(expressions).deriveUnit(call)));
        }
        return switch (name) {
            case "DEGREES" -> origin.withScale(origin.scale().multiply(DEGREES_PER_RADIAN));
            case "RADIANS" -> origin.withScale(origin.scale().divide(DEGREES_PER_RADIAN));
            default -> origin;
        };
    }

    private static ValueOrigin getOrigin(@Nullable Field field) {
        return field == null ? ValueOrigin.NONE : field.getOrigin();
    }
}
