package org.skyshard.testing.fault;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the workload's queries, all with exact results, and has DuckDB answer them on each variant's export. */
final class QueryPool {
    private static final int CONSTANTS_PER_TEMPLATE = 5;
    private static final int LOOKUPS_PER_TEMPLATE = 60;
    private static final Pattern DISTANCE = Pattern.compile("DISTANCE\\(POINT\\(([^)]*)\\), POINT\\(([^)]*)\\)\\)");
    /** {@code #} is a constant from 10 to 99. */
    private static final List<String> SCAN_TEMPLATES = List.of(
            "SELECT COUNT(*), SUM(object_id), MIN(ra), MAX(r_psf_flux) FROM @object WHERE ra > #",
            "SELECT object_class, COUNT(*), SUM(detection_count) FROM @object WHERE dec < # GROUP BY object_class",
            "SELECT object_id, r_psf_flux FROM @object WHERE r_psf_flux > 0 ORDER BY r_psf_flux DESC, object_id LIMIT #",
            "SELECT object_id, ra, dec, object_class, g_psf_flux FROM @object WHERE MOD(object_id, 100) < #",
            "SELECT object_id, tract FROM @object WHERE ra > # ORDER BY tract, object_id",
            "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY mjd) FROM @detection WHERE detector > #",
            "SELECT band, COUNT(*), SUM(CAST(FLOOR(mjd) AS BIGINT)) FROM @detection WHERE detector <> # GROUP BY band",
            "SELECT object_id, COUNT(*), MIN(mjd), MAX(psf_flux) FROM @detection WHERE detector > # GROUP BY object_id",
            "SELECT detection_id, mjd, psf_flux FROM @detection WHERE MOD(detection_id + #, 11) = 0",
            "SELECT visit_id, detector, COUNT(*) FROM @detection WHERE x > # GROUP BY visit_id, detector HAVING COUNT(*) > 3",
            "SELECT band, COUNT(DISTINCT CAST(FLOOR(CAST(x AS DOUBLE PRECISION) * 10) AS BIGINT)), COUNT(*) FROM @detection WHERE y > # GROUP BY band",
            "SELECT n, COUNT(*), SUM(detection_id) FROM (SELECT detection_id, ROW_NUMBER() OVER (PARTITION BY visit_id ORDER BY detection_id) AS n FROM @detection) AS t WHERE n < # GROUP BY n",
            "SELECT o.object_class, d.band, COUNT(*), MAX(d.mjd) FROM @object AS o JOIN @detection AS d ON o.object_id = d.object_id WHERE o.ra > # GROUP BY o.object_class, d.band",
            "SELECT v.band, COUNT(*), SUM(d.detector) FROM @detection AS d JOIN @visit AS v ON d.visit_id = v.visit_id WHERE d.detector > # GROUP BY v.band",
            "SELECT a.object_class, COUNT(*), SUM(b.object_id) FROM @object AS a JOIN @object AS b ON a.tract = b.tract WHERE a.ra > # GROUP BY a.object_class",
            "SELECT COUNT(*), SUM(detection_id) FROM @detection WHERE detector > (SELECT MAX(detector) - # FROM @detection)",
            "SELECT COUNT(*), SUM(a.object_id) FROM @object AS a JOIN @object AS b ON DISTANCE(POINT(a.ra, a.dec), POINT(b.ra, b.dec)) < 0.001# AND a.dec BETWEEN b.dec - 0.01 AND b.dec + 0.01",
            "SELECT detection_id, object_id, visit_id, detector, band, mjd, x, y, psf_flux FROM @detection WHERE detector <> #",
            "SELECT u.target, o.tract, o.r_psf_flux FROM TAP_UPLOAD.targets AS u JOIN @object AS o ON o.object_id = u.object_id WHERE o.ra > #",
            "SELECT u.target, COUNT(o.object_id), SUM(o.object_id) FROM TAP_UPLOAD.targets AS u LEFT JOIN @object AS o ON DISTANCE(POINT(u.ra, u.dec), POINT(o.ra, o.dec)) < 0.# AND o.dec BETWEEN u.dec - 1 AND u.dec + 1 GROUP BY u.target",
            "SELECT d.object_id, COUNT(*), MAX(d.mjd) FROM @detection AS d JOIN (SELECT object_id FROM @object ORDER BY dec, object_id LIMIT #) AS t ON d.object_id = t.object_id GROUP BY d.object_id");

