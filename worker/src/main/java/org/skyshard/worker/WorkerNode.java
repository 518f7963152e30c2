package org.skyshard.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import org.skyshard.cluster.ClusterRuntime;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.exchange.memory.WorkerMemory;
import org.skyshard.exchange.partial.PartialPacker;
import org.skyshard.exchange.partial.RowGroupMeasurer;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.exchange.task.TaskExecutor;
import org.skyshard.exchange.task.TaskService;
import org.skyshard.executor.api.Fragment;
import org.skyshard.ingest.IngestService;
import org.skyshard.plan.Stages;
import org.skyshard.worker.convoy.ConvoyCounters;
import org.skyshard.worker.convoy.ConvoyScheduler;
import org.skyshard.worker.convoy.ConvoySettings;
import org.skyshard.worker.schedule.ScheduleLimits;

/** Assembles a worker's services. */
public final class WorkerNode implements AutoCloseable {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(4);

    /** An owner ignores the partials that arrive after it has seen the worker leave. */
    private static final Duration DELIVERY_DELAY = Duration.ofMillis(100);

    private final ClusterRuntime runtime;
    private final WorkerMemory memory;
    private final WorkerStorage storage;
    private final ConvoyScheduler convoys;

    private final Cache<String, Boolean> expensiveQueryIds =
            Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();
    private final LookupRunner lookups;
    private final TaskExecutor executor;
    private final TaskService taskService;
    private final IngestService ingest;

    public WorkerNode(ClusterRuntime runtime) {
        NodeConfiguration configuration = runtime.getConfiguration();
        this.runtime = runtime;
        this.memory = new WorkerMemory(configuration);
        memory.tree.registerGauges(runtime.getCounters());
        this.storage = new WorkerStorage(
                runtime.getConfiguration(),
                memory.directoryCache,
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getFileStore(),
                runtime.getWorkerReleases());
        long heapBytes = configuration.memoryBytes();

        int diskCount = runtime.getFileStore().getDiskCount();
        long bufferBytes = Math.min(heapBytes / 4, diskCount * (128L << 20) + heapBytes / 16);
        ConvoySettings settings = new ConvoySettings(
                new ScheduleLimits(
                        configuration
                                .settings()
                                .findValue(NodeSettings.SCAN_THREADS)
                                .orElse(configuration.coreCount()),
                        diskCount,
                        configuration
                                .settings()
                                .findValue(NodeSettings.SCAN_READ_AHEAD)
                                .orElse(bufferBytes)),
                configuration.settings().getValue(NodeSettings.SCAN_SHARING),
                configuration
                        .settings()
                        .findValue(NodeSettings.SCAN_IDLE_PRIORITY)
                        .orElse(configuration.isLocal() && configuration.coreCount() >= 4));
        ConvoyCounters counters = ConvoyCounters.create(runtime.getCounters()::getCounter);
        this.convoys = new ConvoyScheduler(
                storage.getScanStore(),
                settings,
                counters,
                configuration.settings().getValue(NodeSettings.DISK_TIMEOUT));
        this.lookups = new LookupRunner(storage);
        this.executor = new TaskExecutor(
                runtime.getConfiguration(),
                memory.tasks,
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getFileStore(),
                runtime.getReplicatedFiles(),
                storage,
                this::runChunkTask);
        this.taskService = new TaskService(executor);
        this.ingest = new IngestService(
                runtime.getConfiguration(),
                memory,
                runtime.getLocalNode(),
                runtime.getCounters(),
                runtime.getMembership(),
                runtime.getChannels(),
                runtime.getFileStore(),
                runtime.getRemoteFiles(),
                runtime.getReplicatedFiles(),
                runtime.getWorkerReleases(),
                settings.idlePriority());
    }

    private void runChunkTask(RunningTask task, Fragment fragment) {
        if (task.getRequest().getInteractive()) {
            lookups.runTask(task, fragment);
            return;
        }
        String queryId = task.getRequest().getQuery().getId();
        boolean expensive = Stages.isExpensive(task.getStage()) || expensiveQueryIds.getIfPresent(queryId) != null;
        if (!expensive) {
            task.stopOnSliceOverrun(() -> expensiveQueryIds.put(queryId, true));
        }
        convoys.attach(
                task,
                fragment,
                storage.getManifest(task.getRequest(), task.getStage().getSliceTable()),
                expensive);
    }

    public void start() {
        runtime.getServer().addService(taskService);
        runtime.getServer().addService(ingest);
        runtime.getServer()
                .addDiskBoundService(new ChunkService(
                        storage,
                        convoys,
                        executor.getScopes(),
                        runtime.getFileStore(),
                        new RowGroupMeasurer(executor.getFetcher(), memory.rowGroups, runtime.getCounters()),
                        new PartialPacker(executor.getScopes(), executor.getFetcher(), runtime.getCounters())));
    }

    /** Delivers the unsealed work of all scans. Call it before the node leaves the membership. */
    public void beginShutdown() {
        convoys.drainTasks(DRAIN_TIMEOUT);
        Concurrency.sleepFor(DELIVERY_DELAY);
    }

    @Override
    public void close() {
        taskService.suppressEvents();
        ingest.close();
        executor.close();
        convoys.close();
        storage.close();
    }
}
