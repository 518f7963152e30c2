package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function fails a query only for the rows that reach it. */
class FallibleFunctionTest {
    /** Each expression fails for visit 29, and is 10 for the others. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "COORD1(CAST(IF(v.visit_id = 29, 'unknown', '10 20') AS POINT))",
                "10 * SIGN(AREA(REGION(IF(v.visit_id = 29, 'unknown', 'CIRCLE ICRS 10 20 1'))))",
                "10 * SIGN(AREA(POLYGON(0, 0, IF(v.visit_id = 29, 180, 10), 0, 5, 5)))"
            })
    void skipsRowsThatAJoinExcludes(String value) {
        assertThatThrownBy(() -> executeQuery("SELECT " + value + " FROM visit v"))
                .hasMessageMatching(".*(invalid|antipod).*");
        String detections = "(SELECT * FROM detection WHERE visit_id + mjd * 0 < 29) d";
        assertThat(executeQuery("SELECT CAST(g AS INTEGER) FROM (SELECT " + value + " AS g, COUNT(*) FROM " + detections
                        + " JOIN visit v ON d.visit_id = v.visit_id GROUP BY g) s"))
                .isEqualTo(executeQuery("SELECT 10"));
        assertThat(executeQuery("SELECT CAST(MAX((SELECT MAX(" + value
                        + ") FROM visit v WHERE v.visit_id = d.visit_id)) AS INTEGER) FROM " + detections))
                .isEqualTo(executeQuery("SELECT 10"));
    }
}
