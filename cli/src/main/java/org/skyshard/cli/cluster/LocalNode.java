package org.skyshard.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.node.JvmOptions;
import org.skyshard.cli.node.NodeUrls;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.SkyshardException;

/** One node of a local cluster. Its process is found again through a PID file. */
public record LocalNode(Path clusterDirectory, ClusterLayout layout, NodeRole role, int index) {
    public String getId() {
        return role.getLowerCaseName() + "-" + index;
    }

    public Path getDataDirectory() {
        return clusterDirectory.resolve("data").resolve(getId());
    }

    public Path getLogFile() {
        return clusterDirectory.resolve("logs").resolve(getId() + ".log");
    }

    /** Returns a coordinator's base URL, or null for another role. */
    public @Nullable String getUrl() {
        return role == NodeRole.COORDINATOR
                ? NodeUrls.formatUrl(new Settings(layout.settings()), "127.0.0.1", getHttpPort())
                : null;
    }

    /** Returns the running process. A terminated but unreaped process, or another one with a reused PID, is not it. */
    public Optional<ProcessHandle> findProcess() {
        try {
            List<String> fields = Files.readAllLines(resolveRunFile(".pid"));
            return fields.size() < 2
                    ? Optional.empty()
                    : ProcessHandle.of(Long.parseLong(fields.getFirst()))
                            .filter(process ->
                                    process.info().commandLine().orElse("").contains(fields.get(1)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
    }

    int getHttpPort() {
        return layout.httpPort() + index;
    }

    boolean isReady() {
        return Files.exists(resolveRunFile(".ready"));
    }

    boolean isWarmingUp() {
        return Files.exists(resolveRunFile(".warm-up")) && findProcess().isPresent();
    }

    void startProcess(ProcessSession session, String classPath) throws IOException {
        Files.createDirectories(getLogFile().getParent());
        Files.createDirectories(clusterDirectory.resolve("run"));
        Files.deleteIfExists(resolveRunFile(".ready"));
        Files.deleteIfExists(resolveRunFile(".warm-up"));
        String marker = "-Dskyshard.process=" + getId() + "-" + UUID.randomUUID();
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(marker);
        command.addAll(JvmOptions.createOptions(role, layout.computeCores(role), layout.computeHeapBytes(role)));
        command.addAll(layout.jvmOptions());
        command.addAll(List.of("-cp", classPath, "org.skyshard.cli.Main"));
        command.addAll(createArguments());
        Files.write(getLogFile(), new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        long pid = session.startProcess(command, getLogFile());
        Files.write(resolveRunFile(".pid"), List.of(Long.toString(pid), marker));
        // Until the forked shell has replaced itself with java, the node would be started a second time.
        var _ = Concurrency.waitUntil(
                () -> findProcess().isPresent() || ProcessHandle.of(pid).isEmpty(), Duration.ofSeconds(5));
    }

    /** Returns the node's own failure message if it printed one, and otherwise the last line of its log. */
    String readFailure() throws IOException {
        List<String> lines = new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8)
                .lines()
                .toList()
                .reversed();
        return lines.stream()
                .limit(20)
                .filter(line -> line.startsWith("skyshard: "))
                .map(line -> line.substring("skyshard: ".length()))
                .findFirst()
                .or(() -> lines.stream().findFirst())
                .orElse("no output");
    }

    private List<String> createArguments() {
        List<String> arguments = new ArrayList<>(List.of(
                "node",
                role.getLowerCaseName(),
                "--dir=" + getDataDirectory(),
                "--metadata=" + layout.metadataAddresses(),
                "--cores=" + layout.computeCores(role),
                "--ready-file=" + resolveRunFile(".ready")));
        arguments.addAll(
                switch (role) {
                    case METADATA -> List.of("--index=" + index);
                    case COORDINATOR -> List.of("--id=" + getId(), "--port=" + getHttpPort());
                    case WORKER -> List.of("--id=" + getId(), "--failure-domain=" + getId());
                });
        if (role != NodeRole.METADATA) {
            arguments.add("--warm-up-file=" + resolveRunFile(".warm-up"));
        }
        NodeCredentials credentials = LocalCredentials.findCredentials(clusterDirectory);
        if (credentials != null) {
            arguments.add("--credentials=" + credentials.directory());
        }
        layout.settings().forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
        return arguments;
    }

    private Path resolveRunFile(String extension) {
        return clusterDirectory.resolve("run").resolve(getId() + extension);
    }
}
