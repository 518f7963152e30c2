package org.skyshard.testing.fuzz;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.skyshard.cli.cluster.ClusterLayout;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.node.Ports;
import org.skyshard.common.client.TapQuery;
import org.skyshard.testing.ProcessCluster;
import org.skyshard.testing.fault.NodeDisks;

/** A cluster of real processes that is loaded with {@code skyshard release load} and queried through TAP. */
final class ClusterEngine implements FuzzEngine {
    private static final int RESTART_INTERVAL_SECONDS = 3;
    private static final int BURST_SIZE = 20;

    /** With several coordinators, one of this many queries is a job, and one of this many kills hits a coordinator. */
    private static final int FAILOVER_PERIOD = 4;

    private final Path directory;
    private final ProcessCluster cluster;
    private final FailoverClient client;
    private final ClusterShape shape;
    private final int coordinatorCount;
    private final BurstGate gate;
    private final CountDownLatch closing = new CountDownLatch(1);
    private final FutureTask<String> restarts = new FutureTask<>(this::restartNodesInTurn);
    private boolean restarting;
    private boolean testsRecovery;
    private int releaseCount;

    /** A cluster for a long run uses the optimizing compiler, which a short one cannot amortize. */
    ClusterEngine(Path directory, ClusterShape shape, boolean longRunning) throws IOException {
        this(directory, shape, longRunning, 1);
    }

    ClusterEngine(Path directory, ClusterShape shape, boolean longRunning, int coordinatorCount) throws IOException {
        this.directory = directory;
        this.shape = shape;
        this.coordinatorCount = coordinatorCount;
        gate = new BurstGate(shape.scanBytesPerSecond() > 0 ? BURST_SIZE : 1);
        Map<String, String> settings = Map.of(
                "planner.exchange_bytes",
                String.valueOf(shape.exchangeBytes()),
                "query.scan_memory",
                String.valueOf(shape.scanMemoryBytes()),
                "scan.bytes_per_second",
                String.valueOf(shape.scanBytesPerSecond()));
        cluster = new ProcessCluster(
                directory.resolve("cluster"),
                new ClusterLayout(
                        ClusterLayout.FORMAT_VERSION,
                        MemberAddress.allocateLocalAddresses(1),
                        coordinatorCount,
                        shape.workerCount(),
                        Ports.findFreeRange(coordinatorCount),
                        2,
                        512L << 20,
                        1L << 30,
                        settings,
                        longRunning ? List.of() : List.of("-XX:TieredStopAtLevel=1")));
        client = new FailoverClient(cluster, coordinatorCount);
    }

    /** Returns a factory that starts a cluster of another shape for each round, in subdirectories. Several coordinators are killed in turn. */
    static Factory createFactory(Path directory, boolean longRunning, int coordinatorCount) {
        return (catalog, reference, seed) -> {
            ClusterShape shape = ClusterShape.pick(seed, catalog);
            System.out.println("seed " + seed + ": " + shape);
            ClusterEngine engine = new ClusterEngine(
                    Files.createTempDirectory(directory, "seed" + seed + "-"), shape, longRunning, coordinatorCount);
            try {
                engine.loadCatalog(catalog, reference, shape.chunkBytes());
            } catch (Exception failure) {
                engine.close();
                throw failure;
            }
            if (shape.restartsWorkers() || coordinatorCount > 1) {
                engine.startRestarts();
            }
            return engine;
        };
    }

    /** From now on every query is a job, every second kill hits a coordinator, and each kill follows damage to the first worker's chunks. */
    void startRecoveryFaults() {
        testsRecovery = true;
        startRestarts();
    }

    /** Returns an engine that uses this cluster, but does not stop it. */
    FuzzEngine createView() {
        return new FuzzEngine() {
            @Override
            public List<? extends List<?>> executeQuery(String sql) {
                return ClusterEngine.this.executeQuery(sql);
            }

            @Override
            public int getClientCount(int threadCount) {
                return ClusterEngine.this.getClientCount(threadCount);
            }
        };
    }

    private void startRestarts() {
        restarting = true;
        Thread.ofPlatform().name("node restarts").start(restarts);
    }

    /** Publishes the catalog as a new current release. */
    void loadCatalog(FuzzCatalog catalog, ReferenceDatabase reference, int chunkBytes)
            throws IOException, SQLException {
        loadBaseRelease(catalog, reference, chunkBytes, "TRUE");
    }

    /** As {@link #loadCatalog}, but a second release appends some of the detections, so that chunks have two files. */
    void loadWithAppend(FuzzCatalog catalog, ReferenceDatabase reference, int chunkBytes)
            throws IOException, SQLException {
        String isAppended = "rowid % 40 = 0";
        loadBaseRelease(catalog, reference, chunkBytes, "NOT (" + isAppended + ")");
        reference.exportRows(catalog.getTable("detection"), isAppended, directory.resolve("appended.parquet"));
        publishRelease(
                "base: dr" + releaseCount + "\ntables: [{name: detection, files: appended.parquet, mode: append}]",
                List.of());
    }

