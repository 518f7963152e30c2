package org.skyshard.testing.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cli.release.ReleaseExporter;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberClient;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.MemberPhase;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.common.client.TapResult;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.coordinator.release.LoadRequest;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.testing.DerivedManifest;
import org.skyshard.testing.NodeDebugger;
import org.skyshard.testing.ProcessCluster;

/**
 * Replaces the current release while clients query both coordinators, and kills processes when the operator's command is
 * exactly at one step. {@code -Dskyshard.crashes=all} runs every step with every victim, or name one victim. With {@code -Dskyshard.derived=true}, each of those releases is derived from its predecessor.
 */
class ReleaseCrashTest {
    private static final String QUERY =
            "SELECT COUNT(*), SUM(o.object_id), SUM(d.psf_flux), SUM(v.seeing) FROM object AS o JOIN detection AS d ON o.object_id = d.object_id JOIN visit AS v ON d.visit_id = v.visit_id";
    private static final LoadOptions OPTIONS = new LoadOptions(2, 60_000L, null);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** A step is the {@code count}th phase of the load, or the {@code count}th metadata commit within {@code caller}. */
    enum Step {
        RESERVE_NAME("beginLoad", 1),
        STORE_REQUEST("putLoad", 1),
        INSPECT("runPhase", 1),
        READ_KEYS("runPhase", 2),
        CHECK_IDS("runPhase", 3),
        ASSIGN_CHUNKS("runPhase", 4),
        ROUTE_ROWS("runPhase", 5),
        WRITE_REPLICATED("runPhase", 6),
        WRITE_CHUNKS("runPhase", 7),
        GROUP_INDEX("runPhase", 8),
        WRITE_INDEX("runPhase", 9),
        STAGE("stageRelease", 1),
        BEGIN_PUBLISH("publishRelease", 1),
        COMMIT_PUBLISH("publishRelease", 2),
        BEGIN_DROP("dropRelease", 1),
        COMMIT_DROP("dropRelease", 2);

        final String caller;
        final int count;

        Step(String caller, int count) {
            this.caller = caller;
            this.count = count;
        }

        boolean isCommit() {
            return !caller.equals("runPhase");
        }

        boolean completesSwitch() {
            return this == COMMIT_PUBLISH || this == COMMIT_DROP;
        }
    }

    enum Victim {
        COORDINATOR,
        WORKER,
        /** Before a commit, it is killed once it has logged the commit and while no follower has. */
        METADATA_LEADER,
        ALL_NODES
    }

    private record Answer(long startNanos, long endNanos, int generation, List<List<String>> rows) {}

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static final List<List<List<String>>> rowsByVariant = new ArrayList<>();
    private static int generation;

    /** The releases whose files the current one may list, including itself. */
    private static int maximumDirectoryCount = 1;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(
                directory.resolve("cluster"), 3, 2, 3, Map.of("release.lease", "3s"), NodeDebugger.AGENT_OPTION);
        try (TapClient client = new TapClient(cluster.getUrl(1))) {
            ReleaseClient releases = new ReleaseClient(client);
            for (int variant = 0; variant < 2; variant++) {
                releases.generateRelease(
                        new GenerateRequest(
                                getName(variant), 1000, (long) variant, 5.0, 100, null, null, null, OPTIONS),
                        _ -> {});
                releases.publishRelease(getName(variant));
                rowsByVariant.add(client.fetchRows(QUERY));
                new ReleaseExporter(releases, getName(variant), directory.resolve("export-" + variant))
                        .exportRelease((_, _) -> {});
            }
            releases.dropRelease(getName(0));
        }
        assertThat(rowsByVariant).doesNotHaveDuplicates();
        generation = 1;
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    static Stream<Arguments> listCrashes() {
        String selection = System.getProperty("skyshard.crashes");
        if (selection == null) {
            return Stream.of(
                    Arguments.of(Step.WRITE_CHUNKS, false, Victim.COORDINATOR, false),
                    Arguments.of(Step.COMMIT_PUBLISH, false, Victim.METADATA_LEADER, false),
                    Arguments.of(Step.STAGE, false, Victim.COORDINATOR, true));
        }
        return Arrays.stream(Victim.values())
                .filter(victim -> selection.equals("all") || selection.equals(victim.name()))
                .flatMap(victim -> Arrays.stream(Step.values())
                        .flatMap(step -> (step.isCommit() ? Stream.of(false, true) : Stream.of(false))
                                .map(committed -> Arguments.of(
                                        step, committed, victim, Boolean.getBoolean("skyshard.derived")))));
    }

