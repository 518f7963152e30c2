package org.skyshard.plan;

import static org.skyshard.plan.ValueType.BIGINT;
import static org.skyshard.plan.ValueType.DOUBLE;
import static org.skyshard.plan.ValueType.VARCHAR;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.skyshard.common.DataType;
import org.skyshard.plan.FunctionDefinition.Family;
import org.skyshard.plan.FunctionDefinition.Signature;
import org.skyshard.plan.FunctionDefinition.Trait;

/** Holds one {@link FunctionDefinition} for each {@link Function}. */
public final class FunctionRegistry {
    /** Exceeds the distance from 1970 of every timestamp in the years 1 to 9999. */
    private static final double MAXIMUM_MICROSECONDS = 3e17;

    private static final Map<Function, FunctionDefinition> DEFINITIONS = new EnumMap<>(Function.class);

    static {
        registerAll(
                Family.INTRINSIC,
                Set.of(Trait.ACCEPTS_NULL),
                Function.AND,
                Function.OR,
                Function.IS_NULL,
                Function.IS_NOT_NULL,
                Function.IS_NOT_DISTINCT_FROM,
                Function.IN,
                Function.CASE,
                Function.COALESCE,
                Function.GREATEST,
                Function.LEAST,
                Function.RANDOM);
        registerAll(Family.INTRINSIC, Set.of(Trait.ACCEPTS_NULL, Trait.FAILS), Function.FAIL_IF);
        registerAll(Family.MODEL, Set.of(Trait.ACCEPTS_NULL), Function.PREDICT, Function.PREDICT_ARRAY);
        registerAll(
                Family.INTRINSIC,
                Set.of(),
                Function.NOT,
                Function.EQUAL,
                Function.NOT_EQUAL,
                Function.LESS,
                Function.LESS_OR_EQUAL,
                Function.GREATER,
                Function.GREATER_OR_EQUAL,
                Function.CAST,
                Function.IN_SAMPLE);

        registerAll(
                Family.NUMERIC,
                Set.of(Trait.OVERFLOWS),
                Function.ADD,
                Function.SUBTRACT,
                Function.MULTIPLY,
                Function.DIVIDE,
                Function.NEGATE,
                Function.ABS,
                Function.ROUND);
        registerAll(Family.NUMERIC, Set.of(), Function.MOD, Function.FLOOR, Function.CEILING, Function.TRUNCATE);
        registerEntries(
                Family.NUMERIC,
                new Entry(Function.SIGN).setRange(-1, 1),
                new Entry(Function.BIT_AND).setSignature("BIT_AND", BIGINT, BIGINT, BIGINT),
                new Entry(Function.BIT_OR).setSignature("BIT_OR", BIGINT, BIGINT, BIGINT),
                new Entry(Function.BIT_XOR).setSignature("BIT_XOR", BIGINT, BIGINT, BIGINT),
                new Entry(Function.BIT_NOT).setSignature("BIT_NOT", BIGINT, BIGINT),
                new Entry(Function.SHIFT_LEFT).setSignature("SHIFT_LEFT", BIGINT, BIGINT, BIGINT),
                new Entry(Function.SHIFT_RIGHT).setSignature("SHIFT_RIGHT", BIGINT, BIGINT, BIGINT),
                new Entry(Function.SQRT).setSignature("SQRT", DOUBLE, DOUBLE),
                new Entry(Function.EXP).setSignature("EXP", DOUBLE, DOUBLE),
                new Entry(Function.LN).setSignature("LN LOG", DOUBLE, DOUBLE),
                new Entry(Function.LOG10).setSignature("LOG10", DOUBLE, DOUBLE),
                new Entry(Function.LOG2).setSignature("LOG2", DOUBLE, DOUBLE),
                new Entry(Function.ASINH).setSignature("ASINH", DOUBLE, DOUBLE),
                new Entry(Function.ERF).setSignature("ERF", DOUBLE, DOUBLE).setRange(-1, 1),
                new Entry(Function.WIDTH_BUCKET)
                        .setSignature("WIDTH_BUCKET", BIGINT, DOUBLE, DOUBLE, DOUBLE, BIGINT)
                        .setRange(0, Integer.MAX_VALUE + 1.0),
                new Entry(Function.WRAP_LONGITUDE).setRange(0, 360),
                new Entry(Function.POWER).setSignature("POWER POW", DOUBLE, DOUBLE, DOUBLE),
                new Entry(Function.SIN).setSignature("SIN", DOUBLE, DOUBLE).setRange(-1, 1),
                new Entry(Function.COS).setSignature("COS", DOUBLE, DOUBLE).setRange(-1, 1),
                new Entry(Function.TAN).setSignature("TAN", DOUBLE, DOUBLE),
                new Entry(Function.COT).setSignature("COT", DOUBLE, DOUBLE),
                new Entry(Function.ASIN).setSignature("ASIN", DOUBLE, DOUBLE),
                new Entry(Function.ACOS).setSignature("ACOS", DOUBLE, DOUBLE),
                new Entry(Function.ATAN).setSignature("ATAN", DOUBLE, DOUBLE),
                new Entry(Function.ATAN2).setSignature("ATAN2", DOUBLE, DOUBLE, DOUBLE),
                new Entry(Function.DEGREES).setSignature("DEGREES", DOUBLE, DOUBLE),
                new Entry(Function.RADIANS).setSignature("RADIANS", DOUBLE, DOUBLE));

        registerAll(
                Family.TEXT,
                Set.of(),
                Function.CONCAT,
                Function.SUBSTRING,
                Function.TRIM,
                Function.LEFT_TRIM,
                Function.RIGHT_TRIM,
                Function.LIKE,
                Function.ILIKE,
                Function.REGEXP_LIKE);
        registerEntries(
                Family.TEXT,
                new Entry(Function.LOWER).setSignature("LOWER", VARCHAR, VARCHAR),
                new Entry(Function.UPPER).setSignature("UPPER", VARCHAR, VARCHAR),
                new Entry(Function.CHAR_LENGTH).setSignature("CHAR_LENGTH CHARACTER_LENGTH LENGTH", BIGINT, VARCHAR),
                new Entry(Function.POSITION).setSignature("POSITION", BIGINT, VARCHAR, VARCHAR),
                new Entry(Function.REPLACE).setSignature("REPLACE", VARCHAR, VARCHAR, VARCHAR, VARCHAR));

        registerAll(
                Family.GEOMETRY,
                Set.of(Trait.FAILS),
                Function.POLYGON_CONTAINS,
                Function.POLYGON_AREA,
                Function.POLYGON_EDGE_DISTANCE,
                Function.POLYGONS_INTERSECT,
                Function.POLYGON_WITHIN_POLYGON,
                Function.HEALPIX_INDEX);
        registerEntries(
                Family.GEOMETRY,
                new Entry(Function.DISTANCE).setRange(0, 180),
                new Entry(Function.FORMAT_GEOMETRY_NUMBER),
                new Entry(Function.FRAME_LONGITUDE).setRange(0, 360),
                new Entry(Function.FRAME_LATITUDE).setRange(-90, 90));

        registerAll(
                Family.REGION,
                Set.of(Trait.PARSES_GEOMETRY),
                Function.REGION_CONTAINS,
                Function.REGIONS_INTERSECT,
                Function.REGION_WITHIN_REGION,
                Function.BOUNDING_RA,
                Function.BOUNDING_DEC,
                Function.BOUNDING_RADIUS);
        registerAll(
                Family.REGION,
                Set.of(Trait.FAILS),
                Function.NORMALIZE_GEOMETRY,
                Function.REGION_AREA,
                Function.CENTROID_RA,
                Function.CENTROID_DEC);

        registerAll(Family.ARRAY, Set.of(Trait.ACCEPTS_NULL), Function.ARRAY_CONSTRUCT);
        registerAll(Family.ARRAY, Set.of(Trait.FAILS), Function.ARRAY_CONCAT);
        registerAll(
                Family.ARRAY,
                Set.of(),
                Function.ARRAY_ELEMENT,
                Function.ARRAY_SLICE,
                Function.CARDINALITY,
                Function.ARRAY_MIN,
                Function.ARRAY_MAX,
                Function.ARRAY_SUM,
                Function.ARRAY_AVG,
                Function.ARRAY_CONTAINS,
                Function.ARRAY_NORMALIZE);
        registerEntries(
                Family.TIMESTAMP,
                new Entry(Function.TIMESTAMP_ADD),
                new Entry(Function.TIMESTAMP_FIELD),
                new Entry(Function.TIMESTAMP_MICROSECONDS).setRange(-MAXIMUM_MICROSECONDS, MAXIMUM_MICROSECONDS));
    }

