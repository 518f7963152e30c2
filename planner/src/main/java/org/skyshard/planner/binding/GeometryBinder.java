package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.MocText;
import org.skyshard.common.geometry.ShapeText;
import org.skyshard.common.geometry.StcText;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.geometry.FrameConversion;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.geometry.GeometryColumns;
import org.skyshard.planner.geometry.GeometryPredicates;
import org.skyshard.planner.logical.Relations;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.ParameterTrace;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Simplifier;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.SqlErrors;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.InvalidCallException;

/** Binds ADQL's geometry constructors and the functions of geometries. */
final class GeometryBinder {
    private static final Set<String> CONSTRUCTORS = Set.of(
            "POINT", "CIRCLE", "BOX", "POLYGON", "CENTROID", "REGION", "MOC", "EPOCH_PROP_POS", "IVO_EPOCH_PROP_POS");
    private static final Set<String> FUNCTIONS =
            Set.of("CONTAINS", "INTERSECTS", "DISTANCE", "AREA", "COORD1", "COORD2", "COORDSYS");
    private static final Set<String> CAST_TARGETS = Set.of("POINT", "CIRCLE", "POLYGON", "REGION", "MOC");

    private final ExpressionBinder expressions;
    private final PositionBinder positions;

    GeometryBinder(ExpressionBinder expressions) {
        this.expressions = expressions;
        positions = new PositionBinder(expressions);
    }

    static boolean isDefined(String name) {
        return CONSTRUCTORS.contains(name) || FUNCTIONS.contains(name);
    }

    /** Binds a call as a scalar, which for a constructor is the geometry's text. */
    Scalar bindCall(String name, SqlCall call) {
        if (CONSTRUCTORS.contains(name)) {
            return expressions.formatGeometry(call, construct(name, call.getOperandList()));
        }
        boolean takesCoordinates = name.equals("DISTANCE") && call.operandCount() == 4;
        boolean binary = name.equals("CONTAINS") || name.equals("INTERSECTS") || name.equals("DISTANCE");
        if (name.equals("DISTANCE") && call.operandCount() != 2 && !takesCoordinates) {
            throw new InvalidCallException(
                    "DISTANCE takes two points or four numbers, not " + call.operandCount() + " argument(s)");
        }
        Geometry first;
        Geometry second;
        if (takesCoordinates) {
            first = positions.bindPosition(name, call.getOperandList());
            second = positions.bindPosition(name, call.getOperandList().subList(2, 4));
        } else {
            Coercions.checkArgumentCount(name, call.operandCount(), binary ? 2 : 1, binary ? 2 : 1);
            first = requireGeometry(name, call.operand(0));
            second = binary ? requireGeometry(name, call.operand(1)) : first;
        }

        if (binary) {
            first = first.withSystem(first.system().resolveAgainst(second.system()));
            second = second.withSystem(second.system().resolveAgainst(first.system()));
            first = positions.useStoredPosition(first);
            second = positions.useStoredPosition(second);
            SkyFrame frame = FrameConversion.chooseCommonFrame(first, second);
            first = first.convertTo(frame);
            second = second.convertTo(frame);
        } else if (name.startsWith("COORD")) {
            checkSingleFrame(name, first.system());
            if (name.equals("COORDSYS") && first.system().origin() == CoordinateSystem.Origin.UNCERTAIN) {
                first.system().checkConversion(SkyFrame.ICRS);
            }
            expressions.getScope().pointSystems.put(call, first.system());
        }
        return switch (name) {
            case "CONTAINS" -> Call.of(Function.CAST, ValueType.INTEGER, GeometryPredicates.testWithin(first, second));
            case "INTERSECTS" ->
                Call.of(Function.CAST, ValueType.INTEGER, GeometryPredicates.testIntersects(first, second));
            case "DISTANCE" -> {
                expressions.getQueries().recordDistance();
                yield requirePoint(name, first).computeDistance(requirePoint(name, second));
            }
            case "AREA" -> first.computeArea();
            case "COORDSYS" -> Constant.of(first.system().frame().toString());
            default -> requirePoint(name, first).components().get(name.equals("COORD1") ? 0 : 1);
        };
    }

    /** Returns the system of the point in a call of COORD1 or COORD2. */
    CoordinateSystem findPointSystem(SqlCall call) {
        return Objects.requireNonNullElseGet(
                expressions.getScope().pointSystems.get(call),
                () -> requireGeometry(ExpressionBinder.getFunctionName(call), call.operand(0))
                        .system());
    }

    /** Returns the coordinates that a HEALPix index is computed from: ICRS, if the point is equatorial or the query names its frame. */
    static List<Scalar> getIndexedPosition(String name, Geometry point) {
        CoordinateSystem system = requirePoint(name, point).system();
        if (!system.isExplicit() && !system.frame().getName().isEquatorial()) {
            return point.components();
        }
        system.checkConversion(SkyFrame.ICRS);
        return point.convertTo(SkyFrame.ICRS).components();
    }

