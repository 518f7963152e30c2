package org.skyshard.testing.fuzz;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.testing.fuzz.Term.Kind;

/**
 * Generates the queries for those thresholds of {@code thresholds.txt} that only one shape of query reaches. Each has an integer and an
 * inexact number. The arguments of a template are a number from 1 to 6, a list of small integers, and a list of HEALPix cells as rows.
 */
final class PathQueryGenerator {
    private static final String DISTANCE = "{DISTANCE@ref_distance}(a.ra, a.dec, b.ra, b.dec)";
    private static final String CONTAINS =
            "{CONTAINS(POINT(a.ra, a.dec), f.outline) = 1@ref_within(a.ra, a.dec, f.ra, f.dec, f.extent)}";
    /** No scale of a sum fits all these values. */
    private static final String WIDE_VALUE = "1.1 * POWER(2, -MOD(ABS(detection_id), %1$d00))";

    /** These need only the ordinary tables. */
    private static final List<String> CURVE_QUERIES = List.of(
            "SELECT COUNT(*), SUM(flux) FROM detection GROUP BY FLOOR(%1$d * SIN(flags + 0.5))",
            "SELECT COUNT(*), SUM(flux_err) FROM detection WHERE detector <> %1$d GROUP BY FLOOR(9 * ATAN(flags + 0.5))",
            "SELECT COUNT(*), SUM(flux) FROM detection WHERE detector < 2 * %1$d GROUP BY MOD(detection_id, 1%1$d + 30) * 1.1",
            "SELECT detector, SUM(" + WIDE_VALUE + ") FROM detection GROUP BY detector",
            "SELECT COUNT(*), SUM(" + WIDE_VALUE + ") FROM detection",
            "SELECT COUNT(*), SUM(CASE WHEN MOD(detection_id, %1$d0) = 0 THEN 1.1e-40 ELSE mjd END) FROM detection",
            "SELECT detection_id, r FROM (SELECT d.detection_id, RANK() OVER (PARTITION BY d.object_id ORDER BY d.flux) AS r FROM detection AS d JOIN object AS o ON d.object_id = o.object_id) AS a WHERE r <= 7 * %1$d",
            "SELECT detection_id, r FROM (SELECT detection_id, RANK() OVER (PARTITION BY visit_id, detector, flux_err ORDER BY flux) AS r FROM detection) AS a WHERE r <= MOD(%1$d, 3) + 1",
            "SELECT COUNT(*), SUM(v.n) FROM detection AS d JOIN (SELECT visit_id, CAST(COUNT(*) AS INTEGER) AS n FROM visit WHERE visit_id < 7 * %1$d GROUP BY visit_id) AS v ON d.visit_id = v.visit_id",
            "SELECT COUNT(*), MAX(LENGTH(v.text || d.band)) FROM detection AS d JOIN (SELECT visit_id, MAX(band || '"
                    + "x".repeat(200)
                    + "' || CAST(visit_id AS VARCHAR)) AS text FROM visit WHERE visit_id < 7 * %1$d GROUP BY visit_id) AS v ON d.visit_id = v.visit_id",
            "SELECT COUNT(*), SUM(d.flux_err * EXP(v.color) + d.detector * SIN(v.mjd) + d.flux * COS(v.ra) + d.flux_err * SIN(v.dec / %1$d) + d.detector * ATAN(v.dec)) FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id",
            "SELECT COUNT(*), SUM(d.flux) FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id GROUP BY v.band, FLOOR(v.mjd / %1$d00)",
            "SELECT COUNT(*), SUM(flux) FROM detection WHERE MOD(detector, 7) <> %1$d GROUP BY band, FLOOR(mjd / 1000)",
            "SELECT detection_id, SUM(detector) OVER (ORDER BY detection_id ROWS BETWEEN 1 + MOD(%1$d, 2) PRECEDING AND CURRENT ROW) + LEAD(detector) OVER (ORDER BY detection_id) FROM detection WHERE detector < %1$d - 3",
            "SELECT COUNT(*), MAX(LENGTH(band || CAST(detection_id AS VARCHAR))) FROM detection GROUP BY band, object_id",
            "SELECT {CARDINALITY@LEN}(ARRAY_AGG(mjd)), {CARDINALITY@LEN}(ARRAY_AGG(flux)) FROM detection GROUP BY MOD(detector, %1$d * 2)");

