package org.skyshard.testing.fuzz;

import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.DataType;
import org.skyshard.testing.fuzz.Term.Kind;

/**
 * Generates queries whose later stages read the same rows as their first, so that those can be kept. Each has two integer columns.
 * Every source has the integer columns id, k, x and y. $i converts an object ID to an integer.
 */
final class RepeatedReadGenerator {
    /** The arguments are a condition on detections and one on objects. */
    private static final List<String> SOURCES = List.of(
            "SELECT detection_id AS id, MOD(detector, 3) AS k, visit_id AS x, detector AS y FROM detection AS d WHERE %1$s",
            "SELECT $i(object_id) AS id, MOD(tract, 4) AS k, tract AS x, 1 AS y FROM object AS o WHERE %2$s",
            "SELECT $i(object_id) AS id, MOD($i(object_id), 3) AS k, MAX(visit_id) AS x, COUNT(*) AS y FROM detection AS d WHERE %1$s GROUP BY object_id",
            "SELECT $i(object_id) AS id, detector AS k, MIN(visit_id) AS x, COUNT(flux) AS y FROM detection AS d WHERE %1$s GROUP BY object_id, detector",
            "SELECT visit_id AS id, detector AS k, COUNT(DISTINCT object_id) AS x, COUNT(*) AS y FROM detection AS d WHERE %1$s GROUP BY visit_id, detector",
            "SELECT d.detection_id AS id, MOD(o.tract, 4) AS k, d.visit_id AS x, d.detector AS y FROM object AS o JOIN detection AS d ON o.object_id = d.object_id WHERE %1$s AND %2$s",
            "SELECT $i(o.object_id) AS id, MOD(o.tract, 4) AS k, e.x, e.y FROM object AS o LEFT JOIN (SELECT object_id, visit_id AS x, 2 AS y FROM detection AS d WHERE %1$s) AS e ON o.object_id = e.object_id WHERE %2$s",
            "SELECT $i(o.object_id) AS id, MOD(o.tract, 4) AS k, o.tract AS x, 3 AS y FROM object AS o WHERE NOT EXISTS (SELECT 1 FROM detection AS d WHERE d.object_id = o.object_id AND %1$s)",
            "SELECT d.detection_id AS id, MOD(v.visit_id, 3) AS k, d.detector AS x, v.visit_id AS y FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id WHERE %1$s",
            "SELECT detection_id AS id, detector AS k, RANK() OVER (PARTITION BY object_id, detector ORDER BY flux) AS x, visit_id AS y FROM detection AS d WHERE %1$s",
            "SELECT detection_id AS id, 0 AS k, visit_id AS x, detector AS y FROM detection AS d WHERE %1$s UNION ALL SELECT $i(object_id), 1, tract, 5 FROM object AS o WHERE %2$s");

    /** Each $s is a use of the source, and each $p a condition on it. */
    private static final List<String> QUERIES = List.of(
            "SELECT CAST(2 * MEDIAN(x) AS BIGINT), COUNT(*) FROM $s WHERE $p",
            "SELECT k, CAST(4 * MAD(CAST(x AS DOUBLE PRECISION)) + 2 * MEDIAN(y) AS BIGINT) FROM $s WHERE $p GROUP BY k",
            "SELECT k, PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY id) FILTER (WHERE $p) FROM $s GROUP BY k",
            "SELECT id, RANK() OVER (ORDER BY x, y) FROM $s WHERE $p",
            "SELECT id, x - MAX(x) OVER (PARTITION BY k) FROM $s WHERE $p",
            "SELECT id, y FROM $s WHERE $p AND x > (SELECT AVG(x) FROM $s WHERE $p)",
            "SELECT COUNT(*), MAX(id) FROM $s WHERE $p AND y <= (SELECT MEDIAN(x) FROM $s WHERE $p AND x >= (SELECT AVG(y) FROM $s WHERE $p))",
            "SELECT a.id, b.x FROM (SELECT id, k, x FROM $s WHERE $p) AS a LEFT JOIN (SELECT k, MAX(x) AS x FROM $s WHERE $p GROUP BY k) AS b ON a.k = b.k AND a.x < b.x",
            "SELECT COUNT(*), MIN(x) FROM $s WHERE $p UNION ALL SELECT k, MAX(y) FROM $s WHERE $p GROUP BY k",
            "SELECT detection_id, detector FROM detection WHERE $i(object_id) IN (SELECT id FROM $s WHERE x >= (SELECT MAX(x) - 2 FROM $s WHERE $p))",
            "SELECT id, x FROM $s WHERE x IN (SELECT y FROM $s WHERE $p) AND id NOT IN (SELECT MAX(id) FROM $s WHERE $p GROUP BY k)");

    private static final Pattern PLACEHOLDER = Pattern.compile("\\$[sp]");

    private RepeatedReadGenerator() {}

    static GeneratedQuery generateQuery(FuzzCatalog catalog, Choices choices) {
        String template = choices.pickElement(SOURCES);
        String source = generateSource(template, choices.fork());
        boolean isNamed = choices.pickChance(60);
        String query = PLACEHOLDER
                .matcher(choices.pickElement(QUERIES))
                .replaceAll(match -> Matcher.quoteReplacement(
                        match.group().equals("$p")
                                ? choices.pickText(
                                        "1 = 1",
                                        "1 = 1",
                                        "k = 1",
                                        "k <> 0",
                                        "x > 3",
                                        "y < x",
                                        "MOD(id, 2) = 0",
                                        "k IS NULL")
                                : isNamed
                                        ? "s"
                                        : "("
                                                + (choices.pickChance(50)
                                                        ? source
                                                        : generateSource(template, choices.fork()))
                                                + ") AS s"));
        String sql = (isNamed ? "WITH s AS (" + source + ") " : "") + query;
        boolean hasTextIds = catalog.getTable("object").columns().getFirst().type() == DataType.VARCHAR;
        sql = sql.replace("$i", hasTextIds ? "LENGTH" : "");
        return new GeneratedQuery(
                sql, sql, Collections.nCopies(2, new Term(Kind.INTEGER, "")), List.of(), 0, Long.MAX_VALUE);
    }

    private static String generateSource(String template, Choices choices) {
        return template.formatted(
                choices.pickText(
                        "1 = 1",
                        "d.detector < 2",
                        "d.flux > d.flux_err",
                        "MOD(d.detection_id, 20) = 3",
                        "d.detector < -100"),
                choices.pickText("1 = 1", "o.tract < 5", "o.dec > 0", "o.flux IS NULL"));
    }
}
