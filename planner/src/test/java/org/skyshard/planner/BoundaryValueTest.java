package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests -0.0 and NULL in geometries, and times at the bound of a RANGE frame. */
class BoundaryValueTest {
    private static final String FRAME_COUNT =
            "COUNT(*) OVER (ORDER BY TIMESTAMP_TO_MJD(t) RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "POINT(10, zero)",
                "CIRCLE(10, 20, zero)",
                "POLYGON(10, zero, 11, 1, 10, 1)",
                "CAST('10 ' || zero AS POINT)",
                "CAST('10 20 ' || zero AS CIRCLE)"
            })
    void givesBothZerosOneKey(String geometry) {
        String table = " FROM (SELECT (flags - 3.5e0) * 0 AS zero FROM object) t";
        assertThat(executeQuery("SELECT DISTINCT " + geometry + table)).hasSize(1);
        assertThat(executeQuery("SELECT " + geometry + " AS g" + table + " GROUP BY g"))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CONTAINS(CIRCLE(n, 0, 1), CIRCLE(0, 0, 180))",
                "CONTAINS(CIRCLE(0, 0, n), CIRCLE(0, 0, 180))",
                "CONTAINS(CIRCLE(0, 0, 1), CIRCLE(n, 0, 180))",
                "CONTAINS(POLYGON(n, 0, 2, 2, 0, 2), CIRCLE(0, 0, 180))",
                "CONTAINS(CIRCLE(50, 0, n), BOX(0, 0, 2, 2))",
                "INTERSECTS(CIRCLE(0, 0, n), BOX(0, 0, 2, 2))"
            })
    void givesNullExactlyForANullGeometry(String test) {
        assertThat(executeQuery("SELECT DISTINCT (" + test + " IS NULL) = (n IS NULL)"
                        + " FROM (SELECT CASE WHEN flags > 3 THEN 1e0 END AS n FROM object) t"))
                .containsExactly(List.of(true));
    }

    @ParameterizedTest
    @ValueSource(ints = {1600, 2030, 2040, 2250, 9000})
    void includesTheRowAtTheBoundOfAFrame(int year) {
        assertThat(countCompleteFrames(year, "")).isEqualTo(199L);
        assertThat(countCompleteFrames(year, "GROUP BY t")).isEqualTo(199L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1600, 2030, 2040, 2250, 9000})
    void ordersAFrameByAGroupedDuration(int year) {
        assertThat(countCompleteFrames(year, "GROUP BY TIMESTAMP_TO_MJD(t)")).isEqualTo(199L);
    }

    @Test
    void roundsNoIdAndTruncatesNoQuotientOfADecimalWithAScale() {
        assertThat(executeQuery(
                        "SELECT a[1] / 160 FROM (SELECT ARRAY[CAST(COUNT(*) AS DECIMAL(18, 2))] AS a FROM object) t"))
                .containsExactly(List.of(2.5));
        assertThat(executeQuery(
                        "SELECT CAST(COUNT(*) AS DECIMAL(25, 2)) / 160, CAST(COUNT(*) AS DECIMAL(9, 2)) FROM object"))
                .containsExactly(List.of(2.5, 400.0));
        for (String value : List.of("CAST(object_id AS DECIMAL(25, 2))", "CAST(object_id AS DECIMAL(9, 2))")) {
            assertThatThrownBy(() -> executeQuery("SELECT " + value + " FROM object"))
                    .hasMessageContaining("use DECIMAL to keep its digits");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CAST('6.02e23' AS DECIMAL(30, 2)) | 6.02e23
            MAX(CAST(CONCAT(n, '.086e16') AS DECIMAL(38, 2))) | 10.086e16
            CAST('-6.02e23' AS NUMERIC) | -6.02e23
            CAST(1700000000123456789 AS DECIMAL(25, 2)) / 1e9 | 1700000000.123456789
            CAST(SUM(n * 1000000007 * 1000003) AS DECIMAL(38, 4)) / COUNT(*) | 5500016538500115.5
            -100 * CAST(SUM(n * 1000000007 * 1000003) AS DECIMAL(38, 4)) / COUNT(*) | -550001653850011550
            11 / NULLIF(CAST(SUM(n * 1000000007 * 1000003) AS DECIMAL(38, 4)), 0) | 1.99999398601804204e-16
            """)
    void answersALargeDecimalWithAScale(String expression, double expected) {
        Object value = executeQuery("SELECT " + expression + " FROM generate_series(1, 10) n")
                .getFirst()
                .getFirst();
        assertThat((Double) value).isCloseTo(expected, withinPercentage(1e-12));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CAST('9007199254740993' AS DECIMAL(25, 2))",
                "CAST(9007199254740992 + n AS DECIMAL(25, 2))",
                "CAST(4295806720000000000 + 1024 * n AS DECIMAL(30, 2)) + 1",
                "CAST(9007199254740992 + n AS DECIMAL(25, 2)) * 3",
                "(CAST(9007199254740992 + n AS DECIMAL(25, 2)) - 9007199254740992) / 2"
            })
    void rejectsALargeDecimalThatWouldLoseDigits(String expression) {
        assertThatThrownBy(() -> executeQuery("SELECT " + expression + " FROM generate_series(1, 10) n"))
                .hasMessageContaining("use DECIMAL to keep its digits");
    }

    @Test
    void dividesAGroupingKeyThatIsADecimalWithAScale() {
        assertThat(executeQuery("SELECT CAST(n AS DECIMAL(25, 2)) / 2 FROM generate_series(7, 7) n"
                        + " GROUP BY CAST(n AS DECIMAL(25, 2))"))
                .containsExactly(List.of(3.5));
    }

    /** The last step makes the product of a value and the count exceed 2^53. */
    @ParameterizedTest
    @CsvSource({"100, 1", "360, 1", "49, 7", "100, -1", "1000, 1234567890123"})
    void putsAValueOnAnEdgeIntoTheBucketThatItStarts(int bucketCount, long step) {
        assertThat(executeQuery(
                        "SELECT n FROM generate_series(0, %1$d) n WHERE WIDTH_BUCKET(n * %2$d, 0, %1$d * %2$d, %1$d) <> n + 1"
                                .formatted(bucketCount, step)))
                .isEmpty();
    }

    @Test
    void findsTheBucketOfAValueNearTheGreatestDouble() {
        assertThat(executeQuery("SELECT WIDTH_BUCKET(0.55e308, 0, 1e308, 10)")).containsExactly(List.of(6L));
    }

    @Test
    void selectsTheDiscretePercentileThatADecimalFractionDenotes() {
        String percentiles = LongStream.rangeClosed(1, 100)
                .mapToObj(percent -> "PERCENTILE_DISC(" + percent / 100.0 + ") WITHIN GROUP (ORDER BY n)")
                .collect(Collectors.joining(", "));
        assertThat(executeQuery("SELECT " + percentiles + " FROM generate_series(1, 100) n")
                        .getFirst())
                .isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
    }

    private static Object countCompleteFrames(int year, String grouping) {
        return executeQuery(
                        "SELECT COUNT(*) FROM (SELECT " + FRAME_COUNT + " AS row_count FROM (SELECT TIMESTAMP '" + year
                                + "-01-01 00:00:00' + n * INTERVAL '1' MINUTE AS t FROM generate_series(0, 199) n) e "
                                + grouping + ") s WHERE row_count = 2")
                .getFirst()
                .getFirst();
    }
}
