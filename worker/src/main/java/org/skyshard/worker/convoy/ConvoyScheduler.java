package org.skyshard.worker.convoy;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.EssentialThreadError;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.Slice;
import org.skyshard.exchange.Backlogs;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.YieldRequest;
import org.skyshard.exchange.task.ExecutionThreads;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.executor.Fragment;
import org.skyshard.worker.convoy.ChunkLoader.LoadedChunk;

/**
 * Runs all of a worker's scans as convoys. Loader threads read chunks ahead of the scan threads, which take one slice
 * at a time from the convoy that has had the least of its share of processor time. While a convoy's chunks are cached, the scan
 * threads load them too.
 *
 * <p>One lock guards all scheduling state. Reading, executing, sealing and sending happen outside it.
 */
public final class ConvoyScheduler implements AutoCloseable {
    private static final int MAXIMUM_TIER = 2;

    private final ConvoySettings settings;
    private final ConvoyCounters counters;
    private final Map<Convoy.Key, Convoy> convoys = new LinkedHashMap<>();
    private final ExecutorService backgroundThreads =
            Executors.newCachedThreadPool(ExecutionThreads.createBulkFactory("convoy-io"));
    private final SchedulerLock lock = new SchedulerLock(backgroundThreads);
    private final Condition workAvailable = lock.createCondition();
    private final ExecutorService scanThreads;
    private final WorkerBacklog backlog = new WorkerBacklog();
    private final TaskCompleter completer = new TaskCompleter(backlog);
    /** The steps that seal closed partials. They go before slices, since an owner waits for them. */
    private final Queue<Runnable> sealingSteps = new ArrayDeque<>();

    private double virtualNanos;
    private int unsharedConvoyCount;

    public ConvoyScheduler(ConvoySettings settings, ConvoyCounters counters) {
        this.settings = settings;
        this.counters = counters;
        this.scanThreads = Executors.newFixedThreadPool(
                settings.threadCount(),
                settings.idlePriority()
                        ? ExecutionThreads.createIdleFactory("scan")
                        : ExecutionThreads.createBulkFactory("scan"));
        for (int i = 0; i < settings.threadCount(); i++) {
            int threadIndex = i;
            scanThreads.execute(() -> EssentialThreadError.runEssential(() -> runScanThread(threadIndex)));
        }
    }

    /** Adds a task to its convoy, and takes ownership of its prepared fragment. */
    public void attach(RunningTask running, Fragment fragment, ChunkLoader loader) {
        ScanTask task = new ScanTask(running, fragment, loader);
        String sliceTable = task.stage.getSliceTable();
        running.reportBacklog(backlog::getNanos);
        lock.runLocked(() -> joinConvoy(
                task,
                new Convoy.Key(
                        running.getRequest().getManifestHash(),
                        sliceTable,
                        task.columns.includesChildOf(sliceTable),
                        settings.sharing() ? 0 : --unsharedConvoyCount)));
        running.setStopListener(() -> lock.runLocked(() -> detach(task)));
    }

    /** Gives up, for all queries together, some of the chunks of which the successor has a replica, and returns their count. */
    public int yieldChunks(YieldRequest request) {
        RoaringBitmap candidates = UnitSets.decode(request.getChunks());
        RoaringBitmap chunks = new RoaringBitmap();
        lock.runLocked(() -> {
            List<Convoy> releaseConvoys = convoys.values().stream()
                    .filter(convoy -> convoy.key.manifestHash().equals(request.getManifestHash()))
                    .toList();
            releaseConvoys.forEach(convoy -> chunks.or(
                    request.getForced()
                            ? candidates
                            : convoy.selectYieldedChunks(candidates, request.getSuccessorBacklogNanos())));
            boolean lasting = !request.getForced()
                    && releaseConvoys.stream()
                            .anyMatch(convoy -> Backlogs.isLasting(
                                    convoy.estimateBacklogNanos(), request.getSuccessorBacklogNanos()));
            for (Convoy convoy : releaseConvoys) {
                for (ScanTask task : List.copyOf(convoy.tasks)) {
                    yieldChunks(task, RoaringBitmap.and(chunks, task.pendingChunks), request.getSuccessorId(), lasting);
                }
            }
            backlog.update(convoys.values());
        });
        counters.yieldedChunks().add(chunks.getCardinality());
        return chunks.getCardinality();
    }

