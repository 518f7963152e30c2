package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;

/** An argument whose declared unit differs from the unit that its function expects is an error (WRONG55). */
class ArgumentUnitTest {
    /** The column {@code x} is 2 in {@code unit}, which is {@code factor} times {@code expectedUnit}. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            IVO_EPOCH_PROP_POS(10, 20, $x, 5, 2000, 2100); arcsec/yr; mas/yr; 1000
            EPOCH_PROP_POS(10, 20, 5, $x, 2000, 2100); mas/d; mas/yr; 365.25
            EPOCH_PROP_POS(10, 20, $x, 5, 5, 30, 2000, 2100); arcsec; mas; 1000
            EPOCH_PROP_POS(10, 20, 700, $x, 5, 30, 2000, 2100); arcsec.yr**-1; mas/yr; 1000
            EPOCH_PROP_POS(10, 20, 700, 5, $x, 30, 2000, 2100); deg/yr; mas/yr; 3600000
            EPOCH_PROP_POS(10, 20, 700, 5, 5, $x, 2000, 2100); m/s; km/s; 0.001
            EPOCH_PROP_POS(10, 20, 700, 5, 5, 30, $x, 2100); kyr; yr; 1000
            EPOCH_PROP_POS(10, 20, 5, 5, 1900, $x); kyr; yr; 1000
            FLUX_TO_MAG($x); Jy; nJy; 1e9
            FLUX_TO_MAGNITUDE($x); uJy; nJy; 1e3
            FLUX_TO_MAG(100, $x); mmag; mag; 0.001
            MAG_TO_FLUX($x); mmag; mag; 0.001
            MAGNITUDE_TO_FLUX(20, $x); mmag; mag; 0.001
            scisql_nanojanskyToAbMag($x); mJy; nJy; 1e6
            scisql_abMagToNanojansky($x); mmag; mag; 0.001
            scisql_nanojanskyToAbMagSigma(flux, $x); mJy; Jy; 0.001
            MJD_TO_TIMESTAMP($x); yr; d; 365.25
            """)
    void rejectsOnlyAnUnconvertedArgument(String call, String unit, String expectedUnit, String factor) {
        String query = "SELECT " + call + " FROM $t";
        for (String argument : List.of("x", "-x", "COALESCE(x, 0)", "CAST(x AS REAL)", "(SELECT MAX(x) FROM $t)")) {
            assertThatThrownBy(() -> executeQuery(unit, query.replace("$x", argument)), "%s", argument)
                    .hasMessageContaining("IN_UNIT(column, '" + expectedUnit + "')");
        }
        List<List<Object>> expected = executeQuery(unit, query.replace("$x", "2e0 * " + factor));
        for (String argument : List.of("IN_UNIT(x, '" + expectedUnit + "')", "x * " + factor)) {
            assertThat(executeQuery(unit, query.replace("$x", argument))).isEqualTo(expected);
            String subquery = "(SELECT flux, " + argument + " AS x FROM $t) s";
            assertThat(executeQuery(unit, query.replace("$t", subquery).replace("$x", "x")))
                    .isEqualTo(expected);
        }
        for (String acceptedUnit : List.of(expectedUnit, "", "-", "unknown", "ct", "0m")) {
            assertThat(executeQuery(acceptedUnit, query.replace("$x", "x")))
                    .isEqualTo(executeQuery(unit, query.replace("$x", "2")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"mas.yr**-1", "mas / yr", "mas yr-1", "mas/a", "marcsec/yr", "1e-3arcsec/yr", "mas/year"})
    void acceptsAnySpellingOfTheExpectedUnit(String unit) {
        assertThat(executeQuery(unit, "SELECT EPOCH_PROP_POS(10, 20, x, x, 2000, 2100) FROM $t"))
                .isEqualTo(executeQuery(unit, "SELECT EPOCH_PROP_POS(10, 20, 2, 2, 2000, 2100) FROM $t"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT FLUX_TO_MAG(flux, 8.9) FROM $t",
                "SELECT scisql_nanojanskyToAbMagSigma(flux, flux) FROM $t",
                "SELECT scisql_nanojanskyToAbMagSigma(2 * flux, flux) FROM $t",
                "SELECT FLUX_TO_MAG(SUM(flux) * 1e9) FROM $t",
                "SELECT flux * 1e9 AS scaled, FLUX_TO_MAG(scaled) FROM $t",
                "SELECT FLUX_TO_MAG(IN_UNIT(flux, 'nJy')) FROM $t GROUP BY IN_UNIT(flux, 'nJy')",
                "SELECT EPOCH_PROP_POS(10, 20, 5, 5, 2016, 2000 + (x - 51544.5) / 365.25) FROM $t"
            })
    void acceptsACallThatAccountsForTheUnit(String query) {
        assertThat(executeQuery("d", query)).hasSize(1);
    }

    private static List<List<Object>> executeQuery(String unit, String query) {
        List<ColumnSchema> columns = List.of(
                new ColumnSchema("x", DataType.DOUBLE, unit, "", ""),
                new ColumnSchema("flux", DataType.DOUBLE, "Jy", "", ""));
        return PositionPropertyTest.executeQuery(
                PositionPropertyTest.createTable(columns, List.of(List.of(2.0, 3.0))), query);
    }
}