    private static final List<String> OTHER_QUERIES = List.of(
            "SELECT healpix, tract FROM object JOIN (VALUES %3$s) AS v(cell) ON {IVO_HEALPIX_INDEX(12, ra, dec)@healpix} = cell",
            "SELECT a.healpix, f.extent FROM object AS a JOIN field AS f ON " + CONTAINS + " WHERE a.tract < 10 * %1$d",
            "SELECT a.target_id, f.extent FROM (SELECT target_id, ra, dec FROM target ORDER BY target_id DESC LIMIT %1$d) AS a LEFT JOIN field AS f ON "
                    + CONTAINS,
            "SELECT a.healpix, f.extent FROM detection AS a JOIN field AS f ON " + CONTAINS + " AND f.tract > %1$d",
            "SELECT COUNT(*), 1 FROM (SELECT flags FROM object LIMIT %1$d) AS a",
            "SELECT visit_id, mjd FROM visit WHERE visit_id IN (%2$s)",
            "SELECT COUNT(*), SUM(extent) FROM field WHERE narrow_marker IN (%2$s)",
            "SELECT COUNT(*), SUM(extent) FROM field WHERE marker IN (%2$s)",
            "SELECT v.visit_id, a.flux FROM (SELECT tract, flux FROM object ORDER BY object_id LIMIT %1$d0) AS a JOIN visit AS v ON v.visit_id = a.tract",
            "SELECT COUNT(*), SUM(b.flux) FROM object AS a JOIN source AS b ON a.tract = b.tract + %1$d OR a.healpix = b.healpix",
            "SELECT COUNT(*), SUM(b.flux) FROM object AS a LEFT JOIN source AS b ON a.tract = b.tract + %1$d OR a.healpix = b.healpix",
            "SELECT a.healpix, MIN(" + DISTANCE
                    + ") FROM object AS a JOIN source AS b ON MOD(a.tract, %1$d) = MOD(b.tract, %1$d) GROUP BY a.healpix",
            "SELECT a.healpix, MIN(" + DISTANCE
                    + ") FROM object AS a JOIN source AS b ON a.tract = b.tract + %1$d GROUP BY a.healpix",
            "SELECT target_id, d FROM (SELECT a.target_id, " + DISTANCE
                    + " AS d, ROW_NUMBER() OVER (PARTITION BY a.target_id ORDER BY " + DISTANCE
                    + ") AS r FROM target AS a, object AS b) AS p WHERE r <= %1$d",
            "SELECT a.healpix, COUNT(*) FROM object AS a JOIN object AS b ON b.flux < a.flux AND MOD(a.tract, %1$d) = MOD(b.tract, %1$d) GROUP BY a.healpix",
            "SELECT a.tract, COUNT(b.flux) FROM object AS a LEFT JOIN object AS b ON b.flux >= a.flux AND b.flux < %1$d * a.flux GROUP BY a.tract",
            "SELECT COUNT(*), 1 FROM target AS a JOIN detection AS b ON b.dec BETWEEN a.dec - %1$d AND a.dec",
            "SELECT a.healpix, MIN(" + DISTANCE
                    + ") FROM object AS a JOIN object AS b ON a.object_id <> b.object_id AND b.tract > %1$d GROUP BY a.healpix",
            "SELECT COUNT(*), SUM(a.tract * b.detector) FROM object AS a JOIN object AS b ON MOD(a.tract, %1$d0) = b.tract");