    private void yieldChunks(ScanTask task, RoaringBitmap chunks, String successorId, boolean lasting) {
        if (chunks.isEmpty()) {
            return;
        }
        task.pendingChunks.andNot(chunks);
        task.referenceCount.incrementAndGet();
        lock.executeAfterRelease(() -> completer.yieldChunks(task, chunks, successorId, lasting));
        if (task.pendingChunks.isEmpty()) {
            detach(task);
        }
    }

    private void joinConvoy(ScanTask task, Convoy.Key key) {
        Convoy convoy = convoys.computeIfAbsent(key, _ -> new Convoy(key, settings));
        convoy.addTask(task);
        task.convoy = convoy;
        beginVisits(convoy);
    }

    /** Removes a task that needs no further visit. It ends when its open partials have. */
    private void detach(ScanTask task) {
        Convoy convoy = task.convoy;
        if (convoy == null) {
            return;
        }
        task.convoy = null;
        convoy.tasks.remove(task);
        removeIfUnused(convoy);
        if (convoy.tasks.isEmpty()) {
            backlog.update(convoys.values());
        }
        OpenPartial partial = task.closePartial();
        if (partial != null) {
            scheduleSealing(partial);
        }
        if (task.referenceCount.decrementAndGet() == 0) {
            lock.executeAfterRelease(() -> completer.finishTask(task));
        }
    }

    private void removeIfUnused(Convoy convoy) {
        if (convoy.tasks.isEmpty() && convoy.openVisitCount == 0) {
            convoys.remove(convoy.key, convoy);
        }
    }

    private void beginVisits(Convoy convoy) {
        long gatheringNanos = convoy.getGatheringNanos();
        if (gatheringNanos > 0) {
            resumeAfterGathering(convoy, gatheringNanos);
            return;
        }
        while (convoy.needsReadAhead()) {
            lock.executeAfterRelease(beginVisit(convoy));
        }
        if (convoy.hasScanThreadWork()) {
            workAvailable.signal();
        }
    }

    /** Returns the action that loads the visit's chunk. */
    private Runnable beginVisit(Convoy convoy) {
        ChunkVisit visit = convoy.beginVisit();
        for (OpenPartial rider : visit.riders) {
            if (rider.task.pendingChunks.isEmpty()) {
                detach(rider.task);
            }
        }
        return () -> loadChunk(visit);
    }

    private void resumeAfterGathering(Convoy convoy, long delayNanos) {
        if (!convoy.gathering) {
            convoy.gathering = true;
            lock.executeAfterRelease(() -> {
                LockSupport.parkNanos(delayNanos);
                lock.runLocked(() -> {
                    convoy.finishGathering();
                    beginVisits(convoy);
                });
            });
        }
    }

    private void loadChunk(ChunkVisit visit) {
        Convoy convoy = visit.convoy;
        long startNanos = System.nanoTime();
        try {
            visit.loaded = visit.getLoader().load(visit.chunk, convoy.key.sliceTable(), visit.columns);
        } catch (RuntimeException | Error e) {
            visit.failure = SkyshardException.classify(e);
        }
        LoadedChunk loaded = visit.loaded;
        long loadNanos = System.nanoTime() - startNanos;
        boolean executable = loaded != null && !loaded.slices().isEmpty();
        lock.runLocked(() -> {
            convoy.finishLoad(loadNanos);
            if (executable) {
                // A convoy that waited for the disk or for tasks gains no credit.
                convoy.virtualNanos = Math.max(convoy.virtualNanos, virtualNanos);
                convoy.readyVisits.add(visit);
                workAvailable.signal();
                beginVisits(convoy);
            }
        });
        if (!executable) {
            finishVisit(visit);
        }
    }

