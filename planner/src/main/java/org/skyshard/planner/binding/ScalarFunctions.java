package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.function.ArrayFunctions;
import org.skyshard.planner.function.PhotometryFunctions;
import org.skyshard.planner.function.RegexFunctions;
import org.skyshard.planner.geometry.FrameConversion;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.syntax.ParsedStatement;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.Intervals;
import org.skyshard.planner.typing.TimestampFunctions;

/** The named scalar functions other than geometry and RAND. */
final class ScalarFunctions {
    private record Definition(
            int minimumArguments, int maximumArguments, BiFunction<String, List<Scalar>, Scalar> binding) {}

    private static final Map<String, Definition> DEFINITIONS = new HashMap<>();

    static {
        for (FunctionDefinition definition : FunctionRegistry.getDefinitions()) {
            definition.signature().ifPresent(signature -> defineBySignature(definition.function(), signature));
        }
        defineCoordinate("GALACTIC_LONGITUDE GALACTIC_L", SkyFrame.GALACTIC, 0);
        defineCoordinate("GALACTIC_LATITUDE GALACTIC_B", SkyFrame.GALACTIC, 1);
        defineCoordinate("ECLIPTIC_LONGITUDE", SkyFrame.ECLIPTIC, 0);
        defineCoordinate("ECLIPTIC_LATITUDE", SkyFrame.ECLIPTIC, 1);
        define(
                ParsedStatement.ARRAY_CONSTRUCTOR_NAME,
                0,
                Integer.MAX_VALUE,
                (_, elements) -> ArrayFunctions.constructArray(elements));
        for (Function function : EnumSet.range(Function.CARDINALITY, Function.ARRAY_AVG)) {
            define(function.name(), 1, 1, (_, arguments) -> ArrayFunctions.reduceArray(function, arguments));
        }
        define("ARRAY_LENGTH", 1, 1, (_, arguments) -> ArrayFunctions.reduceArray(Function.CARDINALITY, arguments));
        define("ARRAY_SLICE", 3, 3, ArrayFunctions::sliceArray);
        define("ARRAY_CONTAINS", 2, 2, ArrayFunctions::findElement);
        define("PI", 0, 0, (_, _) -> Constant.of(Math.PI));
        define("ABS", 1, 1, (name, arguments) -> bindArithmetic(name, Function.ABS, arguments));
        define(
                "SIGN",
                1,
                1,
                (name, arguments) -> Scalars.cast(bindArithmetic(name, Function.SIGN, arguments), ValueType.BIGINT));
        define("MOD", 2, 2, (name, arguments) -> bindArithmetic(name, Function.MOD, arguments));
        define("FLOOR", 1, 1, (name, arguments) -> bindRounding(name, Function.FLOOR, arguments));
        define("CEILING CEIL", 1, 1, (name, arguments) -> bindRounding(name, Function.CEILING, arguments));
        define("ROUND", 1, 2, (name, arguments) -> bindRounding(name, Function.ROUND, arguments));
        define("TRUNCATE TRUNC", 1, 2, (name, arguments) -> bindRounding(name, Function.TRUNCATE, arguments));
        for (Function function : List.of(Function.COALESCE, Function.GREATEST, Function.LEAST)) {
            define(function.name(), 1, Integer.MAX_VALUE, (name, arguments) -> {
                List<Scalar> values = Coercions.unify(name, arguments);
                Scalar first = function == Function.COALESCE
                        ? values.getFirst()
                        : Coercions.requireScalar(name, values.getFirst());
                return values.size() == 1 || first.type() == Types.NULL
                        ? first
                        : new Call(function, first.type(), values);
            });
        }
        define(
                "NULLIF",
                2,
                2,
                (_, arguments) -> Scalars.createCase(
                        Coercions.compareNullable(Function.EQUAL, arguments.get(0), arguments.get(1)),
                        Constant.createNull(arguments.get(0).type()),
                        arguments.get(0)));

        define("DATE_PART EXTRACT", 2, 2, TimestampFunctions::extractField);
        define("DATE_TRUNC", 2, 2, TimestampFunctions::truncateToUnit);
        define("DATE_DIFF DATEDIFF", 3, 3, TimestampFunctions::countBoundaries);
        define(
                "YEAR MONTH DAY HOUR MINUTE SECOND",
                1,
                1,
                (name, arguments) ->
                        TimestampFunctions.extractField(name, List.of(Constant.of(name), arguments.getFirst())));
        define("MJD_TO_TIMESTAMP", 1, 1, TimestampFunctions::convertFromMjd);
        define("TIMESTAMP_TO_MJD", 1, 1, TimestampFunctions::convertToMjd);
        define(
                Intervals.FUNCTION_NAME,
                1,
                2,
                (_, arguments) -> Intervals.bindLiteral(arguments).toDays());
        define("IF", 3, 3, (name, arguments) -> {
            List<Scalar> results = Coercions.unify(name, arguments.subList(1, 3));
            return Scalars.createCase(
                    Coercions.toCondition(name, arguments.getFirst()), results.get(0), results.get(1));
        });
        define("REGEXP_LIKE", 2, 3, RegexFunctions::bindMatch);
        define("IFNULL", 2, 2, (_, arguments) -> bindCall("COALESCE", arguments));
        define("ISFINITE", 1, 1, (name, arguments) -> compareWithInfinity(name, Function.LESS, arguments));
        define("ISINF", 1, 1, (name, arguments) -> compareWithInfinity(name, Function.EQUAL, arguments));
        define(
                "CONCAT",
                1,
                Integer.MAX_VALUE,
                (_, arguments) -> arguments.stream()
                        .map(value -> Scalars.apply(
                                Function.COALESCE, Scalars.cast(value, ValueType.VARCHAR), Constant.of("")))
                        .reduce((first, second) -> Scalars.apply(Function.CONCAT, first, second))
                        .orElseThrow());
        define("STRPOS", 2, 2, (_, arguments) -> bindCall("POSITION", arguments.reversed()));
        define("LEFT RIGHT", 2, 2, ScalarFunctions::bindAffix);
        define("TRIM", 1, 2, (name, arguments) -> bindTrim(name, Function.TRIM, arguments));
        define("LTRIM", 1, 2, (name, arguments) -> bindTrim(name, Function.LEFT_TRIM, arguments));
        define("RTRIM", 1, 2, (name, arguments) -> bindTrim(name, Function.RIGHT_TRIM, arguments));
        define("SUBSTRING SUBSTR", 2, 3, (name, arguments) -> {
            List<Scalar> converted = new ArrayList<>(toStrings(name, arguments.subList(0, 1)));
            arguments.stream().skip(1).forEach(value -> converted.add(Coercions.toBigint(name, value)));
            return new Call(Function.SUBSTRING, ValueType.VARCHAR, converted);
        });

        define(
                "IVO_HEALPIX_INDEX",
                3,
                3,
                (name, arguments) -> Call.of(
                        Function.HEALPIX_INDEX,
                        ValueType.BIGINT,
                        Coercions.toBigint(name, arguments.get(0)),
                        Coercions.toDouble(name, arguments.get(1)),
                        Coercions.toDouble(name, arguments.get(2))));
        define("FLUX_TO_MAGNITUDE FLUX_TO_MAG", 1, 2, PhotometryFunctions::bindMagnitude);
        define("MAGNITUDE_TO_FLUX MAG_TO_FLUX", 1, 2, PhotometryFunctions::bindFlux);
        define("SCISQL_NANOJANSKYTOABMAG", 1, 1, PhotometryFunctions::bindSciSqlMagnitude);
        define("SCISQL_ABMAGTONANOJANSKY", 1, 1, PhotometryFunctions::bindSciSqlFlux);
        define("SCISQL_NANOJANSKYTOABMAGSIGMA", 2, 2, PhotometryFunctions::bindSciSqlMagnitudeError);
        defineOnDoubles(SciSqlGeometry.SEPARATION, 4, 6, SciSqlGeometry::computeSeparation);
        defineOnDoubles("SCISQL_S2PTINCIRCLE", 5, 5, SciSqlGeometry::testCircle);
        defineOnDoubles("SCISQL_S2PTINBOX", 6, 6, SciSqlGeometry::testBox);
        defineOnDoubles(SciSqlGeometry.ELLIPSE_TEST, 7, 7, SciSqlGeometry::testEllipse);
        defineOnDoubles("SCISQL_S2PTINCPOLY", 8, Integer.MAX_VALUE, SciSqlGeometry::testPolygon);
    }

