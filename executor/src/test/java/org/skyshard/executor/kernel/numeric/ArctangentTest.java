package org.skyshard.executor.kernel.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArctangentTest {
    @Test
    void isWithinTwoUlpOfTheLibrary() {
        Random random = new Random(1);
        double[] y = DoubleStream.generate(() -> random.nextGaussian() * Math.exp(2 * random.nextGaussian()))
                .limit(100_003)
                .toArray();
        double[] x = random.doubles(y.length, -1, 1).toArray();
        double[] angles = new double[y.length];

        Arctangent.computeAngles(y, x, y.length, angles);

        assertThat(IntStream.range(0, y.length)
                        .mapToDouble(i -> Math.abs(angles[i] - StrictMath.atan2(y[i], x[i])) / Math.ulp(angles[i]))
                        .max()
                        .orElseThrow())
                .isLessThanOrEqualTo(2);
    }

    @Test
    void equalsTheLibraryOnAxesAndDiagonalsAndForSpecialValues() {
        double[] values = {0, -0.0, 3, -3, Double.MIN_VALUE, Double.MAX_VALUE, Double.NEGATIVE_INFINITY, Double.NaN};
        for (double y : values) {
            for (double x : values) {
                double[] angle = new double[1];
                Arctangent.computeAngles(new double[] {y}, new double[] {x}, 1, angle);
                assertThat(angle).as("ATAN2(%s, %s)", y, x).containsExactly(StrictMath.atan2(y, x));
            }
        }
    }
}
