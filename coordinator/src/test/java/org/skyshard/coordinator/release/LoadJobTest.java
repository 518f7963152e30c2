package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.registry.PlannedShutdowns;
import org.skyshard.cluster.release.LoadRecord;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.coordinator.protocol.StoredLoad;

class LoadJobTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Each attempt lists the workers twice, and 10 failed attempts end a load. */
    private static final int LISTING_COUNT = 26;

    private static LoadJob createJob(ClusterRuntime runtime, ReleaseCatalog catalog, String manifestPath) {
        return new LoadJob(
                runtime.getConfiguration(),
                runtime.getMembership(),
                runtime.getChannels(),
                new PlannedShutdowns(runtime.getMetadataStore()),
                catalog,
                new LoadDirectoryGuard(runtime.getMetadataStore(), runtime.getReplicatedFiles(), catalog),
                StoredLoads.createSource(
                        StoredLoad.newBuilder().setManifestPath(manifestPath).build(),
                        catalog,
                        InputWatchdog.fromSettings(Settings.EMPTY)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForWorkersThatStoppedOutsideItsAttempts(boolean isResumed, @TempDir Path directory) throws IOException {
        try (LoadCluster cluster = new LoadCluster(directory)) {
            ClusterRuntime runtime = cluster.getCoordinator();
            AtomicInteger listingCount = new AtomicInteger();
            ReleaseCatalog catalog = Reflection.newProxy(ReleaseCatalog.class, (_, method, arguments) -> {
                listingCount.addAndGet(method.getName().equals("getReplicationReport") ? 1 : 0);
                try {
                    return method.invoke(runtime.getReleaseCatalog(), arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
            String manifestPath = new SampleCatalog(Files.createDirectory(directory.resolve("input")))
                    .createRequest("dr1")
                    .manifest();
            LoadJob firstJob = createJob(runtime, catalog, manifestPath);
            LoadRecord record = firstJob.reserveName();
            LoadCluster.WORKER_IDS.forEach(isResumed ? cluster::stopWorker : cluster::shutDownWorker);
            await().atMost(TIMEOUT)
                    .until(() -> runtime.getMembership().getWorkers().isEmpty());
            LoadJob job = isResumed ? createJob(runtime, catalog, manifestPath) : firstJob;
            job.adoptReservation(record);

            CompletableFuture<Void> load = CompletableFuture.runAsync(
                    isResumed ? () -> job.resumeLoad(record) : () -> job.runLoad(record), Thread::startVirtualThread);
            await().atMost(TIMEOUT).until(() -> load.isDone() || listingCount.get() >= LISTING_COUNT);
            LoadCluster.WORKER_IDS.forEach(cluster::startWorker);

            assertThat(load).succeedsWithin(TIMEOUT);
            assertThat(job.getStatus().state()).as(job.getStatus().message()).isEqualTo(LoadStatus.State.STAGED);
        }
    }

    @Test
    void stagesInSeveralFailureDomainsIfWorkersRegisterDuringAttempt(@TempDir Path directory) throws IOException {
        try (LoadCluster cluster = new LoadCluster(directory)) {
            ClusterRuntime runtime = cluster.getCoordinator();
            AtomicBoolean listsOneWorker = new AtomicBoolean();
            AtomicInteger stagedReplicaCount = new AtomicInteger();
            ReleaseCatalog catalog = Reflection.newProxy(ReleaseCatalog.class, (_, method, arguments) -> {
                if (method.getName().equals("getPlacementWorkers") && listsOneWorker.getAndSet(false)) {
                    return runtime.getReleaseCatalog().getPlacementWorkers().subList(0, 1);
                }
                if (method.getName().equals("stageRelease")) {
                    stagedReplicaCount.set(((Placement) arguments[1]).getReplicaCount());
                }
                try {
                    return method.invoke(runtime.getReleaseCatalog(), arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
            String manifestPath = new SampleCatalog(Files.createDirectory(directory.resolve("input")))
                    .createRequest("dr1")
                    .manifest();
            LoadJob job = createJob(runtime, catalog, manifestPath);
            LoadRecord record = job.reserveName();
            listsOneWorker.set(true);

            job.runLoad(record);

            assertThat(job.getStatus().state()).as(job.getStatus().message()).isEqualTo(LoadStatus.State.STAGED);
            assertThat(stagedReplicaCount).hasValueGreaterThan(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void stagesInAllFailureDomainsIfWorkersBecomeUsableDuringStaging(int initialWorkerCount, @TempDir Path directory)
            throws IOException {
        try (LoadCluster cluster = new LoadCluster(directory)) {
            ClusterRuntime runtime = cluster.getCoordinator();
            AtomicInteger workerCount = new AtomicInteger(LoadCluster.WORKER_IDS.size());
            ReleaseCatalog catalog = Reflection.newProxy(ReleaseCatalog.class, (_, method, arguments) -> {
                if (method.getName().equals("getPlacementWorkers")) {
                    return runtime.getReleaseCatalog().getPlacementWorkers().subList(0, workerCount.get());
                }
                if (method.getName().equals("stageRelease")) {
                    workerCount.set(LoadCluster.WORKER_IDS.size());
                }
                try {
                    return method.invoke(runtime.getReleaseCatalog(), arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
            });
            String manifestPath = new SampleCatalog(Files.createDirectory(directory.resolve("input")))
                    .createRequest("dr1")
                    .manifest();
            LoadJob job = createJob(runtime, catalog, manifestPath);
            LoadRecord record = job.reserveName();
            workerCount.set(initialWorkerCount);

            job.runLoad(record);

            assertThat(job.getStatus().state()).as(job.getStatus().message()).isEqualTo(LoadStatus.State.STAGED);
            try (PinnedRelease release = catalog.pinStagedRelease("dr1")) {
                assertThat(release.getPlacement().getReplicaCount()).isEqualTo(3);
            }
        }
    }
}