    private ScalarFunctions() {}

    static boolean isDefined(String name) {
        return DEFINITIONS.containsKey(name);
    }

    static Scalar bindCall(String name, List<Scalar> arguments) {
        Definition definition = getDefinition(name);
        Coercions.checkArgumentCount(
                name, arguments.size(), definition.minimumArguments(), definition.maximumArguments());
        return definition.binding().apply(name, arguments);
    }

    private static Definition getDefinition(String name) {
        return Objects.requireNonNull(DEFINITIONS.get(name));
    }

    static Scalar bindArithmetic(String name, Function function, List<Scalar> operands) {
        List<Scalar> numbers = Coercions.toArithmetic(name, operands);
        return new Call(function, numbers.getFirst().type(), numbers);
    }

    static List<Scalar> toStrings(String name, List<Scalar> values) {
        return values.stream()
                .map(value -> Coercions.requireType(name, value, ValueType.VARCHAR))
                .toList();
    }

    private static Scalar bindRounding(String name, Function function, List<Scalar> arguments) {
        Scalar value = Coercions.toArithmetic(name, arguments.subList(0, 1)).getFirst();
        if (arguments.size() == 1 && Types.isInteger(value.type())) {
            // As in ADQL, FLOOR and CEILING give a DOUBLE, so that dividing their result does not truncate.
            boolean widens =
                    (function == Function.FLOOR || function == Function.CEILING) && value.type() != ValueType.DECIMAL;
            return widens ? Scalars.cast(value, ValueType.DOUBLE) : value;
        }
        if (function == Function.FLOOR || function == Function.CEILING) {
            return Scalars.apply(function, value);
        }
        return Scalars.apply(
                function, value, arguments.size() == 1 ? Constant.of(0L) : Coercions.toBigint(name, arguments.get(1)));
    }