    private static void checkSingleFrame(String name, CoordinateSystem system) {
        if (system.origin() == CoordinateSystem.Origin.MIXED) {
            throw new InvalidCallException(
                    name + " needs one coordinate system, but the results of the CASE have several");
        }
    }

    /** Returns the geometry that a constructor call or a column reference denotes, or null for any other node. */
    @Nullable
    Geometry findGeometry(SqlNode node) {
        SelectList.Output key = expressions.getKeyReferences().findOutput(node);
        if (key != null) {
            return key.geometry();
        }
        if (node instanceof SqlIdentifier identifier) {
            Field field = expressions.findField(identifier);
            return field == null ? expressions.mapAlias(identifier, this::findGeometry) : findColumnGeometry(field);
        }
        if (node.getKind() == SqlKind.CAST
                && ((SqlCall) node).operand(1) instanceof SqlDataTypeSpec type
                && CAST_TARGETS.contains(type.getTypeName().toString().toUpperCase(Locale.ROOT))) {
            Geometry operand = findGeometry(((SqlCall) node).operand(0));
            if (operand != null
                    && operand.shape()
                            .name()
                            .equalsIgnoreCase(type.getTypeName().toString())) {
                // The text would lose the coordinate system.
                return operand;
            }
            Scalar text = Coercions.requireType(
                    "CAST to a geometry", expressions.bind(((SqlCall) node).operand(0)), ValueType.VARCHAR);
            return parseText(
                    GeometryType.valueOf(type.getTypeName().toString().toUpperCase(Locale.ROOT)),
                    text,
                    ((SqlCall) node).operand(0),
                    operand);
        }
        if (node instanceof SqlCase conditional) {
            return findConditionalGeometry(conditional);
        }
        if (node.isA(SqlKind.QUERY)) {
            return new OperatorBinder(expressions).bindScalarSubquery(node).geometry();
        }
        String name = ExpressionBinder.getFunctionName(node);
        return CONSTRUCTORS.contains(name)
                ? ExpressionBinder.reportAt(node, () -> construct(name, ((SqlCall) node).getOperandList()))
                : null;
    }

    /** An enclosing circle has other columns of the row, which a grouping removes. */
    private @Nullable Geometry findColumnGeometry(Field field) {
        Geometry geometry = field.geometry();
        Geometry circle = geometry == null ? null : geometry.enclosingCircle();
        if (geometry == null || circle == null) {
            return geometry;
        }
        for (Scope owner = expressions.getScope(); owner != null; owner = owner.parent) {
            if (owner.clause != Clause.WHERE && owner.clause != Clause.JOIN && owner.fields.contains(field)) {
                return geometry.withEnclosingCircle(null);
            }
        }
        boolean isStoredPoint = geometry.shape() == GeometryType.POINT
                && circle.shape() == GeometryType.POINT
                && circle.system().equals(geometry.system());
        return isStoredPoint ? circle : geometry;
    }

    /** Returns null unless every result is NULL or a geometry, all with the same shape and size. */
    private @Nullable Geometry findConditionalGeometry(SqlCase conditional) {
        List<@Nullable Geometry> results = new ArrayList<>();
        Geometry first = null;
        for (SqlNode node : Relations.concatenate(
                conditional.getThenOperands(), List.of(Objects.requireNonNull(conditional.getElseOperand())))) {
            Geometry result = findGeometry(node);
            first = first == null ? result : first;
            if (result == null
                    ? !SqlUtil.isNullLiteral(node, false)
                    : !result.hasLayoutOf(Objects.requireNonNull(first))) {
                return null;
            }
            results.add(result);
        }
        if (first == null) {
            return null;
        }
        List<Geometry> geometries = results.stream().filter(Objects::nonNull).toList();
        CoordinateSystem preferred = findPreferredSystem(geometries);
        CoordinateSystem system = geometries.stream()
                        .allMatch(result -> result.system()
                                .resolveAgainst(preferred)
                                .frame()
                                .equals(preferred.frame()))
                ? preferred
                : new CoordinateSystem(SkyFrame.ICRS, CoordinateSystem.Origin.MIXED);
        if (first.isText() && system.origin() == CoordinateSystem.Origin.MIXED) {
            return null;
        }
        ValueType componentType = first.isText() ? ValueType.VARCHAR : ValueType.DOUBLE;
        results.replaceAll(result -> result == null
                ? null
                : result.withSystem(result.system().resolveAgainst(preferred)).convertTo(system.frame()));
        List<Scalar> components = new ArrayList<>();
        for (int component = 0; component < first.components().size(); component++) {
            List<Scalar> arguments = new ArrayList<>();
            for (int branch = 0; branch < results.size(); branch++) {
                if (branch < results.size() - 1) {
                    arguments.add(expressions.bindCondition(
                            "WHEN", conditional.getWhenOperands().get(branch)));
                }
                Geometry result = results.get(branch);
                arguments.add(
                        result == null
                                ? Constant.createNull(componentType)
                                : result.components().get(component));
            }
            components.add(new Call(Function.CASE, componentType, arguments));
        }
        return new Geometry(first.shape(), system, components);
    }

