package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.geometry.ShapeText;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.SkyFrame;

/** Tests the equality of geometries (WRONG56). */
class GeometryEqualityTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            POINT; POINT(POWER(10, -n), -1.5 * POWER(10, -n))
            POINT; POINT(-POWER(10, -n), 0)
            POINT; POINT(0.0001, 0.00002)
            CIRCLE; CIRCLE(n, 20, n / 3600.0)
            POLYGON; POLYGON(10, 0, 11, POWER(10, -n), 10, 1)
            POLYGON; BOX(0, 0, n / 3600.0, n / 3600.0)
            """)
    void computesTheTextThatALoadStores(GeometryType type, String geometry) {
        assertThat(executeQuery("SELECT " + geometry + " FROM generate_series(1, 20) n"))
                .hasSize(20)
                .extracting(row -> (String) row.getFirst())
                .allSatisfy(text -> assertThat(text).isEqualTo(ShapeText.normalizeText(text, type, SkyFrame.ICRS)));
    }

    @Test
    void keepsTheNumberFormatOfExistingReleases() {
        assertThat(executeQuery("SELECT CIRCLE(10, 0.00001, 1.0 / 3600)"))
                .containsExactly(List.of("10.0 1.0E-5 2.777777777777778E-4"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 WHERE $a = $b",
                "SELECT 1 WHERE NOT $a <> $b",
                "SELECT 1 WHERE $a IS NOT DISTINCT FROM $b",
                "SELECT 1 WHERE (1, $a) = (1, $b)",
                "SELECT 1 WHERE $a IN (NULL, $b)",
                "SELECT 1 WHERE (1, $a) IN ((1, $b))",
                "SELECT 1 WHERE $a IN (SELECT $b)",
                "SELECT 1 WHERE $a = (SELECT $b)",
                "SELECT 1 WHERE NULLIF($a, $b) IS NULL",
                "SELECT 1 WHERE CASE $a WHEN $b THEN TRUE END",
                "SELECT 1 FROM (SELECT $a AS g) s JOIN (SELECT $b AS g) t USING (g)",
                "SELECT 1 FROM (SELECT $a AS g) s JOIN (SELECT $b AS g) t ON s.g = t.g",
                "SELECT 1 FROM (SELECT $a AS g FROM object) s GROUP BY g HAVING g = $b",
                "SELECT $a INTERSECT SELECT $b",
                "SELECT 1 WHERE NOT EXISTS (SELECT $a EXCEPT SELECT $b)"
            })
    void rejectsOnlyAComparisonOfDifferentFrames(String template) {
        String query = template.replace("$a", "POINT('GALACTIC', 10, 20)");
        for (String other : List.of("POINT('ICRS', 10, 20)", "POINT(10, 20)")) {
            assertThatThrownBy(() -> executeQuery(query.replace("$b", other)))
                    .hasMessageContaining("use DISTANCE or CONTAINS");
        }
        assertThat(executeQuery(query.replace("$b", "POINT('GALACTIC', 10, 20)")))
                .hasSize(1);
        for (String other : List.of("POINT('ICRS', 10, 20)", "POINT('J2000', 10, 20)", "'10.0 20.0'")) {
            assertThat(executeQuery(template.replace("$a", "POINT(10, 20)").replace("$b", other)))
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "($a = CAST(NULL AS POINT)) IS NULL",
                "(CAST(NULL AS POINT) <> $a) IS NULL",
                "$a IS DISTINCT FROM CAST(NULL AS POINT)",
                "$a IN (CAST(NULL AS POINT), $a)",
                "NULLIF($a, CAST(NULL AS POINT)) IS NOT NULL",
                "POLYGON('GALACTIC', 1, 1, 2, 1, 2, 2) IS DISTINCT FROM CAST(NULL AS POLYGON)"
            })
    void comparesAnyFrameWithATypedNull(String condition) {
        assertThat(executeQuery("SELECT 1 WHERE " + condition.replace("$a", "POINT('GALACTIC', 10, 20)")))
                .hasSize(1);
    }

    @Test
    void comparesAPointWithoutASystemInTheFrameOfTheOtherColumns() {
        assertThat(executeQuery("SELECT POINT(glon, glat) = POINT(10, 20) FROM (SELECT 10 AS glon, 20 AS glat) t"))
                .containsExactly(List.of(true));
    }

    @ParameterizedTest
    @CsvSource({"3/0-3, true", "3/0-2, false", "3/0-3 29/3458764513820540927, false"})
    void comparesTheCoverageOfMocsWithContains(String cells, boolean expected) {
        assertThat(executeQuery("SELECT CONTAINS(a, b) = 1 AND CONTAINS(b, a) = 1 FROM (SELECT MOC('2/0') AS a, MOC('"
                        + cells + "') AS b) t"))
                .containsExactly(List.of(expected));
    }
}