    private static Scalar compareWithInfinity(String name, Function comparison, List<Scalar> arguments) {
        return Scalars.createPredicate(
                comparison,
                Scalars.apply(Function.ABS, Coercions.toDouble(name, arguments.getFirst())),
                Constant.of(Double.POSITIVE_INFINITY));
    }

    /** Binds LEFT and RIGHT. A negative count is the number of characters to omit. */
    private static Scalar bindAffix(String name, List<Scalar> arguments) {
        Scalar text = Coercions.requireType(name, arguments.get(0), ValueType.VARCHAR);
        Scalar count = Coercions.toBigint(name, arguments.get(1));
        Scalar length = Call.of(Function.CHAR_LENGTH, ValueType.BIGINT, text);
        Scalar kept = Scalars.createCase(
                Scalars.createPredicate(Function.LESS, count, Constant.of(0L)),
                Scalars.apply(Function.GREATEST, Scalars.apply(Function.ADD, length, count), Constant.of(0L)),
                Scalars.createPredicate(Function.GREATER, count, length),
                length,
                count);
        Scalar skipped = name.equals("LEFT") ? Constant.of(0L) : Scalars.apply(Function.SUBTRACT, length, kept);
        return Scalars.apply(Function.SUBSTRING, text, Scalars.apply(Function.ADD, skipped, Constant.of(1L)), kept);
    }

    private static Scalar bindTrim(String name, Function function, List<Scalar> arguments) {
        List<Scalar> strings = toStrings(name, arguments);
        return Scalars.apply(function, strings.getFirst(), strings.size() == 1 ? Constant.of(" ") : strings.get(1));
    }

    private static void defineBySignature(Function function, FunctionDefinition.Signature signature) {
        List<ValueType> types = signature.parameterTypes();
        define(String.join(" ", signature.sqlNames()), types.size(), types.size(), (name, arguments) -> {
            List<Scalar> converted = new ArrayList<>();
            for (Scalar argument : arguments) {
                ValueType type = types.get(converted.size());
                converted.add(
                        switch (type) {
                            case DOUBLE -> Coercions.toDouble(name, argument);
                            case BIGINT -> Coercions.toBigint(name, argument);
                            default -> Coercions.requireType(name, argument, type);
                        });
            }
            return new Call(function, signature.resultType(), converted);
        });
    }

    private static void defineOnDoubles(
            String names,
            int minimumArguments,
            int maximumArguments,
            java.util.function.Function<List<Scalar>, Scalar> expansion) {
        define(
                names,
                minimumArguments,
                maximumArguments,
                (name, arguments) -> expansion.apply(arguments.stream()
                        .map(value -> Coercions.toDouble(name, value))
                        .toList()));
    }

    private static void defineCoordinate(String names, SkyFrame frame, int coordinateIndex) {
        define(
                names,
                2,
                2,
                (name, arguments) -> FrameConversion.convertPosition(
                                arguments.stream()
                                        .map(value -> Coercions.toDouble(name, value))
                                        .toList(),
                                SkyFrame.ICRS,
                                frame)
                        .get(coordinateIndex));
    }

    /** {@code names} are separated by spaces. */
    private static void define(
            String names,
            int minimumArguments,
            int maximumArguments,
            BiFunction<String, List<Scalar>, Scalar> binding) {
        for (String name : names.split(" ")) {
            DEFINITIONS.put(name, new Definition(minimumArguments, maximumArguments, binding));
        }
    }
}