    /** These use late materialization and the row copy. */
    private static final List<String> WIDE_TEMPLATES = List.of(
            "SELECT * FROM @object WHERE MOD(object_id + #, 199) = 0",
            "SELECT * FROM @object WHERE MOD(object_id, 1000) < #",
            "SELECT * FROM @object WHERE r_psf_flux > 0 ORDER BY r_psf_flux DESC, object_id LIMIT #",
            "SELECT * FROM @detection WHERE MOD(detection_id + #, 997) = 0",
            "SELECT * FROM @detection ORDER BY x, detection_id LIMIT #",
            "SELECT o.*, d.detection_id FROM @object AS o JOIN @detection AS d ON o.object_id = d.object_id WHERE MOD(d.detection_id + #, 997) = 0",
            "SELECT o.*, d.detection_id FROM @object AS o LEFT JOIN @detection AS d ON o.object_id = d.object_id AND d.detector < # WHERE MOD(o.object_id + #, 199) = 0");

    /** These exchange rows by a key that SQL leaves open. The totals are right only if all consumers saw the same keys. */
    private static final List<String> NONDETERMINISTIC_TEMPLATES = Stream.of(
                    "detection_id + ROW_NUMBER() OVER (PARTITION BY visit_id)",
                    "ROW_NUMBER() OVER (ORDER BY detector)",
                    "FLOOR(RAND() * 1000000)")
            .map(key ->
                    "SELECT SUM(row_count), SUM(id_sum) FROM (SELECT k, COUNT(*) AS row_count, SUM(detection_id) AS id_sum FROM (SELECT detection_id, "
                            + key + " AS k FROM @detection WHERE detector <> #) AS t GROUP BY k) AS g")
            .toList();

    /** These keep rows for later stages, use prefilters, search nearest rows, or count pairs by sorting. */
    private static final List<String> ADAPTIVE_TEMPLATES = List.of(
            "WITH s AS (SELECT detection_id, mjd FROM @detection WHERE MOD(detection_id + #, 7) = 0) SELECT COUNT(*), SUM(detection_id) FROM s WHERE mjd > (SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY mjd) FROM s)",
            "WITH s AS (SELECT object_id, COUNT(*) AS n FROM @detection WHERE detector > # GROUP BY object_id) SELECT d.detection_id FROM @detection AS d JOIN s ON s.object_id = d.object_id WHERE s.n = (SELECT MAX(n) FROM s)",
            "SELECT detection_id, RANK() OVER (ORDER BY x) FROM @detection WHERE MOD(detection_id + #, 13) = 0",
            "SELECT detection_id, x, y, psf_flux, ra, dec FROM @detection WHERE visit_id IN (SELECT visit_id FROM @visit WHERE MOD(visit_id + #, 499) = 0)",
            "SELECT d.detection_id, d.mjd, d.x, d.y, d.psf_flux FROM @object AS o JOIN @detection AS d ON d.object_id = o.object_id WHERE MOD(o.object_id + #, 499) = 0",
            "SELECT i, j FROM (SELECT a.object_id AS i, b.object_id AS j, ROW_NUMBER() OVER (PARTITION BY a.object_id ORDER BY DISTANCE(POINT(a.ra, a.dec), POINT(b.ra, b.dec))) AS n FROM @object AS a, @object AS b WHERE MOD(a.object_id + #, 50) = 0) AS t WHERE n <= 3",
            "SELECT a.object_class, COUNT(*) FROM @object AS a JOIN @object AS b ON a.dec < b.dec WHERE a.ra > # GROUP BY a.object_class");

    enum TemplateSet {
        STANDARD,
        WIDE,
        NONDETERMINISTIC,
        ADAPTIVE
    }

    private QueryPool() {}

    /** Also writes {@code uploadFile}, with objects of every variant and enough rows to be routed by chunk. */
    static List<Query> createQueries(
            List<Path> exportDirectories, Path uploadFile, List<TemplateSet> templateSets, Random random)
            throws IOException, SQLException {
        List<Query> queries = new ArrayList<>();
        try (Connection connection = openReferenceDatabase();
                Statement statement = connection.createStatement()) {
            List<List<String>> objects = new ArrayList<>();
            for (int variant = 0; variant < exportDirectories.size(); variant++) {
                statement.execute("CREATE SCHEMA v" + variant);
                for (String table : List.of("object", "detection", "visit")) {
                    statement.execute("CREATE TABLE v%d.%s AS FROM '%s/*.parquet'"
                            .formatted(
                                    variant,
                                    table,
                                    exportDirectories.get(variant).resolve(table)));
                }
                readRows(
                        statement,
                        "SELECT object_id, ra, dec FROM v" + variant + ".object ORDER BY hash(object_id) LIMIT 1000",
                        objects::add);
            }
            Files.write(
                    uploadFile,
                    Stream.concat(
                                    Stream.of("target,object_id,ra,dec"),
                                    IntStream.range(0, objects.size())
                                            .mapToObj(index -> index + "," + String.join(",", objects.get(index))))
                            .toList());
            statement.execute("CREATE SCHEMA TAP_UPLOAD");
            statement.execute("CREATE TABLE TAP_UPLOAD.%s AS FROM '%s'".formatted(Query.UPLOAD_TABLE, uploadFile));
            for (Query query : generateQueries(objects, templateSets, random)) {
                List<Answer> answers = new ArrayList<>();
                for (int variant = 0; variant < exportDirectories.size(); variant++) {
                    Answer.Builder answer = new Answer.Builder(Query.hasRowOrder(query.sql()));
                    readRows(
                            statement,
                            DISTANCE.matcher(query.formatSql("v" + variant)).replaceAll("separation($1, $2)"),
                            answer::addRow);
                    answers.add(answer.build());
                }
                queries.add(new Query(query.kind(), query.sql(), answers));
            }
        }
        return queries;
    }

