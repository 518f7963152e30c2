package org.skyshard.testing.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.skyshard.cli.cluster.LocalNode;
import org.skyshard.cluster.ClusterAdministration;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.testing.ProcessCluster;

/**
 * Injects seeded faults into a local cluster, one after another. It keeps the assumptions of docs/guarantees.md: after
 * damaging a worker's disk, it waits until the cluster has restored the replicas by itself.
 */
final class FaultInjector {
    private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(90);

    /** A planned fault. */
    record Step(Fault.Kind kind, List<String> nodeIds, Duration duration) {}

    private final ProcessCluster cluster;
    private final Sandbox sandbox;
    private final Random random;
    private final int gapSeconds;

    /** {@code sandbox} may be null if no step is a clock jump or a network fault. */
    FaultInjector(ProcessCluster cluster, Sandbox sandbox, long seed, int gapSeconds) {
        this.gapSeconds = gapSeconds;
        this.cluster = cluster;
        this.sandbox = sandbox;
        this.random = new Random(seed);
    }

    List<Step> planSteps(int stepCount, List<Fault.Kind> kinds, List<NodeRole> roles, int durationFactor) {
        List<Step> steps = new ArrayList<>();
        while (steps.size() < stepCount) {
            Fault.Kind kind = kinds.get(random.nextInt(kinds.size()));
            NodeRole role = roles.get(random.nextInt(roles.size()));
            List<String> nodeIds = switch (kind) {
                case CLUSTER_RESTART -> List.of();
                case QUORUM_LOSS -> chooseNodes(NodeRole.METADATA, 2);
                case DRAIN, LOST_WORKER, STALE_FILES, SWAPPED_FILES, READ_ONLY_DISK, FAILED_DISK ->
                    chooseNodes(NodeRole.WORKER, 1);
                case FAILED_LINK -> chooseLink();
                case RESET_CONNECTIONS -> chooseNodes(role == NodeRole.WORKER ? role : NodeRole.COORDINATOR, 1);
                case WORKER_PARTITION -> chooseNodes(NodeRole.COORDINATOR, 1);
                case OVERLAP ->
                    Stream.of(
                                    chooseNodes(NodeRole.WORKER, 2),
                                    chooseNodes(NodeRole.COORDINATOR, 1),
                                    chooseNodes(NodeRole.METADATA, 1))
                            .flatMap(List::stream)
                            .toList();
                case KILL, PAUSE ->
                    Stream.concat(
                                    chooseNodes(role, 1).stream(),
                                    chooseNodes(NodeRole.WORKER, random.nextInt(4) / 3).stream())
                            .distinct()
                            .toList();
                default -> chooseNodes(role, 1);
            };
            // A third of the faults outlast the metadata sessions and the leases.
            steps.add(new Step(
                    kind,
                    nodeIds,
                    Duration.ofMillis(random.nextInt(3) == 0 ? random.nextInt(8000, 20_000) : random.nextInt(500, 5000))
                            .multipliedBy(durationFactor)));
        }
        return steps;
    }

    /** Stops early when {@code timeLimit} has passed or a node does not start again. */
    List<Fault> injectFaults(List<Step> steps, Duration timeLimit, RecordingClient clock) {
        List<Fault> faults = new ArrayList<>();
        for (Step step : steps) {
            if (clock.getMicros() > timeLimit.toNanos() / 1000) {
                break;
            }
            Concurrency.sleepFor(Duration.ofMillis(random.nextInt(500, 1000 * gapSeconds)));
            boolean damagesReplicas = step.nodeIds().stream().anyMatch(nodeId -> nodeId.startsWith("worker"))
                    && Set.of(
                                    Fault.Kind.EMPTY_DISK,
                                    Fault.Kind.OLD_DISK,
                                    Fault.Kind.LOST_WORKER,
                                    Fault.Kind.FLIPPED_BYTES,
                                    Fault.Kind.STALE_FILES,
                                    Fault.Kind.SWAPPED_FILES,
                                    Fault.Kind.READ_ONLY_DISK,
                                    Fault.Kind.FAILED_DISK)
                            .contains(step.kind());
            List<List<NodeDisks.Replica>> files = damagesReplicas
                    ? NodeDisks.listReplicatedFiles(listWorkerDirectories(), clock::isResultRetained)
                    : List.of();
            long startMicros = clock.getMicros();
            System.out.printf("%.1f s, %s: %s%n", startMicros / 1e6, Instant.now(), step);
            try {
                String problem = runStep(step, files, clock);
                long endMicros = clock.getMicros();
                faults.add(new Fault(
                        step.kind(), step.nodeIds(), startMicros, endMicros, problem + waitForRepair(files, clock)));
            } catch (IOException | RuntimeException failure) {
                faults.add(new Fault(step.kind(), step.nodeIds(), startMicros, clock.getMicros(), failure.toString()));
                break;
            }
        }
        return faults;
    }

