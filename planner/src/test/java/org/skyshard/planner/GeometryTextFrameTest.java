package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.skyshard.planner.FunctionDomainTest.executeQuery;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeometryTextFrameTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COALESCE(footprint, CIRCLE('GALACTIC', 1, 2, 3)) AS shape FROM $t",
                "SELECT CASE WHEN footprint <> '' THEN footprint ELSE CIRCLE('GALACTIC', 1, 2, 3) END AS shape FROM $t",
                "SELECT footprint AS shape FROM $t UNION ALL SELECT CIRCLE('GALACTIC', 1, 2, 3)"
            })
    void refusesPlainTextBesideAGalacticGeometry(String shapes) {
        assertThatThrownBy(() -> executeQuery("SELECT CONTAINS(POINT(10, 5), REGION(shape)) FROM ("
                        + shapes.replace("$t", "(VALUES ('10 5 0.1')) AS t (footprint)") + ") s"))
                .hasMessageContaining("system");
    }
}
