package org.skyshard.exchange.task;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.Failures;
import org.skyshard.exchange.UnitSets;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.TaskEvent;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.executor.api.MemoryBudget;

/**
 * The scan tasks of jobs, which outlast their owner's call. A request of a later epoch with the same output key adopts
 * them: it receives their partials and further events, and runs only the chunks that they do not cover. Each call still
 * reports each of its chunks at most once, and no other chunk. The {@link OrphanMonitor} ends the tasks that nobody adopts.
 * Thread-safe.
 */
final class AdoptableTasks {
    private final BiFunction<TaskRequest, Consumer<TaskEvent>, Runnable> starter;
    private final MemoryBudget memory;
    private final Executor cancellationExecutor;
    private final LongAdder adoptedChunkCount;
    private final SetMultimap<ByteString, Scan> scansByOutputKey = LinkedHashMultimap.create();

    /** The call of one request. It ends with the last of its scans. */
    private record Call(TaskRequest request, Consumer<TaskEvent> listener, Set<Scan> scans) {}

    /** A scan whose call, that of {@code request}, ended at {@code detachNanos}. */
    record Orphan(Scan scan, TaskRequest request, long detachNanos) {}

    static final class Scan {
        private final RoaringBitmap remainingChunks;
        private final List<Partial> partials = new ArrayList<>();
        private final CompletableFuture<Runnable> cancellation = new CompletableFuture<>();
        private TaskRequest request;
        private @Nullable Call call;
        private boolean stopped;
        private long detachNanos;

        private Scan(Call call, RoaringBitmap chunks) {
            this.call = call;
            this.request = call.request();
            this.remainingChunks = chunks;
        }
    }

    /**
     * @param starter starts a task and returns the action that cancels it
     * @param memory bounds the retained partials; the chunks of one that does not fit run again after an adoption
     * @param cancellationExecutor must not be a direct executor, since a task holds its own lock while it sends an event
     */
    AdoptableTasks(
            BiFunction<TaskRequest, Consumer<TaskEvent>, Runnable> starter,
            MemoryBudget memory,
            Executor cancellationExecutor,
            LongAdder adoptedChunkCount) {
        this.starter = starter;
        this.memory = memory;
        this.cancellationExecutor = cancellationExecutor;
        this.adoptedChunkCount = adoptedChunkCount;
    }

    /** Returns the action that detaches the listener. */
    Runnable startTask(TaskRequest request, Consumer<TaskEvent> listener) {
        Call call = new Call(request, listener, new LinkedHashSet<>());
        RoaringBitmap chunks = UnitSets.decode(request.getUnits());
        Scan scan = new Scan(call, chunks);
        synchronized (this) {
            for (Scan earlier : List.copyOf(scansByOutputKey.get(request.getOutputKey()))) {
                if (earlier.request.getQuery().getEpoch() < request.getQuery().getEpoch()) {
                    adoptScan(earlier, call, chunks);
                }
            }
            adoptedChunkCount.add(UnitSets.decode(request.getUnits()).getLongCardinality() - chunks.getCardinality());
            if (chunks.isEmpty()) {
                if (call.scans().isEmpty()) {
                    listener.accept(TaskEvent.newBuilder().setLast(true).build());
                }
                return () -> detachScans(call);
            }
            call.scans().add(scan);
            scansByOutputKey.put(request.getOutputKey(), scan);
        }
        scan.cancellation.complete(starter.apply(
                request.toBuilder().setUnits(UnitSets.encode(chunks)).build(), event -> handleEvent(scan, event)));
        return () -> detachScans(call);
    }

    /** Removes from {@code missingChunks} those that the scan has delivered or will deliver. */
    private void adoptScan(Scan scan, Call call, RoaringBitmap missingChunks) {
        Call formerCall = scan.call;
        if (formerCall != null) {
            detachScans(formerCall);
            SkyshardException conflict = new SkyshardException(ErrorCode.CONFLICT, "the query has a newer owner");
            formerCall
                    .listener()
                    .accept(TaskEvent.newBuilder()
                            .setFailure(Failures.toMessage(conflict))
                            .setLast(true)
                            .build());
        }
        for (Partial partial : scan.partials) {
            RoaringBitmap chunks = UnitSets.decode(partial.getUnits());
            if (missingChunks.contains(chunks)) {
                missingChunks.andNot(chunks);
                call.listener()
                        .accept(TaskEvent.newBuilder().setPartial(partial).build());
            }
        }
        if (scan.stopped || !missingChunks.contains(scan.remainingChunks)) {
            removeScan(scan);
            return;
        }
        missingChunks.andNot(scan.remainingChunks);
        scan.request = call.request();
        scan.call = call;
        call.scans().add(scan);
    }

    private synchronized void handleEvent(Scan scan, TaskEvent event) {
        if (scan.stopped) {
            return;
        }
        scan.stopped = event.getLast();
        if (event.hasPartial()) {
            scan.remainingChunks.andNot(UnitSets.decode(event.getPartial().getUnits()));
            if (memory.tryReserve(event.getPartial().getSerializedSize())) {
                scan.partials.add(event.getPartial());
            }
        } else if (event.hasReturned()) {
            scan.remainingChunks.andNot(UnitSets.decode(event.getReturned().getUnits()));
        }
        Call call = scan.call;
        if (call != null && event.getLast()) {
            endScan(scan, call, event);
        } else if (call != null) {
            call.listener().accept(event);
        }
    }

    private void endScan(Scan scan, Call call, TaskEvent lastEvent) {
        removeScan(scan);
        if (lastEvent.hasFailure() || lastEvent.hasUnreadablePartial()) {
            List.copyOf(call.scans()).forEach(this::removeScan);
        }
        call.listener()
                .accept(lastEvent.toBuilder().setLast(call.scans().isEmpty()).build());
        if (!call.scans().isEmpty() && !scan.remainingChunks.isEmpty()) {
            call.listener()
                    .accept(TaskEvent.newBuilder()
                            .setReturned(TaskEvent.ReturnedUnits.newBuilder()
                                    .setUnits(UnitSets.encode(scan.remainingChunks)))
                            .build());
        }
    }

    private synchronized void detachScans(Call call) {
        for (Scan scan : call.scans()) {
            scan.call = null;
            scan.detachNanos = System.nanoTime();
        }
        call.scans().clear();
    }

    synchronized List<Orphan> listOrphans() {
        return scansByOutputKey.values().stream()
                .filter(scan -> scan.call == null)
                .map(scan -> new Orphan(scan, scan.request, scan.detachNanos))
                .toList();
    }

    /** Cancels the task and keeps its partials, unless it has been adopted meanwhile. */
    synchronized void stopOrphan(Orphan orphan) {
        if (orphan.scan().call == null) {
            stopScan(orphan.scan());
        }
    }

    /** Cancels the task and drops its partials, unless it has been adopted meanwhile. */
    synchronized void removeOrphan(Orphan orphan) {
        if (orphan.scan().call == null) {
            removeScan(orphan.scan());
        }
    }

    private void stopScan(Scan scan) {
        if (!scan.stopped) {
            scan.stopped = true;
            var _ = scan.cancellation.thenAcceptAsync(Runnable::run, cancellationExecutor);
        }
    }

    private void removeScan(Scan scan) {
        stopScan(scan);
        scansByOutputKey.remove(scan.request.getOutputKey(), scan);
        scan.partials.forEach(partial -> memory.release(partial.getSerializedSize()));
        scan.partials.clear();
        if (scan.call != null) {
            scan.call.scans().remove(scan);
            scan.call = null;
        }
    }
}