    /** Returns the first of the most explicitly given systems. */
    private static CoordinateSystem findPreferredSystem(List<Geometry> geometries) {
        return geometries.stream()
                .map(Geometry::system)
                .reduce(CoordinateSystem.DEFAULT, BinaryOperator.maxBy(Comparator.comparing(CoordinateSystem::origin)));
    }

    private Geometry requireGeometry(String name, SqlNode node) {
        Geometry geometry = findGeometry(node);
        if (geometry == null) {
            ValueType type = expressions.bind(node).type();
            throw SqlErrors.create(
                    node,
                    name + " needs a POINT, CIRCLE, BOX or POLYGON, not " + Types.getName(type)
                            + (type == ValueType.VARCHAR
                                    ? "; convert text with REGION(text) or CAST(text AS POINT)"
                                    : ""));
        }
        return geometry;
    }

    private static Geometry requirePoint(String name, Geometry geometry) {
        if (geometry.shape() != GeometryType.POINT) {
            throw new InvalidCallException(name + " needs a POINT, not a " + geometry.shape());
        }
        return geometry;
    }

    private Geometry construct(String name, List<SqlNode> operands) {
        if (name.equals("CENTROID")) {
            Coercions.checkArgumentCount(name, operands.size(), 1, 1);
            Geometry geometry = requireGeometry(name, operands.getFirst());
            return geometry.computeCentroid();
        }
        if (name.endsWith("EPOCH_PROP_POS")) {
            return EpochPropagation.bindPosition(name, expressions, operands);
        }
        if (name.equals("REGION") || name.equals("MOC")) {
            Coercions.checkArgumentCount(name, operands.size(), 1, 1);
            Geometry source = findGeometry(operands.getFirst());
            return source != null && source.shape().name().equals(name)
                    ? source
                    : parseText(
                            GeometryType.valueOf(name),
                            Coercions.requireType(name, expressions.bind(operands.getFirst()), ValueType.VARCHAR),
                            operands.getFirst(),
                            source);
        }
        CoordinateSystem declared = CoordinateSystem.DEFAULT;
        List<Scalar> numbers = new ArrayList<>();
        // By index in numbers, the source of each coordinate, and the point that starts there.
        List<@Nullable Field> sources = new ArrayList<>();
        List<@Nullable Geometry> points = new ArrayList<>();
        for (SqlNode node : operands) {
            Geometry point = findGeometry(node);
            if (point != null) {
                numbers.addAll(requirePoint(name, point).components());
                sources.addAll(Arrays.asList(null, null));
                points.addAll(Arrays.asList(point, null));
                continue;
            }
            PositionBinder.Operand operand = positions.bindOperand(node);
            if (node == operands.getFirst() && operand.value().type() == ValueType.VARCHAR) {
                declared = parseSystem(name, operand.value());
            } else {
                numbers.add(operand.value());
                sources.add(operand.source());
                points.add(null);
            }
        }
        boolean hasExtraNumber = switch (name) {
            case "POINT" -> numbers.size() == 3;
            case "CIRCLE" -> numbers.size() == 4;
            default -> numbers.size() % 2 == 1;
        };
        if (hasExtraNumber && numbers.getFirst().type() == Types.NULL) {
            // The coordinate system is NULL.
            numbers.removeFirst();
            sources.removeFirst();
            points.removeFirst();
        }
        numbers.replaceAll(value -> Coercions.toDouble(name, value));
        checkNumbers(name, numbers);
        int sizeCount = name.equals("POLYGON") ? 0 : numbers.size() - 2;
        operands.subList(operands.size() - sizeCount, operands.size())
                .forEach(new AngleChecker(expressions)::checkRadius);
        List<Geometry> vertices = new ArrayList<>();
        for (int index = 0; index < (name.equals("POLYGON") ? numbers.size() : 2); index += 2) {
            Geometry point = points.get(index);
            vertices.add(
                    point != null
                            ? point
                            : positions.createPoint(
                                    name,
                                    new PositionBinder.Operand(numbers.get(index), sources.get(index)),
                                    new PositionBinder.Operand(numbers.get(index + 1), sources.get(index + 1)),
                                    declared));
        }
        return createInCommonSystem(name, declared, numbers, vertices);
    }

