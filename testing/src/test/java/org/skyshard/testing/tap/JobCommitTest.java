package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cli.release.ReleaseClient;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.UnknownCommitOutcomeException;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.JobSummary;
import org.skyshard.common.client.TapClient;
import org.skyshard.common.client.TapQuery;
import org.skyshard.coordinator.CoordinatorNode;
import org.skyshard.coordinator.api.JobSubmission;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.coordinator.job.store.IdempotencyKeys;
import org.skyshard.coordinator.job.store.JobIds;
import org.skyshard.coordinator.job.store.JobStore;
import org.skyshard.coordinator.protocol.JobRecord;
import org.skyshard.coordinator.release.GenerateRequest;
import org.skyshard.coordinator.release.LoadOptions;
import org.skyshard.tap.TapServer;
import org.skyshard.testing.ProcessCluster;

/** Adds a coordinator in this JVM to a cluster, and delays or fails chosen commits of its job records. */
class JobCommitTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** {@code action} replaces the first commit of a matching record, and receives that commit. */
    private record CommitFault(Predicate<JobRecord> matches, Consumer<Runnable> action) {}

    private static final AtomicReference<CommitFault> FAULT = new AtomicReference<>();

    /** Runs once, before the next write barrier. */
    private static final AtomicReference<Runnable> BARRIER_HOOK = new AtomicReference<>(() -> {});

    /** Is added to the index of the metadata session. */
    private static final AtomicLong SIMULATED_EXPIRY_COUNT = new AtomicLong();

    @TempDir
    static Path directory;

    private static ProcessCluster cluster;
    private static ClusterRuntime runtime;
    private static CoordinatorNode coordinator;
    private static TapServer server;
    private static TapClient client;
    private static TapClient peer;
    private static ReleaseClient releases;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1, 1, 2, Map.of());
        peer = new TapClient(cluster.getUrl(0));
        releases = new ReleaseClient(cluster.getUrl(0));
        releases.generateRelease(GenerateRequest.createDefault("dr1", 500, LoadOptions.DEFAULT), _ -> {});
        releases.generateRelease(GenerateRequest.createDefault("dr2", 700, LoadOptions.DEFAULT), _ -> {});
        releases.publishRelease("dr1");
        runtime =
                new ClusterRuntime(NodeConfiguration.createLocal(
                        "coordinator-1",
                        NodeRole.COORDINATOR,
                        directory.resolve("coordinator"),
                        cluster.getMetadataAddresses(),
                        new Settings(Map.of()))) {
                    @Override
                    public MetadataStore getMetadataStore() {
                        return interceptCommits(super.getMetadataStore());
                    }
                };
        coordinator = new CoordinatorNode(runtime);
        coordinator.start();
        server = TapServer.start(runtime, coordinator);
        runtime.registerNode();
        client = new TapClient(server.getUrl());
    }

    @AfterEach
    void checkThatTheFaultOccurred() {
        assertThat(FAULT.getAndSet(null)).isNull();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        peer.close();
        releases.close();
        server.close();
        coordinator.close();
        runtime.close();
        cluster.close();
    }

    private static MetadataStore interceptCommits(MetadataStore store) {
        return Reflection.newProxy(MetadataStore.class, (_, method, arguments) -> {
            if (method.getName().equals("awaitWriteBarrier")) {
                BARRIER_HOOK.getAndSet(() -> {}).run();
            }
            if (method.getName().equals("getSessionIndex")) {
                return (long) method.invoke(store) + SIMULATED_EXPIRY_COUNT.get();
            }
            CommitFault fault = FAULT.get();
            if (fault != null && method.getName().equals("commit") && arguments[0] instanceof List<?> list) {
                List<MetadataOperation> operations =
                        list.stream().map(MetadataOperation.class::cast).toList();
                for (MetadataOperation operation : operations) {
                    if (fault.matches().test(parseRecord(operation)) && FAULT.compareAndSet(fault, null)) {
                        fault.action().accept(() -> store.commit(operations));
                        return null;
                    }
                }
            }
            try {
                return method.invoke(store, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private static JobRecord parseRecord(MetadataOperation operation) throws InvalidProtocolBufferException {
        return JobRecord.parseFrom(
                switch (operation) {
                    case MetadataOperation.Create(String path, byte[] data)
                    when path.startsWith(JobIds.ROOT + "/") -> data;
                    case MetadataOperation.Update(String path, byte[] data, int _)
                    when path.startsWith(JobIds.ROOT + "/") -> data;
                    default -> new byte[0];
                });
    }

    private static Predicate<JobRecord> hasPhase(JobRecord.Phase phase) {
        return record -> record.getPhase() == phase;
    }

    private static SkyshardException createOutage() {
        return new SkyshardException(ErrorCode.UNAVAILABLE, "no metadata quorum is reachable");
    }

    private static JobSummary waitForJob(String jobId) {
        return await().atMost(TIMEOUT).until(() -> peer.getJob(jobId), JobSummary::isFinal);
    }

    private static String submitJob(String sql) {
        return client.submitJob(new TapQuery(sql, "csv"));
    }

    private static void replaceTable(String name, int value) {
        peer.fetchRows("DROP TABLE IF EXISTS mydb." + name);
        peer.fetchRows("CREATE TABLE mydb." + name + " AS SELECT " + value + " AS x");
    }

    private static void assertTableHolds(String name, int value) {
        assertThat(peer.fetchRows("SELECT x FROM mydb." + name)).containsExactly(List.of(Integer.toString(value)));
    }

    @Test
    void readsTheReleaseThatItNamesAfterTheCommitOfItsPinsFails() {
        String sql = "SELECT COUNT(*) FROM object WHERE SIN(ra) < 2";
        FAULT.set(new CommitFault(record -> !record.getManifestHash().isEmpty(), _ -> {
            // A scan that did not wait for the commit would end meanwhile.
            peer.fetchRows(sql);
            Concurrency.sleepFor(Duration.ofSeconds(2));
            releases.publishRelease("dr2");
            throw createOutage();
        }));
        JobSummary job = waitForJob(submitJob(sql));
        assertThat(job.release()).isEqualTo("dr2");
        assertThat(peer.openResult(job.id()).readCsvRows()).containsExactly(List.of("700"));
    }

    @Test
    void discardsItsLedgersWhenTapSchemaHasChanged() {
        FAULT.set(new CommitFault(hasPhase(JobRecord.Phase.COMPLETED), _ -> {
            replaceTable("listed", 1);
            throw createOutage();
        }));
        JobSummary job =
                waitForJob(submitJob("SELECT COUNT(*) FROM TAP_SCHEMA.tables WHERE table_name = 'mydb.listed'"));
        assertThat(peer.openResult(job.id()).readCsvRows()).containsExactly(List.of("1"));
    }

    /** The statement's job is stored, but its submission fails, and the user repeats the statement elsewhere. */
    @Test
    void neverDropsALaterTableOfTheSameName() {
        for (boolean tableExists : List.of(true, false)) {
            String name = "reused_" + tableExists;
            if (tableExists) {
                replaceTable(name, 1);
            }
            AtomicReference<Runnable> delayedCommit = new AtomicReference<>();
            FAULT.set(new CommitFault(hasPhase(JobRecord.Phase.QUEUED), commit -> {
                delayedCommit.set(commit);
                throw createOutage();
            }));
            assertThatThrownBy(() -> client.fetchRows("DROP TABLE IF EXISTS mydb." + name))
                    .isInstanceOf(SkyshardException.class);
            replaceTable(name, 2);
            delayedCommit.get().run();
            await().atMost(TIMEOUT).until(() -> peer.listJobs(100).stream().allMatch(JobSummary::isFinal));
            assertTableHolds(name, 2);
        }
    }

    /** The commit is applied, and its coordinator learns nothing until the job has run and its table is dropped. */
    @Test
    void doesNotCreateAJobAgainWhoseRecordIsGoneAfterAnUnknownOutcome() {
        AtomicReference<String> jobId = new AtomicReference<>();
        FAULT.set(new CommitFault(
                record -> record.getPhase() == JobRecord.Phase.PENDING
                        && !record.getId().isEmpty()
                        && jobId.compareAndSet(null, record.getId()),
                commit -> {
                    commit.run();
                    startOnPeer(jobId.get());
                    waitForJob(jobId.get()).checkCompleted();
                    peer.fetchRows("DROP TABLE mydb.created_once");
                    await().atMost(TIMEOUT).until(() -> !hasRecord(jobId.get()));
                    throw new UnknownCommitOutcomeException("the session has expired", new IOException());
                }));

        String returnedId = createPendingJob("CREATE TABLE mydb.created_once AS SELECT 1 AS x");

        assertThat(returnedId).isEqualTo(jobId.get());
        assertThat(hasRecord(jobId.get())).isFalse();
    }

    @Test
    void doesNotRunAStatementAgainAfterAPauseThatOutlastsItsOutcomeRecord() {
        JobStore store = new JobStore(runtime.getMetadataStore(), null, null);
        AtomicReference<JobRecord> created = new AtomicReference<>();
        FAULT.set(new CommitFault(record -> isFirstPendingJob(record, created), commit -> {
            commit.run();
            startOnPeer(created.get().getId());
            waitForJob(created.get().getId()).checkCompleted();
            peer.fetchRows("DROP TABLE mydb.long_pause");
            String outcomeId = store.findCurrentKeyRecord(created.get().getKeyHash())
                    .orElseThrow()
                    .getId();
            store.updateRecord(outcomeId, record -> record.setDestructionTime(1));
            await().atMost(TIMEOUT)
                    .until(() ->
                            !hasRecord(outcomeId) && !hasRecord(created.get().getId()));
            SIMULATED_EXPIRY_COUNT.incrementAndGet();
            throw new UnknownCommitOutcomeException("the session has expired", null);
        }));

        assertThatThrownBy(() -> createPendingJob("CREATE TABLE mydb.long_pause AS SELECT 1 AS x"))
                .isInstanceOf(UnknownCommitOutcomeException.class);

        assertThat(store.findCurrentKeyRecord(created.get().getKeyHash())).isEmpty();
    }

    @Test
    void doesNotRestoreAJobThatWasDeletedBeforeItsSubmitterLearnedTheOutcome() {
        AtomicReference<JobRecord> created = new AtomicReference<>();
        FAULT.set(new CommitFault(record -> isFirstPendingJob(record, created), commit -> {
            commit.run();
            peer.deleteJob(created.get().getId());
            await().atMost(TIMEOUT).until(() -> !hasRecord(created.get().getId()));
            throw new UnknownCommitOutcomeException("the reply was lost", null);
        }));

        String jobId = createPendingJob("SELECT 1");

        assertThat(hasRecord(created.get().getId())).isFalse();
        assertThat(peer.getJob(jobId).phase()).isEqualTo("PENDING");
        peer.deleteJob(jobId);
    }

    @Test
    void runsAJobOnceWhoseFirstCommitWasLost() {
        for (String sql : List.of("SELECT 1", "CREATE TABLE mydb.lost_commit AS SELECT 1 AS x")) {
            int jobCount = peer.listJobs(1000).size();
            FAULT.set(new CommitFault(hasPhase(JobRecord.Phase.QUEUED), _ -> {
                throw new UnknownCommitOutcomeException("the request was lost", null);
            }));
            waitForJob(submitJob(sql)).checkCompleted();
            assertThat(peer.listJobs(1000)).hasSize(jobCount + 1);
        }
    }

    @Test
    void doesNotMeasureTheExecutionDurationFromTheStartTimeOfASlowClock() {
        assertThat(runScan(record -> record.setStartTime(1).setExecutionDurationMillis(3_600_000))
                        .phase())
                .isEqualTo("COMPLETED");
    }

    @Test
    void countsEarlierAttemptsTowardsTheExecutionDuration() {
        assertThat(runScan(record ->
                                record.setStartTime(1).setLatestStartTime(1).setExecutionDurationMillis(3_600_000))
                        .error())
                .hasMessageContaining("exceeded its execution duration");
    }

    /** A negative duration is exceeded at any machine speed. */
    @Test
    void endsAJobAtItsExecutionDurationBesideAFastClock() {
        assertThat(runScan(record ->
                                record.setLatestStartTime(Long.MAX_VALUE / 2).setExecutionDurationMillis(-1))
                        .error())
                .hasMessageContaining("exceeded its execution duration");
    }

    private static JobSummary runScan(Consumer<JobRecord.Builder> change) {
        String jobId = createPendingJob("SELECT COUNT(*) FROM object WHERE SIN(ra) < 2");
        new JobStore(runtime.getMetadataStore(), null, null).updateRecord(jobId, change);
        startOnPeer(jobId);
        return waitForJob(jobId);
    }

    private static boolean isFirstPendingJob(JobRecord record, AtomicReference<JobRecord> firstRecord) {
        return record.getPhase() == JobRecord.Phase.PENDING
                && !record.getId().isEmpty()
                && JobStore.isVisible(record)
                && firstRecord.compareAndSet(null, record);
    }

    /** The times that the median clock gives are those of a slow clock if only two are sampled. */
    @Test
    void keepsTheKeyOfAStatementWhoseEndTimeIsFromASlowClock() {
        long startMillis = System.currentTimeMillis();
        String jobId = peer.submitJob(new TapQuery("CREATE TABLE mydb.slow_clock AS SELECT 1 AS x", "csv"), "slow");
        waitForJob(jobId).checkCompleted();
        JobStore store = new JobStore(runtime.getMetadataStore(), null, null);
        store.awaitWriteBarrier();
        String keyHash =
                store.updateRecord(jobId, record -> record.setEndTime(1)).getKeyHash();

        peer.deleteJob(jobId);

        assertThat(store.findCurrentKeyRecord(keyHash))
                .hasValueSatisfying(
                        outcome -> assertThat(outcome.getDestructionTime()).isGreaterThan(startMillis));
    }

    /** Creates a job of the user that {@code peer} acts as, and returns its ID. */
    private static String createPendingJob(String sql) {
        String user = coordinator
                .getJobService()
                .getJob(waitForJob(peer.submitJob(new TapQuery("SELECT 1", "csv")))
                        .id())
                .user();
        return coordinator
                .getJobService()
                .createJob(new JobSubmission(
                        user,
                        UserRole.USER,
                        Set.of(),
                        Map.of("QUERY", sql, "LANG", "ADQL"),
                        List.of(),
                        JobSubmission.Mode.PENDING,
                        null,
                        Duration.ZERO,
                        ""))
                .id();
    }

    private static void startOnPeer(String jobId) {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(cluster.getUrl(0) + "/tap/async/" + jobId + "/phase"))
                    .header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(HttpRequest.BodyPublishers.ofString("PHASE=RUN"))
                    .build();
            assertThat(http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                            .join()
                            .statusCode())
                    .isEqualTo(303);
        }
    }

    private static boolean hasRecord(String jobId) {
        runtime.getMetadataStore().awaitWriteBarrier();
        return runtime.getMetadataStore().getValue(JobIds.getRecordPath(jobId)).isPresent();
    }

    @Test
    void keepsTheTableOfAnAbortedDrop() {
        replaceTable("kept", 1);
        CountDownLatch commitReached = new CountDownLatch(1);
        CountDownLatch aborted = new CountDownLatch(1);
        AtomicBoolean commitEnded = new AtomicBoolean();
        FAULT.set(new CommitFault(
                record -> record.getDeleted() && record.getTableName().equals("kept"), commit -> {
                    commitReached.countDown();
                    Uninterruptibles.awaitUninterruptibly(aborted);
                    Thread.interrupted();
                    try {
                        commit.run();
                    } finally {
                        commitEnded.set(true);
                    }
                }));
        String jobId = submitJob("DROP TABLE mydb.kept");
        assertThat(Uninterruptibles.awaitUninterruptibly(commitReached, TIMEOUT))
                .isTrue();
        peer.abortJob(jobId);
        aborted.countDown();
        await().atMost(TIMEOUT).untilTrue(commitEnded);
        assertThat(peer.getJob(jobId).phase()).isEqualTo("ABORTED");
        assertTableHolds("kept", 1);
    }

    @Test
    void keepsAnAttachmentWhoseCommitHasAnUnknownOutcome() {
        String jobId = waitForJob(submitJob("SELECT 1")).id();
        FAULT.set(new CommitFault(record -> record.getAttachmentsCount() > 0, commit -> {
            commit.run();
            throw createOutage();
        }));
        byte[] data = {1, 2, 3};
        assertThatThrownBy(() -> coordinator.getJobService().writeAttachment(jobId, "layout", data))
                .hasMessageContaining("quorum");
        assertThat(coordinator.getJobService().readAttachment(jobId, "layout")).contains(data);
    }

    @Test
    void shortensAnErrorThatQuotesALongLiteral() {
        JobSummary job =
                waitForJob(submitJob("SELECT * FROM object WHERE object_id IN ('" + "1,".repeat(500_000) + "')"));
        assertThat(job.error().getCode()).isEqualTo(ErrorCode.INVALID_QUERY);
        assertThat(job.error().getMessage()).contains("characters omitted").hasSizeLessThan(2100);
    }

    @Test
    void endsAJobWhoseErrorCannotBeStored() {
        FAULT.set(new CommitFault(hasPhase(JobRecord.Phase.ERROR), _ -> {
            throw new SkyshardException(ErrorCode.LIMIT_EXCEEDED, "the commit exceeds the limit");
        }));
        assertThat(waitForJob(submitJob("SELECT unknown_column FROM object")).error())
                .hasMessageContaining("could not be stored");
    }

    private static TapQuery attachUpload(String sql, String content) throws IOException {
        Path file = Files.createTempDirectory(directory, "upload").resolve("t.csv");
        return new TapQuery(sql, "csv").withUpload("t", Files.writeString(file, content));
    }

    /** Sends a request eight times at once, through both coordinators, and returns the distinct replies. */
    private static <T> Set<T> sendConcurrently(Function<TapClient, T> request) {
        return Set.copyOf(
                Concurrency.mapInParallel(List.of(client, peer, client, peer, client, peer, client, peer), request));
    }

    private static long countKeys() {
        MetadataStore store = runtime.getMetadataStore();
        store.awaitWriteBarrier();
        return store.listChildren(IdempotencyKeys.ROOT).stream()
                .mapToLong(name ->
                        store.listChildren(IdempotencyKeys.ROOT + "/" + name).size())
                .sum();
    }

    @Test
    void createsOneJobForConcurrentRepeatsAndDeletesItsKeyWithIt() throws IOException {
        for (TapQuery query : List.of(
                new TapQuery("SELECT 1", "csv"),
                attachUpload("SELECT * FROM TAP_UPLOAD.t", "x,y\n" + "1,a\n,b\n3,\n".repeat(100_000)))) {
            int jobCount = peer.listJobs(1000).size();
            long keyCount = countKeys();
            Set<String> jobIds = sendConcurrently(sender -> sender.submitJob(query, "concurrent"));
            assertThat(jobIds).hasSize(1);
            assertThat(peer.listJobs(1000)).hasSize(jobCount + 1);
            assertThat(countKeys()).isEqualTo(keyCount + 1);
            waitForJob(jobIds.iterator().next()).checkCompleted();
            jobIds.forEach(client::deleteJob);
            assertThat(countKeys()).isEqualTo(keyCount);
        }
    }

    @Test
    void returnsTheFirstOutcomeOfARepeatedStatement() throws IOException {
        replaceTable("input", 1);
        TapQuery creation =
                attachUpload("CREATE TABLE mydb.once AS SELECT y FROM TAP_UPLOAD.t, mydb.input", "y\n1\n2\n");
        TapQuery drop = new TapQuery("DROP TABLE mydb.once", "csv");
        var creationResults = sendConcurrently(
                sender -> sender.executeQuery(creation, "create").readCsvRows());
        assertThat(creationResults)
                .hasSize(1)
                .allSatisfy(rows -> assertThat(rows.getFirst()).startsWith("mydb.once", "2"));
        assertThat(sendConcurrently(sender -> sender.executeQuery(drop, "drop").readCsvRows()))
                .containsExactly(List.of(List.of("mydb.once")));
        peer.fetchRows("DROP TABLE mydb.input");
        assertThat(creationResults)
                .containsExactly(peer.executeQuery(creation, "create").readCsvRows());
        assertThatThrownBy(() -> client.executeQuery(drop, "failed drop")).hasMessageContaining("unknown table");
        replaceTable("once", 7);
        assertThat(peer.executeQuery(drop, "drop").readCsvRows()).hasSize(1);
        assertThatThrownBy(() -> peer.executeQuery(drop, "failed drop")).hasMessageContaining("unknown table");
        assertTableHolds("once", 7);
    }

    @Test
    void keepsTheKeyOfADroppedTablesJobUntilItsOutcomeExpires() {
        TapQuery creation = new TapQuery("CREATE TABLE mydb.transient AS SELECT 1 AS x", "csv");
        String jobId = waitForJob(client.submitJob(creation, "transient")).id();
        String keyHash = IdempotencyKeys.hashKey(
                coordinator.getJobService().getJob(jobId).user(), "transient");
        peer.fetchRows("DROP TABLE mydb.transient");
        assertThat(peer.submitJob(creation, "transient")).isEqualTo(jobId);
        long keyCount = countKeys();
        JobStore store = new JobStore(runtime.getMetadataStore(), null, null);
        store.updateRecord(
                store.findCurrentKeyRecord(keyHash).orElseThrow().getId(), record -> record.setDestructionTime(1));
        await().atMost(TIMEOUT).until(() -> countKeys() == keyCount - 1);
    }

    @Test
    void findsTheJobOfASubmissionWithAnUnknownOutcome() {
        int jobCount = peer.listJobs(1000).size();
        TapQuery query = new TapQuery("SELECT 2", "csv");
        FAULT.set(new CommitFault(hasPhase(JobRecord.Phase.QUEUED), commit -> {
            commit.run();
            throw createOutage();
        }));
        assertThatThrownBy(() -> client.submitJob(query, "unknown")).hasMessageContaining("quorum");
        waitForJob(peer.submitJob(query, "\"unknown\"")).checkCompleted();
        assertThat(peer.listJobs(1000)).hasSize(jobCount + 1);
    }

    @Test
    void runsARepeatedStatementAgainIfADisconnectHasCancelledIt() throws InterruptedException {
        TapQuery creation = new TapQuery("CREATE TABLE mydb.resent AS SELECT 3 AS x", "csv");
        CountDownLatch commitReached = new CountDownLatch(1);
        FAULT.set(new CommitFault(hasPhase(JobRecord.Phase.COMPLETED), _ -> {
            commitReached.countDown();
            throw createOutage();
        }));
        Thread sender =
                Thread.startVirtualThread(() -> assertThatThrownBy(() -> client.executeQuery(creation, "resent")));
        commitReached.await();
        sender.interrupt();
        assertThat(peer.executeQuery(creation, "resent").readCsvRows()).hasSize(1);
        assertTableHolds("resent", 3);
    }

    @Test
    void createsAJobIfAConcurrentRepeatTakesAndFreesItsKey() throws IOException {
        TapQuery query = attachUpload("SELECT * FROM TAP_UPLOAD.t", "x\n" + "1\n".repeat(100_000));
        FAULT.set(new CommitFault(record -> record.getUnlisted() && !record.getDeleted(), placeholderCommit -> {
            placeholderCommit.run();
            String concurrentJobId = peer.submitJob(query, "freed");
            BARRIER_HOOK.set(() -> peer.deleteJob(concurrentJobId));
        }));
        String jobId = client.submitJob(query, "freed");
        waitForJob(jobId).checkCompleted();
        assertThat(peer.submitJob(query, "freed")).isEqualTo(jobId);
    }

    @Test
    void refusesAKeyThatIsMalformedOrBelongsToADifferentRequest() throws IOException {
        String sql = "SELECT * FROM TAP_UPLOAD.t";
        TapQuery query = attachUpload(sql, "x\n1\n");
        waitForJob(client.submitJob(query, "reused"));
        for (TapQuery other : List.of(
                query.withParameter("MAXREC", "1"),
                query.withParameter("EXECUTIONDURATION", "9"),
                attachUpload(sql, "x\n2\n"))) {
            assertThatThrownBy(() -> peer.submitJob(other, "reused"))
                    .hasMessageContaining("Idempotency-Key 'reused' was used");
        }
        assertThatThrownBy(() -> peer.executeQuery(new TapQuery("DROP TABLE mydb.t", "csv"), "reused"))
                .hasMessageContaining("Idempotency-Key 'reused' was used");
        assertThatThrownBy(() -> peer.submitJob(query, "k".repeat(256))).hasMessageContaining("1 to 255");
    }

    @Test
    void scopesAKeyToItsUser() {
        assertThat(Stream.of("alice", "bob", "alice")
                        .map(user -> coordinator
                                .getJobService()
                                .createJob(new JobSubmission(
                                        user,
                                        UserRole.USER,
                                        Set.of(),
                                        Map.of(),
                                        List.of(),
                                        JobSubmission.Mode.PENDING,
                                        null,
                                        Duration.ZERO,
                                        "scoped"))
                                .id())
                        .distinct())
                .hasSize(2);
    }
}
