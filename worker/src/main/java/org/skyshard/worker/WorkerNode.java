package org.skyshard.worker;

import org.skyshard.cluster.NodeConfiguration;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.exchange.task.TaskExecutor;
import org.skyshard.exchange.task.TaskService;
import org.skyshard.executor.Fragment;
import org.skyshard.ingest.IngestService;
import org.skyshard.worker.convoy.ConvoyCounters;
import org.skyshard.worker.convoy.ConvoyScheduler;
import org.skyshard.worker.convoy.ConvoySettings;

/** Assembles a worker's services. */
public final class WorkerNode implements AutoCloseable {
    private final NodeRuntime runtime;
    private final WorkerStorage storage;
    private final ConvoyScheduler convoys;
    private final LookupRunner lookups;
    private final TaskExecutor executor;
    private final IngestService ingest;

    public WorkerNode(NodeRuntime runtime) {
        NodeConfiguration configuration = runtime.getConfiguration();
        this.runtime = runtime;
        this.storage = new WorkerStorage(runtime);
        this.convoys = new ConvoyScheduler(
                new ConvoySettings(
                        configuration.settings().getInt("scan.threads", configuration.coreCount()),
                        configuration.settings().getBytes("scan.read_ahead", configuration.memoryBytes() / 8),
                        configuration.settings().getBoolean("scan.sharing", true)),
                ConvoyCounters.create(runtime.getCounters()::getCounter));
        this.lookups = new LookupRunner(storage);
        this.executor = new TaskExecutor(runtime, storage, this::runChunkTask);
        this.ingest = new IngestService(runtime);
    }

    private void runChunkTask(RunningTask task, Fragment fragment) {
        if (task.getRequest().getInteractive()) {
            lookups.runTask(task, fragment);
        } else {
            convoys.attach(
                    task, fragment, storage.createLoader(task.getRequest().getManifestHash()));
        }
    }

    public void start() {
        runtime.addService(new TaskService(executor));
        runtime.addService(ingest);
        runtime.addService(new ChunkService(storage, convoys, executor.getScopes(), runtime.getFileStore()));
    }

    @Override
    public void close() {
        ingest.close();
        executor.close();
        convoys.close();
        storage.close();
    }
}
