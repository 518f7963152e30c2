package org.skyshard.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.skyshard.executor.expression.Expressions.createCall;
import static org.skyshard.executor.expression.Expressions.createCast;
import static org.skyshard.executor.expression.Expressions.createColumn;
import static org.skyshard.executor.expression.Expressions.createTest;
import static org.skyshard.plan.ValueType.BIGINT;
import static org.skyshard.plan.ValueType.DOUBLE;
import static org.skyshard.plan.ValueType.REAL;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.common.sky.Sphere;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.FloatColumn;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Comparison;
import org.skyshard.executor.operator.PlainRowBatch;
import org.skyshard.plan.Expression;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;

/** Each rewrite or fast path gives the result of the plain computation, also at its boundaries. */
class ShortcutsTest {
    private static final int ROW_COUNT = 300;
    private static final Expression RA = createColumn(0, DOUBLE);
    private static final Expression DEC = createColumn(1, DOUBLE);

    private final Random random = new Random(1);
    private final double[] ra = new double[ROW_COUNT];
    private final double[] dec = new double[ROW_COUNT];
    private final Batch positions = new Batch(ROW_COUNT, List.of(new DoubleColumn(ra), new DoubleColumn(dec)));

    @Test
    void invertsAMagnitudeCutExactlyAtItsThreshold() {
        Expression flux = createCast(createColumn(0, REAL), DOUBLE);
        Expression magnitude = createCall(
                DOUBLE,
                Function.SUBTRACT,
                31.4,
                createCall(DOUBLE, Function.MULTIPLY, 2.5, createCall(DOUBLE, Function.LOG10, flux)));
        for (int trial = 0; trial < 300; trial++) {
            float center = (float) Math.exp(random.nextGaussian() * 10);
            float[] values = {
                center,
                Math.nextUp(center),
                Math.nextDown(center),
                0,
                -1,
                Float.NaN,
                Float.MIN_VALUE,
                Float.POSITIVE_INFINITY
            };
            Object threshold = ReferenceEvaluator.evaluate(magnitude, List.of(center));
            Expression cut = createTest(Function.forNumber(Function.EQUAL_VALUE + trial % 6), magnitude, threshold);

            verifyRows(
                    cut,
                    new Batch(values.length, List.of(new FloatColumn(values))),
                    row -> ReferenceEvaluator.evaluate(cut, List.of(values[row])));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void binsALogarithmExactlyAtTheEdgesOfItsBins(boolean hasDoubleInput) {
        Expression flux = hasDoubleInput ? createColumn(0, DOUBLE) : createCast(createColumn(0, REAL), DOUBLE);
        for (int trial = 0; trial < 600; trial++) {
            double offset = random.nextGaussian() * Math.pow(10, random.nextInt(-1, 4));
            double scale = random.nextGaussian() * Math.pow(10, random.nextInt(-2, 3));
            Expression shifted = createCall(
                    DOUBLE,
                    Function.SUBTRACT,
                    offset,
                    createCall(DOUBLE, trial % 2 == 0 ? Function.LOG10 : Function.LN, flux));
            Expression bin = createCall(
                    DOUBLE,
                    Function.FLOOR,
                    trial % 3 == 0
                            ? createCall(DOUBLE, Function.DIVIDE, shifted, 1 / scale)
                            : createCall(DOUBLE, Function.MULTIPLY, shifted, scale));
            float[] floats = createExtremeFloats();
            double[] doubles = new double[ROW_COUNT];
            // Some of these underflow or overflow as floats.
            Arrays.setAll(
                    doubles, row -> Math.scalb((double) floats[row], random.nextInt(-3, 4) << random.nextInt(10)));
            for (int row = 0; row < ROW_COUNT; row += 2) {
                double edge = Math.rint((offset - random.nextDouble(-38, 38)) * scale);
                double atEdge = Math.pow(trial % 2 == 0 ? 10 : Math.E, offset - edge / scale);
                floats[row] = (float) atEdge + Math.ulp((float) atEdge) * (random.nextInt(-2, 3) << random.nextInt(10));
                doubles[row] = atEdge + Math.scalb(Math.ulp(atEdge) * random.nextInt(-2, 3), random.nextInt(40));
            }
            ColumnVector values = hasDoubleInput ? new DoubleColumn(doubles) : new FloatColumn(floats);
            verifyRows(
                    bin,
                    new Batch(ROW_COUNT, List.of(values)),
                    row -> ReferenceEvaluator.evaluate(bin, Collections.singletonList(values.getObject(row))));
        }
    }

    @Test
    void comparesScaledRealsInDoublePrecision() {
        for (int trial = 0; trial < 200; trial++) {
            double factor = trial % 7 == 0 ? 2 : random.nextGaussian() * Math.pow(10, random.nextInt(-20, 20));
            float[] left = new float[ROW_COUNT];
            float[] right = new float[ROW_COUNT];
            float[] extremes = createExtremeFloats();
            for (int row = 0; row < ROW_COUNT; row++) {
                left[row] = (float) random.nextGaussian();
                right[row] = (float) random.nextGaussian();
            }

            for (int row = trial % 2; row < ROW_COUNT; row += 2) {
                right[row] = extremes[row];
                float product = (float) (right[row] * factor);
                left[row] = random.nextInt(3) == 0
                        ? extremes[ROW_COUNT - 1 - row]
                        : product + Math.ulp(product) * random.nextInt(-2, 3);
            }
            Comparison comparison = Comparison.values()[2 + trial % 4];
            verifyRows(
                    createTest(
                            Function.valueOf(comparison.name()),
                            createCast(createColumn(0, REAL), DOUBLE),
                            createCall(DOUBLE, Function.MULTIPLY, factor, createCast(createColumn(1, REAL), DOUBLE))),
                    new Batch(ROW_COUNT, List.of(new FloatColumn(left), new FloatColumn(right))),
                    row -> Float.isNaN(left[row]) || Float.isNaN(right[row])
                            ? null
                            : comparison.testOrder(Double.compare(left[row] + 0.0, right[row] * factor + 0.0)));
        }
    }

    @Test
    void findsTheHealpixCellOfClusteredPositions() {
        for (int trial = 0; trial < 3000; trial++) {
            int order = random.nextInt(12);
            scatterPositions(Healpix.getCellRadius(order) * Math.pow(10, random.nextDouble(-2, 0)), trial % 10 == 0);

            verifyRows(
                    createCall(BIGINT, Function.HEALPIX_INDEX, (long) order, RA, DEC),
                    positions,
                    row -> Math.abs(dec[row]) <= 90 ? Healpix.getIndex(order, ra[row], dec[row]) : null);
        }
    }

    @Test
    void rejectsOnlyPositionsOutsideAConeOrPolygon() {
        for (int trial = 0; trial < 500; trial++) {
            scatterPositions(Math.pow(10, random.nextDouble(-7, 1.5)), true);
            double radius = Sphere.getDistance(ra[0], dec[0], ra[1], dec[1]);
            double[] vertices = {ra[0], dec[0], ra[1], dec[1], ra[2], dec[2]};
            SkyPolygon polygon = new SkyPolygon(vertices);

            verifyRows(
                    createTest(
                            Function.LESS_OR_EQUAL,
                            createCall(DOUBLE, Function.DISTANCE, ra[0], dec[0], RA, DEC),
                            radius),
                    positions,
                    row -> Double.isNaN(dec[row])
                            ? null
                            : Sphere.getDistance(ra[0], dec[0], ra[row], dec[row]) <= radius);
            verifyRows(
                    createTest(Function.POLYGON_CONTAINS, RA, DEC, ra[0], dec[0], ra[1], dec[1], ra[2], dec[2]),
                    positions,
                    row -> Double.isNaN(dec[row]) ? null : polygon.contains(ra[row], dec[row]));
        }
    }

    @Test
    void computesDistancesInBulkWithTheBitsOfTheScalarFunction() {
        for (int trial = 0; trial < 3000; trial++) {
            scatterPositions(Math.pow(10, random.nextDouble(-7, 2.5)), true);

            verifyRows(
                    createCall(DOUBLE, Function.DISTANCE, RA, DEC, ra[0], dec[0]),
                    positions,
                    row -> Double.isNaN(dec[row]) ? null : Sphere.getDistance(ra[row], dec[row], ra[0], dec[0]));
        }
    }

    @Test
    void findsTheHealpixCellOfNearlyEqualPositions() {
        for (int trial = 0; trial < 3000; trial++) {
            int order = random.nextInt(Healpix.MAX_ORDER + 1);
            double radius = Healpix.getCellRadius(order);
            scatterPositions(radius * random.nextDouble(2), false);
            for (int row = 1; row < ROW_COUNT; row += 2) {
                double margin = Healpix.getEdgeMargin(
                        order, Healpix.getIndex(Healpix.MAX_ORDER, ra[row - 1], Math.clamp(dec[row - 1], -90, 90)));
                ra[row] = ra[row - 1] + margin * (random.nextBoolean() ? 0.9999 : -0.9999);
                dec[row] = dec[row - 1] + margin * (random.nextBoolean() ? 0.9999 : -0.9999);
            }
            verifyRows(
                    createCall(BIGINT, Function.HEALPIX_INDEX, (long) order, RA, DEC),
                    positions,
                    row -> Math.abs(dec[row]) <= 90 ? Healpix.getIndex(order, ra[row], dec[row]) : null);
        }
    }

    @Test
    void computesRemaindersAndPowersWithTheBitsOfTheGeneralFunctions() {
        for (int trial = 0; trial < 300; trial++) {
            float[] extremes = createExtremeFloats();
            for (int row = 0; row < ROW_COUNT; row++) {
                dec[row] = row % 5 == 0 ? extremes[ROW_COUNT - 1 - row] : random.nextGaussian();
                double multiple = dec[row] * (random.nextLong() >> random.nextInt(Long.SIZE));
                ra[row] = row % 3 == 0 ? extremes[row] : multiple + Math.ulp(multiple) * random.nextInt(-1, 2);
            }
            verifyRows(createCall(DOUBLE, Function.MOD, RA, DEC), positions, row -> replaceNan(ra[row] % dec[row]));
            verifyRows(
                    createCall(DOUBLE, Function.POWER, RA, 0.5),
                    positions,
                    row -> replaceNan(StrictMath.pow(ra[row], 0.5)));
            double exponent = new double[] {3, 4, -1, -2}[trial % 4];
            verifyRows(
                    createCall(DOUBLE, Function.POWER, RA, exponent),
                    positions,
                    computeGeneralPowers(exponent)::getObject);
            double base = trial % 2 == 0 || Double.isNaN(ra[1]) ? 10 : ra[1];
            Arrays.fill(ra, base);
            ColumnVector powers = new ExpressionEvaluator(createCall(DOUBLE, Function.POWER, RA, DEC))
                    .evaluate(new PlainRowBatch(positions));
            verifyRows(createCall(DOUBLE, Function.POWER, base, DEC), positions, powers::getObject);
        }
    }

    @Test
    void dividesByAConstantExactly() {
        for (int trial = 0; trial < 1000; trial++) {
            long divisor = trial == 0
                    ? Long.MAX_VALUE
                    : Math.max(
                            2, trial % 2 == 0 ? 1L << random.nextInt(63) : random.nextLong() >>> random.nextInt(1, 64));
            long multiple = random.nextLong() / divisor * divisor;
            long[] values = {
                0, -1, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong(), multiple - 1, multiple, multiple + 1
            };
            Batch batch = new Batch(values.length, List.of(new LongColumn(values, null)));
            Expression column = createColumn(0, BIGINT);

            verifyRows(createCall(BIGINT, Function.DIVIDE, column, divisor), batch, row -> values[row] / divisor);
            verifyRows(createCall(BIGINT, Function.MOD, column, divisor), batch, row -> values[row] % divisor);
        }
    }

    @Test
    void dividesIntegersOf32BitsByAConstantExactly() {
        for (int trial = 0; trial < 1000; trial++) {
            long divisor = trial == 0
                    ? Integer.MAX_VALUE
                    : Math.max(2, (1L << random.nextInt(31)) + random.nextInt(-1, 2) * random.nextLong(1, 1L + trial));
            int multiple = (int) (Integer.MAX_VALUE / divisor * divisor);
            int[] values = {
                0,
                -1,
                Integer.MIN_VALUE,
                Integer.MAX_VALUE,
                random.nextInt(),
                multiple - 1,
                multiple,
                -multiple,
                1 - multiple
            };
            Batch batch = new Batch(values.length, List.of(new IntColumn(values, null)));
            Expression column = createCall(BIGINT, Function.CAST, createColumn(0, ValueType.INTEGER));

            verifyRows(createCall(BIGINT, Function.DIVIDE, column, divisor), batch, row -> values[row] / divisor);
            verifyRows(createCall(BIGINT, Function.MOD, column, divisor), batch, row -> values[row] % divisor);
        }
    }

    @Test
    void roundsTiesAwayFromZeroAndCastsThemToEven() {
        for (double magnitude : new double[] {3, 0x1p50, 0x1p53}) {
            for (int row = 0; row < ROW_COUNT; row++) {
                double tie = Math.floor(random.nextDouble(-magnitude, magnitude)) + 0.5;
                ra[row] = row % 3 == 0 ? tie : row % 3 == 1 ? Math.nextUp(tie) : Math.nextDown(tie);
            }

            verifyRows(
                    createCall(DOUBLE, Function.ROUND, RA, 0L),
                    positions,
                    row -> Math.copySign(
                            new BigDecimal(ra[row])
                                    .setScale(0, RoundingMode.HALF_UP)
                                    .doubleValue(),
                            ra[row]));
            verifyRows(createCast(RA, BIGINT), positions, row -> (long) Math.rint(ra[row]));
        }
    }

    /** Returns arbitrary bit patterns, a quarter of them special values. */
    private float[] createExtremeFloats() {
        float[] specials = {
            0,
            -0f,
            Float.NaN,
            Float.MIN_VALUE,
            Float.MIN_NORMAL,
            Float.MAX_VALUE,
            Float.POSITIVE_INFINITY,
            Float.NEGATIVE_INFINITY
        };
        float[] values = new float[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            values[row] = random.nextInt(4) == 0
                    ? specials[random.nextInt(specials.length)]
                    : Float.intBitsToFloat(random.nextInt());
        }
        return values;
    }

    private static Double replaceNan(double value) {
        return Double.isNaN(value) ? null : value;
    }

    /** Centers are often at a pole, at the edge of the polar zone, or at the edge of a base cell. */
    private void scatterPositions(double spread, boolean includesNull) {
        double centerRa = random.nextBoolean() ? random.nextDouble(360) : 45 * random.nextInt(9);
        double centerDec = (random.nextBoolean()
                        ? random.nextDouble(90)
                        : List.of(0.0, 41.8103149, 90.0).get(random.nextInt(3)))
                * (random.nextBoolean() ? 1 : -1);
        double offsetRa = random.nextGaussian() * spread;
        double offsetDec = random.nextGaussian() * spread;
        for (int row = 0; row < ROW_COUNT; row++) {
            ra[row] = centerRa + offsetRa + random.nextDouble(-spread, spread);
            dec[row] = centerDec + offsetDec + random.nextDouble(-spread, spread);
        }
        if (includesNull) {
            dec[random.nextInt(3, ROW_COUNT)] = Double.NaN;
        }
    }

    private static void verifyRows(Expression expression, Batch batch, IntFunction<Object> getExpected) {
        ColumnVector actual = new ExpressionEvaluator(expression).evaluate(new PlainRowBatch(batch));
        assertThat(IntStream.range(0, batch.rowCount())
                        .mapToObj(actual::getObject)
                        .toList())
                .isEqualTo(IntStream.range(0, batch.rowCount())
                        .mapToObj(getExpected)
                        .toList());
    }

    private ColumnVector computeGeneralPowers(double exponent) {
        double[] exponents = new double[ROW_COUNT];
        Arrays.fill(exponents, exponent);
        return new ExpressionEvaluator(createCall(DOUBLE, Function.POWER, RA, DEC))
                .evaluate(new PlainRowBatch(
                        new Batch(ROW_COUNT, List.of(new DoubleColumn(ra), new DoubleColumn(exponents)))));
    }
}
