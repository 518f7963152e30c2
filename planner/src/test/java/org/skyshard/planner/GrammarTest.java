package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.plan.QueryPlan;
import org.skyshard.planner.grammar.SqlLexer;

/** Tests the properties of the grammar that the files of SQL cases do not cover. */
class GrammarTest {
    private static QueryPlan planQuery(String sql) {
        return FunctionDomainTest.planQuery(sql);
    }

    static Stream<String> listUnreservedKeywords() {
        return IntStream.range(SqlLexer.ALL, SqlLexer.TIME_UNIT)
                .mapToObj(SqlLexer.VOCABULARY::getSymbolicName)
                .filter(word -> !Planner.isReservedWord(word));
    }

    @ParameterizedTest
    @MethodSource("listUnreservedKeywords")
    void readsAnUnreservedKeywordAsAName(String word) {
        String template = """
                WITH # (#) AS (SELECT flux # FROM object #)
                SELECT # - 1, #.#, CAST(# AS INT), CASE # WHEN # THEN # END, # BETWEEN # AND #,
                  SUM(#) OVER (# ORDER BY # ROWS 1 PRECEDING)
                FROM # # JOIN visit ON # > 0 WHERE 0 < # GROUP BY # WINDOW # AS (PARTITION BY #) ORDER BY # DESC, # OFFSET 1""";
        assertThat(planQuery(template.replace("#", word)))
                .isEqualTo(planQuery(template.replace("#", '"' + word + '"')));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            flags | tract & 3 << 1 + 1 * 2 ; flags | (tract & (3 << (1 + (1 * 2))))
            class || flags + 1 || tract << 1 ; (class || (flags + 1)) || (tract << 1)
            -ARRAY[flux][1]::int % 2 ; (-CAST((ARRAY[flux])[1] AS INTEGER)) % 2
            NOT flux > 1 IS NULL OR ra > 1 AND dec > 1 ; (NOT ((flux > 1) IS NULL)) OR ((ra > 1) AND (dec > 1))
            is_primary = ra BETWEEN 1 AND 2 AND is_primary ; (is_primary = (ra BETWEEN 1 AND 2)) AND is_primary
            flux IS NULL || 'x' ; (flux IS NULL) || 'x'
            E'a\\x41''' || U&'\\0042' || N'c' ; 'aA''Bc'
            (SELECT 1 UNION SELECT 2 INTERSECT SELECT 3) ; (SELECT 1 UNION (SELECT 2 INTERSECT SELECT 3))
            """)
    void appliesThePrecedenceOfOperators(String expression, String expected) {
        assertThat(planQuery("SELECT " + expression + " FROM object"))
                .isEqualTo(planQuery("SELECT " + expected + " FROM object"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT flux + 1 ISNULL FROM object | line 1, column 17: ISNULL is not supported
            SELECT\u00a0ra FROM object | line 1, column 7: syntax error: invalid character "\u00a0" (U+00A0)
            SELECT x'1F' FROM (VALUES 1) t (x) | line 1, column 8: syntax error: unexpected "x'1F'"
            SELECT CAST(1 AS FLOAT(24)) | line 1, column 24: syntax error: the type FLOAT takes no precision
            SELECT 1 FROM object ON TRUE | line 1, column 22: syntax error: unexpected "ON"
            SELECT (1 ORDER BY 1) | line 1, column 11: syntax error: unexpected "ORDER"
            SELECT ANY (SELECT 1) | line 1, column 8: syntax error: ANY (...) must follow a comparison operator
            EXPLAIN ANALYZE | line 1, column 16: the query is empty
            DROP TABLE mydb.t CASCADE | line 1, column 19: syntax error: unexpected "CASCADE"; expected
            """)
    void locatesASyntaxError(String sql, String expectedMessage) {
        assertThatThrownBy(() -> planQuery(sql)).hasMessageStartingWith(expectedMessage);
    }

    @Test
    void refusesALongChainOfPrefixOperators() {
        assertThatThrownBy(() -> planQuery("SELECT " + "NOT ".repeat(40_000) + "TRUE"))
                .hasMessageContaining("nested operators");
    }
}
