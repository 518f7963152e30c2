package org.skyshard.executor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.skyshard.plan.AggregateCall;
import org.skyshard.plan.AggregateFunction;

/** The aggregate functions, computed directly from their definitions with BigDecimal. */
public final class ReferenceAggregates {
    /** Enough digits that converting a quotient to a double rounds as the exact quotient would. */
    private static final int QUOTIENT_DIGITS = 1500;

    private ReferenceAggregates() {}

    /** Requires identical bits, except from the functions that round more than once. */
    public static void assertResult(AggregateCall call, List<List<Object>> rows, Object actual) {
        Object expected = computeResult(call, rows);
        boolean roundedOnce = switch (call.getFunction()) {
            case STDDEV_POP, STDDEV_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 -> false;
            default -> true;
        };
        if (!roundedOnce && expected instanceof Double value && Double.isFinite(value)) {
            assertThat((Double) actual).as("%s", call).isCloseTo(value, Offset.offset(3 * Math.ulp(value)));
        } else {
            assertThat(actual).as("%s", call).isEqualTo(expected);
        }
    }

    /** Replaces -0.0 by 0.0, and NaN by null. */
    public static Object normalizeValue(Object value) {
        return switch (value) {
            case Double number -> number.isNaN() ? null : (Object) (number + 0.0);
            case Float number -> number + 0.0f;
            case null, default -> value;
        };
    }

    public static List<Object> projectRow(List<Object> row, List<Integer> columns) {
        return columns.stream().map(column -> normalizeValue(row.get(column))).toList();
    }

    @SuppressWarnings("unchecked")
    public static int compareValues(Object left, Object right) {
        return ((Comparable<Object>) normalizeValue(left)).compareTo(normalizeValue(right));
    }

    private static Object computeResult(AggregateCall call, List<List<Object>> rows) {
        Stream<List<Object>> stream = rows.stream()
                .filter(row -> !call.hasFilterColumn() || Objects.equals(row.get(call.getFilterColumn()), true))
                .map(row -> projectRow(row, call.getArgumentColumnsList()))
                .filter(arguments -> arguments.stream().allMatch(Objects::nonNull));
        List<List<Object>> tuples = (call.getDistinct() ? stream.distinct() : stream).toList();
        if (call.getFunction() == AggregateFunction.COUNT || call.getFunction() == AggregateFunction.REGR_COUNT) {
            return (long) tuples.size();
        }
        if (tuples.isEmpty()) {
            return null;
        }
        List<Object> y = tuples.stream().map(List::getFirst).toList();
        List<Object> x = tuples.stream().map(List::getLast).toList();
        long count = y.size();
        return normalizeValue(
                switch (call.getFunction()) {
                    case MIN, BOOL_AND -> Collections.min(y, ReferenceAggregates::compareValues);
                    case MAX, BOOL_OR -> Collections.max(y, ReferenceAggregates::compareValues);
                    case PERCENTILE_CONT, PERCENTILE_DISC -> computePercentile(call, y);
                    case SUM ->
                        switch (call.getResultType()) {
                            case BIGINT -> (Object) sumValues(y).longValueExact();
                            case DECIMAL -> sumValues(y).toBigIntegerExact();
                            default -> divideSum(y, 1);
                        };
                    case AVG, REGR_AVGY -> divideSum(y, count);
                    case REGR_AVGX -> divideSum(x, count);
                    case VAR_POP, COVAR_POP -> toDouble(divideScatter(y, x, count * count));
                    case VAR_SAMP, COVAR_SAMP -> toDouble(divideScatter(y, x, count * (count - 1)));
                    case STDDEV_POP -> computeSquareRoot(divideScatter(y, y, count * count));
                    case STDDEV_SAMP -> computeSquareRoot(divideScatter(y, y, count * (count - 1)));
                    case REGR_SXX -> toDouble(divideScatter(x, x, count));
                    case REGR_SYY -> toDouble(divideScatter(y, y, count));
                    case REGR_SXY -> toDouble(divideScatter(y, x, count));
                    default -> computeRegression(call.getFunction(), y, x);
                });
    }