    /** Conditions that a prefilter can apply by itself, on plans that restrict what it may skip. */
    private static final List<String> SELECTIVE_QUERIES = List.of(
            "SELECT detection_id, flux + flux_err + mjd FROM detection WHERE visit_id = 3 * %1$d",
            "SELECT detection_id, flux + flux_err + mjd FROM detection WHERE visit_id IS NULL OR visit_id + 1 = 100%1$d",
            "SELECT detection_id, flux + flux_err + ra FROM detection WHERE MOD(detection_id, 19%1$d) = 7 AND detector > %1$d",
            "SELECT d.detection_id, d.flux + d.flux_err + d.mjd FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id WHERE MOD(v.visit_id, 3%1$d) = 1",
            "SELECT d.detection_id, d.flux + d.flux_err + d.ra FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id WHERE MOD(d.detection_id, 9%1$d0) + v.visit_id < 12",
            "SELECT d.detection_id, d.flux + d.flux_err + d.ra FROM detection AS d JOIN visit AS v ON d.visit_id = v.visit_id AND d.detector = MOD(v.visit_id, 5) WHERE v.visit_id < %1$d",
            "SELECT d.detection_id, d.flux + d.flux_err + d.ra FROM detection AS d LEFT JOIN visit AS v ON d.visit_id = v.visit_id AND v.visit_id > %1$d WHERE v.mjd IS NULL AND d.detector = 1",
            "SELECT detection_id, flux + flux_err + ra FROM detection WHERE visit_id = (SELECT MAX(visit_id) - %1$d FROM visit)",
            "SELECT d.detection_id, d.flux + d.flux_err + d.ra FROM detection AS d JOIN (VALUES (%1$d), (1%1$d)) AS n(low) ON d.visit_id BETWEEN n.low AND n.low + 1",
            "SELECT d.detection_id, d.flux + d.flux_err + d.mjd FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE MOD(o.tract, 7) = %1$d AND MOD(d.detection_id, 101) = 3",
            "SELECT COUNT(d.detection_id), SUM(d.flux + d.flux_err + d.mjd) FROM object AS o LEFT JOIN detection AS d ON d.object_id = o.object_id AND d.visit_id = 4 WHERE MOD(o.tract, 7) = %1$d GROUP BY o.object_id",
            "SELECT o.object_id, d.flux + d.flux_err + d.mjd FROM object AS o LEFT JOIN detection AS d ON d.object_id = o.object_id AND d.visit_id = 3 * %1$d",
            "SELECT o.object_id, o.ra FROM object AS o WHERE NOT EXISTS (SELECT 1 FROM detection AS d WHERE d.object_id = o.object_id AND MOD(d.detection_id, 99%1$d) = 7 AND d.flux + d.flux_err + d.mjd > 0)",
            "SELECT o.object_id, s.x FROM object AS o LEFT JOIN (SELECT object_id, MAX(flux + flux_err + mjd) AS x FROM detection WHERE visit_id = 100%1$d GROUP BY object_id) AS s ON s.object_id = o.object_id",
            "SELECT d.detection_id, d.flux + d.flux_err + o.ra FROM detection AS d LEFT JOIN object AS o ON d.object_id = o.object_id AND MOD(o.tract, 7) = %1$d WHERE d.detector = 1",
            "SELECT d.detection_id, d.flux + d.flux_err + d.mjd FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE o.tract > (SELECT MAX(tract) - %1$d FROM object)",
            "SELECT d.detection_id, d.flux + d.flux_err + d.mjd FROM object AS o JOIN detection AS d ON d.object_id = o.object_id WHERE (MOD(o.tract, 17) = %1$d AND d.detector = 1) OR (MOD(o.tract, 19) = 1 AND d.detector > 2)",
            "SELECT COUNT(*), SUM(b.flux + b.flux_err + b.mjd) FROM detection AS a JOIN detection AS b ON a.object_id = b.object_id WHERE MOD(a.detection_id, 99%1$d) = 7",
            "SELECT COUNT(*), SUM(flux + flux_err + mjd) FROM detection WHERE object_id IN (SELECT object_id FROM detection WHERE MOD(detection_id, 99%1$d) = 7)",
            "SELECT r, x FROM (SELECT visit_id, flux + flux_err + mjd AS x, RANK() OVER (PARTITION BY object_id ORDER BY detection_id) AS r FROM detection WHERE object_id IS NOT NULL) AS a WHERE visit_id = %1$d",
            "SELECT * FROM (SELECT detection_id, flux + flux_err + mjd AS x FROM detection WHERE detector <> 2 ORDER BY detection_id DESC LIMIT %1$d) AS a",
            "SELECT COUNT(*), SUM(b.flux + b.ra) FROM object AS a JOIN object AS b ON " + DISTANCE
                    + " < 0.00001 WHERE MOD(a.tract, 7) = %1$d");

