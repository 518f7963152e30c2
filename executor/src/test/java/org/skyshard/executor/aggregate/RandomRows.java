package org.skyshard.executor.aggregate;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.skyshard.common.DataType;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;
import org.skyshard.plan.PlanTypes;

/** Seeded test data and aggregate calls over it. */
public final class RandomRows {
    public static final List<DataType> TYPES = List.of(
            DataType.BIGINT,
            DataType.VARCHAR,
            DataType.INTEGER,
            DataType.DOUBLE,
            DataType.DOUBLE,
            DataType.REAL,
            DataType.BIGINT,
            DataType.DECIMAL,
            DataType.BOOLEAN,
            DataType.DOUBLE);
    public static final int CLUSTER = 0;
    public static final int TEXT = 1;
    public static final int SMALL_INTEGER = 2;
    public static final int FIRST_DOUBLE = 3;
    public static final int DECIMAL = 7;
    public static final int FLAG = 8;
    public static final int COARSE_DOUBLE = 9;

    private static final List<Double> SPECIAL_VALUES = List.of(
            0.0,
            -0.0,
            Double.MIN_VALUE,
            -3 * Double.MIN_VALUE,
            Double.MIN_NORMAL,
            Double.MAX_VALUE,
            -Double.MAX_VALUE,
            Double.POSITIVE_INFINITY,
            Double.NEGATIVE_INFINITY,
            1.0,
            0x1p53);

    private RandomRows() {}

    /** Returns rows that are clustered on the first column. */
    public static List<List<Object>> createRows(Random random, int rowCount) {
        int[] distributions = random.ints(3, 0, 8).toArray();
        int meanClusterSize = List.of(2, 10, 60, 5000).get(random.nextInt(4));
        double nullProbability = List.of(0.0, 0.05, 0.6).get(random.nextInt(3));
        int integerShift = random.nextBoolean() ? 0 : random.nextInt(64);
        List<List<Object>> rows = new ArrayList<>();
        Long cluster = null;
        for (int index = 0; index < rowCount; index++) {
            if (random.nextInt(meanClusterSize) == 0) {
                cluster = random.nextLong();
            }
            List<Object> row = Arrays.asList(
                    cluster,
                    List.of("", "g", "r", "ri", "é").get(random.nextInt(5)),
                    random.nextInt(12) - 3,
                    createDouble(random, distributions[0]),
                    createDouble(random, distributions[1]),
                    (float) createDouble(random, distributions[2]),
                    random.nextLong() >> integerShift,
                    new BigInteger(100, random).subtract(BigInteger.ONE.shiftLeft(99)),
                    random.nextInt(4) != 0,
                    random.nextInt(5) * (random.nextBoolean() ? 0.5 : -0.5));
            for (int column = 1; column < row.size(); column++) {
                if (random.nextDouble() < nullProbability) {
                    row.set(column, null);
                }
            }
            rows.add(row);
        }
        return rows;
    }

    public static AggregateCall createCall(Random random) {
        AggregateFunction function = AggregateFunction.forNumber(random.nextInt(AggregateFunction.BOOL_OR_VALUE + 1));
        int anyColumn = random.nextInt(TYPES.size());
        int first = SMALL_INTEGER + random.nextInt(DECIMAL - SMALL_INTEGER + 1);
        int second = SMALL_INTEGER + random.nextInt(DECIMAL - SMALL_INTEGER + 1);
        List<Integer> arguments = switch (function) {
            case COUNT -> random.nextBoolean() ? List.of() : List.of(anyColumn);
            case MIN, MAX, PERCENTILE_DISC -> List.of(anyColumn);
            case BOOL_AND, BOOL_OR -> List.of(FLAG);
            case SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP, PERCENTILE_CONT -> List.of(first);
            default -> List.of(first, second);
        };
        AggregateCall.Builder call = createCall(function, TYPES, arguments).toBuilder()
                .setDistinct(!arguments.isEmpty() && random.nextInt(5) == 0)
                .setFraction(List.of(0.0, 0.125, 0.5, 0.5, 0.75, 1.0).get(random.nextInt(6)))
                .setDescending(random.nextInt(4) == 0);
        return random.nextInt(4) == 0 ? call.setFilterColumn(FLAG).build() : call.build();
    }

    /** Returns a call of each function that describes a distribution or a light curve, except the periodogram. */
    public static List<AggregateCall> createStatisticCalls(Random random) {
        return EnumSet.range(AggregateFunction.MODE, AggregateFunction.VON_NEUMANN_ETA).stream()
                .map(function -> {
                    List<Integer> arguments = switch (function) {
                        case MODE -> List.of(random.nextInt(TYPES.size()));
                        case SKEWNESS, KURTOSIS -> List.of(FIRST_DOUBLE + random.nextInt(3));
                        case WEIGHTED_AVG, REDUCED_CHI2 -> List.of(FIRST_DOUBLE + random.nextInt(3), COARSE_DOUBLE);
                        case MAD -> List.of(FIRST_DOUBLE);
                        case STETSON_K -> List.of(FIRST_DOUBLE, COARSE_DOUBLE);
                        default -> List.of(COARSE_DOUBLE, FIRST_DOUBLE);
                    };
                    AggregateCall.Builder call =
                            createCall(function, TYPES, arguments).toBuilder().setDistinct(random.nextInt(5) == 0);
                    return random.nextInt(4) == 0 ? call.setFilterColumn(FLAG).build() : call.build();
                })
                .toList();
    }

    public static AggregateCall createCall(AggregateFunction function, List<DataType> types, List<Integer> arguments) {
        DataType type = arguments.isEmpty() ? DataType.BIGINT : types.get(arguments.getFirst());
        DataType resultType = switch (function) {
            case COUNT, REGR_COUNT -> DataType.BIGINT;
            case MIN, MAX, MODE, PERCENTILE_DISC, BOOL_AND, BOOL_OR -> type;
            case SUM ->
                switch (type) {
                    case INTEGER -> DataType.BIGINT;
                    case BIGINT, DECIMAL -> DataType.DECIMAL;
                    default -> DataType.DOUBLE;
                };
            default -> DataType.DOUBLE;
        };
        AggregateCall.Builder call =
                AggregateCall.newBuilder().setFunction(function).setResultType(PlanTypes.toValueType(resultType));
        for (int column : arguments) {
            call.addArgumentColumns(column).addArgumentTypes(PlanTypes.toValueType(types.get(column)));
        }
        return call.build();
    }

    private static double createDouble(Random random, int distribution) {
        return switch (distribution) {
            case 0 -> 200 + random.nextGaussian() * 1e-5;
            case 1 -> random.nextGaussian() * Math.exp(random.nextGaussian() * 6);
            case 2 -> Math.scalb(random.nextGaussian(), random.nextInt(-1074, 1020));
            case 3 -> random.nextInt(30) == 0 ? SPECIAL_VALUES.get(random.nextInt(SPECIAL_VALUES.size())) : 0.1;
            case 4 -> random.nextInt(-40, 40) * Double.MIN_VALUE;
            case 5 -> Math.nextDown(0x1p25) - random.nextInt(3) * 0x1p-28;
            case 6 -> Math.scalb((double) random.nextInt(-2, 3), random.nextInt(-120, 120));
            default -> random.nextDouble() * 1e-160;
        };
    }
}
