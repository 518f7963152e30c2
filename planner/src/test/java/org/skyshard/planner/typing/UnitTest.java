package org.skyshard.planner.typing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnitTest {
    /** The expected factors are astropy's. */
    @ParameterizedTest
    @CsvSource({
        "deg, arcsec, 3600",
        "mas/yr, deg.d**-1, 7.605141075366949e-10",
        "nJy, erg/(s.cm**2.Hz), 1e-32",
        "pc, km, 3.085677581491367e13",
        "km s-1, pc/Myr, 1.022712165045695",
        "mmag, mag, 0.001",
        "1e-17W.m^-2, mW/m2, 1e-14",
        "nm, Angstrom, 10",
        "d, min, 1440"
    })
    void convertsBetweenUnitsOfOneDimension(String source, String target, double expectedFactor) {
        assertThat(Unit.getConversionFactor(source, target)).isCloseTo(expectedFactor, withinPercentage(1e-12));
    }
}
