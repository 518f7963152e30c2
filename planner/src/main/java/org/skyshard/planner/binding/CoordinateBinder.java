package org.skyshard.planner.binding;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Types;

/** Derives which coordinate of which system an expression is, from the coordinates that it reads. */
final class CoordinateBinder {
    private final ExpressionBinder expressions;

    CoordinateBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
    }

    /** Returns a field with the UCD of {@code value}, which is the bound {@code node}; null if it is no coordinate. */
    @Nullable
    Field deriveField(SqlNode node, Scalar value) {
        String ucd = Types.isNumeric(value.type()) ? deriveUcd(node) : "";
        if (ucd.isEmpty()) {
            return null;
        }
        boolean isArithmetic = node instanceof SqlCall call
                && !findArithmeticOperands(call).isEmpty()
                && !ucd.equals(FieldAnnotations.MIXED_UCD);
        return Field.create("", new Column(value.type()))
                .withAnnotations("", isArithmetic ? ucd + ";arith" : ucd, "", Field.Position.OTHER);
    }

    private String deriveUcd(SqlNode node) {
        if (node instanceof SqlIdentifier identifier) {
            String aliasedUcd = expressions.mapAlias(identifier, this::deriveUcd);
            return aliasedUcd != null ? aliasedUcd : findUcd(expressions.findField(identifier));
        }
        if (node.isA(SqlKind.QUERY)) {
            return findUcd(new OperatorBinder(expressions).bindScalarSubquery(node));
        }
        if (!(node instanceof SqlCall call)) {
            return "";
        }
        // The clause decides whether a name is a column or an alias.
        Scope scope = expressions.getScope();
        Clause clause = scope.clause;
        if (call.getKind() == SqlKind.OVER) {
            clause = Clause.WINDOW_ARGUMENT;
        } else if (clause != Clause.WINDOW_ARGUMENT && AggregateBinder.isAggregate(call)) {
            clause = Clause.AGGREGATE_ARGUMENT;
        }
        return scope.bindInClause(clause, () -> deriveCallUcd(call));
    }

    private String deriveCallUcd(SqlCall call) {
        String name = ExpressionBinder.getFunctionName(call);
        if (name.startsWith("GALACTIC_") || name.startsWith("ECLIPTIC_")) {
            SkyFrame frame = name.startsWith("GALACTIC_") ? SkyFrame.GALACTIC : SkyFrame.ECLIPTIC;
            return FieldAnnotations.getUcd(frame, name.endsWith("_LONGITUDE") || name.endsWith("_L"));
        }
        if (name.equals("COORD1") || name.equals("COORD2")) {
            return findUcd(new GeometryBinder(expressions).findPointCoordinate(call));
        }
        List<SqlNode> alternatives = ValueOperands.findOperands(call);
        if (!alternatives.isEmpty()) {
            return FieldAnnotations.mergeCoordinateUcds(deriveUcds(alternatives));
        }
        // A conversion to another system needs both coordinates, so arithmetic on only one stays in its system.
        Set<String> ucds = deriveUcds(findArithmeticOperands(call));
        return ucds.size() == 1 ? ucds.iterator().next() : "";
    }

    private Set<String> deriveUcds(List<SqlNode> nodes) {
        Set<String> ucds = new HashSet<>();
        nodes.forEach(node -> ucds.add(deriveUcd(node)));
        ucds.remove("");
        return ucds;
    }

    private String findUcd(@Nullable Field field) {
        return field == null
                ? ""
                : FieldAnnotations.findCoordinateUcd(
                        field, expressions.getScope().getVisibleFields());
    }

    /** A scaled term that is added to an unscaled one is an offset, as in {@code delta + b / 3600}, whatever its columns' names. */
    private static List<SqlNode> omitOffset(List<SqlNode> terms) {
        List<SqlNode> unscaled = terms.stream()
                .filter(term -> term.getKind() != SqlKind.TIMES && term.getKind() != SqlKind.DIVIDE)
                .toList();
        return unscaled.stream().allMatch(term -> term.getKind() == SqlKind.LITERAL) ? terms : unscaled;
    }

    private static List<SqlNode> findArithmeticOperands(SqlCall call) {
        List<SqlNode> operands = call.getOperandList();
        return switch (call.getKind()) {
            case PLUS, MINUS -> omitOffset(operands);
            case TIMES, PLUS_PREFIX, MINUS_PREFIX -> operands;
            case DIVIDE, MOD, CAST, FLOOR, CEIL -> operands.subList(0, 1);
            default ->
                switch (ExpressionBinder.getFunctionName(call)) {
                    case "IN_UNIT",
                            "MOD",
                            "ROUND",
                            "TRUNCATE",
                            "FLOOR",
                            "CEIL",
                            "CEILING",
                            "DEGREES",
                            "RADIANS",
                            "SUM" -> operands.subList(0, 1);
                    default -> List.of();
                };
        };
    }
}