    static Connection openReferenceDatabase() throws SQLException {
        Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET threads = 2");
            statement.execute(
                    "CREATE MACRO separation(ra1, dec1, ra2, dec2) AS degrees(2 * asin(sqrt(least(1, pow(sin(radians(dec2 - dec1) / 2), 2) + cos(radians(dec1)) * cos(radians(dec2)) * pow(sin(radians(ra2 - ra1) / 2), 2)))))");
            statement.execute("CREATE MACRO rand() AS random()");
        }
        return connection;
    }

    static Answer readParquetAnswer(Query query, InputStream body) throws IOException, SQLException {
        Path file = Files.createTempFile("result", ".parquet");
        try {
            Files.copy(body, file, StandardCopyOption.REPLACE_EXISTING);
            try (Connection connection = DriverManager.getConnection("jdbc:duckdb:;threads=1");
                    Statement statement = connection.createStatement()) {
                Answer.Builder answer = new Answer.Builder(Query.hasRowOrder(query.sql()));
                readRows(statement, "FROM '" + file + "'", answer::addRow);
                return answer.build();
            }
        } finally {
            Files.deleteIfExists(file);
        }
    }

    private static List<String> listScanTemplates(List<TemplateSet> templateSets) {
        return templateSets.stream()
                .flatMap(templateSet -> switch (templateSet) {
                    case STANDARD -> SCAN_TEMPLATES.stream();
                    case WIDE -> WIDE_TEMPLATES.stream();
                    case NONDETERMINISTIC -> NONDETERMINISTIC_TEMPLATES.stream();
                    case ADAPTIVE -> ADAPTIVE_TEMPLATES.stream();
                })
                .toList();
    }

    private static List<Query> generateQueries(
            List<List<String>> objects, List<TemplateSet> templateSets, Random random) {
        List<Query> queries = new ArrayList<>();
        for (String template : listScanTemplates(templateSets)) {
            random.ints(CONSTANTS_PER_TEMPLATE, 10, 100)
                    .forEach(constant -> queries.add(
                            new Query(Query.Kind.SCAN, template.replace("#", Integer.toString(constant)), List.of())));
        }
        String objectColumns = templateSets.contains(TemplateSet.WIDE) ? "*" : "object_id, ra, dec, r_psf_flux";
        Supplier<List<String>> sampler = () -> objects.get(random.nextInt(objects.size()));
        for (int index = 0; index < LOOKUPS_PER_TEMPLATE; index++) {
            String idList =
                    Stream.generate(sampler).limit(9).map(List::getFirst).collect(Collectors.joining(", "));
            for (String sql : List.of(
                    "SELECT " + objectColumns + " FROM @object WHERE object_id = "
                            + sampler.get().getFirst(),
                    "SELECT object_id, tract, object_class FROM @object WHERE object_id IN (" + idList + ")",
                    "SELECT detection_id, mjd, psf_flux FROM @detection WHERE object_id IN (" + idList
                            + ") ORDER BY detection_id")) {
                queries.add(new Query(Query.Kind.ID_LOOKUP, sql, List.of()));
            }
            for (String columns : List.of("object_id, ra, dec", "COUNT(*), SUM(object_id)")) {
                List<String> center = sampler.get();
                String sql = "SELECT %s FROM @object WHERE DISTANCE(POINT(ra, dec), POINT(%s, %s)) < %s"
                        .formatted(columns, center.get(1), center.get(2), random.nextInt(100, 400) / 100.0);
                queries.add(new Query(Query.Kind.CONE, sql, List.of()));
            }
        }
        return queries;
    }

    static void readRows(Statement statement, String sql, Consumer<List<String>> consumer) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            int columnCount = result.getMetaData().getColumnCount();
            while (result.next()) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= columnCount; column++) {
                    row.add(Objects.toString(result.getObject(column), null));
                }
                consumer.accept(row);
            }
        }
    }
}
