package org.skyshard.testing.fault;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates the queries on {@link AppendedTables}, and has DuckDB answer them for each generation from the input files. */
record AppendedQueryPool(AppendedTables tables, List<Path> exportDirectories) {
    private static final int CONSTANTS_PER_TEMPLATE = 3;
    private static final int LOOKUPS_PER_TEMPLATE = 8;
    /** {@code #} is a constant from 10 to 99. The offset in each FLOOR keeps a rational result away from an integer. */
    private static final List<String> SCAN_TEMPLATES = List.of(
            "SELECT COUNT(*), SUM(s.id), SUM(c.id) FROM @shared AS s LEFT JOIN @shared_child AS c ON s.id = c.id WHERE s.ra > #",
            "SELECT o.object_class, COUNT(*), SUM(s.star_id) FROM @star AS s JOIN @object AS o ON MOD(o.object_id, 4001) = s.star_id WHERE s.ra > # GROUP BY o.object_class",
            "SELECT measurement_id, star_id, mjd, flux, generation FROM @measurement WHERE detector <> #",
            "SELECT star_id, COUNT(*), SUM(measurement_id) FROM @measurement WHERE detector <> # GROUP BY star_id",
            "SELECT s.generation AS star_generation, m.generation, COUNT(*), SUM(m.measurement_id) FROM @measurement AS m LEFT JOIN @star AS s ON s.star_id = m.star_id WHERE m.detector <> # GROUP BY s.generation, m.generation",
            "SELECT COUNT(*), SUM(a.measurement_id), SUM(b.measurement_id) FROM @measurement AS a JOIN @measurement AS b ON a.star_id = b.star_id WHERE a.detector = # AND b.detector < 5",
            "SELECT m.generation, COUNT(*), SUM(m.measurement_id) FROM @exposure AS e JOIN @measurement AS m ON m.exposure_id = e.exposure_id AND m.detector = # WHERE MOD(e.exposure_id, 13) = 1 GROUP BY m.generation",
            "SELECT star_id, spectrum, outline FROM @star WHERE ra > #",
            "SELECT CARDINALITY(spectrum) AS element_count, COUNT(*), SUM(ARRAY_SUM(spectrum)), MAX(spectrum[2]) FROM @star WHERE ra > # GROUP BY CARDINALITY(spectrum)",
            "SELECT u.flux, COUNT(*), SUM(star_id) FROM @star CROSS JOIN UNNEST(spectrum) AS u(flux) WHERE ra > # GROUP BY u.flux",
            "SELECT star_id, ARRAY_AGG(detector ORDER BY mjd, measurement_id) AS detectors FROM @measurement WHERE detector <> # GROUP BY star_id",
            "SELECT e.exposure_id, COUNT(*), SUM(s.star_id) FROM @exposure AS e JOIN @star AS s ON CONTAINS(POINT(s.ra, s.dec), e.outline) = 1 WHERE MOD(e.exposure_id + #, 23) = 0 GROUP BY e.exposure_id",
            "SELECT star_id, generation FROM @star WHERE INTERSECTS(outline, CIRCLE(#, 10, 20.37)) = 1",
            "SELECT star_id, FLOOR(INVERSE_VARIANCE_AVG(flux, flux_error) * 100 + 0.318309886) AS mean_flux, FLOOR(REDUCED_CHI2(flux, flux_error) * 100 + 0.318309886) AS chi2 FROM @measurement WHERE detector <> # GROUP BY star_id",
            "SELECT star_id, FLOOR(VON_NEUMANN_ETA(mjd, flux) * 1000 + 0.318309886) AS eta FROM @measurement WHERE detector <> # GROUP BY star_id");

    /** The definitions of docs/sql.md, docs/arrays.md and docs/light-curves.md. A point is a list, and a circle is its text. */
    private static final List<String> MACROS = List.of(
            "point(ra, dec) AS [ra, dec]",
            "circle(ra, dec, radius) AS concat_ws(' ', ra, dec, radius)",
            "get_number(shape, number_index) AS split_part(shape, ' ', number_index)::DOUBLE",
            "distance(a, b) AS separation(a[1], a[2], b[1], b[2])",
            "get_center(shape) AS [get_number(shape, 1), get_number(shape, 2)]",
            "contains(a, b) AS (distance(a, get_center(b)) <= get_number(b, 3))::INTEGER",
            "intersects(a, b) AS (distance(get_center(a), get_center(b)) <= get_number(a, 3) + get_number(b, 3))::INTEGER",
            "cardinality(a) AS len(a)",
            "array_sum(a) AS list_sum(a)",
            "inverse_variance_avg(v, e) AS sum(v / e / e) / sum(1 / e / e)",
            "reduced_chi2(v, e) AS (sum(v * v / e / e) - pow(sum(v / e / e), 2) / sum(1 / e / e)) / nullif(count(*) - 1, 0)",
            "von_neumann_eta(t, v) AS pow(list_distance(list(v ORDER BY t, v)[2:], list(v ORDER BY t, v)[:-2]), 2) / nullif((count(*) - 1) * var_samp(v), 0)");

