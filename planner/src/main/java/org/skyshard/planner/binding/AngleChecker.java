package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.AngleFacts;
import org.skyshard.planner.typing.AngleFacts.Division;
import org.skyshard.planner.typing.AngleScale;
import org.skyshard.planner.typing.ValueOrigin;

/**
 * Rejects an angle with an integer division that discards a remainder, such as the radius {@code 1/3600}, and a radius that is not in
 * degrees. All nodes must be bound.
 */
final class AngleChecker {
    private static final Set<String> ANGLE_FUNCTIONS =
            Set.of("AREA", "COORD1", "COORD2", "DEGREES", "RADIANS", "ASIN", "ACOS", "ATAN", "ATAN2");

    private static final Set<SqlKind> INEQUALITIES = Set.of(
            SqlKind.LESS_THAN,
            SqlKind.LESS_THAN_OR_EQUAL,
            SqlKind.GREATER_THAN,
            SqlKind.GREATER_THAN_OR_EQUAL,
            SqlKind.BETWEEN);

    private final ExpressionBinder expressions;

    AngleChecker(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    /** Checks an argument that is an angle. */
    void checkAngle(SqlNode node) {
        if (expressions.getQueries().hasIntegerDivision()) {
            checkDivisions(node, deriveFacts(node).withAngle(true), Division.CONVERSION);
        }
    }

    /** Checks a radius, a side, or a value that is compared with a distance. */
    void checkRadius(SqlNode node) {
        checkDegrees(node);
        if (expressions.getQueries().hasIntegerDivision()) {
            checkDivisions(node, deriveFacts(node).withAngle(true), Division.LARGE);
        }
    }

    /** Checks the unit of an angle that is not converted. */
    void checkDegrees(SqlNode node) {
        AngleScale scale = deriveScale(node);
        if (scale.isUnconvertedAngle()) {
            throw createUnitError(node, scale);
        }
    }

    /** Checks an inequality with ANY or ALL, whose subquery has the column {@code field}. */
    void checkQuantifiedComparison(SqlCall call, Field field) {
        if (expressions.getQueries().hasDistance() || expressions.getQueries().hasIntegerDivision()) {
            checkQuantifiedComparison(call, getFieldFacts(field).withOrigin(field.getOrigin()));
        }
    }

    private void checkQuantifiedComparison(SqlCall call, AngleFacts right) {
        AngleFacts left = deriveFieldFacts(call.operand(0));
        checkScales(call, left, right);
        AngleFacts facts = left.mergeWith(right);
        checkFacts(call, facts);
        if (left.isDistance() && left.origin().scale().equals(AngleScale.fromUnit("deg"))) {
            checkDivisions(call, facts, Division.LARGE);
        }
    }

    /** Checks a comparison or a sum of the first of {@code operands} with each other. */
    private void checkScales(SqlCall call, List<SqlNode> operands) {
        AngleFacts first = deriveFieldFacts(operands.getFirst());
        operands.stream().skip(1).forEach(operand -> checkScales(call, first, deriveFieldFacts(operand)));
    }

    /** A distance that the query has scaled, as in {@code DISTANCE(...) * 3600}, converts the other operand. */
    private static void checkScales(SqlCall call, AngleFacts left, AngleFacts right) {
        AngleScale ratio = right.origin().scale().divide(left.origin().scale());
        if ((left.isDistance() || right.isDistance()) && ratio.isUnconvertedRatio()) {
            throw createUnitError(call, ratio);
        }
    }

    private void checkDistanceComparison(SqlCall call) {
        List<SqlNode> operands = call.getOperandList();
        List<SqlNode> distances = operands.stream()
                .filter(operand -> deriveFacts(operand).isDistance())
                .toList();
        if (distances.stream()
                .anyMatch(operand ->
                        new UnitBinder(expressions).deriveUnit(operand).equals("deg"))) {
            operands.forEach(this::checkRadius);
        }
        if (!distances.isEmpty()) {
            checkScales(call, operands);
        }
    }

    static RuntimeException createUnitError(SqlNode node, AngleScale scale) {
        double unitsPerDegree = 1 / scale.unit().degrees();
        String size = scale.unit().isRadian()
                ? "RADIANS(1)"
                : String.format(Locale.ROOT, unitsPerDegree >= 60 ? "%.1f" : "%.12g", unitsPerDegree);
        return SqlErrors.create(
                node,
                "this angle has the unit " + scale.unit().symbol()
                        + ", but must be in degrees; convert it with IN_UNIT(column, 'deg') or column / " + size
                        + ". If another factor already converts it, write (IN_UNIT(column, 'deg') * " + size
                        + ") for the column");
    }

    private AngleScale deriveScale(SqlNode node) {
        return new OriginBinder(expressions).deriveOrigin(node).scale();
    }

    /** Checks {@code call}, whose bound form is {@code value}, if it compares or converts an angle. */
    void checkCall(SqlCall call, Scalar value) {
        if (call.getKind() == SqlKind.DIVIDE && Types.isInteger(value.type())) {
            expressions.getQueries().recordIntegerDivision();
        }
        if (expressions.getQueries().hasDistance()) {
            if (INEQUALITIES.contains(call.getKind())) {
                checkDistanceComparison(call);
            } else if (call.getKind() == SqlKind.MINUS && deriveFacts(call).isDistance()) {
                checkScales(call, call.getOperandList());
            } else if ((call.getKind() == SqlKind.SOME || call.getKind() == SqlKind.ALL)
                    && call.operand(1) instanceof SqlNodeList list) {
                list.forEach(element -> checkQuantifiedComparison(call, deriveFieldFacts(element)));
            }
        }
        if (!expressions.getQueries().hasIntegerDivision()) {
            return;
        }
        if (call.isA(SqlKind.COMPARISON) || call.getKind() == SqlKind.BETWEEN) {
            checkFacts(call, mergeFacts(deriveAllFacts(call.getOperandList())));
        } else if (ExpressionBinder.getFunctionName(call).equals("RADIANS")) {
            checkAngle(call.operand(0));
        }
    }

    /** Returns the facts of a field whose value is {@code node}, which include its origin. */
    AngleFacts deriveFieldFacts(SqlNode node) {
        return deriveFacts(node).withOrigin(new OriginBinder(expressions).deriveFieldOrigin(node));
    }

    private AngleFacts deriveFacts(SqlNode node) {
        if (node.isA(SqlKind.QUERY)) {
            return getFieldFacts(expressions.getScope().scalarSubqueries.get(node));
        }
        return switch (node) {
            case SqlIdentifier identifier -> {
                AngleFacts aliased = expressions.mapAlias(identifier, this::deriveFacts);
                yield aliased != null ? aliased : getFieldFacts(expressions.findField(identifier));
            }
            case SqlNumericLiteral literal -> AngleFacts.NONE.withConstant(evaluateInteger(expressions.bind(literal)));
            case SqlNodeList list -> mergeFacts(deriveAllFacts(list));
            case SqlCall call -> expressions.getScope().bindInOperands(call, () -> deriveCallFacts(call));
            default -> AngleFacts.NONE;
        };
    }

    private AngleFacts deriveCallFacts(SqlCall call) {
        String name = ExpressionBinder.getFunctionName(call);
        List<SqlNode> alternatives = ValueOperands.findOperands(expressions.getScope(), call);
        if (!alternatives.isEmpty()) {
            return mergeFacts(deriveAllFacts(alternatives));
        }
        List<AngleFacts> operands = deriveAllFacts(
                switch (name) {
                    case "SQRT", "POWER", "POW", "ASIN", "ACOS", "ATAN", "ATAN2" -> call.getOperandList();
                    default -> ValueOperands.findArithmeticOperands(call);
                });
        AngleFacts facts = mergeFacts(operands);
        if (name.equals("DISTANCE") || name.equals(SciSqlGeometry.SEPARATION)) {
            facts = facts.markDistance();
        } else if (ANGLE_FUNCTIONS.contains(name) || PositionBinder.isConversion(name)) {
            facts = facts.withAngle(true);
        } else if (call.getKind() == SqlKind.PLUS || call.getKind() == SqlKind.MINUS) {
            checkFacts(call, facts);
        }
        Scalar value = expressions.getScope().boundCalls.get(call);
        if (value == null || !Types.isInteger(value.type())) {
            return facts.withConstant(Double.NaN);
        }
        double left = operands.isEmpty() ? Double.NaN : operands.getFirst().constant();
        double right = operands.isEmpty() ? Double.NaN : operands.getLast().constant();
        return switch (call.getKind()) {
            case PLUS -> facts.withConstant(left + right);
            case MINUS -> facts.withConstant(left - right);
            case TIMES -> facts.withConstant(left * right);
            case MINUS_PREFIX -> facts.withConstant(-left);
            case DIVIDE -> facts.withConstant(Double.NaN).mergeWith(divideIntegers(call, left, right));
            default -> facts.withConstant(evaluateInteger(value));
        };
    }

    private AngleFacts divideIntegers(SqlCall call, double dividend, double divisor) {
        double remainder = dividend % divisor;
        double quotient = (dividend - remainder) / divisor;
        String message = String.format(
                Locale.ROOT,
                "the integer division %1$.0f/%2$.0f in an angle discards its remainder and gives %3$d; write %1$.1f/%2$.0f",
                dividend,
                divisor,
                (long) quotient);
        // A cast to an integer shows that the truncation is intended.
        Division division = Division.NONE;
        if (Double.isNaN(dividend) && call.operand(0).getKind() != SqlKind.CAST) {
            if (divisor == 60
                    || divisor % 3600 == 0
                    || deriveScale(call.operand(0)).hasOtherUnit()) {
                division = Division.CONVERSION;
            } else if (divisor > 60) {
                division = Division.LARGE;
            }
        }
        return new AngleFacts(
                false, Math.abs(remainder) > 0 ? message : "", quotient, false, division, ValueOrigin.NONE);
    }

    private static double evaluateInteger(Scalar value) {
        return Types.isInteger(value.type()) && !Scalars.contains(value, Column.class::isInstance)
                ? Constant.getNumber(Simplifier.simplify(value))
                : Double.NaN;
    }

    private AngleFacts getFieldFacts(@Nullable Field field) {
        if (field == null) {
            return AngleFacts.NONE;
        }
        String unit = field.schema().unit();
        // The unit h is more often that of a duration.
        boolean hasAngleUnit = AngleUnit.isSpecified(unit)
                && !Set.of(AngleUnit.UNKNOWN, AngleUnit.HOUR).contains(AngleUnit.parse(unit));
        return hasAngleUnit
                        || FieldAnnotations.findCoordinate(
                                        field, expressions.getScope().getVisibleFields())
                                .hasFrame()
                ? field.angleFacts().withAngle(true)
                : field.angleFacts();
    }

    private List<AngleFacts> deriveAllFacts(List<SqlNode> nodes) {
        List<AngleFacts> facts = new ArrayList<>(nodes.size());
        for (SqlNode node : nodes) {
            facts.add(deriveFacts(node));
        }
        return facts;
    }

    private static AngleFacts mergeFacts(List<AngleFacts> facts) {
        return facts.stream().reduce(AngleFacts.NONE, AngleFacts::mergeWith);
    }

    /** Outside of geometry, a variable's integer division may be intended, as for a bin number. */
    private static void checkDivisions(SqlNode node, AngleFacts facts, Division leastRejected) {
        checkFacts(node, facts);
        if (facts.division().compareTo(leastRejected) >= 0) {
            throw SqlErrors.create(
                    node,
                    "an integer division in this angle discards its remainder; give the divisor a decimal point, as in radius / 3600.0");
        }
    }

    private static void checkFacts(SqlNode node, AngleFacts facts) {
        if (facts.isAngle() && !facts.truncation().isEmpty()) {
            throw SqlErrors.create(node, facts.truncation());
        }
    }
}
