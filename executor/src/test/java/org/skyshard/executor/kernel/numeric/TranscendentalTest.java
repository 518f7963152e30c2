package org.skyshard.executor.kernel.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.Function;

class TranscendentalTest {
    private static final double[] SPECIAL_VALUES = {
        0,
        1,
        -1,
        2,
        0.5,
        10,
        -21,
        3,
        700,
        -745,
        710,
        Double.NaN,
        Double.MIN_VALUE,
        Double.MAX_VALUE,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY
    };

    private final Random random = new Random(1);

    @Test
    void isWithinOneUlpOfStrictMath() {
        double[] values = DoubleStream.concat(
                        DoubleStream.of(SPECIAL_VALUES),
                        IntStream.range(0, 100_001)
                                .mapToDouble(index -> index % 5 == 0
                                        ? random.nextInt(-1 << index % 31, 1 << index % 31) * (Math.PI / 2)
                                        : Math.scalb(
                                                random.nextGaussian(), random.nextInt(-8, index % 2 == 0 ? 8 : 35))))
                .toArray();

        verifyAccuracy(Function.SIN, values, StrictMath::sin);
        verifyAccuracy(Function.COS, values, StrictMath::cos);
        verifyAccuracy(Function.EXP, values, StrictMath::exp);
    }

    @Test
    void givesFamiliarValuesExactly() {
        assertThat(applyFunction(Function.EXP, new double[] {0, 1})).startsWith(1, Math.E);
        assertThat(applyFunction(Function.SIN, new double[] {0, Math.PI / 2, Math.PI}))
                .startsWith(0, 1, 1.2246467991473532e-16);
        assertThat(applyFunction(Function.COS, new double[] {0, Math.PI})).startsWith(1, -1);
    }

    /** The repetitions let the JIT compiler replace the loops; a single row takes the scalar path. */
    @Test
    void givesTheSameBitsForAnyBatchAndJitTier() {
        for (Function function : new Function[] {Function.SIN, Function.EXP, Function.POWER}) {
            double[] first = createValues();
            double[] second = createValues();
            double[] expected = IntStream.range(0, first.length)
                    .mapToDouble(row -> function == Function.POWER
                            ? Power.compute(first[row], second[row])
                            : applyFunction(function, new double[] {first[row]})[0])
                    .toArray();
            for (int repetition = 0; repetition < 100; repetition++) {
                assertThat(applyFunction(function, first, second)).startsWith(expected);
            }
        }
    }

    private double[] createValues() {
        return IntStream.range(0, 2003)
                .mapToDouble(
                        _ -> random.nextInt(3) == 0 ? SPECIAL_VALUES[random.nextInt(12)] : random.nextGaussian() * 9)
                .toArray();
    }

    private static void verifyAccuracy(Function function, double[] values, DoubleUnaryOperator reference) {
        double[] results = applyFunction(function, values);
        assertThat(IntStream.range(0, values.length)
                        .filter(row -> {
                            double expected = reference.applyAsDouble(values[row]);
                            return Double.compare(results[row], expected) != 0
                                    && !(Math.abs(results[row] - expected) <= Math.ulp(expected));
                        })
                        .mapToObj(row -> values[row]))
                .as("arguments of %s", function)
                .isEmpty();
    }

    private static double[] applyFunction(Function function, double[]... arguments) {
        ColumnVector[] columns = Stream.of(arguments).map(DoubleColumn::new).toArray(ColumnVector[]::new);
        ColumnVector result = DoubleKernels.create(function)
                .kernel()
                .apply(columns, arguments[0].length, new VectorBuffer(new BufferPool()));
        return ((DoubleColumn) result).values();
    }
}
