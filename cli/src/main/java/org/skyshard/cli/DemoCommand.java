package org.skyshard.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.cluster.ClusterLayout;
import org.skyshard.cli.cluster.LocalCluster;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.node.Ports;
import org.skyshard.cluster.release.ReleaseState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code skyshard demo}. */
@Command(name = "demo", description = "Start a local cluster, publish a small catalog and run a short survey day.")
final class DemoCommand implements Callable<Integer> {
    private static final String RELEASE_NAME = "demo";
    private static final int DEFAULT_PORT = 8080;
    private static final int COORDINATOR_COUNT = 2;

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "The cluster's data and logs (default: ${DEFAULT-VALUE}).")
    private Path directory = Path.of("skyshard-demo");

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first HTTP port (default: 8080 or the next free one).")
    private @Nullable Integer httpPort;

    @Option(names = "--objects", paramLabel = "N", description = "The catalog's size (default: ${DEFAULT-VALUE}).")
    private long objectCount = 100_000;

    @Override
    public Integer call() throws IOException {
        System.out.println("1/3 Starting a cluster");
        List<String> start =
                new ArrayList<>(List.of("cluster", "start", "--no-wait-for-warm-up", "--dir=" + directory));
        if (ClusterLayout.findLayout(directory).isEmpty()) {
            start.addAll(List.of(
                    "--coordinators=" + COORDINATOR_COUNT, "--port=" + (httpPort != null ? httpPort : findFreePort())));
        } else if (httpPort != null) {
            start.add("--port=" + httpPort);
        }
        int status = Main.runCommand(start.toArray(String[]::new));
        if (status != 0) {
            return status;
        }
        String url = requireNonNull(
                LocalCluster.openCluster(directory).getNode("coordinator-0").getUrl());
        String launcher = System.getProperty("skyshard.launcher", "skyshard");
        status = publishCatalog(url);
        if (status == 0) {
            System.out.println("\n3/3 Running a short survey day");
            // The full load of 80 scans at once would overload a small machine while its JVMs are still compiling.
            int coreCount = Runtime.getRuntime().availableProcessors();
            status = Main.runCommand(
                    "benchmark",
                    "--url=" + url,
                    "--short",
                    "--no-guards",
                    "--concurrency=" + Math.min(80, 5 * coreCount),
                    "--rate=" + Math.min(100, 4 * coreCount),
                    "--output=" + Files.createTempDirectory(directory, "report-"));
            System.out.println("""

                    This short run checks answers. Its timings are not a measurement: the JVMs
                    are still compiling, and the catalog is small. See docs/performance.md for measured figures.""");
        }
        System.out.printf("%nThe cluster is still running.%n");
        System.out.printf("  Web console:  %s%n", url);
        System.out.printf("  TAP:          %s/tap  (pyvo, astroquery, TOPCAT, STILTS)%n", url);
        System.out.printf("  Query:        %s query --url %s 'SELECT COUNT(*) FROM object'%n", launcher, url);
        System.out.printf("  Stop:         %s cluster stop --dir %s%n", launcher, directory);
        return status;
    }

    private int publishCatalog(String url) {
        System.out.println("\n2/3 Generating and publishing the release " + RELEASE_NAME);
        try (ReleaseClient client = new ReleaseClient(url)) {
            if (client.listReleases().stream()
                    .anyMatch(release ->
                            release.name().equals(RELEASE_NAME) && release.state() != ReleaseState.LOADING)) {
                System.out.println("It exists from an earlier run.");
                return Main.runCommand("release", "publish", RELEASE_NAME, "--url=" + url);
            }
        }
        return Main.runCommand(
                "release", "generate", RELEASE_NAME, "--url=" + url, "--objects=" + objectCount, "--publish");
    }

    private static int findFreePort() {
        return IntStream.range(DEFAULT_PORT, DEFAULT_PORT + 100)
                .filter(first ->
                        IntStream.range(first, first + COORDINATOR_COUNT).allMatch(Ports::isFree))
                .findFirst()
                .orElse(DEFAULT_PORT);
    }
}
