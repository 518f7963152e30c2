package org.skyshard.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.plan.Function;
import org.skyshard.plan.KeptRows;
import org.skyshard.plan.PlanRevisions;
import org.skyshard.plan.QueryPlan;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ScanConstraint;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;
import org.skyshard.planner.api.ObjectType;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.PlanningContext;

/** Checks the distribution of typical queries on a catalog of production size, which has no rows here. */
class PlanShapeTest implements PlanningContext {
    private static final long OBJECT_COUNT = 40_000_000_000L;
    private static final ReleaseSchema RELEASE = new ReleaseSchema(
            "dr1",
            "",
            60.0 / 3600,
            200_000,
            List.of(
                    scaleTable("object", OBJECT_COUNT),
                    scaleTable("detection", 50 * OBJECT_COUNT),
                    scaleTable("visit", 2_000_000)));

    private double displacedCopyCount;

    /** Keeps the test catalog's small domains, and makes the other columns as varied as the table is large. */
    private static TableSchema scaleTable(String name, long rowCount) {
        TableSchema table = TestCatalog.WITHOUT_ORPHANS.getSchema().getTable(name);
        List<ColumnStatistics> statistics = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnStatistics small = table.statistics().get(index);
            long distinctCount = switch (table.columns().get(index).name()) {
                case "object_id" -> OBJECT_COUNT;
                case "visit_id" -> 2_000_000;
                default -> small.distinctCount() < 20 ? small.distinctCount() : rowCount;
            };
            double maximum =
                    table.columns().get(index).name().endsWith("_id") ? Double.POSITIVE_INFINITY : small.maximum();
            statistics.add(new ColumnStatistics(small.nullCount(), small.minimum(), maximum, distinctCount, rowCount));
        }
        return new TableSchema(
                name,
                table.kind(),
                "",
                table.columns(),
                table.idColumn(),
                table.raColumn(),
                table.decColumn(),
                table.parent(),
                rowCount,
                statistics,
                name.equals("detection") ? 3 : TableSchema.NO_COLUMN,
                List.of(),
                List.of(),
                List.of());
    }

    /** Each stage is its kind's initial (CHUNKS, PARTITIONS, SINGLE), followed by h, r or c for HASH, RANGE or CHUNK output. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            C | Prune object by 1 ID(s) | SELECT * FROM object WHERE object_id = 5
            C S | Prune detection by 2 ID(s) | SELECT mjd FROM detection WHERE object_id IN (5, 6) ORDER BY mjd
            C | cone(1.0, 2.0, 0.1) or cone(3.0, 4.0, 0.2) | SELECT ra FROM object WHERE CONTAINS(POINT(ra, dec), CIRCLE(1, 2, 0.1)) = 1 OR DISTANCE(3, 4, ra, dec) < 0.2
            C | cone(1.0, 2.0, 0.1) or cone(3.0, 4.0, 0.2) | SELECT ra FROM object WHERE scisql_s2PtInCircle(ra, dec, 1, 2, 0.1) = 1 OR scisql_angSep(3, 4, ra, dec) < 0.2
            C | cone(1.0, 2.0, 1.01 | SELECT ra FROM object WHERE scisql_s2PtInEllipse(ra, dec, 1, 2, 3600, 50, 30) = 1
            C | polygon of 3 vertices | SELECT ra FROM object WHERE scisql_s2PtInCPoly(ra, dec, 1, 2, 3, 2, 2, 4) = 1
            C | ra in [1.0, 3.0], dec in [2.0, 4.0] | SELECT ra FROM object WHERE scisql_s2PtInBox(ra, dec, 1, 2, 3, 4) = 1
            C | ra in [359.0, 360.0] | SELECT ra FROM object WHERE scisql_s2PtInBox(ra, dec, -1, 2, 3, 4) = 1
            S C | Prune object by cone( | SELECT o.ra FROM object o JOIN TAP_UPLOAD.targets t ON scisql_s2PtInCircle(o.ra, o.dec, t.ra, t.dec, 0.01) = 1
            C | NeighborJoin INNER within 0.001 | SELECT a.ra FROM object a JOIN object b ON scisql_angSep(a.ra, a.dec, b.ra, b.dec) < 0.001
            C | polygon of 4 vertices | SELECT ra FROM object WHERE CONTAINS(POINT(ra, dec), BOX(1, 2, 3, 4)) = 1
            C | Prune object by cone(266.40498 | SELECT ra FROM object WHERE CONTAINS(POINT(ra, dec), CIRCLE('GALACTIC', 0, 0, 1)) = 1
            C | Prune object by cone(266.40498 | SELECT ra FROM object WHERE DISTANCE(POINT('GALACTIC', GALACTIC_L(ra, dec), GALACTIC_B(ra, dec)), POINT('GALACTIC', 0, 0)) < 1
            C | Prune object by cone( | SELECT ra FROM object WHERE CONTAINS(POINT('J2000', ra, dec), CIRCLE('ICRS', 1, 2, 1)) = 1
            C | polygon of 4 vertices | SELECT ra FROM object WHERE INTERSECTS(BOX('ECLIPTIC', 1, 2, 3, 4), POINT('ICRS', ra, dec)) = 1
            Sc C | chunks of object by circle | SELECT o.ra FROM object o JOIN TAP_UPLOAD.targets t ON CONTAINS(POINT(o.ra, o.dec), CIRCLE('GALACTIC', t.ra, t.dec, 0.01)) = 1
            C | ra in [1.0, 2.0], dec in [-90.0, 0.0] | SELECT ra FROM object WHERE ra BETWEEN 1 AND 2 AND dec < 0
            C S Sc C | Prune detection by the rows of stage 2 | SELECT mjd FROM detection WHERE object_id IN (SELECT TOP 10 object_id FROM object ORDER BY flux)
            C Sc C | chunks of object by circle(ra, dec, 0.1) | SELECT b.flux FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.1 WHERE a.object_id = 5
            Sc C | chunks of object by ID | SELECT o.ra FROM object o JOIN TAP_UPLOAD.targets t ON o.object_id = t.object_id + 1
            Ch Ch Ch Ch Ph Ph P | HashJoin INNER | SELECT a.ra FROM object a JOIN object b ON a.ra = b.dec OR a.flux = b.radius
            C | PartialLimit 10 | SELECT TOP 10 ra FROM object WHERE flux > 1
            S | Values | SELECT COUNT(*) FROM detection
            S | Values, 0 row(s) | SELECT TOP 0 band, COUNT(*) FROM detection GROUP BY band
            S | Scan visit | SELECT band, COUNT(*) FROM visit GROUP BY band ORDER BY 2
            C S | PartialSort | SELECT TOP 10 ra FROM object ORDER BY flux
            C S | Aggregate PARTIAL | SELECT FLOOR(LOG10(flux)), COUNT(DISTINCT flags) FROM object GROUP BY 1
            C | (streaming) | SELECT object_id, MEDIAN(flux), COUNT(DISTINCT band) FROM detection GROUP BY object_id
            C | (streaming) | SELECT flux - LAG(flux) OVER (PARTITION BY object_id ORDER BY mjd) FROM detection
            C | ParentKeyJoin INNER | WITH r AS (SELECT object_id, LAG(flux) OVER (PARTITION BY object_id ORDER BY mjd) AS f, ROW_NUMBER() OVER (PARTITION BY object_id ORDER BY band) AS n FROM detection) SELECT a.f - b.f FROM r a JOIN r b ON a.object_id = b.object_id AND a.n = b.n + 1
            C | ParentKeyJoin | SELECT o.object_id, AVG(v.airmass) FROM visit v, object o, detection d WHERE d.object_id = o.object_id AND v.visit_id = d.visit_id GROUP BY 1
            C | by object_id (streaming) | SELECT o.ra, o.class, COUNT(*) FROM object o JOIN detection d USING (object_id) GROUP BY 1, 2, d.object_id
            C S S | DENSE_RANK | SELECT v.band, FLOOR(v.airmass * 5), AVG(d.flux) FROM detection d JOIN visit v ON v.visit_id = d.visit_id GROUP BY 1, 2
            Ch P | RankFilter by visit_id | SELECT mjd FROM detection QUALIFY ROW_NUMBER() OVER (PARTITION BY visit_id ORDER BY flux) <= 3
            C S C | Aggregate PARTIAL by band | SELECT flux - AVG(flux) OVER (PARTITION BY band) FROM detection
            C S Cr P P | with the unit index | SELECT NTILE(10) OVER (ORDER BY flux) FROM object
            C S Cr P P | with the unit index | SELECT DENSE_RANK() OVER (ORDER BY flux) FROM object
            C S Cr P P | Aggregate PARTIAL | SELECT SUM(flux) OVER (ORDER BY ra) FROM object
            C S Cr P P | UnionAll | SELECT ra - LAG(ra) OVER (ORDER BY ra) FROM object
            C S Cr P P P | UnionAll | SELECT AVG(flux) OVER (ORDER BY ra ROWS BETWEEN 5 PRECEDING AND 5 FOLLOWING) FROM object
            Ch P S Pr P | Sort | SELECT mjd FROM detection WHERE SIN(flux) > 0.9 ORDER BY flux
            Ch Ph Ph Ph P | HashJoin INNER | WITH r AS (SELECT ra, ROW_NUMBER() OVER (PARTITION BY visit_id ORDER BY band) AS n FROM detection) SELECT a.n - b.n FROM r a JOIN r b ON a.ra = b.ra + 1
            C | ParentKeyJoin ANTI | SELECT o.ra FROM object o LEFT JOIN detection d USING (object_id) WHERE d.object_id IS NULL
            C | ParentKeyJoin LEFT | SELECT (SELECT COUNT(*) FROM detection d WHERE d.object_id = o.object_id) FROM object o
            C | with overlap | SELECT b.object_id, COUNT(*) FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) * 3600 < 10 GROUP BY 1
            C | with overlap | SELECT (SELECT COUNT(*) FROM object b WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.001) FROM object a
            C | with overlap | SELECT a.ra, b.ra FROM object a, object b WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) < a.radius / 10 QUALIFY ROW_NUMBER() OVER (PARTITION BY a.object_id ORDER BY b.flux) = 1
            C | with overlap | SELECT a.ra FROM object a JOIN object b ON CONTAINS(POINT(b.ra, b.dec), BOX(a.ra, a.dec, 0.01, 0.01)) = 1
            C C | Prune detection by cone(1.0, 2.0, 0.75 | SELECT d.mjd FROM object o JOIN detection d ON DISTANCE(o.ra, o.dec, d.ra, d.dec) < 0.5 WHERE DISTANCE(o.ra, o.dec, 1, 2) < 0.25
            C | with overlap | SELECT a.ra FROM object a, object b WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) / (a.radius + b.radius) < 0.1
            C | with overlap | SELECT a.ra FROM object a, object b WHERE ROUND(DISTANCE(a.ra, a.dec, b.ra, b.dec) * 3600) < 5 OR (a.flags = 1 AND DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.01)
            C | interval index | SELECT a.mjd FROM detection a JOIN detection b USING (object_id) WHERE ABS(a.mjd - b.mjd) < 1
            C | interval index | SELECT visit_id FROM (SELECT MJD_TO_TIMESTAMP(mjd) AS t FROM detection) d JOIN (SELECT visit_id, MJD_TO_TIMESTAMP(60000 + ra) AS t FROM visit) v ON d.t BETWEEN v.t AND v.t + 1
            C | interval index | SELECT visit_id FROM (SELECT MJD_TO_TIMESTAMP(mjd) AS t FROM detection) d JOIN (SELECT visit_id, MJD_TO_TIMESTAMP(60000 + ra) AS t FROM visit) v ON ABS(d.t - v.t) < INTERVAL '1' MINUTE
            C | interval index | SELECT visit_id FROM (SELECT MJD_TO_TIMESTAMP(mjd) AS t FROM detection) d JOIN (SELECT visit_id, MJD_TO_TIMESTAMP(60000 + ra) AS t FROM visit) v ON TIMESTAMP_TO_MJD(d.t) > TIMESTAMP_TO_MJD(v.t)
            C | interval index | SELECT visit_id FROM (SELECT MJD_TO_TIMESTAMP(mjd) AS t FROM detection) d JOIN (SELECT visit_id, MJD_TO_TIMESTAMP(60000 + ra) AS t FROM visit) v ON d.t - v.t >= 0
            C | interval index | SELECT visit_id FROM (SELECT MJD_TO_TIMESTAMP(mjd) AS t FROM detection) d JOIN (SELECT visit_id, MJD_TO_TIMESTAMP(60000 + ra) AS t FROM visit) v ON ABS(DATE_DIFF('minute', d.t, v.t)) < 5
            C | interval index | SELECT visit_id FROM (SELECT MJD_TO_TIMESTAMP(mjd) AS t FROM detection) d JOIN (SELECT visit_id, MJD_TO_TIMESTAMP(60000 + ra) AS t FROM visit) v ON DATE_DIFF('month', d.t, v.t) = 0
            C | interval index | SELECT v.ra FROM object o JOIN visit v ON o.object_id BETWEEN v.visit_id - 5 AND v.visit_id + 5
            C C S | PartialLimit 5 | SELECT TOP 5 a.ra, b.mjd FROM object a, detection b
            C S | Filter | SELECT ra FROM object QUALIFY RANK() OVER (ORDER BY flux) <= 3
            C | ParentKeyJoin INNER | SELECT ra FROM object o WHERE EXISTS (SELECT 1 FROM detection a, detection b WHERE a.object_id = o.object_id AND b.object_id = o.object_id AND a.band < b.band)
            Ch Ch P | CellExpand | SELECT a.ra FROM object a JOIN object b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.1
            Ch P | Aggregate FINAL | SELECT detection_id, COUNT(*) FROM detection GROUP BY 1
            C S Cr P | sampled by stage 1 | SELECT ra FROM object ORDER BY flux
            C S C S | PERCENTILE_LOWER_BOUND | SELECT band, MEDIAN(flux) FROM detection GROUP BY band, MOD(visit_id, 50)
            C S Ch Ph P S P S | PERCENTILE_LOWER_BOUND | SELECT band, MEDIAN(mjd) FROM detection GROUP BY band, MOD(visit_id, 50)
            C S Ch C S S Ch Ph Ph P S P S P S | by a sample | SELECT band, MEDIAN(flux) FROM detection GROUP BY band
            C S | (streaming) | SELECT COUNT(DISTINCT object_id) FROM detection
            S C | Prune detection by 10 ID(s) | SELECT mjd FROM detection JOIN TAP_UPLOAD.targets USING (object_id)
            S C S | Prune object by cone | SELECT t.name, o.flux FROM TAP_UPLOAD.targets t LEFT JOIN object o ON DISTANCE(t.ra, t.dec, o.ra, o.dec) < 0.001
            Ch P S C S | HashJoin ANTI | SELECT v.band, COUNT(d.flux) FROM visit v LEFT JOIN detection d USING (visit_id) GROUP BY 1
            """)
    void distributesTheWork(String expectedStages, String expectedText, String sql) {
        QueryPlan plan = new Planner().plan(sql, this).plan();
        String text = describePlan(plan);
        String stages = plan.getStagesList().stream()
                .map(stage -> stage.getKind().name().charAt(0)
                        + List.of("", "h", "r", "c").get(stage.getOutput().getKindValue()))
                .collect(Collectors.joining(" "));
        assertThat(stages).as(text).isEqualTo(expectedStages);
        assertThat(text).contains(expectedText);
    }

    @ParameterizedTest
    @CsvSource({"50, 10, false", "50, 200, true", "1250, 200, false", "1250, 5000, true"})
    void requiresMoreRowsToNumberVisitsOfLongLightCurves(
            long rowsPerObject, long rowsPerVisitAndWorker, boolean expectedNumbering) {
        long detectionCount = rowsPerObject * OBJECT_COUNT;
        PlanningContext context = new ScaledContext(
                new ReleaseSchema(
                        "dr1",
                        "",
                        RELEASE.overlapDegrees(),
                        200_000,
                        List.of(
                                RELEASE.getTable("object"),
                                scaleTable("detection", detectionCount),
                                RELEASE.getTable("visit"))),
                (int) (detectionCount / RELEASE.getTable("visit").rowCount() / rowsPerVisitAndWorker));
        String sql = "SELECT v.band, FLOOR(v.airmass * 5), AVG(d.flux) FROM detection d JOIN visit v"
                + " ON v.visit_id = d.visit_id GROUP BY 1, 2";

        String text = describePlan(new Planner().plan(sql, context).plan());

        assertThat(text.contains("DENSE_RANK")).as(text).isEqualTo(expectedNumbering);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM object a JOIN object b ON a.flux < b.flux",
                "SELECT a.object_id, COUNT(b.ra) FROM object a LEFT JOIN object b ON a.class = b.class AND b.ra BETWEEN a.ra AND a.ra + 1 GROUP BY 1",
                "SELECT (SELECT COUNT(*) FROM object b WHERE b.flux > a.flux) FROM object a"
            })
    void countsThePairsOfAnInequalityWithoutProducingThem(String sql) {
        assertThat(describePlan(new Planner().plan(sql, this).plan()))
                .contains("Window")
                .doesNotContain("interval index");
    }

    /** The count is that of the passes if the rows do not fit. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            2 | SELECT MEDIAN(flux) FROM detection WHERE SIN(mjd) > 0.9
            4 | SELECT band, MEDIAN(flux), MAD(flux) FROM detection WHERE SIN(mjd) > 0.9 GROUP BY band
            2 | SELECT MEDIAN(d.flux / o.flux) FROM detection d JOIN object o USING (object_id) WHERE SIN(o.flux) > 0.9
            2 | SELECT ra, RANK() OVER (ORDER BY flux) FROM object WHERE NOT is_primary
            2 | SELECT flux - AVG(flux) OVER (PARTITION BY band) FROM detection WHERE SIN(mjd) > 0.9
            2 | SELECT ra FROM object WHERE SIN(ra) > 0.9 AND flux > (SELECT AVG(flux) FROM object WHERE SIN(ra) > 0.9)
            2 | SELECT ra FROM object WHERE SIN(ra) > 0.9 AND flux > (SELECT AVG(radius) FROM object WHERE SIN(dec) > 0.9)
            3 | WITH s AS (SELECT object_id, STDDEV(flux) AS x FROM detection GROUP BY object_id), a AS (SELECT AVG(x) AS m FROM s), b AS (SELECT AVG(x) AS m FROM s, a WHERE x < 3 * a.m) SELECT object_id FROM s, b WHERE x > b.m
            2 | WITH s AS (SELECT o.class, AVG(d.flux) AS x, MAX(d.mjd) AS y FROM object o JOIN detection d USING (object_id) GROUP BY o.object_id, o.class) SELECT y FROM s WHERE class = 'qso' AND x > (SELECT AVG(x) FROM s)
            1 | WITH s AS (SELECT object_id, STDDEV(flux) AS x FROM detection GROUP BY object_id) SELECT MAX(x) FROM s UNION ALL SELECT AVG(x) FROM s WHERE x > 1
            """)
    void readsTheTableOnceIfTheRowsFit(int expectedAbandonedPassCount, String sql) {
        PlannedQuery query = new Planner().plan(sql, this);

        QueryPlan fitting = resolveKeptRows(query, KeptRows.State.MEASURED);
        QueryPlan abandoned = resolveKeptRows(query, KeptRows.State.ABANDONED);

        assertThat(countChunkStages(fitting)).as(describePlan(fitting)).isOne();
        assertThat(PlanRevisions.matchStages(query.plan(), fitting).values())
                .containsAll(query.plan().getKeptRows(0).getStagesList());
        assertThat(countSuccessivePasses(abandoned, abandoned.getStagesList().getLast()))
                .as(describePlan(abandoned))
                .isEqualTo(expectedAbandonedPassCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT MEDIAN(flux) FROM detection",
                "SELECT AVG(flux) FROM object WHERE flags = 1 UNION ALL SELECT MAX(ra) FROM object WHERE flags = 2",
                "SELECT mjd FROM detection WHERE object_id = 5 AND flux > (SELECT AVG(flux) FROM detection WHERE object_id = 5)",
                "WITH c AS (SELECT flux FROM object WHERE DISTANCE(ra, dec, 1, 2) < 0.01) SELECT flux FROM c WHERE flux > (SELECT AVG(flux) FROM c)"
            })
    void keepsNoRowsThatCannotFitOrSaveNoPass(String sql) {
        assertThat(new Planner().plan(sql, this).plan().getKeptRowsList()).isEmpty();
    }

    private static QueryPlan resolveKeptRows(PlannedQuery query, KeptRows.State state) {
        QueryPlan plan = query.plan();
        while (PlanRevisions.hasPendingRows(plan)) {
            plan = query.replanner()
                    .createPlan(plan.getKeptRowsList().stream()
                            .map(rows -> rows.toBuilder()
                                    .setState(state)
                                    .setRowCount(1000)
                                    .build())
                            .toList());
        }
        return plan;
    }

    private static int countSuccessivePasses(QueryPlan plan, Stage stage) {
        return (stage.getKind() == Stage.Kind.CHUNKS ? 1 : 0)
                + Stages.getInputStages(stage).stream()
                        .mapToInt(input -> countSuccessivePasses(plan, plan.getStages(input)))
                        .max()
                        .orElse(0);
    }

    private static long countChunkStages(QueryPlan plan) {
        return plan.getStagesList().stream()
                .filter(stage -> stage.getKind() == Stage.Kind.CHUNKS)
                .count();
    }

    private record ScaledContext(ReleaseSchema release, int workerCount) implements PlanningContext {
        @Override
        public List<String> getReleaseNames() {
            return List.of(release.name());
        }

        @Override
        public ReleaseSchema pinRelease(String name) {
            return release;
        }

        @Override
        public List<AttachedTable> getAttachedTables(String schemaName) {
            return List.of();
        }

        @Override
        public int getWorkerCount() {
            return workerCount;
        }

        @Override
        public long getRandomSeed() {
            return 0;
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        1 | SELECT 1 FROM object o | CROSS JOIN LATERAL (SELECT o.flux * %1$d AS x%1$d) t%1$d
        1 | SELECT 1 FROM object o, (SELECT 1 AS x0) t0 | , LATERAL (SELECT o.flux + x%2$d AS x%1$d WHERE o.ra > %1$d) t%1$d
        1 | SELECT * FROM object o | CROSS JOIN LATERAL (SELECT AVG(flux) AS x%1$d FROM detection d WHERE d.object_id = o.object_id AND visit_id = %1$d) t%1$d
        200 | SELECT * FROM object o | CROSS JOIN LATERAL (SELECT mjd - o.ra AS x%1$d FROM detection d WHERE d.object_id = o.object_id AND visit_id = %1$d) t%1$d
        200 | SELECT 1 FROM object o WHERE TRUE | AND EXISTS (SELECT 1 FROM visit WHERE airmass < o.flux GROUP BY band HAVING COUNT(*) > %1$d)
        200 | SELECT 1 FROM object o ORDER BY ra | , CASE WHEN (SELECT MAX(CAST(flux * 1e9 * d.detection_id AS INTEGER)) FROM detection d WHERE d.object_id = o.object_id AND visit_id = %1$d) > 1 THEN (SELECT MAX(CAST(flux * 1e9 * d.detection_id AS INTEGER)) FROM detection d WHERE d.object_id = o.object_id AND visit_id = %1$d) END
            400 | SELECT 1 FROM object o WHERE TRUE | AND NOT EXISTS (SELECT MAX(CAST(flux * 1e9 * d.detection_id AS INTEGER)) FROM detection d WHERE d.object_id = o.object_id AND visit_id = %1$d)
            200 | SELECT * FROM object o | CROSS JOIN LATERAL (SELECT TOP 1 CAST(flux * 1e9 AS INTEGER) FROM detection d WHERE d.object_id = o.object_id AND visit_id = %1$d) t%1$d
            200 | SELECT 1 FROM object o WHERE TRUE | AND (SELECT COUNT(*) FROM visit WHERE airmass < o.flux) > %1$d
        """)
    void doesNotDoubleThePlanForEachSubquery(int maximumScanCount, String prefix, String format) {
        String sql = IntStream.rangeClosed(1, 16)
                .mapToObj(index -> format.formatted(index, index - 1))
                .collect(Collectors.joining(" ", prefix + " ", ""));
        assertThat(new Planner()
                        .plan(sql, this).plan().getStagesList().stream()
                                .flatMap(Stages::streamScans)
                                .filter(scan -> scan.getTable().equals("object"))
                                .count())
                .isBetween(1L, (long) maximumScanCount);
    }

    @ParameterizedTest
    @CsvSource({
        "a.class = b.class, true",
        "a.object_id = b.object_id + 1, false",
        "a.object_id = b.flags, false",
        "a.flags = b.object_id, false"
    })
    void searchesRingsForANearestMatchOnlyIfItsKeyHasFewValues(String condition, boolean expectedRings) {
        String sql = "SELECT a.object_id, MIN(DISTANCE(a.ra, a.dec, b.ra, b.dec)) FROM object a JOIN object b ON "
                + condition + " GROUP BY 1";

        assertThat(new Planner()
                        .plan(sql, this).plan().getStagesList().stream()
                                .flatMap(stage -> Stages.streamNodes(stage.getRoot()))
                                .anyMatch(node -> node.hasNeighborJoin()))
                .isEqualTo(expectedRings);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DATE_DIFF('year', a.t, b.t) = 0",
                "ABS(DATE_DIFF('year', a.t, b.t)) <= 1",
                "a.t < b.t AND DATE_DIFF('day', a.t, b.t) < 300"
            })
    void prefersOtherIntervalsToThoseOfDateDiff(String condition) {
        String sql =
                "WITH v AS (SELECT MJD_TO_TIMESTAMP(60000 + ra) AS t, dec FROM visit) SELECT COUNT(*) FROM v a JOIN v b ON "
                        + condition + " AND ABS(a.dec - b.dec) < 1e-6";

        assertThat(new Planner()
                        .plan(sql, this).plan().getStagesList().stream()
                                .flatMap(stage -> Stages.streamNodes(stage.getRoot())))
                .filteredOn(node -> node.hasProject())
                .isNotEmpty()
                .allSatisfy(node -> assertThat(node.getProject().toString())
                        .doesNotContain("TIMESTAMP_FIELD", "TIMESTAMP_MICROSECONDS"));
    }

    /** Binding each level twice would take 2^32 steps. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "COORD1(POINT(%s + 1, dec))",
                "COORD1(POINT(%s, dec))",
                "COORD1(POINT(CAST(%s AS DOUBLE), dec))",
                "COORD1(POINT(IN_UNIT(%s, 'deg'), dec))"
            })
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void plansDeeplyNestedCoordinates(String template) {
        String expression = "ra";
        for (int depth = 0; depth < 32; depth++) {
            expression = template.formatted(expression);
        }

        assertThat(new Planner()
                        .plan("SELECT " + expression + " FROM object", this)
                        .columns())
                .extracting(ColumnSchema::ucd)
                .containsExactly("pos.eq.ra");
    }

    @Test
    void prunesTheStoredInputOfAChainOfSubqueries() {
        String sql = IntStream.rangeClosed(1, 12)
                .mapToObj(index ->
                        "CROSS JOIN LATERAL (SELECT TOP 1 CAST(v.band || o.class AS INTEGER) FROM visit v) t" + index)
                .collect(Collectors.joining(" ", "SELECT o.ra FROM object o ", " WHERE o.object_id = 5"));

        assertThat(new Planner().plan(sql, this).plan().getStagesList().stream().flatMap(Stages::streamScans))
                .filteredOn(scan -> scan.getTable().equals("object"))
                .isNotEmpty()
                .allMatch(scan -> scan.getColumnsCount() <= 3);
        assertThat(new Planner().plan(sql, this).plan().getStagesList())
                .filteredOn(stage -> stage.getConstraintsList().stream().anyMatch(ScanConstraint::hasIds))
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"BIGINT, true", "DECIMAL, false", "DOUBLE, false"})
    void looksUpAChildIdOnlyInATypeOfItsIndex(String type, boolean expectedLookup) {
        String sql =
                "SELECT mjd FROM (SELECT CAST(detection_id AS %1$s) AS id, mjd FROM detection) t JOIN (VALUES (CAST(5 AS %1$s))) v (id) USING (id)"
                        .formatted(type);
        assertThat(new Planner()
                        .plan(sql, this).plan().getStagesList().stream()
                                .flatMap(stage -> stage.getConstraintsList().stream())
                                .anyMatch(ScanConstraint::hasKeys))
                .isEqualTo(expectedLookup);
    }

    @ParameterizedTest
    @CsvSource({"v.airmass, false", "v.*, true"})
    void readsOnlyTheJoinedRowsOfColumnsThatExceedTheWorkersCache(String columns, boolean expectedLookup) {
        String sql = "SELECT %s FROM detection d JOIN visit v USING (visit_id) WHERE d.object_id = %d"
                .formatted(columns, TestCatalog.FIRST_ID);
        assertThat(new Planner()
                        .plan(sql, this).plan().getStagesList().stream()
                                .flatMap(Stages::streamScans)
                                .anyMatch(Scan::hasJoinKeys))
                .isEqualTo(expectedLookup);
    }

    @Test
    void comparesOnlyRowsWithNullsInTheNestedLoopsOfNotIn() {
        String sql = "SELECT ra FROM object WHERE (tract, flux) NOT IN (SELECT tract, flux FROM mydb.m)";
        assertThat(new Planner()
                        .plan(sql, this).plan().getStagesList().stream()
                                .flatMap(stage -> Stages.streamNodes(stage.getRoot())))
                .filteredOn(node -> node.hasFilter()
                        && node.getFilter().getCondition().getCall().getFunction() == Function.OR)
                .hasSizeGreaterThanOrEqualTo(2)
                .allSatisfy(node -> assertThat(
                                node.getFilter().getCondition().getCall().getArgumentsList())
                        .allMatch(test -> test.getCall().getFunction() == Function.IS_NULL));
    }

    @ParameterizedTest
    @CsvSource({
        "TAP_UPLOAD.targets, 0, true",
        "TAP_UPLOAD.targets, 1e6, false",
        "mydb.m, 10, true",
        "mydb.m, 200, false"
    })
    void routesPositionsOnlyToChildrenNearTheirChunks(String table, double copyCount, boolean expectedRouting) {
        displacedCopyCount = copyCount;
        String sql =
                "SELECT d.mjd FROM detection d JOIN " + table + " t ON DISTANCE(t.ra + 1, t.dec, d.ra, d.dec) < 0.0003";
        assertThat(new Planner().plan(sql, this).plan().getStagesList().stream().anyMatch(Stages::hasChunkOutput))
                .isEqualTo(expectedRouting);
    }

    /** Each copy of a sentinel ID would be routed to every chunk. */
    @Test
    void removesDuplicatesBeforeRoutingTheKeysOfASemiJoin() {
        String sql =
                "SELECT COUNT(*) FROM detection WHERE object_id IN (SELECT flags FROM object WHERE DISTANCE(ra, dec, 10, 20) < 0.01)";
        assertThat(new Planner().plan(sql, this).plan().getStagesList())
                .filteredOn(Stages::hasChunkOutput)
                .singleElement()
                .matches(stage -> Stages.streamNodes(stage.getRoot()).anyMatch(node -> node.hasAggregate()));
    }

    @Override
    public double estimateDisplacedCopies(String table) {
        return displacedCopyCount;
    }

    @Test
    void reusesNothingButTheSyntaxTreeOfAnEarlierQuery() {
        Planner planner = new Planner();
        String template =
                "SELECT TOP %d CAST(a.flux AS DECIMAL(9, %d)), -%s FROM object a, object b WHERE DISTANCE(a.ra, a.dec, b.ra, b.dec) < %s ORDER BY %d";
        for (String sql : List.of(
                template.formatted(5, 0, "0", "0.001", 1),
                template.formatted(70, 2, "3000000000", "0.5", 2),
                template.formatted(1, 1, "1.", "1", 1))) {
            assertThat(planner.plan(sql, this)).isEqualTo(new Planner().plan(sql, this));
        }
        assertThatThrownBy(() -> planner.plan("\n" + template.formatted(5, 0, "0", "0.001", 3), this))
                .hasMessageStartingWith("line 2, column 130: position 3");
    }

    @Test
    void writesEqualConditionsAsEqualMessages() {
        assertThat(new Planner()
                        .plan("SELECT ra FROM object WHERE NOT (20 >= 2.5 * LOG10(flux))", this)
                        .plan())
                .isEqualTo(new Planner()
                        .plan("SELECT ra FROM object WHERE LOG10(flux) * (5 / 2.) > 4 * 5", this)
                        .plan());
    }

    @Test
    void givesResultColumnsUniqueNamesAndTheirSourcesAnnotations() {
        PlannedQuery query = new Planner()
                .plan(
                        "EXPLAIN ANALYZE SELECT RA, ra AS x, -ra, ra, 1 AS ra_2, MAX(ra) OVER (), NULL FROM object",
                        this);
        assertThat(query.mode()).isEqualTo(PlannedQuery.Mode.EXPLAIN_ANALYZE);
        assertThat(query.columns())
                .extracting(ColumnSchema::name)
                .containsExactly("ra", "x", "expression", "ra_3", "ra_2", "max_value", "expression_2");
        assertThat(query.columns())
                .extracting(ColumnSchema::unit)
                .containsExactly("deg", "deg", "deg", "deg", "", "deg", "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        deg | `` | SELECT ra FROM object UNION ALL SELECT ra FROM visit UNION ALL SELECT NULL
        `` | pos.eq.ra | SELECT ra FROM object UNION ALL SELECT IN_UNIT(ra, 'arcsec') FROM visit
        `` | pos.eq.ra | SELECT ra FROM object FULL JOIN (SELECT IN_UNIT(ra, 'mas') AS ra FROM visit) v USING (ra)
        deg | `` | SELECT ra FROM object EXCEPT SELECT flux FROM object
            deg | pos.eq.ra | SELECT ra FROM object UNION SELECT CAST(NULL AS DOUBLE) UNION SELECT 1.0
            deg | pos.galactic.lon | SELECT GALACTIC_LONGITUDE(ra, dec) FROM object
        deg | pos.ecliptic.lat | SELECT (SELECT TOP 1 ECLIPTIC_LATITUDE(ra, dec) FROM object)
        deg | pos;pos.frame | SELECT ra FROM object UNION SELECT GALACTIC_LONGITUDE(ra, dec) FROM object
        `` | pos.galactic | SELECT l FROM (VALUES (1, 2)) v (l, b) UNION SELECT b FROM (VALUES (1, 2)) v (l, b)
        `` | pos.eq | SELECT ra FROM object UNION SELECT dec FROM object
        deg | pos.eq.ra | SELECT MAX(ra) FROM object
        `` | pos.eq.ra;arith | SELECT MAX(ra * 2) FROM object
        `` | `` | SELECT AVG(ra_err) FROM (VALUES (1, 2)) v (ra_err, dec_err)
        `` | `` | SELECT g.b FROM (VALUES (1, 2)) g (a, b), (VALUES (1, 2)) s (l, b)
        """)
    void keepsOnlyAnnotationsThatHoldForAllRows(String expectedUnit, String expectedUcd, String sql) {
        ColumnSchema column = new Planner().plan(sql, this).columns().getFirst();
        assertThat(List.of(column.unit(), column.ucd())).containsExactly(expectedUnit, expectedUcd);
    }

    @Test
    void keepsTheFrameAndTheLetterCaseOfATablesColumns() {
        List<ColumnSchema> columns = new Planner()
                .plan(
                        "CREATE TABLE mydb.t AS SELECT *, 5 AS B FROM (VALUES (1, 2)) x (l, b), (VALUES (3, 4)) y (l, b)",
                        this)
                .columns();

        assertThat(columns).extracting(ColumnSchema::name).containsExactly("l", "b", "l_2", "b_2", "B");
        assertThat(columns).extracting(ColumnSchema::ucd).containsExactly("", "", "pos.galactic", "pos.galactic", "");
    }

    @Test
    void ordersJoinsWithAResidualCastAsWithoutIt() {
        String sql =
                "SELECT COUNT(*) FROM detection a JOIN detection b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.05 JOIN object o ON a.object_id = o.object_id"
                        + " WHERE DISTANCE(o.ra, o.dec, 10, 10) < 0.01 AND %s >= 2";
        assertThat(listScans(sql.formatted("CAST(b.mjd / o.flux AS INTEGER)")))
                .isEqualTo(listScans(sql.formatted("ROUND(b.mjd / o.flux)")));
    }

    private List<String> listScans(String sql) {
        return describePlan(new Planner().plan(sql, this).plan())
                .lines()
                .map(String::strip)
                .filter(line -> line.startsWith("Scan") || line.startsWith("Prune"))
                .toList();
    }

    private static String describePlan(QueryPlan plan) {
        return IntStream.range(0, plan.getStagesCount())
                .mapToObj(stage -> PlanFormatter.describeStage(
                        plan,
                        stage,
                        name -> TestCatalog.WITHOUT_ORPHANS.getTable(name).schema()))
                .flatMap(List::stream)
                .collect(Collectors.joining("\n"));
    }

    @Test
    void derivesTheDocumentedTypes() {
        String sql =
                "SELECT SUM(object_id), SUM(tract), SUM(flux), AVG(flags), MIN(flux), MAX(tract + flags), MEDIAN(flags), 1, 1.0 FROM object";
        assertThat(new Planner().plan(sql, this).columns())
                .extracting(column -> column.type().name())
                .containsExactly(
                        "DECIMAL", "BIGINT", "DOUBLE", "DOUBLE", "REAL", "BIGINT", "DOUBLE", "INTEGER", "DOUBLE");
    }

    @Test
    void reservesOnlyTheWordsThatTheGrammarNeeds() {
        assertThat(List.of("ORDER", "END", "LIMIT")).allMatch(Planner::isReservedWord);
        assertThat(List.of("DEC", "VALUE", "FIRST", "SIZE")).noneMatch(Planner::isReservedWord);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT m.*, o.* FROM mydb.m JOIN object o USING (object_id)",
                "SELECT m.ra, o.dec FROM mydb.m LEFT JOIN object o USING (object_id)",
                "SELECT * FROM detection WHERE object_id IN (SELECT object_id FROM mydb.m)",
                "SELECT * FROM mydb.m WHERE NOT EXISTS (SELECT * FROM detection d WHERE d.object_id = m.object_id)",
                "SELECT m.object_id, COUNT(*) FROM mydb.m JOIN detection USING (object_id) GROUP BY m.object_id",
                "SELECT m.ra, o.ra, d.ra FROM mydb.m JOIN object o ON o.object_id = m.object_id JOIN detection d ON d.object_id = m.object_id",
                "SELECT m.*, o.object_id FROM mydb.m JOIN object o ON DISTANCE(m.ra, m.dec, o.ra, o.dec) < 0.0003",
                "SELECT m.*, o.object_id FROM mydb.m LEFT JOIN object o ON DISTANCE(m.ra, m.dec, o.ra, o.dec) < 0.003",
                "SELECT m.*, o.object_id FROM mydb.m LEFT JOIN object o ON DISTANCE(m.ra, m.dec, o.ra, o.dec) < 0.0003 WHERE m.dec > 89",
                "SELECT m.object_id, d.* FROM mydb.m JOIN object o ON CONTAINS(POINT(m.ra, m.dec), CIRCLE(o.ra, o.dec, 0.001)) = 1 JOIN detection d ON d.object_id = o.object_id"
            })
    void routesALargePersonalTableToTheRelease(String sql) {
        assertThat(new Planner().plan(sql, this).plan().getStagesList())
                .filteredOn(stage -> stage.getKind() == Stage.Kind.CHUNKS)
                .isNotEmpty()
                .allSatisfy(stage -> assertThat(Stages.getRoutedInputs(stage)).isNotEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN"})
    void prunesBothCatalogsOfACrossMatchInACone(String join) {
        String sql = "SELECT o.object_id, s.ra FROM object o " + join
                + " gaia.source s ON DISTANCE(o.ra, o.dec, s.ra, s.dec) < 0.0003 WHERE CONTAINS(POINT(o.ra, o.dec), CIRCLE(10, 20, 0.05)) = 1";
        assertThat(new Planner().plan(sql, this).plan().getStagesList())
                .filteredOn(stage -> stage.getKind() == Stage.Kind.CHUNKS)
                .hasSizeGreaterThan(1)
                .allSatisfy(stage ->
                        assertThat(stage.getConstraintsList()).isNotEmpty().allMatch(ScanConstraint::hasRegions));
    }

    @Override
    public List<String> getCatalogNames() {
        return List.of("gaia");
    }

    @Override
    public ReleaseSchema pinCatalog(String name) {
        TableSchema table = scaleTable("object", 2_000_000_000L);
        return new ReleaseSchema(
                name,
                name,
                RELEASE.overlapDegrees(),
                3000,
                List.of(new TableSchema(
                        "gaia.source",
                        table.kind(),
                        "",
                        table.columns(),
                        table.idColumn(),
                        table.raColumn(),
                        table.decColumn(),
                        "",
                        table.rowCount(),
                        table.statistics())),
                true,
                "");
    }

    @Override
    public AttachedTable pinUserObject(ObjectType type, String schemaName, String tableName) {
        TableSchema table = scaleTable("object", 100_000_000);
        return new AttachedTable(
                new TableSchema(
                        "mydb.m",
                        TableKind.RESULT,
                        "",
                        table.columns(),
                        TableSchema.NO_COLUMN,
                        TableSchema.NO_COLUMN,
                        TableSchema.NO_COLUMN,
                        "",
                        table.rowCount(),
                        table.statistics()),
                List.of());
    }

    @Override
    public List<String> getReleaseNames() {
        return List.of(RELEASE.name());
    }

    @Override
    public ReleaseSchema pinRelease(String name) {
        return RELEASE;
    }

    @Override
    public List<AttachedTable> getAttachedTables(String schemaName) {
        return TestCatalog.WITHOUT_ORPHANS.createPlanningContext(1).getAttachedTables(schemaName);
    }

    @Override
    public int getWorkerCount() {
        return 12;
    }

    @Override
    public long getRandomSeed() {
        return 0;
    }
}
