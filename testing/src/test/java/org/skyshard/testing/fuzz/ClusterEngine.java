package org.skyshard.testing.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.schema.TableKind;
import org.skyshard.testing.ProcessCluster;

/** A catalog loaded into a running cluster with {@code skyshard release load}, and queried through TAP. */
final class ClusterEngine implements FuzzEngine {
    private final TapClient client;

    /** Writes the catalog's files to the directory, and publishes them as the current release. */
    ClusterEngine(
            String url,
            Path directory,
            String release,
            FuzzCatalog catalog,
            ReferenceDatabase reference,
            int chunkBytes)
            throws IOException, SQLException {
        StringBuilder manifest = new StringBuilder(
                "release: " + release + "\noverlap_arcsec: " + catalog.getOverlapArcsec() + "\ntables:\n");
        for (FuzzCatalog.Table table : catalog.getTables()) {
            reference.exportTable(table, directory.resolve(table.name() + ".parquet"));
            String role = switch (table.kind()) {
                case PARTITIONED ->
                    "kind: partitioned, id_column: "
                            + table.columns().getFirst().name();
                case CHILD -> "kind: child, parent: object, parent_id_column: object_id";
                case REPLICATED, ATTACHED -> "kind: replicated";
            };
            boolean hasPosition = table.findColumn("ra") >= 0 && table.kind() != TableKind.REPLICATED;
            manifest.append("  - {name: %1$s, files: [%1$s.parquet], %2$s%3$s}\n"
                    .formatted(table.name(), role, hasPosition ? ", ra_column: ra, dec_column: dec" : ""));
        }
        Path manifestFile = Files.writeString(directory.resolve("manifest.yaml"), manifest);
        var _ = ProcessCluster.runCommand(
                        "release",
                        "load",
                        manifestFile.toString(),
                        "--url",
                        url,
                        "--chunk-size",
                        String.valueOf(chunkBytes),
                        "--publish")
                .getSuccessfulOutput();
        client = new TapClient(url);
    }

    /** Returns a factory whose chunk sizes give from one to several hundred chunks. */
    static Factory createFactory(String url, Path directory) {
        return (catalog, reference, seed) -> {
            int chunkBytes = catalog.getTables().getFirst().rows().size()
                    * List.of(40, 10, 150, 40, 2000).get(Math.floorMod(seed, 5));
            return new ClusterEngine(
                    url,
                    directory,
                    "fuzz_" + UUID.randomUUID().toString().substring(0, 8),
                    catalog,
                    reference,
                    Math.max(chunkBytes, 1024));
        };
    }

    @Override
    public List<? extends List<?>> executeQuery(String sql) {
        return client.fetchRows(sql);
    }

    @Override
    public void close() {
        client.close();
    }
}
