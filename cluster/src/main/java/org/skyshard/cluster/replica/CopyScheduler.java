package org.skyshard.cluster.replica;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.CopyHint;
import org.skyshard.cluster.proto.CopyHints;
import org.skyshard.cluster.release.ReleaseServices;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a worker's copies of replicas in parallel, those with the fewest remaining replicas first. Thread-safe. */
final class CopyScheduler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CopyScheduler.class);
    private static final int MAX_RUNNING_COPIES = 8;
    private static final long MAX_BACKOFF_SECONDS = 16;

    /** {@code rank} orders the copies of equal {@code replicaCount}. */
    private record Copy(
            ReplicaInventory inventory, LocalReplica replica, int replicaCount, int rank, List<String> sourceIds) {}

    private record Backoff(long seconds, long retryNanos) {}

    private record UnitKey(String manifestHash, int unit) {}

    private final ReleaseServices services;
    private final ReplicaFetcher fetcher;
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("replica-copy-", 0).factory());
    private final LongAdder copiedBytes = new LongAdder();
    private volatile Map<UnitKey, CopyHint> hints = Map.of();

    // Guarded by this.
    private final Queue<Copy> queue =
            new PriorityQueue<>(Comparator.comparingInt(Copy::replicaCount).thenComparingInt(Copy::rank));
    private final Set<LocalReplica> running = new HashSet<>();
    private final Map<LocalReplica, Backoff> backoffs = new HashMap<>();

    CopyScheduler(ReleaseServices services, ReplicaFetcher fetcher) {
        this.services = services;
        this.fetcher = fetcher;
    }

    /** Stores the coordinator's priorities for the next {@link #scheduleCopies}, and returns whether they changed. */
    boolean updateHints(CopyHints latest) {
        Map<UnitKey, CopyHint> previous = hints;
        hints = Maps.uniqueIndex(latest.getHintsList(), hint -> new UnitKey(hint.getManifestHash(), hint.getUnit()));
        return !hints.equals(previous);
    }

    /** Returns whether the coordinator knows a source for a replica that this worker lacks. */
    boolean hasPendingCopies() {
        return !hints.isEmpty();
    }

    /** Returns a counter that grows while copies progress. */
    long getCopiedBytes() {
        return copiedBytes.sum();
    }

    synchronized boolean isIdle() {
        return running.isEmpty();
    }

    synchronized boolean isRunning(LocalReplica replica) {
        return running.contains(replica);
    }

    /** Replaces the queue by the replicas that need a copy or a checksum. Running copies continue. */
    void scheduleCopies(Collection<ReplicaInventory> inventories) {
        Supplier<Set<String>> liveIds = Suppliers.memoize(() ->
                services.membership().getWorkers().stream().map(NodeInfo::id).collect(Collectors.toSet()));
        Map<LocalReplica, Copy> copies = new HashMap<>();
        for (ReplicaInventory inventory : inventories) {
            for (LocalReplica replica : inventory.getReplicas()) {
                if (!replica.isVerified()) {
                    Copy copy = createCopy(inventory, replica, liveIds.get());
                    boolean hasSource = !copy.sourceIds().isEmpty()
                            || replica.getUnit() == LocalReplica.REPLICATED_TABLES
                            || inventory.mayHaveUnlistedSources()
                            || inventory.hasArchive()
                            || services.files().hasReadOnlyDisk();
                    if (replica.hasFile(ReplicaFile.State.SUSPECT)
                            || (replica.isAssigned() && hasSource)
                            || inventory.hasLostSurplusFile(replica)) {
                        copies.put(replica, copy);
                    }
                }
            }
        }
        replaceQueue(copies);
    }

    @Override
    public void close() {
        synchronized (this) {
            executor.shutdownNow();
        }
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofSeconds(5));
    }

    private Copy createCopy(ReplicaInventory inventory, LocalReplica replica, Set<String> liveIds) {
        int unit = replica.getUnit();
        if (unit == LocalReplica.REPLICATED_TABLES) {
            return new Copy(inventory, replica, 0, unit, List.of());
        }
        // Other workers copy the units that leave this one in ascending order, so it starts from the other end.
        int rank = inventory
                        .getMoves()
                        .target()
                        .isAssigned(unit, services.localNode().id())
                ? unit
                : Integer.MAX_VALUE - unit;
        CopyHint hint = hints.get(new UnitKey(inventory.getManifestHash(), unit));
        if (hint != null) {
            return new Copy(inventory, replica, hint.getReplicaCount(), rank, hint.getSourceIdsList());
        }
        List<String> sourceIds = inventory.listPeerIds(unit).stream()
                .filter(id ->
                        liveIds.contains(id) && inventory.getMoves().current().isAssigned(unit, id))
                .toList();
        return new Copy(inventory, replica, sourceIds.size(), rank, sourceIds);
    }

    private synchronized void replaceQueue(Map<LocalReplica, Copy> copies) {
        backoffs.keySet().retainAll(copies.keySet());
        queue.clear();
        queue.addAll(copies.values());
        startCopies();
    }

    private synchronized void startCopies() {
        List<Copy> deferredCopies = new ArrayList<>();
        while (running.size() < MAX_RUNNING_COPIES && !queue.isEmpty() && !executor.isShutdown()) {
            Copy copy = queue.remove();
            if (sharesFileWithRunningCopy(copy.replica())) {
                deferredCopies.add(copy);
                continue;
            }
            Backoff backoff = backoffs.get(copy.replica());
            if ((backoff == null || System.nanoTime() - backoff.retryNanos() >= 0) && running.add(copy.replica())) {
                // A copy that keeps failing after its last block would otherwise hide the stall.
                boolean countsAsProgress = backoff == null || backoff.seconds() < MAX_BACKOFF_SECONDS;
                executor.execute(() -> runCopy(copy, countsAsProgress ? copiedBytes::add : _ -> {}));
            }
        }
        queue.addAll(deferredCopies);
    }

    private boolean sharesFileWithRunningCopy(LocalReplica replica) {
        return running.stream()
                .anyMatch(
                        other -> !other.equals(replica) && !Collections.disjoint(other.getFiles(), replica.getFiles()));
    }

    private void runCopy(Copy copy, IntConsumer progressListener) {
        try {
            fetcher.restoreReplica(copy.inventory(), copy.replica(), copy.sourceIds(), progressListener);
        } catch (RuntimeException failure) {
            recordFailure(copy.replica(), SkyshardException.classify(failure));
        } finally {
            synchronized (this) {
                running.remove(copy.replica());
                startCopies();
            }
        }
    }

    private synchronized void recordFailure(LocalReplica replica, SkyshardException failure) {
        if (failure.getCode() == ErrorCode.CANCELLED) {
            return;
        }
        if (backoffs.isEmpty()) {
            LOG.warn(
                    "cannot restore unit {} yet: {}",
                    replica.getUnit(),
                    failure.getMessage(),
                    failure.getCode() == ErrorCode.INTERNAL ? failure : null);
        }
        Backoff previous = backoffs.get(replica);
        long seconds = previous == null ? 1 : Math.min(2 * previous.seconds(), MAX_BACKOFF_SECONDS);
        backoffs.put(replica, new Backoff(seconds, System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds)));
    }
}
