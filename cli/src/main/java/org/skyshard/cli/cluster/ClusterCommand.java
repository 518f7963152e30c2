package org.skyshard.cli.cluster;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.cli.terminal.Terminal;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.proto.DrainProgress;
import org.skyshard.cluster.proto.ReleaseReplication;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code skyshard cluster}. */
@Command(
        name = "cluster",
        description = "Start, inspect and stop a local cluster; check, drain and maintain workers.",
        subcommands = {StartCommand.class, HealthCommand.class, MaintenanceCommand.class})
public final class ClusterCommand {
    private static final Duration IDLE_JOB_TIMEOUT = Duration.ofMinutes(5);
    private static final int MAXIMUM_IDLE_UNIT_POLLS = 30;

    /** Each report makes every worker check the sizes of its files. */
    private static final int POLL_MILLIS_PER_WORKER = 10;

    record NodeStatus(
            String id,
            String role,
            @Nullable Long pid,
            String state,
            String dataDirectory,
            @Nullable String url,
            String logFile) {}

    static List<LocalNode> selectNodes(LocalCluster cluster, @Nullable List<String> nodeIds) {
        return nodeIds == null || nodeIds.isEmpty()
                ? cluster.listNodes()
                : nodeIds.stream().distinct().map(cluster::getNode).toList();
    }

    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The cluster's directory.")
        Path directory = Path.of("");
    }

    @Command(name = "status", description = "List the processes of a local cluster.")
    void printStatus(@Mixin DirectoryOption option, @Option(names = "--json", description = "Print JSON.") boolean json)
            throws IOException {
        List<NodeStatus> nodes = LocalCluster.openCluster(option.directory).listNodes().stream()
                .map(ClusterCommand::describeNode)
                .toList();
        if (json) {
            System.out.println(
                    ClusterLayout.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(Map.of("nodes", nodes)));
            return;
        }
        System.out.printf("%-16s %-6s %-8s %s%n", "NODE", "STATE", "PID", "URL");
        nodes.forEach(node -> System.out.printf(
                "%-16s %-6s %-8s %s%n",
                node.id(), node.state(), Objects.toString(node.pid(), "-"), Objects.toString(node.url(), "")));
    }

    @Command(name = "stop", description = "Stop a local cluster. Its data stays.")
    void stopCluster(
            @Mixin DirectoryOption option,
            @Option(names = "--node", paramLabel = "ID", description = "Stop only this node; repeatable.") @Nullable
                    List<String> nodeIds)
            throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(option.directory);
        cluster.stopNodes(selectNodes(cluster, nodeIds));
        System.out.println("Stopped. The data is in " + option.directory + ".");
    }

    @Command(
            name = "drain",
            description =
                    "Move all replicas of releases and results off a worker, live or dead, and wait until it holds none.")
    void drainWorker(
            @Mixin ClusterAddress address,
            @Parameters(paramLabel = "WORKER", description = "The worker's ID.") String workerId,
            @Option(names = "--no-wait", description = "Return as soon as the move has been requested.") boolean noWait)
            throws IOException {
        try (ClusterAdministration administration = address.openAdministration()) {
            checkWorkerId(administration, workerId);
            administration.setDraining(workerId, true);
            if (!noWait) {
                awaitUnitMoves(administration, workerId);
                awaitJobMoves(administration, workerId);
                checkMovedUnits(administration.fetchReplicationReport(), workerId);
            }
            System.out.println(workerId + (noWait ? " is draining." : " holds no replica."));
        }
    }

    @Command(name = "undrain", description = "Let a drained worker receive replicas again.")
    void undrainWorker(
            @Mixin ClusterAddress address,
            @Parameters(paramLabel = "WORKER", description = "The worker's ID.") String workerId)
            throws IOException {
        try (ClusterAdministration administration = address.openAdministration()) {
            checkWorkerId(administration, workerId);
            administration.setDraining(workerId, false);
        }
    }

    private static NodeStatus describeNode(LocalNode node) {
        Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
        return new NodeStatus(
                node.getId(),
                node.role().getLowerCaseName(),
                pid,
                pid == null ? "down" : "up",
                node.getDataDirectory().toString(),
                node.getUrl(),
                node.getLogFile().toString());
    }

    private static void checkWorkerId(ClusterAdministration administration, String workerId) {
        if (findWorker(administration.fetchReplicationReport(), workerId).isEmpty()
                && !administration.isKnownWorker(workerId)) {
            throw new SkyshardException(ErrorCode.NOT_FOUND, "the cluster has no worker " + workerId);
        }
    }

    private static Optional<WorkerReplication> findWorker(ReplicationReport report, String workerId) {
        return report.getWorkersList().stream()
                .filter(worker -> worker.getId().equals(workerId))
                .findFirst();
    }

    /**
     * Requires two successive counts of 0. After the first, no write that has chosen the worker is pending; the second
     * includes the records that those writes have committed, whichever coordinator maintains them.
     */
    private static void awaitJobMoves(ClusterAdministration administration, String workerId) {
        boolean wasEmpty = false;
        Set<Integer> seenJobCounts = new HashSet<>();
        Stopwatch idleTime = Stopwatch.createStarted();
        while (idleTime.elapsed().compareTo(IDLE_JOB_TIMEOUT) < 0) {
            DrainProgress progress = administration.fetchDrainProgress(workerId);
            boolean isEmpty = progress.getCoordinatorCount() > 0 && progress.getJobCount() == 0;
            if (isEmpty && wasEmpty) {
                Terminal.showProgress("");
                if (progress.getLostJobCount() > 0) {
                    throw new SkyshardException(
                            ErrorCode.CONFLICT,
                            workerId + " is down, and may have the only replica of files of "
                                    + progress.getLostJobCount()
                                    + " jobs or personal tables; everything else has moved. Start it and repeat the command, or those files are lost");
                }
                return;
            }
            wasEmpty = isEmpty;
            // An incomplete count shows progress too: one sweep of large results can take longer than the timeout.
            if (seenJobCounts.add(progress.getJobCount())) {
                idleTime.reset().start();
            }
            Terminal.showProgress(progress.getJobCount() + " jobs remain");
            Concurrency.sleepFor(Duration.ofMillis(500));
        }
        throw new SkyshardException(
                ErrorCode.CONFLICT,
                workerId
                        + " may still hold files of jobs, and their number has not changed for 5 minutes; the coordinators' logs name the cause. It stays draining; repeat the command to wait longer");
    }

    /** A worker cannot report the replicas of moved units that it still stores while it is down, or that are on a failed disk. */
    private static void checkMovedUnits(ReplicationReport report, String workerId) {
        List<String> releaseNames = report.getReleasesList().stream()
                .filter(release -> release.getUnavailableUnitCount() > 0)
                .map(ReleaseReplication::getName)
                .toList();
        if (releaseNames.isEmpty()) {
            return;
        }
        WorkerReplication worker = findWorker(report, workerId).orElse(WorkerReplication.getDefaultInstance());
        if (worker.getHasFailedDisk()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    workerId
                            + " has a failed disk or unverified files, and may have the only replica of the unavailable chunks of "
                            + String.join(", ", releaseNames)
                            + "; everything else has moved. Restore the disk or the other replicas and repeat the command, or those chunks may be lost");
        }
        if (worker.getUnresponsive() || worker.getRequiredSurplusCount() > 0) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    workerId + " may still have the only replica of the unavailable chunks of "
                            + String.join(", ", releaseNames) + "; it stays draining, so repeat the command");
        }
        if (!worker.getLive()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    workerId + " is down, and may have the only replica of the unavailable chunks of "
                            + String.join(", ", releaseNames)
                            + "; everything else has moved. Start it and repeat the command, or those chunks may be lost");
        }
    }

    /** A unit that has moved still counts while one of its assigned replicas is not verified. */
    private static void awaitUnitMoves(ClusterAdministration administration, String workerId) {
        ReplicationReport previous = ReplicationReport.getDefaultInstance();
        int idlePollCount = 0;
        while (idlePollCount < MAXIMUM_IDLE_UNIT_POLLS) {
            Concurrency.sleepFor(
                    Duration.ofMillis(Math.max(1000, POLL_MILLIS_PER_WORKER * previous.getWorkersCount())));
            // These fields change without any progress.
            ReplicationReport report = administration.fetchReplicationReport().toBuilder()
                    .clearAvailableBytes()
                    .clearOutageDelayMillis()
                    .build();
            WorkerReplication worker = findWorker(report, workerId).orElse(WorkerReplication.getDefaultInstance());
            int unitCount = worker.getUnitCount() + worker.getRequiredSurplusCount();
            // A report that knows of the drain includes every release that was staged before it.
            if (unitCount == 0
                    && worker.getDraining()
                    && !worker.getUnresponsive()
                    && report.getReleasesList().stream().noneMatch(ReleaseReplication::getHasUnsafeReplicatedTables)) {
                Terminal.showProgress("");
                return;
            }
            Terminal.showProgress(unitCount > 0 ? unitCount + " units remain" : "checking replicated tables");
            boolean isMoving = report.getReleasesList().stream().anyMatch(ReleaseReplication::getMoving);
            idlePollCount = isMoving || !report.equals(previous) ? 0 : idlePollCount + 1;
            previous = report;
        }
        for (ReleaseReplication release : previous.getReleasesList()) {
            if (release.getIsUnreadable()) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        workerId + " stays draining, and may still hold replicas: "
                                + HealthCommand.describeUnreadableRelease(release));
            }
        }
        if (previous.getBlockedBytes() > 0) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    workerId + " still holds replicas, and stays draining: "
                            + HealthCommand.describeBlockedRepair(previous));
        }
        throw new SkyshardException(
                ErrorCode.CONFLICT,
                workerId
                        + " still holds replicas, because no other failure domain can take them or their other replicas are not verified (see 'skyshard cluster health'); it stays draining until a worker is added or 'skyshard cluster undrain' is run");
    }
}
