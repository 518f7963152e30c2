package org.skyshard.exchange.task;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.ReplicatedFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.AdmissionQueue;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.memory.MemoryPriority;
import org.skyshard.exchange.memory.TaskMemory;
import org.skyshard.exchange.partial.PartialFetcher;
import org.skyshard.exchange.partial.PartialWriter;
import org.skyshard.exchange.partial.QueryScopes;
import org.skyshard.exchange.partial.StoredRowReader;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.Fragments;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.FragmentInstance;
import org.skyshard.executor.operator.ArrayLease;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Stage;

/**
 * Runs the tasks that a node receives. Interactive tasks have their own threads. Each other task gets threads of lower
 * priority that the operating system shares out, so that a long merge delays no short one.
 */
public final class TaskExecutor implements AutoCloseable {

    private static final long HEARTBEAT_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    final QueryScopes scopes;
    final TableProvider tables;
    /** The progress of tasks that have joined a convoy, and of all other tasks that are not interactive. */
    final LongAdder scanProgressCount = new LongAdder();

    final LongAdder otherProgressCount = new LongAdder();
    final AdmissionQueue isolationPermit = new AdmissionQueue(() -> 1, 1);

    /** A scan task needs about 1 MiB that cannot spill, and as much again for each thread. */
    final AdmissionQueue scanPermits;

    /** The mebibytes for the wide batches and copied tables of interactive tasks, whose slots do not bound them. */
    final AdmissionQueue wideBatchMemory;

    /** The same for other tasks. */
    final AdmissionQueue wideScanMemory;

    /** The mebibytes for the arrays of groups that have spilled. */
    final AdmissionQueue largeGroupMemory;

    final WideRows wideRows;
    final DimensionCache dimensionCache;
    final ScanStepMonitor scanSteps;

    final int coreCount;
    private final InputBuffers inputBuffers;
    private final ChunkTaskRunner chunkRunner;
    private final PartialFetcher fetcher;
    private final int unitThreadCount;
    private final long diskTimeoutNanos;
    private final Set<RunningTask> tasks = ConcurrentHashMap.newKeySet();
    private final BlockedTasks blockedTasks = new BlockedTasks();
    private final InteractiveSlots interactiveSlots;
    private final StartLimiter scanStarter;
    private final AdoptableTasks adoptableTasks;
    private final OrphanMonitor orphanMonitor;
    private final ExecutorService stageThreads =
            Executors.newCachedThreadPool(ExecutionThreads.createBulkFactory("stage"));
    private final BackgroundTask heartbeats = new BackgroundTask(
            "heartbeat",
            Duration.ofMillis(500),
            () -> tasks.forEach(task -> task.events.sendHeartbeat(HEARTBEAT_SILENCE_NANOS)));
    private final BackgroundTask scopeExpiry;
    private final FileStore fileStore;
    private final BackgroundTask diskMonitor = new BackgroundTask("task-disk-monitor", Duration.ofMillis(500), () -> {
        checkDisks();
        checkBlockedTasks();
    });

    /** The disks that did not hang at the last check. Used by the thread of {@link #diskMonitor} only. */
    private List<Path> responsiveDirectories;

    public TaskExecutor(
            NodeConfiguration configuration,
            TaskMemory memory,
            NodeInfo localNode,
            Counters counters,
            Membership membership,
            RpcChannels channels,
            FileStore fileStore,
            ReplicatedFiles replicatedFiles,
            TableProvider tables,
            ChunkTaskRunner chunkRunner) {
        this.coreCount = configuration.coreCount();
        this.scopes = new QueryScopes(configuration, memory, localNode, membership, channels, fileStore);
        this.tables = tables;
        this.diskTimeoutNanos =
                configuration.settings().getValue(NodeSettings.DISK_TIMEOUT).toNanos();
        this.scanSteps = new ScanStepMonitor(diskTimeoutNanos);
        this.fileStore = fileStore;
        this.responsiveDirectories = fileStore.listDataDirectories();
        this.scanPermits = AdmissionQueue.createForMemory(memory.scanTasks(), memory.scanTaskBytes());
        this.wideBatchMemory = AdmissionQueue.createForMemory(memory.wideBatches(), 1 << 20);
        this.wideScanMemory = AdmissionQueue.createWithHeadroom(memory.wideScans(), 1 << 20);
        this.largeGroupMemory = AdmissionQueue.createForMemory(memory.largeGroups(), 1 << 20);
        this.wideRows = new WideRows(memory.wideRows());
        this.dimensionCache = memory.createDimensionCache();
        this.inputBuffers = new InputBuffers(memory.inputs(), coreCount);
        StoredRowReader.setBufferMemory(memory.storedRows());
        this.chunkRunner = chunkRunner;
        this.fetcher = new PartialFetcher(configuration, counters, membership, channels, replicatedFiles, scopes);
        // Each concurrent unit needs a useful share of the query's memory.
        this.unitThreadCount = Math.clamp(configuration.memoryBytes() >>> 28, 1, coreCount);
        this.scopeExpiry =
                new BackgroundTask("scope-expiry", scopes.getLeaseDuration().dividedBy(8), scopes::removeExpiredScopes);
        this.interactiveSlots = new InteractiveSlots(coreCount, InteractiveSlots.QUEUE_TIMEOUT);
        this.scanStarter = new StartLimiter(coreCount);
        this.adoptableTasks = new AdoptableTasks(
                this::submitTask,
                memory.adoptablePartials()
                        .createBudget(memory.adoptablePartials().getMaximumBytes(), MemoryPriority.LOW),
                Thread::startVirtualThread,
                counters.getCounter("adopted_chunks"));
        this.orphanMonitor = new OrphanMonitor(adoptableTasks, scopes, membership, channels);
        heartbeats.start();
        diskMonitor.start();
        scopeExpiry.start();
        counters.registerGauge("running_tasks", tasks::size);
        counters.registerGauge("blocked_tasks", blockedTasks::getCount);
        counters.registerGauge("queued_interactive_tasks", interactiveSlots::getWaitingCount);
        counters.registerGauge("open_queries", scopes::getScopeCount);
        counters.registerGauge("reserved_memory_bytes", scopes::getReservedMemoryBytes);
    }

