package org.skyshard.cli.release;

import static java.util.Objects.requireNonNull;
import static org.skyshard.cli.terminal.ByteSizeConverter.formatBytes;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.query.ConnectionOptions;
import org.skyshard.cli.terminal.TextTable;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.coordinator.release.LoadStatus;
import org.skyshard.coordinator.release.ReleaseContents;
import org.skyshard.coordinator.release.ReleaseService;
import org.skyshard.tap.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code skyshard release}; each method is a subcommand. */
@Command(name = "release", description = "Load, generate, publish and manage releases.")
public final class ReleaseCommand {
    enum ExportFormat {
        PARQUET,
        HATS
    }

    @Command(
            name = "load",
            description =
                    "Partition, index and replicate the files of a manifest. Repeating the command resumes an interrupted load.")
    void loadRelease(
            @Parameters(
                            paramLabel = "MANIFEST",
                            description = "A YAML manifest; the cluster must see it and its files.")
                    Path manifest,
            @Mixin ConnectionOptions connection,
            @Mixin StorageArguments storage) {
        LoadRequest request = new LoadRequest(manifest.toAbsolutePath().toString(), storage.toOptions());
        runLoad(connection, storage, (client, listener) -> client.loadRelease(request, listener));
    }

    @Command(
            name = "generate",
            description =
                    "Generate the synthetic catalog on the workers; equal options give equal rows on any cluster.")
    void generateRelease(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin ConnectionOptions connection,
            @Option(names = "--objects", required = true, paramLabel = "N", description = "Rows of the object table.")
                    long objects,
            @Option(names = "--seed", paramLabel = "N", description = "Random seed (default: 1).") @Nullable Long seed,
            @Option(
                            names = "--detections",
                            paramLabel = "MEAN",
                            description = "Mean detections for each object (default: 50, or 1,250 with --deep).")
                    @Nullable
                    Double detections,
            @Option(
                            names = "--visits",
                            paramLabel = "N",
                            description = "Rows of the visit table (default: 20,000 to 2 million).")
                    @Nullable
                    Integer visits,
            @Option(
                            names = "--orphans",
                            paramLabel = "FRACTION",
                            arity = "0..1",
                            fallbackValue = "0.01",
                            description =
                                    "Add detections with NULL and unknown parents beside this fraction of the objects (0.01 if no value is given).")
                    @Nullable
                    Double orphanFraction,
            @Option(
                            names = "--dense-region",
                            split = ",",
                            hideParamSyntax = true,
                            paramLabel = "RA,DEC,RADIUS[,DENSITY]",
                            description =
                                    "Fill this cone (degrees) at production density, or with DENSITY objects per square degree. They count toward --objects.")
                    @Nullable
                    List<Double> denseRegion,
            @Option(names = "--wide", description = "Widen object to 1,000 columns and detection to 220 bytes.")
                    boolean wide,
            @Option(
                            names = "--deep",
                            description =
                                    "Generate ten seasons of shared visits, with deep fields and periodic variable stars.")
                    boolean deep,
            @Mixin StorageArguments storage) {
        GenerateRequest request = new GenerateRequest(
                name,
                objects,
                seed,
                detections,
                visits,
                orphanFraction,
                denseRegion,
                wide,
                deep ? true : null,
                storage.toOptions());
        runLoad(connection, storage, (client, listener) -> client.generateRelease(request, listener));
    }

