package org.skyshard.testing.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;

/**
 * The input files of the tables that {@code --append} adds in generation 1 and appends to in every later one. The column
 * {@code generation} says which load brings a row.
 */
record AppendedTables(Path directory, long seed) {
    static final List<String> TABLE_NAMES = List.of("star", "measurement", "exposure");
    static final int FIRST_STAR_COUNT = 3000;
    static final int APPENDED_STAR_COUNT = 100;
    static final int FIRST_MEASUREMENT_COUNT = 30_000;
    static final int APPENDED_MEASUREMENT_COUNT = 1500;

    private static final int EXPOSURE_COUNT = 40;
    /** Coordinates are odd multiples of 1/32 and radii of 1/64, so both engines print them alike and no point is on a circle. */
    private static final String POSITION =
            "(draw(id, 'ra', 5760) + 0.5::DOUBLE) / 16 AS ra, (draw(id, 'dec', 2560) + 0.5::DOUBLE) / 16 - 80 AS dec";

    private static final Map<String, String> DEFINITIONS = Map.of(
            "star",
            "kind: partitioned, id_column: star_id, ra_column: ra, dec_column: dec, indexes: [designation]",
            "measurement",
            "kind: child, parent: star, parent_id_column: star_id, id_column: measurement_id, ra_column: ra, dec_column: dec,"
                    + " order_by: [mjd], indexes: [[exposure_id, detector]]",
            "exposure",
            "kind: replicated, indexes: [exposure_id]");

    /** Writes the input files of {@code generation}, and returns their entries for a manifest's {@code tables}. */
    String writeManifestEntries(int generation) throws IOException {
        writeFiles(generation);
        StringBuilder entries = new StringBuilder();
        for (String table : TABLE_NAMES) {
            entries.append("  - {name: %s, files: '%s', %s%s}\n"
                    .formatted(
                            table,
                            getGenerationDirectory(generation).resolve(table + ".parquet"),
                            generation == 1 ? DEFINITIONS.get(table) : "mode: append",
                            table.equals("measurement") ? "" : ", columns: [{name: outline, type: CIRCLE}]"));
        }
        return entries.toString();
    }

    private Path getGenerationDirectory(int generation) {
        return directory.resolve(Integer.toString(generation));
    }

    /** A quarter of the measurements have the sentinel ID 0. Some have a NULL parent, or one that the next two loads add. */
    private void writeFiles(int generation) throws IOException {
        Map<String, String> selects = Map.of(
                "star",
                """
                SELECT id AS star_id, %s, 'S' || draw(id, 'designation', 1000) AS designation,
                  concat_ws(' ', ra, dec, 1.015625 + draw(id, 'radius', 3)) AS outline,
                  CASE WHEN id %% 17 <> 0 THEN [nullif(draw(id + n, 'spectrum', 100), 7) FOR n IN range(id %% 9)] END AS spectrum
                FROM %s""".formatted(POSITION, formatIdRange(generation, FIRST_STAR_COUNT, APPENDED_STAR_COUNT)),
                "measurement",
                """
                SELECT id AS measurement_id, %s,
                  CASE WHEN id %% 4 = 0 THEN 0 WHEN id %% 31 <> 0 THEN 1 + draw(id, 'star', %d) END AS star_id,
                  1 + draw(id, 'exposure', %d) AS exposure_id, draw(id, 'detector', 100) AS detector,
                  60000 + draw(id, 'mjd', 1000000) / 1024 AS mjd, draw(id, 'flux', 100000) / 64 AS flux,
                  (1 + draw(id, 'flux_error', 100)) / 4 + 20 AS flux_error
                FROM %s""".formatted(
                                POSITION,
                                FIRST_STAR_COUNT + APPENDED_STAR_COUNT * (generation + 1),
                                EXPOSURE_COUNT * generation,
                                formatIdRange(generation, FIRST_MEASUREMENT_COUNT, APPENDED_MEASUREMENT_COUNT)),
                "exposure",
                "SELECT id AS exposure_id, %s, concat_ws(' ', ra, dec, 8.015625) AS outline FROM %s"
                        .formatted(POSITION, formatIdRange(generation, EXPOSURE_COUNT, EXPOSURE_COUNT)));
        Path outputDirectory = Files.createDirectories(getGenerationDirectory(generation));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:;threads=1");
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "CREATE MACRO draw(id, label, bound) AS (md5_number_lower(concat_ws(' ', %d, id, label)) %% bound)::BIGINT"
                            .formatted(seed));
            for (String table : TABLE_NAMES) {
                statement.execute("COPY (SELECT *, %d AS generation FROM (%s)) TO '%s'"
                        .formatted(generation, selects.get(table), outputDirectory.resolve(table + ".parquet")));
            }
        } catch (SQLException failure) {
            throw new IOException(failure);
        }
    }

    private static String formatIdRange(int generation, int firstRowCount, int appendedRowCount) {
        int lastId = firstRowCount + appendedRowCount * (generation - 1);
        return "generate_series(%d, %d) AS ids(id)"
                .formatted(generation == 1 ? 1 : lastId - appendedRowCount + 1, lastId);
    }
}
