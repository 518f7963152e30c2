package org.skyshard.coordinator.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.metadata.MemberAddress;
import org.skyshard.cluster.metadata.MemberConfiguration;
import org.skyshard.cluster.metadata.MetadataMember;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.ingest.IngestService;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.shuffle.UnitStore;

/** A metadata member, a coordinator and three workers in this JVM, on loopback sockets. */
final class LoadCluster implements AutoCloseable {
    private record Worker(ClusterRuntime runtime, IngestService service) {}

    static final List<String> WORKER_IDS = List.of("worker-0", "worker-1", "worker-2");

    private final Path directory;
    private final MetadataMember member;
    private final String metadataAddress;
    private final Map<String, Worker> workers = new ConcurrentHashMap<>();
    private final ClusterRuntime coordinator;
    private volatile ReleaseService releases;
    private volatile BiConsumer<String, Phase> unitListener = (_, _) -> {};

    LoadCluster(Path directory) throws IOException {
        this.directory = directory;
        metadataAddress = MemberAddress.allocateLocalAddresses(1);
        member = new MetadataMember(MemberConfiguration.createLocal(metadataAddress, 0, directory.resolve("metadata")));

        coordinator = createRuntime("coordinator", NodeRole.COORDINATOR, Map.of());
        coordinator.registerNode();
        releases = createReleaseService();
        WORKER_IDS.forEach(this::startWorker);
    }

    ReleaseService getReleases() {
        return releases;
    }

    ClusterRuntime getCoordinator() {
        return coordinator;
    }

    /** The listener is called with the worker's ID before each unit starts. */
    void setUnitListener(BiConsumer<String, Phase> listener) {
        unitListener = listener;
    }

    /** Abandons the running loads and all that the service remembers. */
    void restartReleaseService() {
        releases.close();
        releases = createReleaseService();
    }

    void startWorker(String id) {
        startWorker(id, Map.of());
    }

    void startWorker(String id, Map<String, String> extraSettings) {
        ClusterRuntime runtime = createRuntime(id, NodeRole.WORKER, extraSettings);
        IngestService service = new IngestService(
                runtime.getConfiguration(),
                new WorkerMemory(runtime.getConfiguration()),
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getFileStore(),
                runtime.getRemoteFiles(),
                runtime.getReplicatedFiles(),
                runtime.getWorkerReleases(),
                false);
        runtime.getServer().addService(() -> ServerInterceptors.intercept(service, new UnitInterceptor(id)));
        runtime.registerNode();
        workers.put(id, new Worker(runtime, service));
        await().until(() -> coordinator.getMembership().getWorkers().contains(runtime.getLocalNode()));
    }

    void stopWorker(String id) {
        Worker worker = workers.remove(id);
        worker.service.close();
        worker.runtime.close();
    }

    /** Stops a worker as an operator does. */
    void shutDownWorker(String id) {
        workers.get(id).runtime.deregisterNode();
        stopWorker(id);
    }

    /** Stops and starts a worker as an operator does. */
    void restartWorker(String id) {
        shutDownWorker(id);
        startWorker(id);
    }

    void awaitOutdatedNodeCount(int expectedCount) {
        await().until(() -> Stream.concat(
                        Stream.of(coordinator), workers.values().stream().map(Worker::runtime))
                .allMatch(node -> node.getMembership().listOutdatedNodes().size() == expectedCount));
    }

    long sumCounter(String name) {
        return workers.values().stream()
                .mapToLong(
                        worker -> worker.runtime.getCounters().getCounter(name).sum())
                .sum();
    }

    Path getFileRoot(String workerId) {
        return directory.resolve(workerId).resolve("files");
    }

    List<Path> listFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (String worker : WORKER_IDS) {
            try (Stream<Path> paths = Files.walk(getFileRoot(worker))) {
                paths.filter(Files::isRegularFile).forEach(files::add);
            }
        }
        return files;
    }

    List<Path> listUnitFiles(String release, Phase phase) {
        String name = UnitStore.getUnitsPrefix(release) + "/" + phase.name().toLowerCase(Locale.ROOT);
        return WORKER_IDS.stream()
                .map(worker -> getFileRoot(worker).resolve(name).toFile().listFiles())
                .filter(Objects::nonNull)
                .flatMap(files -> Arrays.stream(files).map(File::toPath))
                .toList();
    }

    LoadStatus waitForLoad(String name) {
        return await().pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofMinutes(2))
                .until(() -> releases.getLoadStatus(name), status -> status.state() != LoadStatus.State.RUNNING);
    }

    /** Waits for a load to succeed, and reads the release from the workers' disks. */
    StoredRelease readRelease(String name) {
        assertThat(waitForLoad(name))
                .extracting(LoadStatus::state, LoadStatus::message)
                .containsExactly(LoadStatus.State.STAGED, "");
        ReleaseStatus status = releases.listReleases().stream()
                .filter(release -> release.name().equals(name))
                .findFirst()
                .orElseThrow();
        try (PinnedRelease release = coordinator.getReleaseCatalog().pinReleaseByHash(status.manifestHash())) {
            return new StoredRelease(release.getManifest(), release.getPlacement(), this::getFileRoot);
        }
    }

    @Override
    public void close() {
        releases.close();
        List.copyOf(workers.keySet()).forEach(this::stopWorker);
        coordinator.close();
        member.close();
    }

    private ReleaseService createReleaseService() {
        return new ReleaseService(
                coordinator.getConfiguration(),
                coordinator.getLocalNode(),
                coordinator.getCounters(),
                coordinator.getMembership(),
                coordinator.getChannels(),
                coordinator.getMetadataStore(),
                coordinator.getReplicatedFiles(),
                coordinator.getReleaseCatalog());
    }

    private ClusterRuntime createRuntime(String id, NodeRole role, Map<String, String> extraSettings) {
        // Small segments give small inputs many segments and ID partitions.
        Settings settings = new Settings(ImmutableMap.<String, String>builder()
                .put("load.segment_bytes", "100000")
                .putAll(extraSettings)
                .buildOrThrow());
        return new ClusterRuntime(
                NodeConfiguration.createLocal(id, role, directory.resolve(id), metadataAddress, settings));
    }

    private final class UnitInterceptor implements ServerInterceptor {
        private final String workerId;
        private final Map<String, Phase> phases = new ConcurrentHashMap<>();

        UnitInterceptor(String workerId) {
            this.workerId = workerId;
        }

        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
                    next.startCall(call, headers)) {
                @Override
                public void onMessage(Q message) {
                    if (message instanceof PhaseContext context) {
                        phases.put(context.getId(), context.getKey().getPhase());
                    } else if (message instanceof UnitRequest unit) {
                        unitListener.accept(workerId, phases.get(unit.getContextId()));
                    }
                    super.onMessage(message);
                }
            };
        }
    }
}
