package org.skyshard.planner.binding;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;
import org.skyshard.planner.typing.Unit;
import org.skyshard.planner.typing.ValueOrigin;

/** Binds ADQL's IN_UNIT, for which it derives the unit of an expression from the units of its columns. */
final class UnitBinder {
    private static final String NAME = "IN_UNIT";

    private final ExpressionBinder expressions;

    UnitBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    Scalar bindConversion(SqlCall call) {
        Coercions.checkArgumentCount(NAME, call.operandCount(), 2, 2);
        Scalar value = Coercions.toDouble(NAME, expressions.bind(call.operand(0)));
        String source = deriveUnit(call.operand(0));
        if (source.isEmpty()) {
            throw new InvalidCallException(
                    NAME + " needs a value with a known unit: a column that declares one, DISTANCE, AREA,"
                            + " or a sum, MIN, MAX, AVG or similar function of values that have the same unit");
        }
        return Scalars.apply(
                Function.MULTIPLY, value, Constant.of(Unit.getConversionFactor(source, getTargetUnit(call))));
    }

    /** Returns the unit that a function gives whatever its arguments' units are; empty for any other node. */
    private String getResultUnit(SqlNode node) {
        return switch (ExpressionBinder.getFunctionName(node)) {
            case "DISTANCE",
                    SciSqlGeometry.SEPARATION,
                    "COORD1",
                    "COORD2",
                    "GALACTIC_L",
                    "GALACTIC_B",
                    "GALACTIC_LONGITUDE",
                    "GALACTIC_LATITUDE",
                    "ECLIPTIC_LONGITUDE",
                    "ECLIPTIC_LATITUDE" -> "deg";
            case "AREA" -> "deg**2";
            default -> getTargetUnit(node);
        };
    }

    /** Returns the unit that a call of IN_UNIT gives; empty for any other node. */
    String getTargetUnit(@Nullable SqlNode node) {
        return node instanceof SqlCall call
                        && ExpressionBinder.getFunctionName(call).equals(NAME)
                ? Literals.requireText(
                        "the unit of " + NAME,
                        expressions.getKeyReferences().bindOverInput(() -> expressions.bind(call.operand(1))))
                : "";
    }

    /** Returns an empty string if the unit is unknown. That includes any product: {@code ra * 3600} is hardly in degrees. */
    String deriveUnit(SqlNode node) {
        KeyReferences keys = expressions.getKeyReferences();
        if (keys.isActive()) {
            // The unit of a grouping key is that of its expression.
            return keys.bindOverInput(() -> deriveUnit(node));
        }
        if (node instanceof SqlIdentifier identifier) {
            String aliasedUnit = expressions.mapAlias(identifier, this::deriveUnit);
            Field field = expressions.findField(identifier);
            return aliasedUnit != null
                    ? aliasedUnit
                    : field == null
                                    || !(Types.isNumeric(field.column().type())
                                            || Types.isArray(field.column().type()))
                            ? ""
                            : field.schema().unit();
        }
        if (node.isA(SqlKind.QUERY)) {
            return new OperatorBinder(expressions)
                    .bindScalarSubquery(node)
                    .schema()
                    .unit();
        }
        return node instanceof SqlCall call
                ? expressions.getScope().bindInOperands(call, () -> deriveCallUnit(call))
                : "";
    }

    private String deriveCallUnit(SqlCall call) {
        ValueOrigin.Element element = ValueOperands.findFieldElement(expressions, call);
        if (element != null) {
            return element.unit();
        }
        String resultUnit = getResultUnit(call);
        if (!resultUnit.isEmpty()) {
            return resultUnit;
        }
        return deriveCommonUnit(
                switch (call.getKind()) {
                    case PLUS, MINUS, MINUS_PREFIX, PLUS_PREFIX -> call.getOperandList();
                    default ->
                        switch (ExpressionBinder.getFunctionName(call)) {
                            case "ABS", "SUM", "ARRAY_SUM", "STDDEV", "STDDEV_POP", "STDDEV_SAMP", "MAD" ->
                                call.getOperandList();
                            default -> ValueOperands.findOperands(expressions.getScope(), call);
                        };
                });
    }

    /** A literal has the unit of the other operands. */
    private String deriveCommonUnit(List<SqlNode> operands) {
        List<String> units = operands.stream()
                .filter(operand -> !(operand instanceof SqlLiteral))
                .map(this::deriveUnit)
                .distinct()
                .toList();
        return units.size() == 1 ? units.getFirst() : "";
    }
}
