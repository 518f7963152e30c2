package org.skyshard.planner.binding;

import java.util.Collections;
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
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;
import org.skyshard.planner.typing.Unit;
import org.skyshard.planner.typing.ValueOrigin;

/** Derives the unit of an expression from the units of its columns, to bind ADQL's IN_UNIT and to check the arguments of functions. */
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

    /** Rejects an argument whose unit is a multiple of the one that the function {@code name} expects. The call must be valid. */
    void checkArguments(String name, List<SqlNode> arguments) {
        List<String> expectedUnits = getExpectedUnits(name, arguments);
        for (int index = 0; index < expectedUnits.size(); index++) {
            String expectedUnit = expectedUnits.get(index);
            String unit = expectedUnit.isEmpty() ? "" : deriveArgumentUnit(arguments.get(index));
            if (Unit.needsConversion(unit, expectedUnit)) {
                throw SqlErrors.create(
                        arguments.get(index),
                        "argument " + (index + 1) + " of " + name + " has the unit " + unit + ", but must be in "
                                + expectedUnit + "; convert it with IN_UNIT(column, '" + expectedUnit + "')"
                                + getOriginHint(expectedUnit));
            }
        }
    }

    /** Returns the unit of each argument. It is empty if any unit is valid, or if {@link PositionBinder} converts the argument. */
    private List<String> getExpectedUnits(String name, List<SqlNode> arguments) {
        return switch (name) {
            case "EPOCH_PROP_POS", "IVO_EPOCH_PROP_POS" ->
                arguments.size() == 6
                        ? List.of("", "", "mas/yr", "mas/yr", "yr", "yr")
                        : List.of("", "", "mas", "mas/yr", "mas/yr", "km/s", "yr", "yr");
            // An explicit zero point defines the unit of the flux.
            case "FLUX_TO_MAG", "FLUX_TO_MAGNITUDE", "SCISQL_NANOJANSKYTOABMAG" ->
                arguments.size() == 1 ? List.of("nJy") : List.of("", "mag");
            case "MAG_TO_FLUX", "MAGNITUDE_TO_FLUX", "SCISQL_ABMAGTONANOJANSKY" ->
                Collections.nCopies(arguments.size(), "mag");
            // The result depends only on the ratio of the arguments.
            case "SCISQL_NANOJANSKYTOABMAGSIGMA" -> List.of("", deriveArgumentUnit(arguments.getFirst()));
            case "MJD_TO_TIMESTAMP" -> List.of("d");
            default -> List.of();
        };
    }

    /** IN_UNIT scales a time, but does not change its origin. */
    private static String getOriginHint(String expectedUnit) {
        return switch (expectedUnit) {
            case "yr" -> " and add the Julian year of its origin; for an MJD, write 2000 + (column - 51544.5) / 365.25";
            case "d" -> " and add the MJD of its origin; for a Julian year, write 51544.5 + (column - 2000) * 365.25";
            default -> "";
        };
    }

    private String deriveArgumentUnit(SqlNode argument) {
        return argument.getKind() == SqlKind.CAST
                ? deriveArgumentUnit(((SqlCall) argument).operand(0))
                : deriveUnit(argument);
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