    private void runScanThread(int threadIndex) {
        SliceRunner runner = new SliceRunner(threadIndex);
        try {
            while (!Thread.interrupted()) {
                takeWork(runner).run();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Waits for a partial to seal, a slice to execute or a cached chunk to load. */
    private Runnable takeWork(SliceRunner runner) throws InterruptedException {
        lock.acquire();
        try {
            Runnable work = pollWork(runner);
            while (work == null) {
                workAvailable.await();
                work = pollWork(runner);
            }
            if (!sealingSteps.isEmpty() || selectConvoy() != null) {
                workAvailable.signal();
            }
            return work;
        } finally {
            lock.release();
        }
    }

    private @Nullable Runnable pollWork(SliceRunner runner) {
        Convoy convoy = sealingSteps.isEmpty() ? selectConvoy() : null;
        if (convoy == null) {
            return sealingSteps.poll();
        }
        return convoy.readyVisits.isEmpty() ? beginVisit(convoy) : beginSlice(convoy, runner);
    }

    private @Nullable Convoy selectConvoy() {
        Convoy selected = null;
        for (Convoy convoy : convoys.values()) {
            if ((selected == null || convoy.virtualNanos < selected.virtualNanos) && convoy.hasScanThreadWork()) {
                selected = convoy;
            }
        }
        return selected;
    }

    private Runnable beginSlice(Convoy convoy, SliceRunner runner) {
        virtualNanos = Math.max(virtualNanos, convoy.virtualNanos);
        ChunkVisit visit = convoy.readyVisits.element();
        LoadedChunk chunk = Objects.requireNonNull(visit.loaded);
        Slice slice = chunk.slices().get(visit.startedSliceCount++);
        if (visit.startedSliceCount == chunk.slices().size()) {
            convoy.readyVisits.remove();
        }
        beginVisits(convoy);
        return () -> executeSlice(runner, visit, chunk, slice);
    }

    private void executeSlice(SliceRunner runner, ChunkVisit visit, LoadedChunk chunk, Slice slice) {
        long startNanos = System.nanoTime();
        SkyshardException failure = runner.executeSlice(visit, chunk.data(), slice);
        long nanos = System.nanoTime() - startNanos;
        counters.scanNanos().add(nanos);
        if (finishSlice(visit, runner, nanos, failure) == chunk.slices().size()) {
            finishVisit(visit);
        }
    }

    /** Returns the visit's count of finished slices. */
    private int finishSlice(ChunkVisit visit, SliceRunner runner, long nanos, @Nullable SkyshardException failure) {
        lock.acquire();
        try {
            runner.chargeTasks();
            // Each query has an equal share of the processors, and a convoy has the shares of its riders.
            visit.convoy.virtualNanos += (double) nanos / visit.riders.size();
            if (failure != null) {
                visit.failure = failure;
            }
            return ++visit.finishedSliceCount;
        } finally {
            lock.release();
        }
    }

    private void finishVisit(ChunkVisit visit) {
        if (visit.loaded != null) {
            visit.loaded.release().run();
        }
        SkyshardException failure = visit.failure;
        counters.chunkVisits().increment();
        counters.chunkExecutions().add(visit.riders.size());
        if (failure != null) {
            for (OpenPartial rider : visit.riders) {
                rider.task.referenceCount.incrementAndGet();
                completer.failChunk(rider.task, visit.chunk, failure);
            }
        }

        lock.runLocked(() -> {
            for (OpenPartial rider : visit.riders) {
                if (failure != null) {
                    rider.chunks.remove(visit.chunk);
                    rider.invalid |= visit.startedSliceCount > 0;
                }
                rider.closed |= rider.invalid || rider.task.isSealDue(rider);
                if (--rider.unfinishedVisitCount == 0 && rider.closed) {
                    scheduleSealing(rider);
                }
            }
            Convoy convoy = visit.convoy;
            convoy.finishVisit(visit);
            splitOffOutlier(convoy);
            beginVisits(convoy);
            removeIfUnused(convoy);
            backlog.update(convoys.values());
        });
        // An idle worker asks with a task's last event instead.
        if (backlog.getNanos() > 0 && backlog.tryRequestChunks()) {
            visit.riders.getLast().task.running.requestChunks();
        }
    }

    private void splitOffOutlier(Convoy convoy) {
        Convoy.Key key = convoy.key;
        ScanTask outlier = convoy.findOutlier();
        if (outlier != null && key.tier() < MAXIMUM_TIER) {
            counters.outlierTasks().increment();
            convoy.tasks.remove(outlier);
            joinConvoy(
                    outlier, new Convoy.Key(key.manifestHash(), key.sliceTable(), key.readsChildren(), key.tier() + 1));
        }
    }

    private void scheduleSealing(OpenPartial partial) {
        sealingSteps.addAll(completer.createSealingSteps(partial));
        workAvailable.signal();
    }

    @Override
    public void close() {
        scanThreads.shutdownNow();
        backgroundThreads.shutdownNow();
    }
}
