package org.skyshard.cli.cluster;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.skyshard.cli.terminal.TextTable;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.proto.ArchiveHealth;
import org.skyshard.cluster.proto.DegradedUnit;
import org.skyshard.cluster.proto.ReleaseReplication;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skyshard cluster health}. */
@Command(
        name = "health",
        description =
                "Report the verified replicas of releases, results and personal tables. Fails if one is missing, damaged or on a worker that is down or draining.")
final class HealthCommand implements Callable<Integer> {
    private static final int MAXIMUM_LISTED_UNITS = 100;

    @Mixin
    private ClusterAddress address = new ClusterAddress();

    @Option(
            names = "--all-chunks",
            description = "List every affected chunk, instead of the first " + MAXIMUM_LISTED_UNITS + " of each line.")
    private boolean listsAllChunks;

    @Option(
            names = "--ignore-lost",
            description = "Do not fail for results and personal tables of which no replica is left.")
    private boolean ignoresLostJobs;

    @Option(
            names = "--checksums",
            description =
                    "Read every byte of every replica and archive, to find damage that has not changed a file's size.")
    private boolean verifiesChecksums;

    @Override
    public Integer call() throws IOException {
        ReplicationReport report;
        JobHealth jobs;
        List<ArchiveHealth> archives;
        List<String> problems = new ArrayList<>();
        try (ClusterAdministration administration = address.openAdministration()) {
            archives = administration.checkArchives(verifiesChecksums);
            report = administration.fetchReplicationReport();
            jobs = JobHealth.fetchHealth(administration);
            // The coordinators know only of damage that something has found, so success needs a check of every file.
            if (listProblems(report).isEmpty()
                    && jobs.listProblems(ignoresLostJobs).isEmpty()) {
                if (verifiesChecksums) {
                    problems.addAll(administration.verifyReleases());
                }
                JobHealth audit = JobHealth.auditJobs(administration, verifiesChecksums);
                // A worker may have failed during the checks, which can take hours.
                report = administration.fetchReplicationReport();
                jobs = audit.listProblems(ignoresLostJobs).isEmpty() ? JobHealth.fetchHealth(administration) : audit;
            }
        }
        printReleases(report);
        printWorkers(report);
        report.getReleasesList().forEach(this::printDegradedUnits);
        printArchives(archives);
        archives.stream()
                .map(ArchiveHealth::getProblem)
                .filter(problem -> !problem.isEmpty())
                .forEach(problems::add);
        jobs.printSummary();
        problems.addAll(listProblems(report));
        problems.addAll(jobs.listProblems(ignoresLostJobs));
        if (!problems.isEmpty()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, String.join("; ", problems));
        }
        return 0;
    }

    private static void printReleases(ReplicationReport report) {
        String format = "%-24s %8s %12s %17s %12s %7s %16s%n";
        System.out.printf(
                format,
                "RELEASE",
                "UNITS",
                "REPLICATION",
                "UNDER-REPLICATED",
                "UNAVAILABLE",
                "MOVING",
                "BYTES-TO-MOVE");
        for (ReleaseReplication release : report.getReleasesList()) {
            System.out.printf(
                    format,
                    release.getName(),
                    release.getUnitCount(),
                    release.getReplicationFactor(),
                    release.getUnderReplicatedUnitCount(),
                    release.getUnavailableUnitCount(),
                    release.getMoving() ? "yes" : "no",
                    release.getMovingBytes());
        }
    }

    private static void printArchives(List<ArchiveHealth> archives) {
        if (!archives.isEmpty()) {
            System.out.println();
            TextTable.printRows(
                    List.of("ARCHIVE OF", "STATE", "URL"),
                    archives.stream()
                            .map(archive -> List.of(
                                    archive.getRelease(),
                                    archive.getProblem().isEmpty() ? "verified" : "unverified",
                                    archive.getUrl()))
                            .toList(),
                    System.out);
        }
    }

    private static void printWorkers(ReplicationReport report) {
        String format = "%-24s %-14s %8s %16s %8s %16s %8s%n";
        System.out.println();
        System.out.printf(format, "WORKER", "STATE", "UNITS", "BYTES", "MISSING", "FREE-BYTES", "WEIGHT");
        for (WorkerReplication worker : report.getWorkersList()) {
            String state = worker.getUnresponsive() ? "unresponsive" : worker.getLive() ? "up" : "down";
            System.out.printf(
                    format,
                    worker.getId(),
                    state + (worker.getDraining() ? ",draining" : ""),
                    worker.getUnitCount(),
                    worker.getStoredBytes(),
                    worker.getMissingUnitCount(),
                    Objects.toString(report.getAvailableBytesMap().get(worker.getId()), "-"),
                    worker.getWeight() == 0 ? "-" : String.format(Locale.ROOT, "%.3g", worker.getWeight()));
        }
        new TreeMap<>(report.getMaintenanceEndMillisMap())
                .forEach((domain, endMillis) -> System.out.println(
                        MaintenanceCommand.describeMaintenance(domain, Instant.ofEpochMilli(endMillis)) + "."));
    }

    private void printDegradedUnits(ReleaseReplication release) {
        Map<Integer, List<Integer>> unitsByReplicaCount = release.getDegradedUnitsList().stream()
                .collect(Collectors.groupingBy(
                        DegradedUnit::getReplicaCount,
                        TreeMap::new,
                        Collectors.mapping(DegradedUnit::getUnit, Collectors.toList())));
        if (!unitsByReplicaCount.isEmpty()) {
            System.out.println();
        }
        unitsByReplicaCount.forEach((replicaCount, units) -> {
            String condition = " of " + release.getName() + " with " + replicaCount
                    + (replicaCount == 1 ? " verified replica" : " verified replicas");
            printUnits(
                    "Chunks" + condition,
                    units.stream()
                            .filter(unit -> unit < release.getChunkCount())
                            .toList());
            printUnits(
                    "Index chunks" + condition,
                    units.stream()
                            .filter(unit -> unit >= release.getChunkCount())
                            .toList());
        });
    }

    private void printUnits(String label, List<Integer> units) {
        if (!units.isEmpty()) {
            int listedCount = listsAllChunks ? units.size() : Math.min(units.size(), MAXIMUM_LISTED_UNITS);
            System.out.println(label + ": " + Joiner.on(", ").join(units.subList(0, listedCount))
                    + (listedCount < units.size() ? " and " + (units.size() - listedCount) + " more" : ""));
        }
    }

    private static List<String> listProblems(ReplicationReport report) {
        List<String> problems = new ArrayList<>();
        joinWorkerIds(report, worker -> !worker.getLive() && worker.getUnitCount() > 0)
                .ifPresent(ids -> problems.add("workers with replicas are down: " + ids));
        joinWorkerIds(report, worker -> worker.getUnresponsive() && worker.getUnitCount() > 0)
                .ifPresent(ids -> problems.add("workers with replicas do not answer: " + ids));
        joinWorkerIds(
                        report,
                        worker -> worker.getLive() && !worker.getUnresponsive() && worker.getMissingUnitCount() > 0)
                .ifPresent(ids -> problems.add("workers have missing or damaged replicas: " + ids));
        joinWorkerIds(report, worker -> worker.getLacksReplicatedTables() && !worker.getDraining())
                .ifPresent(ids -> problems.add("workers lack a replicated table, manifest or placement: " + ids));
        joinWorkerIds(report, worker -> worker.getReadOnly() && !worker.getDraining())
                .ifPresent(ids -> problems.add("workers have no writable disk: " + ids));
        joinWorkerIds(report, worker -> worker.getLacksJobSpace() && !worker.getReadOnly() && !worker.getDraining())
                .ifPresent(ids -> problems.add("workers have no disk space for results and spills: " + ids));
        if (report.getBlockedBytes() > 0) {
            problems.add(describeBlockedRepair(report));
        }
        if (report.getOutageDelayMillisCount() > 0) {
            problems.add(
                    "because many workers are down together, only chunks with one replica left are restored for up to another "
                            + Math.ceilDiv(
                                    Collections.max(
                                            report.getOutageDelayMillisMap().values()),
                                    1000)
                            + " s (repair.outage_delay); drain the workers that will not return");
        }
        report.getWorkersList().stream()
                .filter(worker -> !worker.getHungFile().isEmpty() && !worker.getDraining())
                .forEach(worker -> problems.add("file " + worker.getHungFile() + " hangs on " + worker.getId()));
        for (ReleaseReplication release : report.getReleasesList()) {
            if (release.getIsUnreadable()) {
                problems.add(describeUnreadableRelease(release));
            } else if (release.getUnavailableUnitCount() > 0) {
                problems.add("release " + release.getName() + " has " + release.getUnavailableUnitCount()
                        + " unavailable chunks");
            } else if (release.getUnsafeUnitCount() > 0) {
                problems.add("release " + release.getName() + " has " + release.getUnsafeUnitCount()
                        + " chunks in too few failure domains, not counting draining workers");
            }
        }
        return problems;
    }

    static String describeBlockedRepair(ReplicationReport report) {
        return "the repair of " + report.getBlockedBytes()
                + " bytes waits for disk space, since it leaves disk.job_reserve_percent to jobs; start or add workers, or drop a release";
    }

    static String describeUnreadableRelease(ReleaseReplication release) {
        return "no live node has the manifest or placement of release " + release.getName()
                + "; start the workers that are down, or drop the release and wait for its jobs to end";
    }

    private static Optional<String> joinWorkerIds(ReplicationReport report, Predicate<WorkerReplication> filter) {
        List<String> workerIds = report.getWorkersList().stream()
                .filter(filter)
                .map(WorkerReplication::getId)
                .toList();
        return workerIds.isEmpty() ? Optional.empty() : Optional.of(String.join(", ", workerIds));
    }
}