    @Command(name = "list", description = "List the releases and their states.")
    void listReleases(
            @Mixin ConnectionOptions connection, @Option(names = "--json", description = "Print JSON.") boolean json)
            throws IOException {
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            List<ReleaseStatus> releases = client.listReleases();
            if (json) {
                System.out.println(Json.MAPPER.writeValueAsString(releases));
                return;
            }
            TextTable.printRows(
                    List.of("NAME", "STATE", "CURRENT", "SIZE", "REPLICATION", "BASE", "OWN", "ARCHIVE"),
                    releases.stream().map(ReleaseCommand::describeRelease).toList(),
                    System.out);
        }
    }

    @Command(name = "chunks", description = "Print each chunk's cell, rows, bytes and replicas as JSON.")
    void listChunks(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection)
            throws IOException {
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            System.out.println(Json.MAPPER.writeValueAsString(client.listChunks(name)));
        }
    }

    @Command(
            name = "publish",
            description = "Make a release the current one, or an external catalog visible, atomically.")
    void publishRelease(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection) {
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            client.publishRelease(name);
            System.out.println("Published " + name + ".");
        }
    }

    @Command(name = "set", description = "Change the readers or the replication of a staged or published release.")
    void setProperties(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--readers",
                            split = ",",
                            paramLabel = "GROUP",
                            description =
                                    "The groups that may see and query it, beside operators; PUBLIC for everyone.")
                    @Nullable
                    List<String> readers,
            @Option(
                            names = "--replication",
                            paramLabel = "N",
                            description = "Replicas of each chunk. One replica needs a verified archive.")
                    @Nullable
                    Integer replicationFactor,
            @Mixin ConnectionOptions connection) {
        if (readers == null && replicationFactor == null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "give --readers or --replication");
        }
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            if (readers != null) {
                client.setReaders(name, readers.stream().map(String::strip).toList());
                System.out.println("The readers of " + name + " are " + String.join(",", readers) + ".");
            }
            if (replicationFactor != null) {
                ReleaseService.Replication replication;
                try (ProgressLine progress = new ProgressLine()) {
                    replication = client.setReplication(
                            name,
                            replicationFactor,
                            () -> progress.showCount(
                                    name + ": adding replicas",
                                    0,
                                    0,
                                    "'skyshard cluster health' shows the bytes to move"));
                }
                System.out.println("The replication factor of " + name + " is " + replication.factor()
                        + "; each chunk has " + replication.replicas() + " replica(s)"
                        + (replication.replicas() < replication.factor()
                                ? " until the cluster has more failure domains."
                                : "."));
            }
        }
    }

    @Command(
            name = "archive",
            description =
                    "Copy a release to an archive, and verify it there. Repeating the command resumes it, or repairs the archive.")
    void archiveRelease(
            @Parameters(index = "0", paramLabel = "NAME") String name,
            @Parameters(
                            index = "1",
                            paramLabel = "URL",
                            description =
                                    "s3://BUCKET/PREFIX, or file:///DIRECTORY on every node. Versions at one URL share their files.")
                    String url,
            @Mixin ConnectionOptions connection) {
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            new ArchiveCommands(client, url).archiveRelease(name);
        }
    }

    @Command(
            name = "restore",
            description = "Stage the releases of an archive. Repeating the command resumes an interrupted restore.")
    void restoreReleases(
            @Parameters(paramLabel = "URL", description = "The URL that 'release archive' was given.") String url,
            @Option(
                            names = "--release",
                            split = ",",
                            paramLabel = "NAME",
                            description = "Restore only these (default: all).")
                    @Nullable
                    List<String> names,
            @Option(
                            names = "--replication",
                            paramLabel = "N",
                            description = "Replicas of each chunk (default: as it was loaded).")
                    @Nullable
                    Integer replication,
            @Option(
                            names = "--publish",
                            description = "Make the newest release the current one, and publish the catalogs.")
                    boolean publishes,
            @Mixin ConnectionOptions connection) {
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            new ArchiveCommands(client, url)
                    .restoreReleases(Objects.requireNonNullElse(names, List.of()), replication, publishes);
        }
    }

    @Command(
            name = "verify",
            description =
                    "Checksum every replica and the archive, and repair the bad replicas; fails if it finds a problem.")
    void verifyRelease(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection) {
        List<String> problems;
        try (ReleaseClient client = new ReleaseClient(connection.createClient());
                ProgressLine progress = new ProgressLine()) {
            progress.showCount(name + ": verifying", 0, 0, "");
            problems = client.verifyRelease(name);
        }
        problems.forEach(System.out::println);
        if (!problems.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "verification of " + name + " found " + problems.size() + " problem(s)");
        }
        System.out.println("Every replica of " + name + " is intact.");
    }

    @Command(
            name = "export",
            description =
                    "Download a release as Parquet files or HATS catalogs, with a manifest. Repeating the command resumes an interrupted export.")
    void exportRelease(
            @Parameters(index = "0", paramLabel = "NAME") String name,
            @Parameters(index = "1", paramLabel = "DIRECTORY", description = "A new or empty directory.")
                    Path directory,
            @Option(
                            names = "--format",
                            paramLabel = "FORMAT",
                            defaultValue = "parquet",
                            description =
                                    "parquet (default), or hats: catalogs for LSDB, with margins and nested child tables.")
                    ExportFormat format,
            @Mixin ConnectionOptions connection)
            throws IOException {
        Path manifest;
        List<String> reportLines = new ArrayList<>();
        try (ReleaseClient client = new ReleaseClient(connection.createClient());
                ProgressLine progress = new ProgressLine()) {
            manifest = format == ExportFormat.HATS
                    ? new HatsExporter(client, name, directory, progress).exportRelease(reportLines::add)
                    : new ReleaseExporter(client, name, directory)
                            .exportRelease((finished, total) ->
                                    progress.showCount(name + ": downloading files", finished, total, ""));
        }
        System.out.println("Exported " + name + "; its manifest is " + manifest + ".");
        reportLines.forEach(line -> System.out.println("  " + line));
    }

    @Command(name = "drop", description = "Delete a release once no query uses it, or cancel its load.")
    void dropRelease(
            @Parameters(
                            paramLabel = "NAME",
                            arity = "0..1",
                            description =
                                    "With --keep, any version of the release or catalog (default: the current release).")
                    @Nullable
                    String name,
            @Option(
                            names = "--keep",
                            paramLabel = "N",
                            description =
                                    "Drop all versions other than the N newest, the current one, and those with value-added tables.")
                    @Nullable
                    Integer keptCount,
            @Mixin ConnectionOptions connection) {
        if (keptCount == null ? name == null : keptCount < 1) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "give a release's NAME, or --keep N with N of at least 1");
        }
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            if (keptCount == null) {
                printDrop(requireNonNull(name), client.dropRelease(name));
            } else {
                OldVersions.selectVersions(client.listReleases(), name, keptCount, System.out::println)
                        .forEach(version -> dropOldVersion(client, version));
            }
            if (client.listReleases().stream().noneMatch(ReleaseStatus::current)) {
                System.out.println("No release is current, so unqualified table names fail until one is published.");
            }
        }
    }

    /** The drops before this one may have waited for queries, while other commands changed the catalog. */
    private static void dropOldVersion(ReleaseClient client, ReleaseStatus version) {
        try {
            printDrop(version.name(), client.dropOldVersion(version));
        } catch (SkyshardException failure) {
            switch (failure.getCode()) {
                case CONFLICT -> System.out.println("Kept " + version.name() + ": " + failure.getMessage() + ".");
                case NOT_FOUND -> System.out.println(version.name() + " was already dropped.");
                default -> throw failure;
            }
        }
    }

    private static void printDrop(String name, boolean isDeleted) {
        System.out.println(
                "Dropped " + name + (isDeleted ? "." : "; its files are deleted when its running queries end."));
    }

    private static void runLoad(
            ConnectionOptions connection,
            StorageArguments storage,
            BiFunction<ReleaseClient, Consumer<LoadStatus>, LoadStatus> load) {
        try (ReleaseClient client = new ReleaseClient(connection.createClient())) {
            long startNanos = System.nanoTime();
            LoadStatus status;
            try (ProgressLine progress = new ProgressLine()) {
                status = load.apply(client, progress::showLoad);
            }
            printSummary(client.getSummary(status.release()), (System.nanoTime() - startNanos) / 1e9);
            if (status.phase().equals(LoadStatus.ALREADY_LOADED_PHASE)) {
                System.out.println(status.release() + " was already loaded with these inputs, and is unchanged.");
            }
            if (!status.totals().isEmpty()) {
                System.out.println("Known totals:");
                status.totals().forEach((sql, total) -> System.out.println("  " + sql + " = " + total));
            }
            if (storage.shouldPublish()) {
                // The status is that of the name's latest load. The repeated request fails if that had other inputs.
                var _ = load.apply(client, _ -> {});
                client.publishRelease(status.release());
                System.out.println("Published " + status.release() + ".");
            } else {
                System.out.println("Queries see it after: skyshard release publish " + status.release());
            }
        }
    }

    private static List<String> describeRelease(ReleaseStatus release) {
        boolean isLoading = release.state() == ReleaseState.LOADING;
        return List.of(
                release.name(),
                release.state().name().toLowerCase(Locale.ROOT),
                release.current() ? "yes" : release.external() ? "catalog" : "",
                isLoading ? "" : formatBytes(release.totalBytes()),
                isLoading ? "" : String.valueOf(release.replicationFactor()),
                Strings.nullToEmpty(release.base()),
                isLoading ? "" : formatBytes(release.ownBytes()),
                Strings.nullToEmpty(release.archive()));
    }

    static void printSummary(ReleaseContents.Summary summary, double seconds) {
        System.out.printf(
                Locale.ROOT,
                "Staged %s in %.1f s: %,d chunks, %d replica(s) of each.%n",
                summary.name(),
                seconds,
                summary.chunkCount(),
                summary.replicaCount());
        for (ReleaseContents.Table table : summary.tables()) {
            System.out.printf(
                    Locale.ROOT, "  %-20s %,17d rows %10s%n", table.name(), table.rows(), formatBytes(table.bytes()));
        }
    }
}
