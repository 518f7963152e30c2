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

/** Rejects an angle with a constant integer division that discards a remainder, such as the radius {@code 1/3600}. All nodes must be bound. */
final class AngleChecker {
    private static final Set<String> ANGLE_FUNCTIONS =
            Set.of("DISTANCE", "AREA", "COORD1", "COORD2", "DEGREES", "RADIANS", "ASIN", "ACOS", "ATAN", "ATAN2");

    private final ExpressionBinder expressions;

    AngleChecker(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    /** Checks an argument that is an angle. */
    void checkAngle(SqlNode node) {
        if (expressions.getQueries().hasIntegerDivision()) {
            checkFacts(node, deriveFacts(node).withAngle(true));
        }
    }

    /** Checks {@code call}, whose bound form is {@code value}, if it compares or converts an angle. */
    void checkCall(SqlCall call, Scalar value) {
        if (call.getKind() == SqlKind.DIVIDE && Types.isInteger(value.type())) {
            expressions.getQueries().recordIntegerDivision();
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

    AngleFacts deriveFacts(SqlNode node) {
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
        List<SqlNode> alternatives = ValueOperands.findOperands(call);
        if (!alternatives.isEmpty()) {
            return mergeFacts(deriveAllFacts(alternatives));
        }
        List<AngleFacts> operands = deriveAllFacts(
                switch (name) {
                    case "SQRT", "POWER", "POW", "ASIN", "ACOS", "ATAN", "ATAN2" -> call.getOperandList();
                    default -> ValueOperands.findArithmeticOperands(call);
                });
        AngleFacts facts = mergeFacts(operands);
        if (ANGLE_FUNCTIONS.contains(name) || PositionBinder.isConversion(name)) {
            facts = facts.withAngle(true);
        } else if (call.getKind() == SqlKind.PLUS || call.getKind() == SqlKind.MINUS) {
            checkFacts(call, facts);
        }
        Scalar value = expressions.getScope().boundCalls.get(call);
        if (value == null
                || !Types.isInteger(value.type())
                || expressions.getQueries().getNumericCasts().isProvisional(value)) {
            return facts.withConstant(Double.NaN);
        }
        double left = operands.isEmpty() ? Double.NaN : operands.getFirst().constant();
        double right = operands.isEmpty() ? Double.NaN : operands.getLast().constant();
        return switch (call.getKind()) {
            case PLUS -> facts.withConstant(left + right);
            case MINUS -> facts.withConstant(left - right);
            case TIMES -> facts.withConstant(left * right);
            case MINUS_PREFIX -> facts.withConstant(-left);
            case DIVIDE -> facts.withConstant(Double.NaN).mergeWith(divideIntegers(left, right));
            default -> facts.withConstant(evaluateInteger(value));
        };
    }

    private static AngleFacts divideIntegers(double dividend, double divisor) {
        double remainder = dividend % divisor;
        double quotient = (dividend - remainder) / divisor;
        String message = String.format(
                Locale.ROOT,
                "the integer division %1$.0f/%2$.0f in an angle discards its remainder and gives %3$d; write %1$.1f/%2$.0f",
                dividend,
                divisor,
                (long) quotient);
        return new AngleFacts(false, Math.abs(remainder) > 0 ? message : "", quotient);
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

    private static void checkFacts(SqlNode node, AngleFacts facts) {
        if (facts.isAngle() && !facts.truncation().isEmpty()) {
            throw SqlErrors.create(node, facts.truncation());
        }
    }
}