    /** Returns a description of the nodes that ended by themselves, which only a full disk excuses, or of a missing repair. */
    private String runStep(Step step, List<List<NodeDisks.Replica>> files, RecordingClient clock) throws IOException {
        String[] nodeIds = step.nodeIds().toArray(String[]::new);
        LocalNode node = nodeIds.length == 0 ? null : cluster.getNode(nodeIds[0]);
        switch (step.kind()) {
            case KILL, QUORUM_LOSS -> killTemporarily(step);
            case POWER_LOSS -> {
                cutPower(node);
                Concurrency.sleepFor(step.duration());
                cluster.restartNodes(nodeIds);
            }
            case OVERLAP -> {
                cutPower(node);
                Concurrency.sleepFor(step.duration().dividedBy(3));
                cluster.pauseNode(nodeIds[1]);
                Concurrency.sleepFor(step.duration().dividedBy(3));
                cluster.killNodes(nodeIds[2], nodeIds[3]);
                Concurrency.sleepFor(step.duration().dividedBy(3));
                cluster.resumeNode(nodeIds[1]);
                cluster.restartNodes(nodeIds);
            }
            case CLUSTER_RESTART -> {
                cluster.killAllNodes();
                cluster.restartNodes();
            }
            case PAUSE -> {
                for (String nodeId : nodeIds) {
                    cluster.pauseNode(nodeId);
                }
                Concurrency.sleepFor(step.duration());
                for (String nodeId : nodeIds) {
                    cluster.resumeNode(nodeId);
                }
            }
            case EMPTY_DISK, OLD_DISK -> {
                cluster.killNodes(nodeIds);
                if (step.kind() == Fault.Kind.OLD_DISK) {
                    NodeDisks.replaceContents(getOldDisk(node), node.getDataDirectory());
                } else {
                    NodeDisks.replaceContents(node.getDataDirectory(), getOldDisk(node));
                    NodeDisks.deleteContents(node.getDataDirectory());
                }
                cluster.restartNodes(nodeIds);
            }
            case LOST_WORKER -> {
                cluster.killNodes(nodeIds);
                NodeDisks.deleteContents(node.getDataDirectory());
                String problem = waitForRepair(files, clock);
                cluster.restartNodes(nodeIds);
                if (!problem.isEmpty()) {
                    return problem;
                }
            }
            case FLIPPED_BYTES -> {
                if (node.role() == NodeRole.METADATA) {
                    cluster.killNodes(nodeIds);
                }
                NodeDisks.flipBits(
                        node.getDataDirectory().resolve(node.role() == NodeRole.METADATA ? "" : "files"),
                        new Random(random.nextLong()));
                cluster.restartNodes(nodeIds);
            }
            case STALE_FILES ->
                NodeDisks.restoreStaleFiles(
                        node.getDataDirectory().resolve("files/releases"),
                        getOldDisk(node).resolve("files/releases"),
                        new Random(random.nextLong()));
            case SWAPPED_FILES ->
                NodeDisks.swapFiles(node.getDataDirectory().resolve("files"), new Random(random.nextLong()));
            case READ_ONLY_DISK, FAILED_DISK -> {
                if (step.kind() == Fault.Kind.READ_ONLY_DISK) {
                    Ext4Disks.makeReadOnly(node.getDataDirectory());
                } else {
                    Ext4Disks.failDisk(node.getDataDirectory());
                }
                Concurrency.sleepFor(step.duration());
                boolean hasExited = node.findProcess().isEmpty();
                cluster.killNodes(nodeIds);
                Ext4Disks.remountDisk(node.getDataDirectory());
                cluster.restartNodes(nodeIds);
                if (hasExited) {
                    return step.nodeIds() + " ended unexpectedly. ";
                }
            }
            case FAILED_LINK -> sandbox.partitionFromNodes(node, List.of(cluster.getNode(nodeIds[1])), step.duration());
            case RESET_CONNECTIONS -> sandbox.resetConnections(node, listWorkers(), step.duration());
            case FULL_DISK -> {
                Path file = node.getDataDirectory().resolve("filler");
                NodeDisks.fillDisk(file);
                Concurrency.sleepFor(step.duration());
                Files.delete(file);
                cluster.restartNodes(nodeIds);
            }
            case CLOCK_JUMP -> jumpClock(node, step.duration());
            case PARTITION -> sandbox.partitionNode(node, random.nextBoolean(), step.duration());
            case WORKER_PARTITION -> sandbox.partitionFromNodes(node, listWorkers(), step.duration());
            case DRAIN -> {
                try (ClusterAdministration administration =
                        new ClusterAdministration(cluster.getMetadataAddresses(), cluster.findNodeCredentials())) {
                    administration.setDraining(node.getId(), true);
                    Concurrency.sleepFor(step.duration());
                    administration.setDraining(node.getId(), false);
                }
            }
            case EXTERNAL, ISOLATION -> throw new IllegalArgumentException("cannot inject " + step);
        }
        List<String> downIds = listNodes()
                .filter(other -> other.findProcess().isEmpty())
                .map(LocalNode::getId)
                .toList();
        cluster.restartNodes();
        return downIds.isEmpty() ? "" : downIds + " ended unexpectedly. ";
    }