    private static Object computePercentile(AggregateCall call, List<Object> values) {
        List<Object> ascending =
                values.stream().sorted(ReferenceAggregates::compareValues).toList();
        List<Object> sorted = call.getDescending() ? ascending.reversed() : ascending;
        if (call.getFunction() == AggregateFunction.PERCENTILE_DISC) {
            return sorted.get(Math.max(1, (int) Math.ceil(call.getFraction() * sorted.size())) - 1);
        }
        double position = call.getFraction() * (sorted.size() - 1);
        double first = ((Number) sorted.get((int) position)).doubleValue();
        double second = ((Number) sorted.get((int) Math.ceil(position))).doubleValue();
        double result = first * (1 - position % 1) + second * (position % 1);
        return first == second ? first : Math.clamp(result, Math.min(first, second), Math.max(first, second));
    }

    private static Double computeRegression(AggregateFunction function, List<Object> y, List<Object> x) {
        BigDecimal scatterXy = computeScatter(y, x);
        if (scatterXy == null || computeScatter(x, x).signum() == 0) {
            return null;
        }
        BigDecimal scatterX = computeScatter(x, x);
        BigDecimal scatterProduct = scatterX.multiply(computeScatter(y, y));
        BigDecimal squared = divideValues(scatterXy.pow(2), scatterProduct);
        return switch (function) {
            case REGR_SLOPE -> toDouble(divideValues(scatterXy, scatterX));
            case REGR_INTERCEPT ->
                toDouble(divideValues(
                        sumValues(y).multiply(scatterX).subtract(sumValues(x).multiply(scatterXy)),
                        scatterX.multiply(BigDecimal.valueOf(y.size()))));
            case REGR_R2 -> squared == null ? 1 : toDouble(squared);
            default -> computeSquareRoot(squared) * scatterXy.signum();
        };
    }

    private static double divideSum(List<Object> values, long divisor) {
        double infiniteSum = sumInfinities(values);
        return infiniteSum != 0 ? infiniteSum : toDouble(divideValues(sumValues(values), BigDecimal.valueOf(divisor)));
    }

    private static BigDecimal divideScatter(List<Object> y, List<Object> x, long divisor) {
        return divideValues(computeScatter(y, x), BigDecimal.valueOf(divisor));
    }

    private static BigDecimal computeScatter(List<Object> y, List<Object> x) {
        if (sumInfinities(y) != 0 || sumInfinities(x) != 0) {
            return null;
        }
        return IntStream.range(0, y.size())
                .mapToObj(index -> toDecimal(y.get(index)).multiply(toDecimal(x.get(index))))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .multiply(BigDecimal.valueOf(y.size()))
                .subtract(sumValues(y).multiply(sumValues(x)));
    }

    private static double sumInfinities(List<Object> values) {
        return values.stream()
                .mapToDouble(value -> ((Number) value).doubleValue())
                .filter(Double::isInfinite)
                .reduce(0, Double::sum);
    }

    private static BigDecimal sumValues(List<Object> values) {
        return values.stream().map(ReferenceAggregates::toDecimal).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static BigDecimal divideValues(BigDecimal dividend, BigDecimal divisor) {
        if (dividend == null || divisor.signum() == 0) {
            return null;
        }
        int scale = QUOTIENT_DIGITS + dividend.scale() - dividend.precision() - divisor.scale() + divisor.precision();
        return dividend.divide(divisor, scale, RoundingMode.HALF_EVEN);
    }

    private static double computeSquareRoot(BigDecimal value) {
        return value == null
                ? Double.NaN
                : value.round(MathContext.DECIMAL128)
                        .sqrt(MathContext.DECIMAL128)
                        .doubleValue();
    }

    private static double toDouble(BigDecimal value) {
        return value == null ? Double.NaN : value.doubleValue();
    }

    private static BigDecimal toDecimal(Object value) {
        return switch (value) {
            case BigInteger integer -> new BigDecimal(integer);
            case Long integer -> BigDecimal.valueOf(integer);
            default -> new BigDecimal(((Number) value).doubleValue());
        };
    }
}
