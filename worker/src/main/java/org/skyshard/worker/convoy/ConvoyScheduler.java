package org.skyshard.worker.convoy;

import com.google.common.collect.MapMaker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.TransferOffer;
import org.skyshard.exchange.task.RunningTask;
import org.skyshard.executor.api.Fragment;
import org.skyshard.executor.api.SharedScan;
import org.skyshard.storage.release.ReleaseManifest;
import org.skyshard.storage.scan.ChunkScan.ScanSegment;
import org.skyshard.storage.scan.ScanStore;
import org.skyshard.worker.convoy.StepDispatcher.Work;
import org.skyshard.worker.prefilter.ScanHistory;
import org.skyshard.worker.schedule.ChunkTransfers;
import org.skyshard.worker.schedule.ConvoyKey;
import org.skyshard.worker.schedule.ScanSchedule;
import org.skyshard.worker.schedule.ScheduledChunkRead;
import org.skyshard.worker.schedule.Segment;
import org.skyshard.worker.schedule.Step;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs all of a worker's scans: it enters their chunks in a {@link ScanSchedule}, and performs its steps. Thread-safe. */
public final class ConvoyScheduler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConvoyScheduler.class);

    /** Only the scans of one release share expressions, since a table's name may mean other rows in another. */
    private record VersionKey(ConvoyKey convoy, String manifestHash) {}

    private final ScanStore store;
    private final Map<String, ChunkNumbers.Lineage> lineages =
            new MapMaker().weakValues().makeMap();
    private final ScanHistory.Registry histories = new ScanHistory.Registry();
    private final ConvoySettings settings;
    private final ConvoyCounters counters;
    private final StepDispatcher dispatcher;
    private final BackgroundTask diskMonitor;
    private final TaskCompleter completer = new TaskCompleter();
    private volatile long backlogNanos;

    // The dispatcher's lock guards these.
    private final ScanSchedule schedule;
    /** The tasks that may begin another chunk. */
    private final Set<ScanTask> tasks = new LinkedHashSet<>();

    private final Map<ScheduledChunkRead, ChunkReadRun> runs = new HashMap<>();
    private final Map<VersionKey, @Nullable SharedScan[]> sharedScans = new HashMap<>();

    private final List<ScanTask> drainedTasks = new ArrayList<>();
    private boolean draining;

    public ConvoyScheduler(ScanStore store, ConvoySettings settings, ConvoyCounters counters, Duration diskTimeout) {
        this.store = store;
        this.settings = settings;
        this.counters = counters;
        SchedulerLock lock = new SchedulerLock();
        schedule = new ScanSchedule(settings.limits(), lock::getAcquisitionNanos);
        dispatcher = new StepDispatcher(schedule, lock, settings, this::createWork);
        dispatcher.startThreads();
        diskMonitor = new BackgroundTask(
                "scan-disk-monitor", Duration.ofMillis(500), () -> dispatcher.suspendBlockedChunkReads(diskTimeout));
        diskMonitor.start();
    }

    /**
     * Adds a task, and takes ownership of its prepared fragment.
     *
     * @param expensive whether its slices are too long to share threads with those of ordinary scans
     */
    public void attach(RunningTask running, Fragment fragment, ReleaseManifest manifest, boolean expensive) {
        ReleaseReader reader = new ReleaseReader(
                store,
                settings.limits().getScanSizes(),
                manifest,
                running.getStage().getSliceTable());
        ScanTask task = new ScanTask(
                running,
                fragment,
                reader,
                lineages.computeIfAbsent(manifest.getLineage(), _ -> new ChunkNumbers.Lineage()),
                schedule.getConvoys(),
                histories.getHistory(running.getRequest()),
                expensive,
                settings.sharing());
        running.reportBacklog(() -> backlogNanos);
        dispatcher.runLocked(() -> {
            tasks.add(task);
            if (draining) {
                drainTask(task);
                return;
            }
            task.requestChunks();
            backlogNanos = schedule.getConvoys().estimateBacklogNanos();
            detachIfFullyScheduled(task);
        });
        running.setStopListener(() -> dispatcher.runLocked(() -> {
            task.listParts().forEach(schedule::cancelRequest);
            detachIfFullyScheduled(task);
        }));
    }

    /** Returns the pending ones of the chunks to the owners of all queries, and returns their count. */
    public int yieldChunks(String manifestHash, RoaringBitmap chunkIds) {
        RoaringBitmap yielded = new RoaringBitmap();
        dispatcher.runLocked(() -> {
            for (ScanTask task : List.copyOf(tasks)) {
                if (task.getManifestHash().equals(manifestHash)) {
                    yielded.or(yieldChunks(task, chunkIds, "", false));
                }
            }
            updateBacklog();
        });
        counters.yieldedChunks().add(yielded.getCardinality());
        return yielded.getCardinality();
    }

    /** Gives the offered peers those chunks of a scan that they would finish sooner, for its whole convoy. Returns their count. */
    public int transferChunks(TransferOffer offer) {
        RoaringBitmap yielded = new RoaringBitmap();
        dispatcher.runLocked(() -> {
            tasks.stream()
                    .filter(task -> task.runsStage(offer.getQueryId(), offer.getStageId()))
                    .flatMap(task -> task.listParts().stream())
                    .filter(TaskPart::hasPendingChunks)
                    .max(Comparator.comparingInt(TaskPart::getPendingChunkCount))
                    .ifPresent(part -> yielded.or(transferChunks(part, offer)));
            updateBacklog();
        });
        counters.yieldedChunks().add(yielded.getCardinality());
        return yielded.getCardinality();
    }

    private RoaringBitmap transferChunks(TaskPart part, TransferOffer offer) {
        ScanTask late = part.task;
        ChunkTransfers transfers = schedule.getConvoys()
                .planTransfers(
                        part,
                        late.numbers.getNumbers(late.foreignChunks),
                        offer.getPeersList().stream()
                                .map(peer -> new ChunkTransfers.Peer(
                                        peer.getId(),
                                        late.findChunkNumbers(UnitSets.decode(peer.getChunks())),
                                        (double) peer.getNanosPerChunk(),
                                        peer.getReservedChunkCount()))
                                .toList(),
                        store.columnCache.isComplete());
        List<ScanTask> convoyTasks = tasks.stream()
                .filter(task -> task.equals(late)
                        || task.allRows.sharesConvoy(part)
                                && task.getManifestHash().equals(late.getManifestHash()))
                .toList();
        RoaringBitmap yielded = new RoaringBitmap();
        transfers.chunksByPeer().forEach((peerId, chunks) -> {
            RoaringBitmap chunkIds = late.numbers.getIds(chunks);
            for (ScanTask task : convoyTasks) {
                yielded.or(yieldChunks(task, chunkIds, peerId, transfers.lasting() && part.equals(late.allRows)));
            }
        });
        return yielded;
    }

    /** Returns the IDs of the chunks that were pending. */
    private RoaringBitmap yieldChunks(ScanTask task, RoaringBitmap chunkIds, String successorId, boolean lasting) {
        RoaringBitmap yielded = task.numbers.getIds(task.removeChunks(task.findChunkNumbers(chunkIds)));
        if (!yielded.isEmpty()) {
            task.referenceCount.incrementAndGet();
            dispatcher.runAfterRelease(() -> completer.yieldChunks(task, yielded, successorId, lasting));
            detachIfFullyScheduled(task);
        }
        return yielded;
    }

    /**
     * Begins no further chunk, and waits up to {@code timeout} until the open partials are sealed. The tasks do not end, since their
     * owners would assign the remaining chunks to this worker again.
     */
    public void drainTasks(Duration timeout) {
        dispatcher.runLocked(() -> {
            draining = true;
            List.copyOf(tasks).forEach(this::drainTask);
        });
        var _ = Concurrency.waitUntil(this::isDrained, timeout);
    }

    private void drainTask(ScanTask task) {
        var _ = task.removeChunks(task.getChunkNumbers());
        task.referenceCount.incrementAndGet();
        drainedTasks.add(task);
        detachIfFullyScheduled(task);
    }

    private boolean isDrained() {
        AtomicBoolean drained = new AtomicBoolean();
        dispatcher.runLocked(() ->
                drained.set(runs.isEmpty() && drainedTasks.stream().allMatch(task -> task.referenceCount.get() == 1)));
        return drained.get();
    }

    @Override
    public void close() {
        diskMonitor.close();
        dispatcher.close();
    }

    /** Removes a task that needs no further chunk read. It ends when its open partials have. */
    private void detachIfFullyScheduled(ScanTask task) {
        if (task.needsChunkRead() || !tasks.remove(task)) {
            return;
        }
        if (tasks.isEmpty()) {
            updateBacklog();
        }
        OpenPartial partial = task.closePartial();
        if (partial != null) {
            dispatcher.runUrgently(completer.createSealingSteps(partial));
        }
        if (task.referenceCount.decrementAndGet() == 0) {
            dispatcher.runAfterRelease(() -> completer.finishTask(task));
        }
    }

    private void updateBacklog() {
        sharedScans
                .keySet()
                .removeIf(key -> !schedule.getConvoys().hasConvoy(key.convoy())
                        || tasks.stream()
                                .noneMatch(task -> task.getManifestHash().equals(key.manifestHash())));
        backlogNanos = schedule.getConvoys().estimateBacklogNanos();
    }

    private Work createWork(Step step) {
        return switch (step) {
            case Step.Open(ScheduledChunkRead chunkRead) -> createOpenWork(chunkRead);
            case Step.Plan(Segment segment) -> createPlanWork(segment, getRun(segment.chunkRead));
            case Step.Read(Segment segment, int index) -> createReadWork(segment, getRun(segment.chunkRead), index);
            case Step.Execute(Segment segment, int index) ->
                createExecuteWork(segment, getRun(segment.chunkRead), index);
            case Step.Release(Segment segment) -> createReleaseWork(segment, getRun(segment.chunkRead));
            case Step.Close(ScheduledChunkRead chunkRead) -> createCloseWork(chunkRead, getRun(chunkRead));
        };
    }

    private ChunkReadRun getRun(ScheduledChunkRead chunkRead) {
        return Objects.requireNonNull(runs.get(chunkRead));
    }

    private Work createOpenWork(ScheduledChunkRead chunkRead) {
        ChunkReadRun run = new ChunkReadRun(
                chunkRead,
                hash -> sharedScans.computeIfAbsent(new VersionKey(chunkRead.getKey(), hash), this::findOrCreateScans));
        runs.put(chunkRead, run);
        run.attachedScans.forEach(attachedScan -> detachIfFullyScheduled(attachedScan.getTask()));
        boolean isBlocked = schedule.repeatsSuspendedRead(chunkRead);
        return _ -> performStep(chunkRead, run, () -> schedule.finishOpen(chunkRead, new long[0]), () -> {
            if (isBlocked) {
                throw new SkyshardException(
                        ErrorCode.UNAVAILABLE, "an earlier read of the chunk has been blocked for disk.timeout");
            }
            long[] segmentBytes = run.openScan();
            return () -> schedule.finishOpen(chunkRead, segmentBytes);
        });
    }

    /** A scan retains a batch of every column that it has decoded, so the convoys of single tasks use the same ones in turn. */
    private @Nullable SharedScan[] findOrCreateScans(VersionKey key) {
        ConvoyKey mergedKey = key.convoy().mergeUnsharedTiers();
        for (Map.Entry<VersionKey, @Nullable SharedScan[]> entry : sharedScans.entrySet()) {
            if (entry.getKey().convoy().mergeUnsharedTiers().equals(mergedKey)
                    && entry.getKey().manifestHash().equals(key.manifestHash())) {
                return entry.getValue();
            }
        }
        return new SharedScan[settings.limits().threadCount()];
    }

    private Work createPlanWork(Segment segment, ChunkReadRun run) {
        return _ -> performStep(segment.chunkRead, run, () -> schedule.finishPlan(segment, 0, 0, 0, 0), () -> {
            ScanSegment plan = run.planSegment(segment.index);
            return () -> schedule.finishPlan(
                    segment,
                    plan.reads().getBufferBytes(),
                    plan.reads().getReadBytes(),
                    plan.reads().getReadCount(),
                    plan.slices().size());
        });
    }

    private Work createReadWork(Segment segment, ChunkReadRun run, int readIndex) {
        return _ -> performStep(segment.chunkRead, run, () -> schedule.finishRead(segment, 0), () -> {
            long byteCount = run.executeRead(segment.index, readIndex);
            return () -> schedule.finishRead(segment, byteCount);
        });
    }

    private Work createExecuteWork(Segment segment, ChunkReadRun run, int sliceIndex) {
        return threadIndex -> performStep(segment.chunkRead, run, () -> schedule.finishExecute(segment, 0), () -> {
            SliceRunner runner = new SliceRunner(run, segment, threadIndex);
            long nanos = runner.executeSlice(sliceIndex);
            counters.scanNanos().add(nanos);
            return () -> {
                runner.chargeAttachedScans(schedule);
                schedule.finishExecute(segment, nanos);
            };
        });
    }

    private Work createReleaseWork(Segment segment, ChunkReadRun run) {
        return _ -> {
            run.releaseSegment(segment.index);
            return () -> counters.outlierTasks().add(schedule.finishRelease(segment) ? 1 : 0);
        };
    }

    private Work createCloseWork(ScheduledChunkRead chunkRead, ChunkReadRun run) {
        return _ -> run.runStep(() -> {
            run.closeScan();
            counters.chunkReads().increment();
            SkyshardException failure = run.failure;
            if (failure != null && !run.isShared()) {
                ScanTask task = run.attachedScans.getFirst().getTask();
                task.referenceCount.incrementAndGet();
                completer.failChunk(task, task.numbers.getId(chunkRead.chunk), failure);
            }
            return () -> finishChunkRead(chunkRead, run);
        });
    }

    /** Returns the completion that {@code step} returns. If it throws, the chunk read is aborted and {@code failedCompletion} runs. */
    private Runnable performStep(
            ScheduledChunkRead chunkRead, ChunkReadRun run, Runnable failedCompletion, Supplier<Runnable> step) {
        try {
            return run.runStep(step);
        } catch (RuntimeException | Error e) {
            run.failure = SkyshardException.classify(e);
            return () -> {
                schedule.abortChunkRead(chunkRead);
                failedCompletion.run();
            };
        }
    }

    private void finishChunkRead(ScheduledChunkRead chunkRead, ChunkReadRun run) {
        runs.remove(chunkRead);
        schedule.finishClose(chunkRead);
        for (AttachedScan attachedScan : run.attachedScans) {
            if (run.failure != null && run.isShared()) {
                repeatChunkUnshared(attachedScan.getTask(), chunkRead.chunk);
            }
            switch (attachedScan) {
                case OpenPartial partial -> finishChunk(partial, partial.task.numbers.getId(chunkRead.chunk), run);
                case PrefilterRun prefilter -> {
                    prefilter.scheduleChunk(run.failure == null);
                    detachIfFullyScheduled(prefilter.getTask());
                }
            }
        }
        updateBacklog();
    }

    /** The failure of a shared read may concern a file or column that only another task needs. */
    private void repeatChunkUnshared(ScanTask task, int chunkNumber) {
        if (draining || task.running.isStopped()) {
            return;
        }
        if (tasks.add(task)) {
            task.referenceCount.incrementAndGet();
        }
        schedule.getConvoys().addChunks(task.unsharedRows, RoaringBitmap.bitmapOf(chunkNumber));
    }

    private void finishChunk(OpenPartial partial, int chunk, ChunkReadRun run) {
        if (partial.isActive() || run.executed) {
            counters.chunkExecutions().increment();
            LOG.debug(
                    "query {} executed chunk {}",
                    partial.task.running.getRequest().getQuery().getId(),
                    chunk);
        }
        if (run.failure != null) {
            partial.chunks.remove(chunk);
            if (run.executed) {
                partial.invalid = true;
            }
        }
        partial.closed |= partial.invalid || partial.task.isSealDue(partial);
        if (--partial.unfinishedChunkReadCount == 0 && partial.closed) {
            dispatcher.runUrgently(completer.createSealingSteps(partial));
        }
    }
}