    private void loadBaseRelease(
            FuzzCatalog catalog, ReferenceDatabase reference, int chunkBytes, String detectionFilter)
            throws IOException, SQLException {
        StringBuilder manifest = new StringBuilder("overlap_arcsec: " + catalog.getOverlapArcsec() + "\ntables:\n");
        for (FuzzCatalog.Table table : catalog.getTables()) {
            reference.exportRows(
                    table,
                    table.name().equals("detection") ? detectionFilter : "TRUE",
                    directory.resolve(table.name() + ".parquet"));
            manifest.append("  - {name: %1$s, files: [%1$s.parquet], %2$s}\n"
                    .formatted(table.name(), formatDefinition(catalog, table)));
        }
        publishRelease(manifest.toString(), List.of("--chunk-size", String.valueOf(chunkBytes)));
    }

    /** {@code manifest} lacks the release's name. */
    private void publishRelease(String manifest, List<String> options) throws IOException {
        Path manifestFile =
                Files.writeString(directory.resolve("manifest.yaml"), "release: dr" + ++releaseCount + "\n" + manifest);
        List<String> arguments = new ArrayList<>(
                List.of("release", "load", manifestFile.toString(), "--url", cluster.getUrl(0), "--publish"));
        arguments.addAll(options);
        var _ = ProcessCluster.runCommand(arguments.toArray(String[]::new)).getSuccessfulOutput();
    }

    /** Returns the keys of the table's manifest entry, other than its name and files. */
    static String formatDefinition(FuzzCatalog catalog, FuzzCatalog.Table table) {
        String role = switch (table.kind()) {
            case PARTITIONED ->
                "kind: partitioned, id_column: " + table.columns().getFirst().name();
            case CHILD -> "kind: child, parent: object, parent_id_column: object_id";
            case REPLICATED, ATTACHED, RESULT -> "kind: replicated";
        };
        List<String> orderColumns = catalog.getOrderColumns(table);
        role += orderColumns.isEmpty() ? "" : ", order_by: " + orderColumns;
        if (table.findColumn(FuzzCatalog.GEOMETRY_COLUMN) >= 0) {
            role += ", columns: [{name: " + FuzzCatalog.GEOMETRY_COLUMN + ", type: REGION}]";
        }
        role += ", indexes: " + catalog.listIndexes(table);
        return role + (catalog.declaresPosition(table) ? ", ra_column: ra, dec_column: dec" : "");
    }

    @Override
    public int getClientCount(int threadCount) {
        return BURST_SIZE + 2 * threadCount;
    }

    ProcessCluster getCluster() {
        return cluster;
    }

    @Override
    public List<? extends List<?>> executeQuery(String sql) {
        gate.awaitGroup();
        String uploadSql = FuzzCatalog.referToUploadedTargets(sql);
        TapQuery query = uploadSql.equals(sql) || sql.hashCode() % 2 == 0
                ? new TapQuery(sql, "csv")
                : new TapQuery(uploadSql, "csv").withUpload("target", directory.resolve("target.parquet"));
        return testsRecovery || (coordinatorCount > 1 && sql.length() % FAILOVER_PERIOD == 0)
                ? client.executeJob(query)
                : client.executeQuery(query);
    }

    @Override
    public void close() {
        closing.countDown();

        try (cluster;
                client) {
            if (restarting) {
                System.out.println(
                        Futures.getUnchecked(restarts) + ", requests repeated: " + client.getRepeatedRequestCount());
            }
        }
    }

    /** Returns a summary of the kills. */
    private String restartNodesInTurn() throws IOException, InterruptedException {
        List<String> workers = cluster.listNodeIds(NodeRole.WORKER);
        int workerKillCount = 0;
        int coordinatorKillCount = 0;
        for (int step = 0; !closing.await(RESTART_INTERVAL_SECONDS, TimeUnit.SECONDS); step++) {
            if (testsRecovery) {
                NodeDisks.flipBits(
                        cluster.getNode(workers.getFirst()).getDataDirectory().resolve("files/releases"),
                        new Random(step));
            }
            if (coordinatorCount > 1 && step % (testsRecovery ? 2 : FAILOVER_PERIOD) == 1) {
                client.restartCoordinator(coordinatorKillCount++ % coordinatorCount);
            } else if (shape.restartsWorkers()) {
                String worker = workers.get(workerKillCount++ % workers.size());
                cluster.killNodes(worker);
                cluster.restartNodes(worker);
            }
        }
        return "workers killed: " + workerKillCount + ", coordinators killed: " + coordinatorKillCount;
    }
}
