package org.skyshard.testing.tap;

import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.common.client.Credentials;
import org.skyshard.common.client.TapClient;
import org.skyshard.tap.security.Passwords;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/** Two coordinators and three workers with accounts and the release {@code dr1}. Each account's token is its name, and {@code carol} and {@code alice} are in the group {@code team}. */
final class UserCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final int OBJECT_COUNT = 20_000;

    final ProcessCluster processes;
    final ReleaseClient releases;
    private final List<TapClient> clients = new CopyOnWriteArrayList<>();

    UserCluster(Path directory) throws IOException {
        String users = Stream.of("admin", "alice", "bob", "carol", "Dave", "poor")
                .map(name -> "  - {name: %s, token_sha256: \"%s\", operator: %s}\n"
                        .formatted(name, Passwords.hashToken(name), name.equals("admin")))
                .collect(Collectors.joining());
        Path configuration = Files.writeString(directory.resolve("http.yaml"), """
                allow_anonymous: true
                user_quotas: {poor: {max_table_bytes: 100000}}
                groups:
                  team: {members: [alice, carol]}
                users:
                """ + users);
        processes = ProcessCluster.startCluster(
                directory.resolve("cluster"),
                1,
                2,
                3,
                Map.of(
                        "http.configuration", configuration.toString(),
                        "job.replication", "2",
                        "job.sweep_interval", "500ms",
                        "repair.deletion_delay", "0s",
                        "release.lease", "3s"),
                NodeDebugger.AGENT_OPTION,
                // A virtual thread at a breakpoint occupies its carrier.
                "-Djdk.virtualThreadScheduler.parallelism=16");
        releases = new ReleaseClient(connect("admin", 1));
        generateRelease("dr1", OBJECT_COUNT);
        releases.publishRelease("dr1");
    }

    void generateRelease(String name, int objectCount) throws IOException {
        runCommand(
                        "release",
                        "generate",
                        name,
                        "--objects",
                        String.valueOf(objectCount),
                        "--replication",
                        "2",
                        "--chunk-size",
                        "4000000")
                .getSuccessfulOutput();
    }

    ProcessCluster.CommandResult runCommand(String... arguments) throws IOException {
        return ProcessCluster.runCommand(
                Map.of("SKYSHARD_URL", processes.getUrl(1), "SKYSHARD_TOKEN", "admin"), arguments);
    }

    /** An empty {@code user} sends no credentials. */
    TapClient connect(String user, int coordinatorIndex) {
        String url = processes.getUrl(coordinatorIndex);
        TapClient client = user.isEmpty() ? new TapClient(url) : new TapClient(url, Credentials.createBearer(user));
        clients.add(client);
        return client;
    }

    /** Returns the workers' files of personal catalogs that store a table named {@code tableName}. */
    List<String> listCatalogFiles(String tableName) {
        return processes.listNodeIds(NodeRole.WORKER).stream()
                .map(worker -> processes
                        .getNode(worker)
                        .getDataDirectory()
                        .resolve("files/releases")
                        .toFile())
                .flatMap(root -> Streams.stream(
                        com.google.common.io.Files.fileTraverser().breadthFirst(root)))
                .filter(File::isFile)
                .map(File::getPath)
                .filter(path -> path.matches(".*/mydb-\\w+\\." + tableName + "/.*"))
                .toList();
    }

    @Override
    public void close() {
        clients.forEach(TapClient::close);
        processes.close();
    }
}