    /** Each query gets one answer for each generation up to {@code lastGeneration}. Its SQL depends only on the seed. */
    List<Query> createQueries(int lastGeneration) throws SQLException {
        try (Connection connection = QueryPool.openReferenceDatabase();
                Statement statement = connection.createStatement()) {
            for (String macro : MACROS) {
                statement.execute("CREATE MACRO " + macro);
            }
            createSchemas(statement, lastGeneration);
            List<Query> queries = new ArrayList<>();
            for (Query query : generateQueries(new Random(tables.seed()))) {
                List<Answer> answers = new ArrayList<>();
                for (int generation = 0; generation <= lastGeneration; generation++) {
                    Answer.Builder answer = new Answer.Builder(Query.hasRowOrder(query.sql()));
                    QueryPool.readRows(statement, query.formatSql("g" + generation), answer::addRow);
                    answers.add(answer.build());
                }
                queries.add(new Query(query.kind(), query.sql(), answers));
            }
            return queries;
        }
    }

    private void createSchemas(Statement statement, int lastGeneration) throws SQLException {
        for (String table : AppendedTables.TABLE_NAMES) {
            statement.execute(
                    "CREATE TABLE all_%s AS FROM '%s/*/%s.parquet'".formatted(table, tables.directory(), table));
        }
        statement.execute("CREATE TABLE all_shared AS SELECT *, id // 100 AS generation FROM '%s/export-*/*.csv'"
                .formatted(exportDirectories.getFirst().getParent()));
        for (int generation = 0; generation <= lastGeneration; generation++) {
            statement.execute("CREATE SCHEMA g" + generation);
            statement.execute("CREATE VIEW g%d.object AS FROM '%s/object/*.parquet'"
                    .formatted(generation, exportDirectories.get(Generations.getVariant(generation))));
            for (String table : List.of("star", "measurement", "exposure", "shared", "shared_child")) {
                statement.execute("CREATE VIEW g%d.%s AS FROM all_%s WHERE generation <= %d"
                        .formatted(generation, table, table.replace("_child", ""), generation));
            }
        }
    }

    private static List<Query> generateQueries(Random random) {
        List<Query> queries = new ArrayList<>();
        for (String template : SCAN_TEMPLATES) {
            random.ints(CONSTANTS_PER_TEMPLATE, 10, 100)
                    .forEach(constant -> queries.add(
                            new Query(Query.Kind.SCAN, template.replace("#", Integer.toString(constant)), List.of())));
        }
        for (int index = 0; index < LOOKUPS_PER_TEMPLATE; index++) {
            String starIds = formatIds(random, AppendedTables.FIRST_STAR_COUNT, AppendedTables.APPENDED_STAR_COUNT);
            String measurementIds = formatIds(
                    random, AppendedTables.FIRST_MEASUREMENT_COUNT, AppendedTables.APPENDED_MEASUREMENT_COUNT);
            for (String sql : List.of(
                    "SELECT star_id, spectrum, outline FROM @star WHERE star_id IN (" + starIds + ")",
                    "SELECT star_id, measurement_id, flux FROM @measurement WHERE star_id IN (" + starIds + ")",
                    "SELECT measurement_id, star_id, flux FROM @measurement WHERE measurement_id IN (" + measurementIds
                            + ")",
                    "SELECT star_id, generation FROM @star WHERE designation IN ('S%d', 'S%d')"
                            .formatted(random.nextInt(1000), random.nextInt(1000)),
                    "SELECT measurement_id, star_id FROM @measurement WHERE exposure_id IN (%d, %d) AND detector = %d"
                            .formatted(random.nextInt(1, 41), random.nextInt(41, 121), random.nextInt(100)))) {
                queries.add(new Query(Query.Kind.ID_LOOKUP, sql, List.of()));
            }
            queries.add(new Query(
                    Query.Kind.CONE,
                    "SELECT measurement_id, star_id FROM @measurement WHERE DISTANCE(POINT(ra, dec), POINT(%d, %d)) < 3.37"
                            .formatted(random.nextInt(360), random.nextInt(-80, 80)),
                    List.of()));
        }
        return queries;
    }

    /** Returns one ID of the first load, and one of each of the appends 1, 2, 4, ..., 64. */
    private static String formatIds(Random random, int firstRowCount, int appendedRowCount) {
        return IntStream.range(0, 7)
                .mapToObj(exponent ->
                        ", " + (firstRowCount + (appendedRowCount << exponent) - random.nextInt(appendedRowCount)))
                .reduce(Integer.toString(1 + random.nextInt(firstRowCount)), String::concat);
    }
}