    private FunctionRegistry() {}

    private static final class Entry {
        private final Function function;
        private Optional<Signature> signature = Optional.empty();
        private double minimum = Double.NEGATIVE_INFINITY;
        private double maximum = Double.POSITIVE_INFINITY;

        Entry(Function function) {
            this.function = function;
        }

        /** {@code sqlNames} are separated by spaces. */
        Entry setSignature(String sqlNames, ValueType resultType, ValueType... parameterTypes) {
            signature = Optional.of(new Signature(List.of(sqlNames.split(" ")), resultType, List.of(parameterTypes)));
            return this;
        }

        Entry setRange(double newMinimum, double newMaximum) {
            minimum = newMinimum;
            maximum = newMaximum;
            return this;
        }
    }

    public static FunctionDefinition getDefinition(Function function) {
        FunctionDefinition definition = DEFINITIONS.get(function);
        if (definition == null) {
            throw new IllegalArgumentException("function " + function + " is not registered");
        }
        return definition;
    }

    public static List<FunctionDefinition> getDefinitions() {
        return List.copyOf(DEFINITIONS.values());
    }

    public static boolean hasTrait(Function function, Trait trait) {
        return getDefinition(function).traits().contains(trait);
    }

    /** Returns true if a call fails for some arguments, of which the first has {@code argumentType}. Excludes {@link #canCastFail} and integer overflow. */
    public static boolean canFail(Function function, ValueType argumentType) {
        return hasTrait(function, Trait.FAILS)
                || (argumentType == ValueType.DECIMAL_ARRAY
                        && (function == Function.ARRAY_SUM || function == Function.ARRAY_AVG));
    }

