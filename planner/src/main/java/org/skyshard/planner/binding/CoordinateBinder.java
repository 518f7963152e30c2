package org.skyshard.planner.binding;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;

/** Derives which coordinate of which system an expression is, from the coordinates that it reads. */
final class CoordinateBinder {
    /** A term with at most this constant factor converts arcminutes or a smaller unit to degrees, and is an offset. */
    private static final double MAX_OFFSET_FACTOR = 1.0 / 60;

    /** These can restore a coordinate, as in a circular mean. ACOS is omitted, because it usually gives a distance. */
    private static final Set<String> TRIGONOMETRIC_FUNCTIONS = Set.of("SIN", "COS", "TAN", "ASIN", "ATAN", "ATAN2");

    private final ExpressionBinder expressions;

    /** Each level of a sum examines all terms below it, which without these caches would take cubic time. */
    private final IdentityHashMap<SqlNode, Boolean> constantNodes = new IdentityHashMap<>(2);

    private final IdentityHashMap<SqlNode, Boolean> offsetNodes = new IdentityHashMap<>(2);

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
        return Field.create("", new Column(value.type())).withAnnotations("", ucd, "", Field.Position.OTHER);
    }

    private String deriveUcd(SqlNode node) {
        if (node instanceof SqlIdentifier identifier) {
            String aliasedUcd = expressions.mapAlias(identifier, this::deriveUcd);
            return aliasedUcd != null ? aliasedUcd : findUcd(expressions.findField(identifier));
        }
        if (node.isA(SqlKind.QUERY)) {
            return findUcd(new OperatorBinder(expressions).bindScalarSubquery(node));
        }
        return node instanceof SqlCall call
                ? expressions.getScope().bindInOperands(call, () -> deriveCallUcd(call))
                : "";
    }

    private String deriveCallUcd(SqlCall call) {
        String name = ExpressionBinder.getFunctionName(call);
        if (isConversion(call)) {
            SkyFrame frame = name.startsWith("GALACTIC_") ? SkyFrame.GALACTIC : SkyFrame.ECLIPTIC;
            return CoordinateUcds.getUcd(frame, name.endsWith("_LONGITUDE") || name.endsWith("_L"));
        }
        if (name.equals("COORD1") || name.equals("COORD2")) {
            return findUcd(new GeometryBinder(expressions).findPointCoordinate(call));
        }
        List<SqlNode> alternatives = ValueOperands.findOperands(call);
        if (!alternatives.isEmpty()) {
            return CoordinateUcds.mergeAlternatives(deriveUcds(alternatives));
        }
        if (isSum(call)) {
            return deriveSumUcd(call.getOperandList());
        }
        if (TRIGONOMETRIC_FUNCTIONS.contains(name)) {
            return CoordinateUcds.markUncertain(CoordinateUcds.combineOperands(deriveUcds(call.getOperandList())));
        }
        // A conversion to another system needs both coordinates, so arithmetic on only one stays in its system.
        return CoordinateUcds.combineOperands(deriveUcds(findArithmeticOperands(call)));
    }

    /** Beside a term of unknown kind, a coordinate is uncertain: either could be the position, and the other its offset. */
    private String deriveSumUcd(List<SqlNode> operands) {
        List<SqlNode> terms =
                operands.stream().filter(term -> findConstant(term) == null).toList();
        List<SqlNode> offsets = terms.stream().filter(this::isOffset).toList();
        List<SqlNode> positions = offsets.size() == terms.size()
                ? terms
                : terms.stream().filter(term -> !offsets.contains(term)).toList();
        List<String> ucds = deriveUcds(positions);
        String ucd = CoordinateUcds.combineOperands(ucds);
        if (ucd.isEmpty() && offsets.size() < terms.size()) {
            // A scaled term can be a coordinate in a smaller unit, except for l and b, which then are lengths.
            return CoordinateUcds.markUncertain(CoordinateUcds.combineOperands(deriveUcds(offsets.stream()
                    .filter(term -> !readsSingleLetterCoordinate(term))
                    .toList())));
        }
        return !ucd.isEmpty() && ucds.contains("") && positions.stream().noneMatch(this::isDefinitePosition)
                ? CoordinateUcds.markUncertain(ucd)
                : ucd;
    }

    private List<String> deriveUcds(List<SqlNode> nodes) {
        return nodes.stream().map(this::deriveUcd).toList();
    }

    private String findUcd(@Nullable Field field) {
        return field == null
                ? ""
                : FieldAnnotations.findCoordinateUcd(
                        field, expressions.getScope().getVisibleFields());
    }

    private boolean isOffset(SqlNode node) {
        Boolean isOffset = offsetNodes.get(node);
        if (isOffset == null) {
            isOffset = computeIsOffset(node);
            offsetNodes.put(node, isOffset);
        }
        return isOffset;
    }

    private boolean computeIsOffset(SqlNode node) {
        if (node instanceof SqlIdentifier identifier) {
            Field field = expressions.findField(identifier);
            return field != null && FieldAnnotations.isDeviation(field);
        }
        return isSum(node)
                ? ((SqlCall) node)
                        .getOperandList().stream().allMatch(term -> findConstant(term) != null || isOffset(term))
                : computeFactor(node) <= MAX_OFFSET_FACTOR;
    }

    /** Returns the magnitude of the constant factors and divisors of a product. */
    private double computeFactor(SqlNode node) {
        Scalar constant = findConstant(node);
        if (constant != null) {
            return Math.abs(Constant.getNumber(Simplifier.simplify(constant)));
        }
        if (!(node instanceof SqlCall call)) {
            return 1;
        }
        return switch (call.getKind()) {
            case TIMES -> computeFactor(call.operand(0)) * computeFactor(call.operand(1));
            case DIVIDE -> computeFactor(call.operand(0)) / computeFactor(call.operand(1));
            case PLUS_PREFIX, MINUS_PREFIX -> computeFactor(call.operand(0));
            default -> 1;
        };
    }

    /** Returns the value of {@code node} if it reads no column, and otherwise null. */
    private @Nullable Scalar findConstant(SqlNode node) {
        Scalar value = node instanceof SqlNumericLiteral
                ? expressions.bind(node)
                : expressions.getScope().boundCalls.get(node);
        return value != null
                        && constantNodes.computeIfAbsent(node, _ -> !Scalars.contains(value, Column.class::isInstance))
                ? value
                : null;
    }

    /** Returns true if {@code l} or {@code b} itself is a factor of {@code node}. */
    private boolean readsSingleLetterCoordinate(SqlNode node) {
        return node instanceof SqlIdentifier identifier
                ? identifier.names.getLast().length() == 1 && !deriveUcd(node).isEmpty()
                : node instanceof SqlCall call
                        && call.isA(Set.of(SqlKind.TIMES, SqlKind.DIVIDE, SqlKind.MINUS_PREFIX))
                        && findArithmeticOperands(call).stream().anyMatch(this::readsSingleLetterCoordinate);
    }

    /** Returns true for a table's position column, a converted coordinate, or a sum with such a term. No name implies these. */
    private boolean isDefinitePosition(SqlNode node) {
        if (node instanceof SqlIdentifier identifier) {
            Field field = expressions.findField(identifier);
            return field != null && field.storedPosition();
        }
        return isSum(node)
                ? ((SqlCall) node).getOperandList().stream().anyMatch(this::isDefinitePosition)
                : isConversion(node);
    }

    private static boolean isSum(SqlNode node) {
        return node.getKind() == SqlKind.PLUS || node.getKind() == SqlKind.MINUS;
    }

    private static boolean isConversion(SqlNode node) {
        String name = ExpressionBinder.getFunctionName(node);
        return name.startsWith("GALACTIC_") || name.startsWith("ECLIPTIC_");
    }

    private static List<SqlNode> findArithmeticOperands(SqlCall call) {
        List<SqlNode> operands = call.getOperandList();
        return switch (call.getKind()) {
            case PLUS, MINUS, TIMES, PLUS_PREFIX, MINUS_PREFIX -> operands;
            case TRIM -> operands.subList(2, 3);
            case DIVIDE, MOD, CAST, FLOOR, CEIL -> operands.subList(0, 1);
            default ->
                switch (ExpressionBinder.getFunctionName(call)) {
                    case "IN_UNIT",
                            "ABS",
                            "LTRIM",
                            "RTRIM",
                            "REPLACE",
                            "MOD",
                            "ROUND",
                            "TRUNCATE",
                            "TRUNC",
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
