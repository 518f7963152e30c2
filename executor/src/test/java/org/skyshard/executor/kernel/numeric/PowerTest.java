package org.skyshard.executor.kernel.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PowerTest {
    @Test
    void isExactWhereTheResultIsAnIntegerThatADoubleHolds() {
        for (int base = 1; base < 20_000; base++) {
            for (int exponent = 0; exponent < 60; exponent++) {
                BigInteger exact = BigInteger.valueOf(base).pow(exponent);
                if (exact.bitLength() - exact.getLowestSetBit() > 53) {
                    break;
                }
                assertThat(Power.compute(base, exponent))
                        .as("%d ^ %d", base, exponent)
                        .isEqualTo(exact.doubleValue());
            }
            assertThat(Power.compute((double) base * base, 1.5)).isEqualTo((double) base * base * base);
        }
    }

    @Test
    void isWithinOneUlp() {
        Random random = new Random(1);
        for (int sample = 0; sample < 20_000; sample++) {
            double base = Math.exp(random.nextGaussian() * 4);
            int halfExponent = random.nextInt(-50, 51);
            MathContext precision = MathContext.DECIMAL128;
            BigDecimal exact = new BigDecimal(base).sqrt(precision).pow(halfExponent, precision);
            double error = new BigDecimal(Power.compute(base, halfExponent / 2.0))
                    .subtract(exact)
                    .abs()
                    .doubleValue();
            assertThat(error / Math.ulp(exact.doubleValue()))
                    .as("%s ^ (%d / 2)", base, halfExponent)
                    .isLessThan(1);
        }
    }

    @Test
    void roundsNegativePowersOfTenCorrectly() {
        for (int exponent = -22; exponent < 0; exponent++) {
            assertThat(Power.compute(10, exponent)).isEqualTo(Double.parseDouble("1e" + exponent));
        }
    }
}