    /** Returns the action that cancels the task. The listener must not block; it is called by one thread at a time. */
    public Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        if (request.getOutputKey().isEmpty()) {
            return submitTask(request, listener);
        }
        // Records the epoch even if the adopted tasks cover all chunks.
        scopes.renewLease(request.getQuery());
        Runnable detachment = adoptableTasks.startTask(request, listener);
        return () -> {
            detachment.run();
            orphanMonitor.requestOwnerCheck();
        };
    }

    private Runnable submitTask(TaskRequest request, Consumer<TaskEvent> listener) {
        RunningTask task;
        try {
            checkPlanVersion(request.getPlanFormatVersion());
            task = new RunningTask(this, request, listener);
        } catch (SkyshardException e) {
            listener.accept(TaskEvent.newBuilder()
                    .setFailure(Failures.toMessage(e))
                    .setLast(true)
                    .build());
            return () -> {};
        }
        SkyshardException blockage = blockedTasks.findRefusal(task);
        if (blockage != null) {
            // BlockedTasks has logged the cause once, and refusals arrive at the rate of lookups.
            task.events.stop(TaskEvent.newBuilder().setFailure(Failures.toMessage(blockage)));
            task.finish();
            return () -> {};
        }
        tasks.add(task);
        Runnable work = trimPoolAfter(request.hasMaintenance() ? () -> runMaintenance(task) : () -> runTask(task));
        if (request.getInteractive()) {
            Runnable withdrawal = interactiveSlots.submitTask(request.getUser(), work, refusal -> {
                task.fail(refusal);
                task.finish();
            });
            return () -> {
                task.cancel();
                withdrawal.run();
            };
        }
        if (task.getStage().getKind() == Stage.Kind.CHUNKS && !request.hasMaintenance()) {
            scanStarter.submitWork(request.getUser(), work, stageThreads);
        } else {
            stageThreads.execute(work);
        }
        return task::cancel;
    }

    private static Runnable trimPoolAfter(Runnable work) {
        return () -> {
            work.run();
            ArrayLease.trimThreadPool();
        };
    }

    /** Moves all tasks when one of several disks is found to hang, since any of them may be blocked in a read or a page fault. */
    private void checkDisks() {
        List<Path> directories = fileStore.listDataDirectories();
        List<Path> hungDirectories = responsiveDirectories.stream()
                .filter(directory -> !directories.contains(directory))
                .toList();
        responsiveDirectories = directories;
        if (!hungDirectories.isEmpty()) {
            for (RunningTask task : List.copyOf(tasks)) {
                task.fail(new SkyshardException(
                        ErrorCode.UNAVAILABLE, "the disk of " + hungDirectories.getFirst() + " hangs"));
                task.permits.releaseAllPermits();
            }
        }
    }

    /** A task that its owner has abandoned never finishes while its thread is blocked, so it must not keep its permits. */
    private void checkBlockedTasks() {
        long nanos = System.nanoTime();
        scanSteps.checkSteps(nanos);
        List<RunningTask> overdueTasks = tasks.stream()
                .filter(task -> task.events.measureStoppedNanos(nanos) > diskTimeoutNanos)
                .toList();
        blockedTasks.setTasks(overdueTasks.stream()
                .filter(task -> task.events.hasWorkingThread())
                .toList());
        for (RunningTask task : overdueTasks) {
            task.permits.releaseAllPermits();
            task.permits.releaseSlot();
        }
    }

    /** Only a newer plan is worth a retry, on a replica that has been upgraded. */
    private static void checkPlanVersion(int version) {
        if (version != PlanTypes.FORMAT_VERSION) {
            boolean isOlder = version < PlanTypes.FORMAT_VERSION;
            throw new SkyshardException(
                    isOlder ? ErrorCode.INVALID_INPUT : ErrorCode.UNAVAILABLE,
                    "the plan has format version " + version + ", expected " + PlanTypes.FORMAT_VERSION
                            + "; upgrade the " + (isOlder ? "coordinators" : "workers"));
        }
    }

    private static void runMaintenance(RunningTask task) {
        try {
            task.runMaintenance();
        } catch (RuntimeException | Error e) {
            task.fail(e);
        }
        task.finish();
    }

    private void runTask(RunningTask task) {
        Stage stage = task.getStage();
        Fragment fragment = null;
        try {
            task.permits.setSlotRelease(InteractiveSlots.getSlotRelease());
            task.permits.wideRows.reserveKnownRows();
            if (stage.getKind() == Stage.Kind.CHUNKS && !task.getRequest().getInteractive()) {
                task.permits.acquireScanPermit();
            } else if (stage.getKind() != Stage.Kind.CHUNKS) {
                task.events.runOwnWork(task.permits::reserveTableMemory);
            }
            if (task.getRequest().getIsolated()) {
                task.permits.acquireIsolationPermit();
                task.events.reportStart();
            }
            task.checkCancelled();
            fragment = Fragments.compile(stage, task);
            Fragment compiled = fragment;
            inputBuffers.runWithBuffers(task, false, () -> task.events.runOwnWork(compiled::prepare));
            if (stage.getKind() == Stage.Kind.CHUNKS) {
                task.events.beginScan();
                task.events.runOwnWork(() -> chunkRunner.runTask(task, compiled));
                return;
            }
            runUnits(task, fragment);
        } catch (RuntimeException | Error e) {
            task.fail(e);
        }
        if (fragment != null) {
            fragment.close();
        }
        task.finish();
    }

    private void runUnits(RunningTask task, Fragment fragment) {
        RoaringBitmap units =
                task.getRequest().getCoalescesUnits() ? task.getUnits().limit(1) : task.getUnits();
        PrimitiveIterator.OfInt remainingUnits = units.stream().iterator();
        int threadCount = countThreads(task.getRequest(), task.getStage());
        CompletableFuture<?>[] otherThreads = new CompletableFuture<?>[threadCount - 1];
        for (int i = 0; i < otherThreads.length; i++) {
            otherThreads[i] = CompletableFuture.runAsync(
                    trimPoolAfter(() -> runRemainingUnits(task, fragment, remainingUnits)), stageThreads);
        }
        runRemainingUnits(task, fragment, remainingUnits);
        CompletableFuture.allOf(otherThreads).join();
        units.stream().forEach(task.inputs::releaseInputs);
    }

    private void runRemainingUnits(RunningTask task, Fragment fragment, PrimitiveIterator.OfInt units) {
        while (!task.isStopped()) {
            int unit;
            synchronized (units) {
                if (!units.hasNext()) {
                    return;
                }
                unit = units.nextInt();
            }
            try {
                inputBuffers.runWithBuffers(
                        task, true, () -> task.events.runOwnWork(() -> runUnit(task, fragment, unit)));
                task.inputs.releaseInputs(unit);
            } catch (RuntimeException | Error e) {
                task.fail(e);
            }
        }
    }

    private static void runUnit(RunningTask task, Fragment fragment, int unit) {
        long startNanos = System.nanoTime();
        try (PartialWriter writer = task.createWriter();
                FragmentInstance instance = fragment.createInstance(writer)) {
            SliceTimer.runMeasured(task, () -> {
                instance.executeUnit(unit);
                instance.flush();
            });
            task.sendPartial(
                    writer,
                    task.getRequest().getCoalescesUnits() ? task.getUnits() : RoaringBitmap.bitmapOf(unit),
                    System.nanoTime() - startNanos);
        }
    }

    /** Returns the number of threads that may execute a task at once. */
    int countThreads(TaskRequest request, Stage stage) {
        if (request.getInteractive() || request.getCoalescesUnits()) {
            return 1;
        }
        return stage.getKind() == Stage.Kind.CHUNKS
                ? coreCount
                : Math.min(unitThreadCount, UnitSets.decode(request.getUnits()).getCardinality());
    }

    int countScanTasks() {
        return scanPermits.getRunningCount();
    }

    void removeTask(RunningTask task) {
        tasks.remove(task);
    }

    public QueryScopes getScopes() {
        return scopes;
    }

    public PartialFetcher getFetcher() {
        return fetcher;
    }

    @Override
    public void close() {
        orphanMonitor.close();
        heartbeats.close();
        diskMonitor.close();
        scopeExpiry.close();
        interactiveSlots.close();
        stageThreads.shutdownNow();
    }
}
