package org.skyshard.testing.fault;

import java.util.List;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import picocli.CommandLine.Option;

/** The data and the load of a run. The initial values suit two cores. */
final class LoadSettings {
    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--objects", description = "Objects in each release, with 12 detections each.")
    long objectCount = 6000;

    @Option(names = "--chunk-size")
    long chunkBytes = 150_000;

    @Option(names = "--lookup-rate", description = "ID lookups and cones per second.")
    double lookupRate = 10;

    @Option(names = "--scan-clients", description = "Clients of synchronous scans, and as many of jobs.")
    int scanClientCount = 2;

    @Option(names = "--table-clients", description = "Clients that create, read and drop personal tables.")
    int tableClientCount;

    @Option(names = "--result-parts", description = "Download each job's result in this many parts; 0 for one file.")
    int resultPartCount;

    @Option(names = "--release-seconds", description = "The longest pause between two releases.")
    int releaseSeconds = 15;

    @Option(names = "--load-files", description = "Load every second release from files, which all nodes must see.")
    boolean loadsFiles;

    @Option(names = "--derive", description = "With --load-files, derive each release from its predecessor.")
    boolean derivesReleases;

    @Option(
            names = "--append",
            description =
                    "As --load-files --derive, with queries on appended tables that have indexes, a sentinel ID, arrays and geometries.")
    boolean appendsRows;

    @Option(
            names = "--omit-keys",
            description = "Send half of the submissions, CREATEs and DROPs without an Idempotency-Key.")
    boolean omitsKeys;

    @Option(names = "--timeout-factor", description = "Multiplies the clients' timeouts, for scans that take minutes.")
    int timeoutFactor = 1;

    @Option(names = "--gap-seconds", description = "The longest time between two faults.")
    int gapSeconds = 4;

    @Option(
            names = "--templates",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. WIDE also gives the releases production widths.")
    List<QueryPool.TemplateSet> templateSets = List.of(QueryPool.TemplateSet.STANDARD);

    LoadOptions createLoadOptions() {
        return new LoadOptions(3, chunkBytes, null);
    }

    GenerateRequest createGenerateRequest(String name, int variant) {
        return new GenerateRequest(
                name,
                objectCount,
                seed * Generations.VARIANT_COUNT + variant,
                12.0,
                300,
                0.01,
                null,
                templateSets.contains(QueryPool.TemplateSet.WIDE),
                createLoadOptions());
    }
}