    /** Copies each node's disk, for a later OLD_DISK step. */
    void saveDisks() throws IOException {
        for (LocalNode node : listNodes().toList()) {
            cluster.pauseNode(node.getId());
            NodeDisks.replaceContents(node.getDataDirectory(), getOldDisk(node));
            cluster.resumeNode(node.getId());
        }
    }

    private void cutPower(LocalNode node) throws IOException {
        cluster.killNodes(node.getId());
        NodeDisks.truncateRecentFiles(node.getDataDirectory().resolve("partials"), new Random(random.nextLong()));
    }

    private void killTemporarily(Step step) throws IOException {
        String[] nodeIds = step.nodeIds().toArray(String[]::new);
        cluster.killNodes(nodeIds);
        for (String nodeId : nodeIds) {
            NodeDisks.replaceContents(cluster.getNode(nodeId).getDataDirectory(), getOldDisk(cluster.getNode(nodeId)));
        }
        Concurrency.sleepFor(step.duration());
        cluster.restartNodes(nodeIds);
    }

    /** Jumps beyond the job retention, and then as far into the past. */
    private void jumpClock(LocalNode node, Duration duration) throws IOException {
        Path offsetFile = Files.writeString(cluster.getDirectory().resolve(node.getId() + ".clock"), "+0");
        cluster.killNodes(node.getId());
        sandbox.startWithFakeClock(node, offsetFile);
        for (String offset : List.of("+30d", "-30d", "+0")) {
            Concurrency.sleepFor(duration.dividedBy(3).plusSeconds(1));
            Files.move(
                    Files.writeString(offsetFile.resolveSibling("offset.tmp"), offset),
                    offsetFile,
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private String waitForRepair(List<List<NodeDisks.Replica>> files, RecordingClient clock) {
        long deadlineNanos = System.nanoTime() + REPAIR_TIMEOUT.toNanos();
        while (!files.isEmpty()) {
            List<List<NodeDisks.Replica>> degraded =
                    NodeDisks.listDegradedFiles(files, listWorkerDirectories(), clock::isResultRetained);
            if (degraded.isEmpty()) {
                break;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                return degraded.size() + " files were not repaired within " + REPAIR_TIMEOUT + ", such as "
                        + degraded.getFirst();
            }
            Concurrency.sleepFor(Duration.ofSeconds(1));
        }
        return "";
    }

    private Path getOldDisk(LocalNode node) {
        return cluster.getDirectory().resolve("old").resolve(node.getId());
    }

    private Stream<LocalNode> listNodes() {
        return Arrays.stream(NodeRole.values())
                .flatMap(role -> cluster.listNodeIds(role).stream())
                .map(cluster::getNode);
    }

    private List<LocalNode> listWorkers() {
        return listNodes().filter(node -> node.role() == NodeRole.WORKER).toList();
    }

    private List<Path> listWorkerDirectories() {
        return listWorkers().stream().map(LocalNode::getDataDirectory).toList();
    }

    private List<String> chooseLink() {
        List<String> workerIds = chooseNodes(NodeRole.WORKER, 2);
        List<String> nodeIds = random.nextInt(3) == 0
                ? workerIds
                : List.of(
                        workerIds.getFirst(),
                        chooseNodes(NodeRole.COORDINATOR, 1).getFirst());
        return random.nextBoolean() ? nodeIds : nodeIds.reversed();
    }

    private List<String> chooseNodes(NodeRole role, int nodeCount) {
        List<String> nodeIds = new ArrayList<>(cluster.listNodeIds(role));
        Collections.shuffle(nodeIds, random);
        return List.copyOf(nodeIds.subList(0, nodeCount));
    }
}
