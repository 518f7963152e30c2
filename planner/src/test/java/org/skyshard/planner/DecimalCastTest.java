package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.planner.api.PlannerOptions;

/** WRONG61: an operation on casts to NUMERIC or DECIMAL(p, s) has the result of decimal arithmetic, or fails. */
class DecimalCastTest {
    /** The columns a and b are the decimals 0.1 and 0.2. */
    private static final String TABLE =
            "(SELECT CAST(x AS DECIMAL(10, 2)) AS a, CAST(2 * x AS NUMERIC(10, 2)) AS b, x, s"
                    + " FROM (VALUES (0.1, '1.005')) v (x, s)) t";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT a + b FROM $t | 0.3
            SELECT a + 0.2 FROM $t | 0.3
            SELECT 0.3 - a FROM $t | 0.2
            SELECT 3 * a FROM $t | 0.3
            SELECT a * b FROM $t | 0.02
            SELECT (a + b) / a FROM $t | 3
            SELECT MOD(a + b, a) FROM $t | 0
            SELECT (a + b) % b FROM $t | 0.1
            SELECT FLOOR((a + 0.19) * 100) FROM $t | 29
            SELECT TRUNCATE(a + 0.19, 2) FROM $t | 0.29
            SELECT ROUND(a * 10.05, 2) FROM $t | 1.01
            SELECT ABS(-a) + COALESCE(NULL, b, 0) FROM $t | 0.3
            SELECT CASE WHEN x > 0 THEN a ELSE 1.5 END + b FROM $t | 0.3
            SELECT (SELECT MAX(a) FROM $t) + b FROM $t | 0.3
            SELECT SUM(a) FROM (SELECT a FROM $t UNION ALL SELECT b FROM $t) u | 0.3
            SELECT SUM(e) FILTER (WHERE e > 0) FROM $t, UNNEST(ARRAY[a, b]) u (e) | 0.3
            SELECT TOP 1 SUM(e) OVER () FROM (VALUES (0.1::DECIMAL(3, 1)), (0.2::DECIMAL(3, 1))) v (e) | 0.3
            WITH w AS (SELECT * FROM $t) SELECT p.a + q.b FROM w p, w q | 0.3
            SELECT a + b + 0.4 FROM $t GROUP BY a + b | 0.7
            SELECT a + b FROM $t GROUP BY ROLLUP (a, b) HAVING b > 0 | 0.3
            SELECT CAST(0.1 AS NUMERIC) + CAST('0.2' AS NUMERIC) | 0.3
            SELECT CAST(1 AS NUMERIC) * 0.1 * 3 | 0.3
            SELECT CAST(1.005 AS DECIMAL(10, 2)) | 1.01
            SELECT CAST(s AS DECIMAL(10, 2)) FROM $t | 1.01
            SELECT CAST(AVG(x) / 3 AS DECIMAL(10, 4)) FROM $t | 0.0333
            SELECT a + 2 * x FROM $t | 0.30000000000000004
            SELECT AVG(e) + 0.1 FROM (VALUES (0.1::DECIMAL(3, 1)), (0.2::DECIMAL(3, 1))) v (e) | 0.25
            """)
    void computesInDecimalArithmetic(String query, double expected) {
        assertThat(executeQuery(query)).containsExactly(List.of(expected));
    }

    @Test
    void matchesBigDecimal() {
        SplittableRandom random = new SplittableRandom(61);
        for (int trial = 0; trial < 100; trial++) {
            BigDecimal a = BigDecimal.valueOf(random.nextLong(-9_999_999, 9_999_999), 3);
            BigDecimal b = BigDecimal.valueOf(random.nextLong(1, 9_999_999), 2);
            assertThat(executeQuery("SELECT a + b - 1, a * b, MOD(a, b), ROUND(a * 5, 2), TRUNCATE(a, 2) FROM"
                            + " (SELECT CAST(x AS DECIMAL(9, 3)) a, CAST(y AS DECIMAL(9, 2)) b FROM (VALUES (" + a
                            + ", " + b + ")) v (x, y)) t"))
                    .as("a=%s, b=%s", a, b)
                    .containsExactly(List.of(
                            a.add(b).subtract(BigDecimal.ONE).doubleValue(),
                            a.multiply(b).doubleValue(),
                            a.remainder(b).doubleValue(),
                            a.multiply(BigDecimal.valueOf(5))
                                    .setScale(2, RoundingMode.HALF_UP)
                                    .doubleValue(),
                            a.setScale(2, RoundingMode.DOWN).doubleValue()));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CAST(x * 1e15 AS DECIMAL(20, 2)) + a",
                "CAST(x * 1e9 AS DECIMAL(20, 2)) * CAST(x * 1e9 AS DECIMAL(20, 2))",
                "SUM(CAST(x * 1e15 AS DECIMAL(20, 2)))",
                "CAST('0.12345678901234567891' AS DECIMAL(30, 20))",
                "CAST(1234567890123456.78 AS NUMERIC)"
            })
    void rejectsMoreDigitsThanADoubleHas(String expression) {
        assertThatThrownBy(() -> executeQuery("SELECT " + expression + " FROM $t"))
                .hasMessageContaining("15 digits");
    }

    @Test
    void addsManyTermsInLinearSize() {
        assertThat(executeQuery("SELECT " + String.join(" + ", Collections.nCopies(30, "a")) + " FROM $t"))
                .containsExactly(List.of(3.0));
    }

    @Test
    void typesANumericCastIndependentlyOfOtherColumns() {
        String template = "SELECT CAST(x AS NUMERIC), %s FROM (VALUES (7)) t (x)";
        assertThat(executeQuery(template.formatted("CAST(x AS NUMERIC) / 2")))
                .isEqualTo(executeQuery(template.formatted("3.5")));
        assertThat(executeQuery(template.formatted("CAST(x AS DECIMAL) / 2")))
                .isEqualTo(executeQuery(template.formatted("CAST(3 AS DECIMAL)")));
    }

    private static List<List<Object>> executeQuery(String template) {
        return PlanRunner.execute(TestCatalog.WITH_ORPHANS, PlannerOptions.DEFAULT, template.replace("$t", TABLE), 0);
    }
}