    /** Percentiles of too many rows to keep, in groups that a sample may lack or that have no value. */
    private static final List<String> PERCENTILE_QUERIES = List.of(
            "SELECT COUNT(*), PERCENTILE_DISC(0.%1$d) WITHIN GROUP (ORDER BY flux) FROM detection",
            "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY detection_id), PERCENTILE_CONT(0.%1$d) WITHIN GROUP (ORDER BY mjd DESC) FROM detection",
            "SELECT PERCENTILE_DISC(0) WITHIN GROUP (ORDER BY visit_id), PERCENTILE_DISC(0.99%1$d) WITHIN GROUP (ORDER BY ra DESC) FROM detection",
            "SELECT PERCENTILE_DISC(0.%1$d) WITHIN GROUP (ORDER BY detector), MAX(ra) FROM detection GROUP BY MOD(detection_id, 2)",
            "SELECT COUNT(*), PERCENTILE_DISC(0.%1$d) WITHIN GROUP (ORDER BY flux) FROM detection GROUP BY MOD(detection_id, 99%1$d) = 7",
            "SELECT COUNT(*), MEDIAN(mjd) FILTER (WHERE detector > %1$d AND MOD(detection_id, 3%1$d) = 1) FROM detection GROUP BY detector > %1$d",
            "SELECT COUNT(*), MEDIAN(d.mjd + v.mjd) FROM detection AS d LEFT JOIN visit AS v ON d.visit_id = v.visit_id AND v.visit_id > %1$d",
            "SELECT COUNT(*), MAD(mjd + %1$d) FROM detection");

    private static final List<String> QUERIES =
            Stream.concat(CURVE_QUERIES.stream(), OTHER_QUERIES.stream()).toList();

    private PathQueryGenerator() {}

    /** {@code catalog} must have footprints. */
    static GeneratedQuery generateQuery(FuzzCatalog catalog, Choices choices) {
        return fillTemplate(catalog, choices, QUERIES);
    }

    static GeneratedQuery generateCurveQuery(FuzzCatalog catalog, Choices choices) {
        return fillTemplate(catalog, choices, CURVE_QUERIES);
    }

    static GeneratedQuery generatePercentileQuery(FuzzCatalog catalog, Choices choices) {
        return fillTemplate(catalog, choices, PERCENTILE_QUERIES);
    }

    static GeneratedQuery generateSelectiveQuery(FuzzCatalog catalog, Choices choices) {
        return fillTemplate(catalog, choices, SELECTIVE_QUERIES);
    }

    /** Returns a join within the overlap. Those in one pass can share their candidates. */
    static GeneratedQuery generateNeighborJoin(FuzzCatalog catalog, Choices choices) {
        double radius = catalog.getOverlapArcsec() / 3600 * Math.pow(choices.pickFraction(), 3);
        return createQuery("SELECT COUNT(*), SUM(b.flux) FROM object AS a JOIN object AS b ON " + DISTANCE + " < "
                + DualSql.createLiteral(radius));
    }

    private static GeneratedQuery fillTemplate(FuzzCatalog catalog, Choices choices, List<String> templates) {
        return createQuery(choices.pickElement(templates)
                .formatted(
                        1 + choices.pickIndex(6),
                        IntStream.range(-3, choices.pickElement(List.of(0, 3, 9, 20)))
                                .mapToObj(String::valueOf)
                                .collect(Collectors.joining(", ")),
                        ThresholdQueryGenerator.generateValues(catalog, choices.fork(), "healpix", "(%s)")));
    }

    private static GeneratedQuery createQuery(String sql) {
        return new GeneratedQuery(
                DualSql.renderForEngine(sql),
                DualSql.renderForReference(sql),
                List.of(new Term(Kind.INTEGER, ""), new Term(Kind.DOUBLE, "", 1e5, false)),
                List.of(),
                0,
                Long.MAX_VALUE);
    }
}
