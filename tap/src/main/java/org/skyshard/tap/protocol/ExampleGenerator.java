package org.skyshard.tap.protocol;

import static org.skyshard.coordinator.tapschema.PublishedSchema.formatColumnName;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.coordinator.tapschema.AdqlIdentifiers;
import org.skyshard.tap.backend.PublishedReleases;
import org.skyshard.tap.backend.TapBackend;

/** Derives example queries from the current release's largest partitioned table and its densest chunk. */
public final class ExampleGenerator {
    private static final QueryExample TABLE_LIST = new QueryExample(
            "tables",
            "List the tables",
            "SELECT table_name, nrows, description\nFROM TAP_SCHEMA.tables\nORDER BY table_index");

    private final List<QueryExample> examples = new ArrayList<>();
    private final ReleaseSchema release;
    private final TableSchema table;
    private final TapBackend.Chunk densestChunk;
    private final String tableName;
    private final String id;
    private final String ra;
    private final String dec;

    private ExampleGenerator(ReleaseSchema release, TableSchema table, TapBackend.Chunk densestChunk) {
        this.release = release;
        this.table = table;
        this.densestChunk = densestChunk;
        tableName = AdqlIdentifiers.formatTableName(release.name(), table.name());
        id = formatColumnName(table, table.idColumn());
        ra = formatColumnName(table, table.raColumn());
        dec = formatColumnName(table, table.decColumn());
    }

    public static List<QueryExample> createExamples(TapBackend backend, PublishedReleases releases) {
        List<QueryExample> examples = new ArrayList<>();
        releases.findRelease(releases.currentName())
                .ifPresent(release -> findLargestTable(release)
                        .ifPresent(table -> backend.listChunks(release.name()).stream()
                                .max(Comparator.comparingDouble(ExampleGenerator::getDensity))
                                .ifPresent(chunk ->
                                        examples.addAll(new ExampleGenerator(release, table, chunk).listExamples()))));
        examples.add(TABLE_LIST);
        return examples;
    }

    static Optional<TableSchema> findLargestTable(ReleaseSchema release) {
        return release.tables().stream()
                .filter(table -> table.kind() == TableKind.PARTITIONED && table.hasPosition() && table.rowCount() > 0)
                .max(Comparator.comparingLong(TableSchema::rowCount));
    }

    /** Returns rows per square degree. */
    public static double getDensity(TapBackend.Chunk chunk) {
        return chunk.rowCount() * (double) Healpix.getCellCount(chunk.order()) / (360 * 360 / Math.PI);
    }

    private List<QueryExample> listExamples() {
        addExample(
                "cone", "Cone search", "SELECT TOP 2000 *\nFROM %s AS t\nWHERE %s", tableName, formatCone("t", 1000));
        addExample(
                "sky-map",
                "Count rows in HEALPix cells (full scan)",
                "SELECT ivo_healpix_index(4, %2$s, %3$s) AS cell, AVG(%2$s) AS mean_ra, AVG(%3$s) AS mean_dec,\n"
                        + "       COUNT(*) AS row_count\nFROM %1$s\nGROUP BY cell\nORDER BY cell",
                tableName,
                ra,
                dec);
        findMeasurementColumns(table).stream()
                .findFirst()
                .ifPresent(column -> addExample(
                        "statistics",
                        "Statistics of a column (full scan)",
                        "SELECT COUNT(%2$s) AS value_count, MIN(%2$s) AS minimum, AVG(%2$s) AS mean, MAX(%2$s) AS maximum\nFROM %1$s",
                        tableName,
                        column));
        for (TableSchema child : release.tables()) {
            if (child.kind() == TableKind.CHILD && child.parent().equals(table.name())) {
                addChildExample(child);
            }
        }
        addExample("neighbors", "Pairs closer than 3 arcseconds", """
                SELECT TOP 1000 a.%2$s AS first_id, b.%2$s AS second_id,
                       3600 * DISTANCE(POINT('ICRS', a.%3$s, a.%4$s), POINT('ICRS', b.%3$s, b.%4$s)) AS arcsec
                FROM %1$s AS a
                JOIN %1$s AS b
                  ON 1 = CONTAINS(POINT('ICRS', b.%3$s, b.%4$s), CIRCLE('ICRS', a.%3$s, a.%4$s, 3.0 / 3600))
                WHERE a.%2$s < b.%2$s
                  AND %5$s""", tableName, id, ra, dec, formatCone("a", 10_000));
        return examples;
    }

    private void addChildExample(TableSchema child) {
        addExample(
                "join-" + release.tables().indexOf(child),
                "Rows of " + child.name() + " for a small region",
                "SELECT TOP 2000 c.*\nFROM %s AS t\nJOIN %s AS c ON c.%s = t.%s\nWHERE %s",
                tableName,
                AdqlIdentifiers.formatTableName(release.name(), child.name()),
                formatColumnName(child, child.idColumn()),
                id,
                formatCone("t", 20));
    }

    static List<String> findMeasurementColumns(TableSchema table) {
        return IntStream.range(0, table.columns().size())
                .filter(index -> index != table.raColumn() && index != table.decColumn())
                .filter(index -> List.of(DataType.REAL, DataType.DOUBLE)
                        .contains(table.columns().get(index).type()))
                .mapToObj(index -> formatColumnName(table, index))
                .toList();
    }

    private String formatCone(String alias, int expectedRowCount) {
        SkyPosition center = Healpix.getCenter(densestChunk.order(), densestChunk.cell());
        double radius = Math.clamp(Math.sqrt(expectedRowCount / getDensity(densestChunk) / Math.PI), 0.001, 30);
        return String.format(
                Locale.ROOT,
                "1 = CONTAINS(POINT('ICRS', %1$s.%2$s, %1$s.%3$s),\n                   CIRCLE('ICRS', %4$.3f, %5$.3f, %6$.3f))",
                alias,
                ra,
                dec,
                center.ra(),
                center.dec(),
                radius);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void addExample(String exampleId, String name, String template, Object... arguments) {
        examples.add(new QueryExample(exampleId, name, String.format(Locale.ROOT, template, arguments)));
    }
}
