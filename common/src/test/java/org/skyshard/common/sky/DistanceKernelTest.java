package org.skyshard.common.sky;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DistanceKernelTest {
    @Test
    void hasTheBitsOfTheScalarFunctionAtAllDistances() {
        Random random = new Random(1);
        int count = 50_000;
        double[] ra1 = random.doubles(count, -360, 720).toArray();
        double[] dec1 = random.doubles(count, -91, 91).toArray();
        double[] ra2 = new double[count];
        double[] dec2 = new double[count];
        for (int i = 0; i < count; i++) {
            double offset = i % 7 == 0 ? 0 : Math.pow(10, random.nextDouble(-3, 2.3));
            if (i % 5 == 0) {
                ra1[i] = 45 * Math.rint(ra1[i] / 45);
                dec1[i] = i % 1000 == 0 ? Double.NaN : 45 * Math.rint(dec1[i] / 45);
            }
            ra2[i] = ra1[i] + 90 * random.nextInt(3) + offset * random.nextGaussian();
            dec2[i] = Math.clamp((random.nextBoolean() ? dec1[i] : -dec1[i]) + offset * random.nextGaussian(), -90, 90);
        }
        double[] expected = new double[count];
        Arrays.setAll(expected, i -> Sphere.getDistance(ra1[i], dec1[i], ra2[i], dec2[i]));
        double[] actual = new double[count];

        DistanceKernel.computeDistances(ra1, dec1, ra2, dec2, count, new double[count], actual);

        assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
    }
}
