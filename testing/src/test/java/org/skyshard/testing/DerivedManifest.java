package org.skyshard.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes manifests that replace a generated release's tables by exported ones, and append to the table {@code shared} and its child. */
public final class DerivedManifest {
    /** Returns the newest appended generation, the number of missing IDs, and the number of parents without exactly one child. */
    public static final String QUERY =
            "SELECT MAX(id) / 100, MAX(id) - MIN(id) + 1 - COUNT(*), COUNT(*) - COUNT(c.ra) FROM shared LEFT JOIN shared_child AS c USING (id)";

    private DerivedManifest() {}

    /** Returns the manifest's path. The first version of a lineage adds the shared tables. A repeated call leaves the input files unchanged. */
    public static String writeManifest(
            Path exportDirectory, String name, String baseName, int generation, boolean addsSharedTables) {
        String manifest = """
        release: %1$s
        base: %2$s
        tables:
          - {name: object, mode: replace, files: object/*.parquet}
          - {name: detection, mode: replace, files: detection/*.parquet}
          - {name: visit, mode: replace, files: visit/*.parquet}
          - {name: shared, files: %3$d.csv, %4$s}
          - {name: shared_child, files: %3$d.csv, %5$s}
        """.formatted(
                name,
                baseName,
                generation,
                addsSharedTables ? "kind: partitioned, id_column: id, ra_column: ra, dec_column: dec" : "mode: append",
                addsSharedTables ? "kind: child, parent: shared, parent_id_column: id" : "mode: append");
        try {
            Path rows = exportDirectory.resolve(generation + ".csv");
            if (!Files.exists(rows)) {
                Files.writeString(
                        rows,
                        IntStream.range(100 * generation, 100 * generation + 100)
                                .mapToObj(id -> id + "," + id * 37 % 360 + "," + (id * 11 % 160 - 80) + "\n")
                                .collect(Collectors.joining("", "id,ra,dec\n", "")));
            }
            return Files.writeString(exportDirectory.resolve(name + ".yaml"), manifest)
                    .toString();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