    private static CoordinateSystem parseSystem(String name, Scalar text) {
        if (!(Simplifier.simplify(text) instanceof Constant constant)) {
            throw new InvalidCallException("the coordinate system of " + name + " must be a constant");
        }
        return constant.value() instanceof String system ? CoordinateSystem.parse(system) : CoordinateSystem.DEFAULT;
    }

    /** Converts each position to the declared system or, without one, to the system that the positions have. */
    private static Geometry createInCommonSystem(
            String name, CoordinateSystem declared, List<Scalar> numbers, List<Geometry> points) {
        CoordinateSystem common = declared.isExplicit() ? declared : findPreferredSystem(points);
        List<Scalar> converted = new ArrayList<>();
        for (Geometry point : points) {
            boolean adoptsDeclared = declared.isExplicit()
                    && (point.system().origin() == CoordinateSystem.Origin.DEFAULT
                            || point.system().origin() == CoordinateSystem.Origin.UNCERTAIN);
            if (adoptsDeclared) {
                point.system().checkConversion(declared.frame());
            }
            converted.addAll(
                    point.withSystem(adoptsDeclared ? declared : point.system().resolveAgainst(common))
                            .convertTo(common.frame())
                            .components());
        }
        converted.addAll(numbers.subList(converted.size(), numbers.size()));
        return createGeometry(name, common, converted);
    }

    private static void checkNumbers(String name, List<Scalar> numbers) {
        int count = numbers.size();
        try {
            StcText.checkNumberCount(name, count);
        } catch (IllegalArgumentException e) {
            throw new InvalidCallException(String.valueOf(e.getMessage()));
        }
        for (int index = 1; index < (name.equals("POLYGON") ? count : 2); index += 2) {
            if (ParameterTrace.evaluateGuarded(
                    numbers.get(index), value -> Math.abs(Constant.getNumber(value)) > 90, Boolean::equals)) {
                double dec = Constant.getNumber(numbers.get(index));
                throw new InvalidCallException(name + " has declination " + dec + ", which is outside [-90, 90]");
            }
        }
        for (Scalar side : name.equals("BOX") ? numbers.subList(2, 4) : List.<Scalar>of()) {
            double degrees = Constant.getNumber(Simplifier.simplify(side));
            if (Math.abs(degrees) >= 180) {
                throw new InvalidCallException("BOX has a side of " + degrees
                        + " degrees, which must be below 180; use BETWEEN for a coordinate range");
            }
        }
    }

    private static Geometry createGeometry(String name, CoordinateSystem system, List<Scalar> numbers) {
        if (name.equals("BOX")) {
            checkSingleFrame(name, system);
            return Geometry.createBox(system, numbers.get(0), numbers.get(1), numbers.get(2), numbers.get(3));
        }
        return new Geometry(GeometryType.valueOf(name), system, numbers);
    }

    /** {@code text} is the bound {@code node}, and the value of {@code source}, if any. A constant with one shape is bound as its constructor. */
    private Geometry parseText(GeometryType type, Scalar text, SqlNode node, @Nullable Geometry source) {
        CoordinateSystem unnamed = source == null
                ? CoordinateSystem.fromTextCoordinate(new CoordinateBinder(expressions).deriveTextCoordinate(node))
                : source.system();
        checkSingleFrame(type.name(), unnamed);
        CoordinateSystem system =
                source == null && unnamed.frame().equals(SkyFrame.ICRS) ? GeometryColumns.ICRS : unnamed;
        if (!(Simplifier.simplify(text) instanceof Constant(var _, String value))) {
            return Geometry.fromText(
                    type,
                    system,
                    Call.of(
                            Function.NORMALIZE_GEOMETRY,
                            ValueType.VARCHAR,
                            text,
                            Constant.of(type.name()),
                            Constant.of(system.frame().toString())));
        }
        try {
            if (ShapeText.normalizeText(value, type, system.frame()) == null) {
                throw new InvalidCallException("the text of a " + type + " has no numbers");
            }
        } catch (SkyshardException e) {
            throw new InvalidCallException(String.valueOf(e.getMessage()));
        }
        List<StcText.Part> parts = MocText.isMoc(value) ? List.of() : StcText.parseParts(value);
        if (parts.size() != 1) {
            return Geometry.fromText(type, system, Constant.of(value));
        }
        StcText.Part part = parts.getFirst();
        return createGeometry(
                part.name(),
                part.frame() == null ? unnamed : new CoordinateSystem(part.frame(), CoordinateSystem.Origin.DECLARED),
                Arrays.stream(part.numbers()).<Scalar>mapToObj(Constant::of).toList());
    }
}