    @ParameterizedTest(name = "{2} at {0}, committed={1}, derived={3}")
    @MethodSource("listCrashes")
    void showsOneWholeReleaseAndFinishesAfterACrash(Step step, boolean committed, Victim victim, boolean isDerived)
            throws Exception {
        if (isDerived && maximumDirectoryCount == 1) {
            generation++;
            replaceRelease(0, createDerivedRequest(true));
        }
        generation++;
        LoadRequest request = isDerived ? createDerivedRequest(false) : createLoadRequest();
        AtomicBoolean finished = new AtomicBoolean();
        List<Answer> answers = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                ReleaseClient releases = new ReleaseClient(cluster.getUrl(1))) {
            List<Future<List<Answer>>> readers = Stream.of(0, 1)
                    .map(index -> threads.submit(() -> collectAnswers(index, finished)))
                    .toList();
            try {
                crashAtStep(
                        step,
                        committed,
                        victim,
                        () -> CompletableFuture.runAsync(() -> replaceRelease(0, request), threads));
                if (step.compareTo(Step.STORE_REQUEST) > 0 || (step == Step.STORE_REQUEST && committed)) {
                    // The request is durable, so the load must finish without another command.
                    await().atMost(TIMEOUT)
                            .ignoreExceptions()
                            .until(() -> findState(releases, generation) != ReleaseState.LOADING);
                }
                cluster.restartNodes();
                await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> replaceRelease(1, request));
            } finally {
                finished.set(true);
            }
            for (Future<List<Answer>> reader : readers) {
                answers.addAll(reader.get());
            }
            await().atMost(TIMEOUT).until(() -> findState(releases, generation - 1) == null);
            assertThat(releases.verifyRelease(getName(generation))).isEmpty();
        }
        if (isDerived) {
            try (TapClient client = new TapClient(cluster.getUrl(1))) {
                assertThat(client.fetchRows(DerivedManifest.QUERY).getLast())
                        .containsExactly("" + generation, "0", "0");
            }
        }
        checkAnswers(answers);
        awaitDeletionOfOldFiles();
    }

    @Test
    void repeatsAQueryWhoseReleaseIsDeletedWhileItsCoordinatorIsPaused() throws Exception {
        try (TapClient client = new TapClient(cluster.getUrl(0))) {
            client.fetchRows(QUERY);
            CompletableFuture<List<List<String>>> rows;
            try (NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
                debugger.addBreakpoint("coordinator.query.QueryRunner.runQuery");
                rows = CompletableFuture.supplyAsync(() -> client.fetchRows(QUERY));
                debugger.waitForBreakpoint("runQuery");
                cluster.pauseNode("coordinator-0");
                try {
                    generation++;
                    replaceRelease(1, createLoadRequest());
                    awaitDeletionOfOldFiles();
                } finally {
                    cluster.resumeNode("coordinator-0");
                }
            }
            assertThat(rows.get()).isEqualTo(rowsByVariant.get(generation % 2));
        }
    }

    private static void awaitDeletionOfOldFiles() {
        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            Path releaseRoot = cluster.getNode(workerId).getDataDirectory().resolve("files/releases");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(releaseRoot.toFile().listFiles())
                            .filteredOn(release -> maximumDirectoryCount == 1
                                    || !Arrays.equals(release.list(), new String[] {".placements"}))
                            .hasSizeBetween(1, maximumDirectoryCount));
        }
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(ReleaseCrashTest::checkStoredFiles);
    }

    /** The workers together must store exactly one manifest and the files that it lists, besides placements. */
    private static void checkStoredFiles() throws IOException {
        Map<String, Path> pathsByName = new HashMap<>();
        for (String workerId : cluster.listNodeIds(NodeRole.WORKER)) {
            Path root = cluster.getNode(workerId).getDataDirectory().resolve("files");
            try (Stream<Path> paths = Files.walk(root.resolve("releases"))) {
                paths.filter(Files::isRegularFile)
                        .forEach(path -> pathsByName.put(root.relativize(path).toString(), path));
            }
        }
        pathsByName.keySet().removeIf(name -> name.contains("/.placements/"));
        List<String> manifestNames = pathsByName.keySet().stream()
                .filter(name -> name.contains("/.manifests/"))
                .toList();
        assertThat(manifestNames).hasSize(1);
        ReleaseManifest manifest =
                ReleaseManifest.parse(Files.readAllBytes(pathsByName.remove(manifestNames.getFirst())));
        assertThat(pathsByName.keySet())
                .hasSameElementsAs(
                        manifest.streamFiles().map(file -> file.name()).toList());
    }

    private static void checkAnswers(List<Answer> answers) {
        assertThat(answers)
                .allSatisfy(answer -> assertThat(answer.rows()).isEqualTo(rowsByVariant.get(answer.generation() % 2)));
        long visibleNanos = answers.stream()
                .filter(answer -> answer.generation() == generation)
                .mapToLong(Answer::endNanos)
                .min()
                .orElseThrow();
        assertThat(answers)
                .filteredOn(answer -> answer.startNanos() > visibleNanos)
                .allMatch(answer -> answer.generation() == generation);
    }

    /** Returns once the operator's commands have ended. Only a killed coordinator or leader or worker may still be down. */
    private static void crashAtStep(
            Step step, boolean committed, Victim victim, Supplier<CompletableFuture<Void>> operator) throws Exception {
        List<String> memberIds = listMembersWithLeaderFirst();
        List<String> pausedIds = victim == Victim.METADATA_LEADER && step.isCommit() && !committed
                ? memberIds.subList(1, memberIds.size())
                : List.of();
        CompletableFuture<Void> commands;
        try (NodeDebugger peerDebugger = new NodeDebugger(cluster.getNode("coordinator-1"));
                NodeDebugger debugger = new NodeDebugger(cluster.getNode("coordinator-0"))) {
            if (step.completesSwitch()) {
                suspendMaintenance(peerDebugger);
                suspendMaintenance(debugger);
            }
            debugger.addBreakpoint(
                    step.isCommit()
                            ? "cluster.metadata.ZooKeeperStore.commit"
                            : "coordinator.release.LoadProgress.startPhase");
            commands = operator.get();
            for (int count = 0; count < step.count; count++) {
                debugger.waitForBreakpoint(step.caller);
            }
            debugger.removeBreakpoints();
            if (!step.isCommit()) {
                debugger.addBreakpoint("coordinator.release.LoadProgress.finishUnit");
                debugger.waitForBreakpoint(step.caller);
            } else if (committed) {
                debugger.finishMethod();
            }
            for (String memberId : pausedIds) {
                cluster.pauseNode(memberId);
            }
            if (pausedIds.isEmpty()) {
                killVictim(victim, memberIds.getFirst());
            }
        }
        if (!pausedIds.isEmpty()) {
            Concurrency.sleepFor(Duration.ofMillis(300));
            killVictim(victim, memberIds.getFirst());
            for (String memberId : pausedIds) {
                cluster.resumeNode(memberId);
            }
        }
        commands.exceptionally(_ -> null).join();
    }

    /** Every coordinator's maintenance thread completes pending switches, and could make the command's second commit needless. */
    private static void suspendMaintenance(NodeDebugger debugger) throws Exception {
        debugger.addBreakpoint("cluster.release.ReleaseTransitions.runMaintenance");
        debugger.waitForBreakpoint("runMaintenance");
        debugger.keepThreadSuspended();
    }

    private static void killVictim(Victim victim, String leaderId) throws IOException {
        switch (victim) {
            case COORDINATOR -> cluster.killNodes("coordinator-0");
            case WORKER -> cluster.killNodes("worker-" + generation % 3);
            case METADATA_LEADER -> cluster.killNodes(leaderId);
            case ALL_NODES -> {
                cluster.killAllNodes();
                cluster.restartNodes();
            }
        }
    }

    private static List<String> listMembersWithLeaderFirst() {
        try (MemberClient client =
                new MemberClient(MemberAddress.parseAddresses(cluster.getMetadataAddresses()), null)) {
            int leaderIndex = await().atMost(TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .until(
                            () -> client.fetchStates(Duration.ofSeconds(5)).stream()
                                    .map(state -> state.getPhase())
                                    .toList()
                                    .indexOf(MemberPhase.MEMBER_PHASE_LEADING),
                            index -> index >= 0);
            return Stream.of(0, 1, 2)
                    .map(offset -> "metadata-" + (leaderIndex + offset) % 3)
                    .toList();
        }
    }

    /** Runs the commands that have not taken effect yet. */
    private static void replaceRelease(int coordinatorIndex, LoadRequest request) {
        try (ReleaseClient releases = new ReleaseClient(cluster.getUrl(coordinatorIndex))) {
            if (findState(releases, generation) != ReleaseState.PUBLISHED) {
                releases.loadRelease(request, _ -> {});
                releases.publishRelease(getName(generation));
            }
            if (findState(releases, generation - 1) == ReleaseState.PUBLISHED) {
                releases.dropRelease(getName(generation - 1));
            }
        }
    }

    /** Ends with an answer to a query that was sent after {@code finished} was set. */
    private static List<Answer> collectAnswers(int coordinatorIndex, AtomicBoolean finished) {
        List<Answer> answers = new ArrayList<>();
        try (TapClient client = new TapClient(cluster.getUrl(coordinatorIndex))) {
            for (boolean last = false; !last; Concurrency.sleepFor(Duration.ofMillis(20))) {
                last = finished.get();
                long startNanos = System.nanoTime();
                try (TapResult result = client.executeQuery(new TapQuery(QUERY, "csv"))) {
                    answers.add(new Answer(
                            startNanos,
                            System.nanoTime(),
                            Integer.parseInt(result.release().substring(1)),
                            result.readCsvRows()));
                } catch (SkyshardException failure) {
                    if (last || failure.getCode() != ErrorCode.UNAVAILABLE) {
                        throw failure;
                    }
                }
            }
        }
        return answers;
    }

    private static LoadRequest createDerivedRequest(boolean addsSharedTable) {
        maximumDirectoryCount++;
        return new LoadRequest(
                DerivedManifest.writeManifest(
                        directory.resolve("export-" + generation % 2),
                        getName(generation),
                        getName(generation - 1),
                        generation,
                        addsSharedTable),
                OPTIONS);
    }

    private static LoadRequest createLoadRequest() throws IOException {
        maximumDirectoryCount = 1;
        Path exportDirectory = directory.resolve("export-" + generation % 2);
        String manifest = Files.readString(exportDirectory.resolve("release.yaml"))
                .replaceFirst("release: .*", "release: " + getName(generation));
        return new LoadRequest(
                Files.writeString(exportDirectory.resolve(getName(generation) + ".yaml"), manifest)
                        .toString(),
                OPTIONS);
    }

    private static ReleaseState findState(ReleaseClient releases, int releaseGeneration) {
        return releases.listReleases().stream()
                .filter(release -> release.name().equals(getName(releaseGeneration)))
                .map(ReleaseStatus::state)
                .findFirst()
                .orElse(null);
    }

    private static String getName(int releaseGeneration) {
        return "r" + releaseGeneration;
    }
}