    /** Returns true if a CAST between two different types fails for some values. */
    public static boolean canCastFail(DataType source, DataType target) {
        if (source.isArray() && target.isArray()) {
            return canCastFail(source.getElementType(), target.getElementType());
        }
        return switch (source) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, DECIMAL, REAL, DOUBLE ->
                switch (target) {
                    case BOOLEAN, DOUBLE, VARCHAR -> false;
                    case REAL -> source == DataType.DOUBLE;
                    case SMALLINT, INTEGER, BIGINT, DECIMAL ->
                        source == DataType.REAL || source == DataType.DOUBLE || source.compareTo(target) > 0;
                    default -> true;
                };
            default -> target != DataType.VARCHAR;
        };
    }

    private static void registerAll(Family family, Set<Trait> traits, Function... functions) {
        for (Function function : functions) {
            registerEntry(family, traits, new Entry(function));
        }
    }

    private static void registerEntries(Family family, Entry... entries) {
        for (Entry entry : entries) {
            registerEntry(family, Set.of(), entry);
        }
    }

    private static void registerEntry(Family family, Set<Trait> traits, Entry entry) {
        FunctionDefinition definition =
                new FunctionDefinition(entry.function, family, traits, entry.signature, entry.minimum, entry.maximum);
        if (DEFINITIONS.put(entry.function, definition) != null) {
            throw new IllegalStateException("function " + entry.function + " is registered twice");
        }
    }
}
