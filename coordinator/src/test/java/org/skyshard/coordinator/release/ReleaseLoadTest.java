package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.HashMultiset;
import io.grpc.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.metadata.CommitConflictException;
import org.skyshard.cluster.metadata.MetadataOperation;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.VersionedValue;
import org.skyshard.cluster.proto.CatalogRecord;
import org.skyshard.cluster.registry.PlannedShutdowns;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.Sphere;
import org.skyshard.ingest.generator.HollisSchema;
import org.skyshard.ingest.proto.IngestGrpc;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.shuffle.UnitStore;
import org.skyshard.storage.release.RowLocation;

class ReleaseLoadTest {
    @TempDir
    static Path directory;

    private static LoadCluster cluster;
    private static SampleCatalog catalog;
    private static StoredRelease reference;

    @BeforeAll
    static void loadReference() throws IOException {
        cluster = new LoadCluster(directory);
        catalog = new SampleCatalog(Files.createDirectory(directory.resolve("input")));
        cluster.getReleases().startLoad(catalog.createRequest("reference"));
        reference = cluster.readRelease("reference");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void removeListener() {
        cluster.setUnitListener((_, _) -> {});
    }

    @Test
    void refusesToWriteReleasesWhileAnOutdatedNodeIsRegistered() throws IOException {
        ReleaseService releases = cluster.getReleases();
        ClusterRuntime coordinator = cluster.getCoordinator();
        LoadRequest request = catalog.createRequest("mixed");
        byte[] registration = coordinator.getLocalNode().toMessage().toBuilder()
                .setId("outdated-node")
                .setFormatLevel(FormatLevel.PREVIOUS)
                .build()
                .toByteArray();
        PhaseContext.Builder context = PhaseContext.newBuilder();
        context.getKeyBuilder().setRelease("mixed");
        IngestGrpc.IngestBlockingStub worker = IngestGrpc.newBlockingStub(coordinator
                .getChannels()
                .getChannel(coordinator.getMembership().getWorkers().getFirst(), PriorityClass.BULK));
        try (Subscription _ = coordinator.getMetadataStore().createEphemeral("/nodes/outdated-node", registration)) {
            cluster.awaitOutdatedNodeCount(1);
            for (ThrowingCallable operation : List.<ThrowingCallable>of(
                    () -> releases.startLoad(request),
                    () -> releases.startGeneration(
                            new GenerateRequest("mixed", 100, null, null, null, null, null, null, null)),
                    () -> releases.publishRelease("reference"),
                    () -> worker.openPhase(context.build()))) {
                assertThatThrownBy(operation).hasMessageContaining("rolling upgrade: upgrade or stop outdated-node,");
            }
            assertThat(releases.listReleases())
                    .noneMatch(release -> release.name().equals("mixed"));
        }
        await().until(() -> coordinator.getMembership().listOutdatedNodes().isEmpty());
        assertThat(coordinator.getMembership().listRecentOutdatedNodes()).hasSize(1);
        // FAIL39: the node may only be paused.
        assertThatThrownBy(() -> releases.startLoad(request))
                .hasMessageContainingAll("upgrade or stop outdated-node,", "left without a planned shutdown");
        new PlannedShutdowns(coordinator.getMetadataStore())
                .recordShutdown(
                        coordinator.getMembership().listRecentOutdatedNodes().getFirst());
        releases.startLoad(catalog.createRequest("after_planned_shutdown"));
        assertEqualsReference("after_planned_shutdown");
        byte[] upgradedRegistration = coordinator.getLocalNode().toMessage().toBuilder()
                .setId("outdated-node")
                .build()
                .toByteArray();
        try (Subscription _ =
                coordinator.getMetadataStore().createEphemeral("/nodes/outdated-node", upgradedRegistration)) {
            await().until(() ->
                    coordinator.getMembership().listRecentOutdatedNodes().isEmpty());
        }
        await().until(() ->
                coordinator.getMembership().findNode("outdated-node").isEmpty());

        releases.startLoad(request);
        assertEqualsReference("mixed");
    }

    @Test
    void storesEveryRowOnceOnEveryReplica() throws IOException {
        assertThat(reference.manifest().getChunkCount()).isGreaterThan(20);
        catalog.tables.forEach((table, rows) -> assertThat(reference.readRows(table).stream()
                        .sorted(Comparator.comparing(row -> (Long) row.get(1)))
                        .toList())
                .isEqualTo(rows));
        assertThat(reference.readRows("filter")).isEqualTo(catalog.tables.get("filter"));
        assertThat(reference
                        .manifest()
                        .getSchema()
                        .getTable("epoch")
                        .statistics()
                        .getFirst()
                        .nullCount())
                .isEqualTo(catalog.tables.get("epoch").stream()
                        .filter(row -> row.getFirst() == null)
                        .count());
        assertThat(reference.placement().getReplicaCount()).isEqualTo(2);
        reference.assertReplicasIntact();
        await().untilAsserted(() -> assertThat(
                        reference.fileRoots().apply("worker-0").resolve(UnitStore.getPrefix("reference")))
                .doesNotExist());
    }

    @ParameterizedTest
    @CsvSource({"star,epoch", "star,note", "named,alias"})
    void ordersChildrenByParentAndIndexesEveryId(String parent, String child) {
        for (int chunk = 0; chunk < reference.manifest().getChunkCount(); chunk++) {
            List<List<Object>> parents = reference.readRows(parent, chunk);
            assertThat(parents)
                    .isSortedAccordingTo(Comparator.comparingLong((List<Object> row) ->
                                    Healpix.getIndex(29, (double) row.get(2), (double) row.get(3)))
                            .thenComparing(row -> (Long) row.get(1)));
            List<Object> ids = parents.stream().map(List::getFirst).toList();
            List<List<Object>> children = reference.readRows(child, chunk);
            assertThat(children)
                    .isSortedAccordingTo(Comparator.comparingLong((List<Object> row) ->
                                    Integer.toUnsignedLong(new ArrayList<>(ids).indexOf(row.getFirst())))
                            .thenComparing(row -> Objects.toString(row.getFirst(), "~"))
                            .thenComparing(row -> (Long) row.get(1)));
            for (Object id : children.stream()
                    .map(List::getFirst)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList()) {
                assertThat(reference.findId(parent, id))
                        .extracting(RowLocation::chunkId, RowLocation::row)
                        .containsExactly(tuple(chunk, ids.contains(id) ? ids.indexOf(id) : RowLocation.ORPHANS));
            }
        }
    }

    @Test
    void overlapHoldsEveryNeighborOfAnyTable() {
        int crossingCount = 0;
        for (int chunk = 0; chunk < reference.manifest().getChunkCount(); chunk++) {
            List<List<Object>> stars = reference.readRows("star", chunk);
            List<List<Object>> probes = Stream.concat(stars.stream(), reference.readRows("named", chunk).stream())
                    .toList();
            Set<List<Object>> expected = catalog.tables.get("star").stream()
                    .filter(star -> probes.stream()
                            .anyMatch(probe -> Sphere.getDistance(
                                            (double) star.get(2), (double) star.get(3), (double) probe.get(2), (double)
                                                    probe.get(3))
                                    <= SampleCatalog.MARGIN))
                    .collect(Collectors.toSet());
            stars.forEach(expected::remove);
            assertThat(reference.readOverlap("star", chunk))
                    .doesNotHaveDuplicates()
                    .noneMatch(stars::contains)
                    .containsAll(expected);
            crossingCount += expected.size();
        }
        assertThat(crossingCount).isGreaterThan(100);
    }

    @ParameterizedTest
    @EnumSource(
            names = {"PHASE_UNSPECIFIED", "UNRECOGNIZED"},
            mode = EnumSource.Mode.EXCLUDE)
    void resumesAfterTheCoordinatorStopsInEachPhase(Phase phase) throws IOException {
        String name = "resumed_" + phase;
        LoadRequest request = catalog.createRequest(name);
        AtomicBoolean stopped = new AtomicBoolean();
        CountDownLatch restarted = new CountDownLatch(1);
        AtomicInteger finishedUnitCount = new AtomicInteger();
        cluster.setUnitListener((_, unitPhase) -> {
            if (unitPhase.compareTo(phase) < 0 && !stopped.get()) {
                finishedUnitCount.incrementAndGet();
            }
            if (unitPhase == phase && stopped.compareAndSet(false, true)) {
                cluster.restartReleaseService();
                restarted.countDown();
            }
        });
        long reusedCount = cluster.sumCounter("ingest_units_reused");
        cluster.getReleases().startLoad(request);
        await().atMost(Duration.ofMinutes(1)).until(() -> restarted.getCount() == 0);
        assertThatThrownBy(() -> cluster.getReleases().publishRelease(name)).isInstanceOf(SkyshardException.class);
        assertThatThrownBy(() -> cluster.getReleases().startLoad(new LoadRequest(request.manifest(), null)))
                .hasMessageContaining("unfinished load with other files or options");

        cluster.getReleases().startLoad(request);
        assertEqualsReference(name);
        assertThat(cluster.sumCounter("ingest_units_reused") - reusedCount)
                .isGreaterThanOrEqualTo(finishedUnitCount.get());
    }

    @ParameterizedTest
    @EnumSource(
            names = {"PHASE_UNSPECIFIED", "UNRECOGNIZED"},
            mode = EnumSource.Mode.EXCLUDE)
    void finishesAfterLosingAWorkerInEachPhase(Phase phase) throws IOException {
        String name = "retried_" + phase;
        AtomicReference<String> lostWorker = new AtomicReference<>();
        cluster.setUnitListener((worker, unitPhase) -> {
            String victim = LoadCluster.WORKER_IDS.get((LoadCluster.WORKER_IDS.indexOf(worker) + 1) % 3);
            if (unitPhase == phase && lostWorker.compareAndSet(null, victim)) {
                cluster.stopWorker(victim);
            }
        });
        cluster.getReleases().startLoad(catalog.createRequest(name));
        try {
            assertEqualsReference(name);
        } finally {
            cluster.startWorker(lostWorker.get());
        }
    }

    @Test
    void rerunsUnitsWhoseShuffleFilesAreDamaged() throws IOException {
        AtomicInteger damagedCount = new AtomicInteger();
        AtomicBoolean started = new AtomicBoolean();
        cluster.setUnitListener((_, phase) -> {
            if (phase == Phase.WRITE_REPLICATED && started.compareAndSet(false, true)) {
                try {
                    for (Path file : cluster.listUnitFiles("damaged", Phase.ROUTE_ROWS).stream()
                            .limit(2)
                            .toList()) {
                        byte[] bytes = Files.readAllBytes(file);
                        // The first block, and the entry of chunk 1.
                        bytes[damagedCount.getAndIncrement() == 0 ? 20 : bytes.length - 70] ^= 1;
                        Files.write(file, bytes);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        });
        cluster.getReleases().startLoad(catalog.createRequest("damaged"));
        assertEqualsReference("damaged");
        assertThat(damagedCount).hasValue(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "17,1,2 | b.csv, row 5001, column id: duplicate ID 17, which is also in a.csv, row 18",
                ",1,2 | b.csv, row 5001, column id: the ID is NULL",
                "-1,1,90.5 | b.csv, row 5001, column dec: invalid position 90.5; expected degrees from -90 to 90",
                "-1,-999,2 | b.csv, row 5001, column ra: invalid position -999.0; expected degrees from -360 to 360",
                "-1,,2 | b.csv, row 5001, column ra: invalid position NULL or NaN; expected degrees from -360 to 360",
                "-1,12:30:00,2 | b.csv, row 5001, column ra: '12:30:00' is not a valid DOUBLE"
            })
    void invalidRowFailsTheLoadAndLeavesNothing(String row, String message, @TempDir Path input) throws IOException {
        Files.writeString(input.resolve("a.csv"), formatRows(0, 100));
        Files.writeString(input.resolve("b.csv"), formatRows(100, 5100) + row);

        cluster.getReleases().startLoad(createRequest(input, "invalid"));
        assertThat(cluster.waitForLoad("invalid"))
                .extracting(LoadStatus::errorCode, LoadStatus::message)
                .containsExactly(ErrorCode.INVALID_INPUT, message);
        assertThat(cluster.getReleases().listReleases())
                .noneMatch(release -> release.name().equals("invalid"));
        assertThat(cluster.getReleases().dropRelease("invalid")).isTrue();
        await().ignoreExceptions()
                .atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(cluster.listFiles())
                        .noneMatch(file -> file.toString().contains(UnitStore.getPrefix("invalid"))));
        assertThatThrownBy(() -> cluster.getReleases().dropRelease("invalid")).hasMessageContaining("invalid");
    }

    /** The bad row is found while keys are read, while IDs are checked, or while rows are partitioned. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"-1,1,91,7 | 10", "100017,1,2,7 | 20", "-1,1,2,70000 | 28"})
    void correctedLoadReusesTheUnitsOfOtherFiles(String badRow, int minimumReusedCount, @TempDir Path input)
            throws IOException {
        for (int file = 0; file < 12; file++) {
            Files.writeString(
                    input.resolve("a" + (char) ('a' + file) + ".csv"),
                    formatRows(100_000 + 1500 * file, 101_500 + 1500 * file)
                            .replace("dec\n", "dec,n\n")
                            .replace("5\n", "5,7\n"));
        }
        String name = "corrected" + minimumReusedCount;
        Path lastFile = input.resolve("al.csv");
        String rows = Files.readString(lastFile);
        Files.writeString(lastFile, rows + badRow);
        LoadRequest request = createRequest(input, name);
        Path manifest = Path.of(request.manifest());
        Files.writeString(manifest, Files.readString(manifest).replace("}", ", columns: [{name: n, type: SMALLINT}]}"));
        cluster.getReleases().startLoad(request);
        assertThat(cluster.waitForLoad(name).message()).startsWith("al.csv, row 1501");

        Files.writeString(lastFile, rows + "-1,1.0,2,7");
        long reusedCount = cluster.sumCounter("ingest_units_reused");
        cluster.getReleases().startLoad(request);
        assertThat(cluster.readRelease(name).readRows("t"))
                .hasSize(18_001)
                .doesNotHaveDuplicates()
                .contains(List.of(-1L, 1.0, 2.0, 7));
        assertThat(cluster.getReleases().dropRelease(name)).isTrue();
        assertThat(cluster.sumCounter("ingest_units_reused") - reusedCount).isGreaterThanOrEqualTo(minimumReusedCount);
    }

    @Test
    void lostWorkerRepeatsOnlyItsOwnUnits() throws IOException {
        List<Path> unitsBefore = new CopyOnWriteArrayList<>();
        List<Path> unitsAfter = new CopyOnWriteArrayList<>();
        Set<Phase> startedPhases = ConcurrentHashMap.newKeySet();
        cluster.setUnitListener((worker, phase) -> {
            if (!worker.equals("worker-0") && phase == Phase.WRITE_CHUNKS && startedPhases.add(phase)) {
                unitsBefore.addAll(cluster.listUnitFiles("share", Phase.ROUTE_ROWS));
                unitsBefore.forEach(file -> file.toFile().setLastModified(0));
                cluster.stopWorker("worker-0");
            } else if (phase == Phase.WRITE_INDEX && startedPhases.add(phase)) {
                cluster.listUnitFiles("share", Phase.ROUTE_ROWS).stream()
                        .filter(file -> file.toFile().lastModified() > 0)
                        .forEach(unitsAfter::add);
            }
        });
        cluster.getReleases().startLoad(catalog.createRequest("share"));
        try {
            assertEqualsReference("share");
        } finally {
            cluster.startWorker("worker-0");
        }
        assertThat(unitsAfter)
                .isNotEmpty()
                .extracting(Path::getFileName)
                .containsExactlyInAnyOrderElementsOf(unitsBefore.stream()
                        .filter(file -> file.startsWith(cluster.getFileRoot("worker-0")))
                        .map(Path::getFileName)
                        .toList());
    }

    @Test
    void normalizesRaAndReloadsADroppedName(@TempDir Path input) throws IOException {
        Files.writeString(input.resolve("a.csv"), "ID,RA,Dec\n1,360,0\n2,-10.5,-90\n3,-1e-20,90\n");
        LoadRequest request = createRequest(input, "reloaded");
        cluster.getReleases().startLoad(request);
        assertThat(cluster.readRelease("reloaded").readRows("t"))
                .containsExactlyInAnyOrder(List.of(1L, 0.0, 0.0), List.of(2L, 349.5, -90.0), List.of(3L, 0.0, 90.0));
        assertThat(cluster.getReleases().startLoad(request).state()).isEqualTo(LoadStatus.State.STAGED);

        Files.writeString(input.resolve("a.csv"), "id,ra,dec\n");
        assertThatThrownBy(() -> cluster.getReleases().startLoad(request)).hasMessageContaining("reloaded");
        assertThat(cluster.getReleases().dropRelease("reloaded")).isTrue();
        cluster.getReleases().startLoad(request);
        assertThat(cluster.readRelease("reloaded").readRows("t")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            band=g/night=9 | band=r%2Fi+/night=10 | [[g, 9], [r/i+, 10]] | [VARCHAR, BIGINT]
            field=007 | field=12 | [[007], [12]] | [VARCHAR]
            z=1.5 | z=__HIVE_DEFAULT_PARTITION__ | [[1.5], [null]] | [DOUBLE]
            z=1.5 | z=9007199254740993 | [[1.5], [9007199254740993]] | [VARCHAR]
            day=1970-01-02/part | other | [[86400000000], [null]] | [TIMESTAMP]
            ID=5 | ID=6 | [[], []] | []
            run=5/a | run=5/b | [[5], [5]] | [BIGINT]
            Norder=0/Dir=0/Npix=4 | Norder=1/Dir=0 | [[], []] | []
            """)
    void loadsHivePartitionsAsColumns(String first, String second, String values, String types, @TempDir Path input)
            throws IOException {
        Files.writeString(Files.createDirectories(input.resolve(first)).resolve("a.csv"), formatRows(0, 1));
        Files.writeString(Files.createDirectories(input.resolve(second)).resolve("a.csv"), formatRows(1, 2));
        cluster.getReleases().startLoad(createRequest(input, "hive"));
        StoredRelease release = cluster.readRelease("hive");
        List<List<Object>> rows = release.readRows("t").stream()
                .sorted(Comparator.comparing(row -> (Long) row.getFirst()))
                .toList();
        assertThat(cluster.getReleases().dropRelease("hive")).isTrue();
        assertThat(rows).extracting(List::getFirst).containsExactly(0L, 1L);
        assertThat(rows.stream().map(row -> row.subList(3, row.size())).toList())
                .hasToString(values);
        assertThat(release.manifest().getSchema().getTable("t").columns().stream()
                        .skip(3)
                        .map(ColumnSchema::type)
                        .toList())
                .hasToString(types);
    }

    @Test
    void stopsWhenOneUnitCrashesWorkerAfterWorkerAndResumesLater() throws IOException {
        Map<String, CompletableFuture<Void>> crashes = new ConcurrentHashMap<>();
        cluster.setUnitListener((worker, phase) -> {
            if (phase == Phase.WRITE_REPLICATED) {
                crashes.put(worker, CompletableFuture.runAsync(() -> cluster.stopWorker(worker)));
                throw new IllegalStateException("injected crash");
            }
        });
        LoadRequest request = catalog.createRequest("crashing");
        cluster.getReleases().startLoad(request);
        LoadStatus status = cluster.waitForLoad("crashing");
        removeListener();
        crashes.values().forEach(CompletableFuture::join);
        crashes.keySet().forEach(cluster::startWorker);
        assertThat(status.message())
                .contains("workers failed in 3 attempts without progress", "repeat the command to resume");
        cluster.getReleases().startLoad(request);
        assertEqualsReference("crashing");
    }

    /** Each attempt ends in the same phase, so none makes progress. */
    @Test
    void finishesThroughRollingRestart() throws IOException {
        List<CompletableFuture<Void>> restarts = new CopyOnWriteArrayList<>();
        cluster.setUnitListener((worker, phase) -> {
            if (phase == Phase.WRITE_REPLICATED && restarts.size() < 4) {
                restarts.forEach(CompletableFuture::join);
                restarts.add(CompletableFuture.runAsync(() -> cluster.restartWorker(worker)));
                // The unit must not run, so this waits until the worker's shutdown has ended the call.
                await().atMost(Duration.ofMinutes(1)).pollInSameThread().until(Context.current()::isCancelled);
            }
        });
        cluster.getReleases().startLoad(catalog.createRequest("restarted"));
        assertThat(cluster.waitForLoad("restarted").message()).isEmpty();
        restarts.forEach(CompletableFuture::join);
        assertThat(restarts).hasSize(4);
        assertEqualsReference("restarted");
    }

    @Test
    void repeatsLoadOfPublishedRelease() throws IOException {
        LoadRequest request = catalog.createRequest("repeated");
        cluster.getReleases().startLoad(request);
        assertEqualsReference("repeated");
        cluster.getReleases().publishRelease("repeated");
        assertThat(cluster.getReleases().startLoad(request).state()).isEqualTo(LoadStatus.State.STAGED);
    }

    @Test
    void noticesAChangeThatKeepsSizeAndModificationTime(@TempDir Path input) throws IOException {
        Path file = Files.writeString(input.resolve("a.csv"), "id,ra,dec\n1,10.5,0.5\n");
        LoadRequest request = createRequest(input, "rewritten");
        AtomicBoolean isRewritten = new AtomicBoolean();
        cluster.setUnitListener((_, phase) -> {
            if (phase == Phase.ROUTE_ROWS && !isRewritten.getAndSet(true)) {
                rewriteKeepingModificationTime(file, "id,ra,dec\n2,20.5,0.5\n", Instant.now());
            }
        });
        cluster.getReleases().startLoad(request);
        StoredRelease release = cluster.readRelease("rewritten");
        assertThat(release.readRows("t")).containsExactly(List.of(2L, 20.5, 0.5));
        assertThat(release.findId("t", 2L)).hasSize(1);
        release.assertReplicasIntact();
        assertThat(cluster.getReleases().startLoad(request).state()).isEqualTo(LoadStatus.State.STAGED);

        rewriteKeepingModificationTime(file, "id,ra,dec\n3,30.5,0.5\n", Instant.now());
        assertThatThrownBy(() -> cluster.getReleases().startLoad(request))
                .hasMessageContaining("the contents or attributes of a.csv have changed since");
    }

    @Test
    void acceptsARepeatedLoadThatASlowClockHasStaged(@TempDir Path input) throws IOException {
        Files.writeString(input.resolve("a.csv"), formatRows(0, 10));
        LoadRequest request = createRequest(input, "slow_clock");
        cluster.getReleases().startLoad(request);
        cluster.readRelease("slow_clock").assertReplicasIntact();
        MetadataStore metadata = cluster.getCoordinator().getMetadataStore();
        await().ignoreException(CommitConflictException.class).untilAsserted(() -> {
            VersionedValue stored = metadata.getValue(CatalogStore.CATALOG_PATH).orElseThrow();
            CatalogRecord.Builder changed = CatalogRecord.parseFrom(stored.data()).toBuilder();
            changed.getReleasesBuilderList().stream()
                    .filter(release -> release.getName().equals("slow_clock"))
                    .forEach(release -> release.setStagedAtMillis(1));
            metadata.commit(new MetadataOperation.Update(
                    CatalogStore.CATALOG_PATH, changed.build().toByteArray(), stored.version()));
        });
        await().until(() -> cluster.getReleases().listReleases().stream()
                .anyMatch(release -> Instant.ofEpochMilli(1).equals(release.stagedAt())));

        assertThat(cluster.getReleases().startLoad(request).state()).isEqualTo(LoadStatus.State.STAGED);
    }

    @Test
    void readsAReplicatedFileAgainThatChangedAfterItWasRead(@TempDir Path input) throws IOException {
        Files.writeString(input.resolve("a.csv"), formatRows(0, 10));
        Path file = Files.writeString(input.resolve("r.txt"), "x\n1\n");
        Path manifest = Files.writeString(input.resolve("release.yaml"), """
                release: reread
                tables:
                  - {name: t, kind: partitioned, files: [a.csv], id_column: id, ra_column: ra, dec_column: dec}
                  - {name: r, kind: replicated, files: [r.txt]}
                """);
        AtomicBoolean isRewritten = new AtomicBoolean();
        cluster.setUnitListener((_, phase) -> {
            if (phase == Phase.WRITE_INDEX && !isRewritten.getAndSet(true)) {
                rewriteKeepingModificationTime(file, "x\n2\n", Instant.now());
            }
        });
        cluster.getReleases().startLoad(new LoadRequest(manifest.toString(), null));
        StoredRelease release = cluster.readRelease("reread");
        assertThat(release.readRows("r")).containsExactly(List.of(2L));
        release.assertReplicasIntact();
    }

    @Test
    void failsIfAFileIsReplacedAfterItWasRead(@TempDir Path input) throws IOException {
        Path file = Files.writeString(input.resolve("a.csv"), formatRows(0, 10));
        Path replacement = Files.writeString(input.resolve("new.txt"), formatRows(0, 20));
        AtomicBoolean isReplaced = new AtomicBoolean();
        cluster.setUnitListener((_, phase) -> {
            if (phase == Phase.WRITE_INDEX && !isReplaced.getAndSet(true)) {
                assertThat(replacement.toFile().renameTo(file.toFile())).isTrue();
            }
        });
        cluster.getReleases().startLoad(createRequest(input, "replaced"));
        LoadStatus status = cluster.waitForLoad("replaced");
        assertThat(status.state()).isEqualTo(LoadStatus.State.FAILED);
        assertThat(status.message()).startsWith("a.csv: the file changed during the load");
    }

    /** Repeats until the file system's coarse clock has passed {@code time}. */
    private static void rewriteKeepingModificationTime(Path file, String text, Instant time) {
        await().until(() -> {
            FileTime modifiedTime = Files.getLastModifiedTime(file);
            Files.setLastModifiedTime(Files.writeString(file, text), modifiedTime);
            return ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis() > time.toEpochMilli();
        });
    }

    @Test
    void exportsDescriptionWithControlCharacter(@TempDir Path input) throws IOException {
        Files.writeString(input.resolve("a.csv"), formatRows(0, 10));
        LoadRequest request = createRequest(input, "described");
        Path manifest = Path.of(request.manifest());
        Files.writeString(
                manifest, Files.readString(manifest).replace("name: t,", "name: t, description: \"a\\x01b\","));
        cluster.getReleases().startLoad(request);
        var _ = cluster.readRelease("described");
        try (ReleaseContents contents = cluster.getReleases().openRelease("described")) {
            assertThat(contents.planExport().manifest()).contains("description: \"a\\x01b\"");
        }
    }

    @Test
    void droppingCancelsALoad() throws IOException {
        AtomicBoolean dropped = new AtomicBoolean();
        cluster.setUnitListener((_, phase) -> {
            if (phase == Phase.WRITE_CHUNKS && dropped.compareAndSet(false, true)) {
                cluster.getReleases().dropRelease("cancelled");
            }
        });
        cluster.getReleases().startLoad(catalog.createRequest("cancelled"));
        assertThat(cluster.waitForLoad("cancelled").errorCode()).isEqualTo(ErrorCode.CONFLICT);
        await().until(() -> cluster.getReleases().listReleases().stream()
                .noneMatch(release -> release.name().equals("cancelled")));
    }

    @Test
    void generatedReleaseMatchesItsTotalsAndSurvivesExport(@TempDir Path output) throws IOException {
        cluster.getReleases()
                .startGeneration(new GenerateRequest(
                        "generated", 2000, 3L, 4.0, 100, 0.05, null, null, new LoadOptions(1, 100_000L, null)));
        StoredRelease generated = cluster.readRelease("generated");
        assertThat(cluster.waitForLoad("generated").totals())
                .containsEntry(
                        "SELECT COUNT(*) FROM detection",
                        String.valueOf(generated.readRows("detection").size()));
        StoredRelease copy = loadExport("generated", output);
        for (TableSchema table : HollisSchema.TABLES) {
            assertThat(copy.manifest().getSchema().getTable(table.name()).columns())
                    .isEqualTo(table.columns());
            assertThat(HashMultiset.create(copy.readRows(table.name())))
                    .isEqualTo(HashMultiset.create(generated.readRows(table.name())));
        }
    }

    @Test
    void deepReleaseKeepsItsOrderThroughExport(@TempDir Path output) throws IOException {
        cluster.getReleases()
                .startGeneration(new GenerateRequest(
                        "deep", 500, 3L, 20.0, null, 0.2, null, null, true, new LoadOptions(1, 100_000L, null)));
        StoredRelease generated = cluster.readRelease("deep");
        StoredRelease copy = loadExport("deep", output);
        assertThat(HashMultiset.create(copy.readRows("detection")))
                .isEqualTo(HashMultiset.create(generated.readRows("detection")));
        for (StoredRelease release : List.of(generated, copy)) {
            assertThat(release.manifest().getSchema().getTable("detection").orderColumns())
                    .containsExactly(3, 4);
            for (int chunk = 0; chunk < release.manifest().getChunkCount(); chunk++) {
                assertThat(release.readRows("detection", chunk).stream()
                                .collect(Collectors.groupingBy(row -> String.valueOf(row.get(1))))
                                .values())
                        .allSatisfy(rows -> assertThat(rows)
                                .isSortedAccordingTo(Comparator.comparing((List<Object> row) -> (String) row.get(3))
                                        .thenComparingDouble(row -> (double) row.get(4))));
            }
        }
    }

    private static StoredRelease loadExport(String name, Path output) throws IOException {
        try (ReleaseContents contents = cluster.getReleases().openRelease(name)) {
            ReleaseContents.Export export = contents.planExport();
            for (ReleaseContents.ExportFile file : export.files()) {
                try (InputStream bytes = contents.openFile(file.table(), file.chunk())) {
                    Files.copy(
                            bytes,
                            Files.createDirectories(output.resolve(file.table()))
                                    .resolve(file.chunk() + ".parquet"));
                }
            }
            Files.writeString(
                    output.resolve("release.yaml"),
                    export.manifest().replace("release: " + name, "release: " + name + "_copy"));
        }
        cluster.getReleases()
                .startLoad(new LoadRequest(output.resolve("release.yaml").toString(), new LoadOptions(3, null, 0)));
        return cluster.readRelease(name + "_copy");
    }

    private static void assertEqualsReference(String name) throws IOException {
        StoredRelease release = cluster.readRelease(name);
        assertThat(release.getChecksums()).isEqualTo(reference.getChecksums());
        assertThat(release.placement().getReplicaCount()).isEqualTo(2);
        release.assertReplicasIntact();
    }

    private static String formatRows(int firstId, int endId) {
        return IntStream.range(firstId, endId)
                .mapToObj(id -> id + "," + id % 360 + ",1.5\n")
                .collect(Collectors.joining("", "id,ra,dec\n", ""));
    }

    private static LoadRequest createRequest(Path input, String release) throws IOException {
        String manifest = "release: " + release
                + "\ntables:\n- {name: t, kind: partitioned, files: '**/*.csv', id_column: id, ra_column: ra, dec_column: dec}\n";
        return new LoadRequest(
                Files.writeString(input.resolve("release.yaml"), manifest).toString(), null);
    }
}
