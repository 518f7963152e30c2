package org.skyshard.executor.kernel.numeric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpecialFunctionsTest {
    @Test
    void computesExactLogarithmsOfPowersOfTwo() {
        for (int exponent = -1074; exponent <= 1023; exponent++) {
            assertThat(SpecialFunctions.computeLog2(Math.scalb(1.0, exponent))).isEqualTo(exponent);
        }
    }

    /** The expected values are those of Python's math module. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            1e-300, -996.5784284662087, 1e-300, 1.1283791670955126e-300
            3e-09, -28.312390353265105, 3e-09, 3.3851375012865378e-09
            4e-09, -27.897352853986263, 4e-09, 4.513516668382051e-09
            0.001, -9.965784284662087, 0.0009999998333334083, 0.0011283787909692365
            0.3, -1.7369655941662063, 0.29567304756342244, 0.3286267594591274
            0.9999999, -1.4426951122643492e-07, 0.8813735163088632, 0.842700751438961
            1.2, 0.2630344058337938, 1.015973134179692, 0.9103139782296353
            1.3, 0.37851162325372983, 1.078451058954897, 0.9340079449406524
            3.0, 1.584962500721156, 1.8184464592320668, 0.9999779095030014
            6.0, 2.584962500721156, 2.491779852644912, 1.0
            41.0, 5.357552004618084, 4.406867935097715, 1.0
            1000000000.0, 29.897352853986263, 21.416413017506354, 1.0
            1.7e+308, 1023.9193879716706, 710.4199840737881, 1.0
            """)
    void matchesReferenceValues(double value, double expectedLog2, double expectedAsinh, double expectedErf) {
        assertThat(SpecialFunctions.computeLog2(value)).isCloseTo(expectedLog2, withinPercentage(1e-13));
        assertThat(SpecialFunctions.computeAsinh(-value)).isCloseTo(-expectedAsinh, withinPercentage(1e-13));
        assertThat(SpecialFunctions.computeErf(-value)).isCloseTo(-expectedErf, withinPercentage(1e-12));
    }

    @Test
    void handlesNonFiniteValues() {
        assertThat(SpecialFunctions.computeLog2(Double.POSITIVE_INFINITY)).isEqualTo(Double.POSITIVE_INFINITY);
        assertThat(SpecialFunctions.computeLog2(0)).isNaN();
        assertThat(SpecialFunctions.computeAsinh(Double.NEGATIVE_INFINITY)).isEqualTo(Double.NEGATIVE_INFINITY);
        assertThat(SpecialFunctions.computeErf(Double.NEGATIVE_INFINITY)).isEqualTo(-1);
        assertThat(SpecialFunctions.computeErf(Double.NaN)).isNaN();
        assertThat(SpecialFunctions.wrapLongitude(Double.POSITIVE_INFINITY)).isNaN();
    }
}
