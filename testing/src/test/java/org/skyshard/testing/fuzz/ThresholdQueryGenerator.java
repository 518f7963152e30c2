package org.skyshard.testing.fuzz;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates key queries, and the forms that reach those thresholds of {@code thresholds.txt} which other queries rarely do. */
final class ThresholdQueryGenerator {
    /** The arguments are a number from 1 to 6, a list of object IDs, a list of HEALPix cells as rows, and a column of detections. */
    private static final List<String> QUERIES = List.of(
            "SELECT healpix, tract FROM object WHERE object_id IN (%2$s)",
            "SELECT healpix, flags FROM object WHERE object_id IN (%2$s) AND tract > %1$d",
            "SELECT o.tract, d.detection_id FROM object AS o JOIN detection AS d ON o.object_id = d.object_id WHERE o.object_id IN (%2$s)",
            "SELECT visit_id, 1 FROM visit WHERE visit_id IN (SELECT MOD(cell, 30) FROM (VALUES %3$s) AS v(cell))",
            "SELECT healpix, tract FROM object JOIN (VALUES %3$s) AS v(cell) ON {IVO_HEALPIX_INDEX(12, ra, dec)@healpix} = cell",
            "SELECT detection_id, detector FROM detection JOIN (VALUES %3$s) AS v(cell) ON healpix = cell",
            "SELECT detection_id, r FROM (SELECT detection_id, RANK() OVER (PARTITION BY object_id ORDER BY %4$s DESC) AS r FROM detection) AS a WHERE r <= %1$d",
            "SELECT detection_id, r FROM (SELECT detection_id, ROW_NUMBER() OVER (PARTITION BY object_id ORDER BY %4$s, detection_id) AS r FROM detection) AS a WHERE r <= %1$d",
            "SELECT healpix, DENSE_RANK() OVER (ORDER BY object_class || SUBSTRING('abcdefghijklmnop', 1, 3 * %1$d) || name) FROM object",
            "SELECT RANK() OVER w + SUM(detector) OVER w, LAG(detector, %1$d) OVER w FROM detection WINDOW w AS (ORDER BY %4$s, detection_id)",
            "SELECT detection_id, CAST(2 * MEDIAN(visit_id) OVER (ORDER BY %4$s, detection_id ROWS BETWEEN %1$d00 PRECEDING AND 150 FOLLOWING) AS BIGINT) FROM detection WHERE detector < 2",
            "SELECT detection_id, COUNT(DISTINCT %4$s) OVER (ORDER BY detection_id ROWS BETWEEN %1$d00 PRECEDING AND CURRENT ROW) FROM detection WHERE detector < 2",
            "SELECT COUNT(*), SUM(d.detector) FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id WHERE MOD(v.visit_id, 7) > %1$d - 2 GROUP BY v.band, v.is_primary",
            "SELECT COUNT(*), MAX(v.visit_id) FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id WHERE v.color + v.mjd > 61000 + %1$d00",
            "SELECT COUNT(*), CAST(SUM(mjd) * 16 AS BIGINT) FROM detection WHERE detector <> %1$d GROUP BY visit_id",
            "SELECT MIN(detection_id), COUNT(*) FROM detection GROUP BY %4$s, MOD(healpix, %1$d000)",
            "SELECT COUNT(*), SUM(detector) FROM (SELECT DISTINCT %4$s AS x, MOD(detection_id, %1$d000), detector FROM detection) AS a",
            "SELECT COUNT(DISTINCT %4$s), COUNT(*) FROM detection GROUP BY CASE WHEN detector < %1$d THEN 0 ELSE detection_id END",
            "SELECT detection_id, r FROM (SELECT detection_id, RANK() OVER (PARTITION BY visit_id ORDER BY %4$s) AS r FROM detection) AS a WHERE r <= %1$d",
            "SELECT COUNT(*), MAX(detector) FROM detection GROUP BY object_id, band || SUBSTRING('abcdefghijklmnopqrstuvwxyz', 1, 4 * %1$d)",
            "SELECT {CARDINALITY@LEN}(ARRAY_AGG(%4$s)), COUNT(*) FROM detection GROUP BY MOD(detector, %1$d)",
            "SELECT COUNT(*), SUM(t.tract) FROM object AS o, spectrum AS s, visit AS v, target AS t WHERE o.object_id = s.object_id AND s.visit_id = v.visit_id AND t.tract = o.tract",
            "SELECT COUNT(*), SUM(o.tract) FROM object AS o, spectrum AS s, visit AS v WHERE o.object_id = s.object_id AND s.visit_id = v.visit_id",
            "SELECT LENGTH(MAX(band || CAST(detection_id AS VARCHAR))), COUNT(*) FROM detection GROUP BY %4$s");

    private ThresholdQueryGenerator() {}

    /** Every query has two integer columns. */
    static GeneratedQuery generateQuery(FuzzCatalog catalog, Choices choices) {
        if (choices.pickChance(55)) {
            return KeyQueryGenerator.generateQuery(catalog, choices.fork());
        }
        String sql = choices.pickElement(QUERIES)
                .formatted(
                        1 + choices.pickIndex(6),
                        generateValues(catalog, choices.fork(), "object_id", "%s"),
                        generateValues(catalog, choices.fork(), "healpix", "(%s)"),
                        choices.pickText("flux", "mjd", "visit_id", "flux_err"));
        return new GeneratedQuery(
                DualSql.renderForEngine(sql),
                DualSql.renderForReference(sql),
                Collections.nCopies(2, new Term(Kind.INTEGER, "")),
                List.of(),
                0,
                Long.MAX_VALUE);
    }

    static String generateValues(FuzzCatalog catalog, Choices choices, String columnName, String format) {
        return Stream.generate(() -> choices.pickElement(catalog.getValues(columnName)))
                .limit(choices.pickElement(List.of(2, 4, 7, 12, 40)))
                .map(value -> format.formatted(DualSql.createLiteral(value)))
                .collect(Collectors.joining(", "));
    }
}
