package org.skyshard.executor.kernel.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LogarithmTest {
    private static final MathContext PRECISION = new MathContext(40);
    private static final BigDecimal LN_2 = computeSeries(BigDecimal.TWO);

    @Test
    void isExactAtPowersOfTen() {
        for (int exponent = -307; exponent <= 308; exponent++) {
            assertThat(Logarithm.DECIMAL.compute(Double.parseDouble("1e" + exponent)))
                    .isEqualTo(exponent);
        }
    }

    @ParameterizedTest
    @EnumSource
    void isWithinTheStatedError(Logarithm logarithm) {
        BigDecimal divisor = logarithm == Logarithm.NATURAL ? BigDecimal.ONE : computeExact(10);
        Random random = new Random(1);
        for (int sample = 0; sample < 4000; sample++) {
            double value = Math.scalb(
                    1 + random.nextDouble(), sample % 4 > 0 ? random.nextInt(-2, 2) : random.nextInt(-1074, 1023));
            BigDecimal exact = computeExact(value).divide(divisor, PRECISION);
            double error = new BigDecimal(logarithm.compute(value))
                    .subtract(exact)
                    .abs()
                    .doubleValue();
            assertThat(error / Math.ulp(exact.doubleValue()))
                    .as("ulp at %s", value)
                    .isLessThan(0.55);
        }
    }

    @ParameterizedTest
    @EnumSource
    void givesTheSameBitsInScalarAndSimdForm(Logarithm logarithm) {
        Random random = new Random(2);
        for (double special : new double[] {
            1, 0, -0.0, -3, Double.NaN, Double.MIN_VALUE, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
        }) {
            double[] values = DoubleStream.generate(
                            () -> Math.exp(random.nextGaussian() * (random.nextBoolean() ? 1 : 50)))
                    .limit(20_003)
                    .toArray();
            values[5] = special;
            double[] results = new double[values.length];
            logarithm.compute(values, values.length, results);
            assertThat(results)
                    .isEqualTo(Arrays.stream(values).map(logarithm::compute).toArray());
        }
    }

    private static BigDecimal computeExact(double value) {
        int shift = value < 1e-300 ? 100 : 0;
        int exponent = Math.getExponent(Math.scalb(value, shift)) - shift;
        return computeSeries(new BigDecimal(Math.scalb(value, -exponent)))
                .add(LN_2.multiply(BigDecimal.valueOf(exponent)));
    }

    /** Returns the natural logarithm of a value from 1 to 2. */
    private static BigDecimal computeSeries(BigDecimal value) {
        BigDecimal ratio = value.subtract(BigDecimal.ONE).divide(value.add(BigDecimal.ONE), PRECISION);
        BigDecimal square = ratio.multiply(ratio, PRECISION);
        BigDecimal power = ratio;
        BigDecimal sum = BigDecimal.ZERO;
        for (int divisor = 1; divisor < 70; divisor += 2) {
            sum = sum.add(power.divide(BigDecimal.valueOf(divisor), PRECISION), PRECISION);
            power = power.multiply(square, PRECISION);
        }
        return sum.add(sum);
    }
}
