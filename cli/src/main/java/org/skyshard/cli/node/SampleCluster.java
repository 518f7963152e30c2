package org.skyshard.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.warmup.SampleWorkload;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.coordinator.CoordinatorNode;
import org.skyshard.tap.TapServer;
import org.skyshard.worker.WorkerNode;
import org.slf4j.LoggerFactory;

/**
 * A temporary cluster on loopback for a {@link NodeWarmUp}. Its node of one role runs in this JVM. The node of the other role, the metadata
 * member and the client run in a child process, so that this JVM loads and profiles only its own role's code. The child
 * exits at the end of its standard input, and so never outlives this process.
 */
final class SampleCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final String CREDENTIALS_DIRECTORY = "credentials";
    private static final String LOG_FILE = "child.log";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final long NODE_MEMORY_BYTES = 384 << 20;
    /** More threads would only contend for the counters of profiled code, and take cores from the compiler. */
    private static final int MAX_CORE_COUNT = 4;

    private final Deque<AutoCloseable> components = new ArrayDeque<>();
    private final Path directory;
    private final Process child;
    private final BooleanSupplier isCancelled;

    /**
     * With {@code usesCredentials}, the cluster gets new credentials, which no other user of the machine can read. This constructor and {@link
     * #runRound} throw a {@link CancellationException} soon after {@code isCancelled} becomes true.
     */
    SampleCluster(
            NodeRole role,
            boolean usesCredentials,
            boolean hasLowPriority,
            Path parentDirectory,
            BooleanSupplier isCancelled)
            throws IOException {
        this.isCancelled = isCancelled;
        directory = Files.createTempDirectory(parentDirectory, "skyshard-warm-up-");
        components.push(() -> deleteDirectory(directory));
        try {
            child = startChild(role, usesCredentials, hasLowPriority);
            components.push(() -> child.destroyForcibly().onExit().join());
            String metadataAddress = readLine();
            // A starting node waits for its metadata member without a timeout.
            Future<?> interruption = child.onExit().thenRun(Thread.currentThread()::interrupt);
            try {
                writeLine(startNode(role, directory, metadataAddress, hasLowPriority, components::push));
            } finally {
                interruption.cancel(false);
                var _ = Thread.interrupted();
            }
            var _ = readLine();
        } catch (IOException | RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** Returns true if the child process fits into the part of this node's maximum heap that the JVM has not committed. */
    static boolean fitsChildProcess(long maximumHeapBytes, long committedHeapBytes) {
        return maximumHeapBytes - committedHeapBytes >= NODE_MEMORY_BYTES + JvmOptions.FIXED_NATIVE_BYTES;
    }

    /** Runs one round of the {@link SampleWorkload}, and returns the row count of its results. */
    long runRound() throws IOException {
        writeLine("");
        return Long.parseLong(readLine());
    }

    @Override
    public void close() {
        components.forEach(NodeProcess::closeComponent);
    }

    private Process startChild(NodeRole role, boolean usesCredentials, boolean hasLowPriority) throws IOException {
        List<String> command = new ArrayList<>(hasLowPriority ? List.of("nice") : List.of());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmOptions.createOptions(getOtherRole(role), getCoreCount(), NODE_MEMORY_BYTES));
        command.addAll(List.of(
                // Only a worker needs the optimizing compiler, for its Vector API code.
                "-XX:TieredStopAtLevel=" + (role == NodeRole.WORKER ? 1 : 4),
                "-Xlog:disable",
                "-Dzookeeper.forceSync=no",
                "-cp",
                System.getProperty("java.class.path"),
                SampleCluster.class.getName(),
                role.name(),
                directory.toString(),
                Boolean.toString(usesCredentials)));
        return new ProcessBuilder(command)
                .redirectError(directory.resolve(LOG_FILE).toFile())
                .start();
    }

    private void writeLine(String line) throws IOException {
        child.outputWriter(UTF_8).append(line).append('\n').flush();
    }

    private String readLine() throws IOException {
        BufferedReader reader = child.inputReader(UTF_8);
        while (!reader.ready() && child.isAlive()) {
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException();
            }
            Concurrency.sleepFor(POLL_INTERVAL);
        }
        String line = reader.readLine();
        if (line == null) {
            throw new IOException("the child process has ended: " + Files.readString(directory.resolve(LOG_FILE)));
        }
        return line;
    }

    /**
     * The child process. It prints the metadata address, reads the result of the parent's {@link #startNode}, and prints a line once the
     * releases are published. For each further line of input, it runs a round and prints a line.
     */
    static void main(String[] arguments) {
        Path directory = Path.of(arguments[1]);
        try {
            runChild(NodeRole.valueOf(arguments[0]), directory, Boolean.parseBoolean(arguments[2]));
        } catch (IOException | RuntimeException failure) {
            LoggerFactory.getLogger(SampleCluster.class).error("the sample cluster failed", failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void runChild(NodeRole parentRole, Path directory, boolean usesCredentials) throws IOException {
        BlockingQueue<String> input = new LinkedBlockingQueue<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteDirectory(directory)));
        Thread.ofPlatform().start(() -> {
            new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(input::add);
            Runtime.getRuntime().exit(0);
        });
        Credentials credentials = usesCredentials
                ? CredentialsCommand.writeCredentials(directory.resolve(CREDENTIALS_DIRECTORY), List.of(HOST))
                : Credentials.NONE;
        String address = MemberAddress.allocateLocalAddresses(1);
        MetadataMember member = new MetadataMember(new MemberConfiguration(
                MemberAddress.parseAddresses(address),
                0,
                directory.resolve("metadata"),
                HOST,
                NodeCredentials.loadCredentials(findCredentials(directory))));
        while (!member.isServing()) {
            Concurrency.sleepFor(POLL_INTERVAL);
        }
        System.out.println(address);
        // Exactly one of the two nodes has a URL.
        String url = startNode(getOtherRole(parentRole), directory, address, false, _ -> {})
                + Uninterruptibles.takeUninterruptibly(input);
        SampleWorkload workload = new SampleWorkload(new TapClient(url, credentials), parentRole);
        System.out.println();
        while (true) {
            var _ = Uninterruptibles.takeUninterruptibly(input);
            System.out.println(workload.runRound());
        }
    }

    /** Returns the URL of a coordinator, and an empty string for a worker. */
    private static String startNode(
            NodeRole role,
            Path directory,
            String metadataAddress,
            boolean hasLowPriority,
            Consumer<AutoCloseable> components) {
        Path credentials = findCredentials(directory);
        Map<String, String> settings = new HashMap<>(Map.of(
                NodeSettings.JOB_REPLICATION.name(),
                "1",
                NodeSettings.SCAN_IDLE_PRIORITY.name(),
                Boolean.toString(hasLowPriority)));
        if (credentials != null) {
            settings.put(
                    NodeSettings.HTTP_CONFIGURATION.name(),
                    credentials
                            .resolve(CredentialsCommand.HTTP_CONFIGURATION_FILE)
                            .toString());
        }
        String id = "warm-up-" + role.getLowerCaseName();
        ClusterRuntime runtime = new ClusterRuntime(new NodeConfiguration(
                id,
                role,
                directory.resolve(id),
                HOST,
                HOST,
                0,
                0,
                metadataAddress,
                id,
                getCoreCount(),
                NODE_MEMORY_BYTES,
                credentials,
                new Settings(settings)));
        components.accept(runtime);
        String url = "";
        if (role == NodeRole.WORKER) {
            WorkerNode worker = new WorkerNode(runtime);
            components.accept(worker);
            worker.start();
        } else {
            CoordinatorNode coordinator = new CoordinatorNode(runtime);
            components.accept(coordinator);
            coordinator.start();
            TapServer server = TapServer.start(runtime, coordinator);
            components.accept(server);
            url = server.getUrl();
        }
        runtime.registerNode();
        return url;
    }

    /** Retries, because the cluster's threads may still create files. */
    private static void deleteDirectory(Path directory) {
        var _ = Concurrency.waitUntil(
                () -> {
                    try {
                        LocalFileStore.deleteTree(directory);
                        return Files.notExists(directory);
                    } catch (IOException _) {
                        return false;
                    }
                },
                Duration.ofSeconds(3));
    }

    private static @Nullable Path findCredentials(Path directory) {
        Path credentials = directory.resolve(CREDENTIALS_DIRECTORY);
        return Files.exists(credentials) ? credentials : null;
    }

    private static NodeRole getOtherRole(NodeRole role) {
        return role == NodeRole.WORKER ? NodeRole.COORDINATOR : NodeRole.WORKER;
    }

    private static int getCoreCount() {
        return Math.min(MAX_CORE_COUNT, Runtime.getRuntime().availableProcessors());
    }
}
