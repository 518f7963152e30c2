package org.skyshard.cluster.transfer;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.common.SkyshardException;

/**
 * Writes the replicas of a file to several workers at once. A write that takes far longer than the fastest is repeated on another
 * worker, and the first acknowledgements count. Later files avoid the slow worker for a while. Thread-safe.
 */
final class HedgedWrites {
    private static final long MINIMUM_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long DELAY_NANOS_PER_BYTE = 100;
    private static final int TOLERATED_SLOWDOWN = 4;
    /** A worker's files go to its successors on a ring. With random targets, nearly every copy in a large cluster would need a new TLS connection. */
    private static final int NEIGHBOR_COUNT = 4;

    private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(10);

    private final Set<String> slowWorkerIds = Collections.newSetFromMap(Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(AVOIDANCE_DURATION)
            .<String, Boolean>build()
            .asMap());

    /**
     * Returns at most {@code replicaCount} of the candidates, in distinct failure domains, for which {@code write} has returned true.
     * The caller replaces the writes that failed.
     *
     * @param source the worker from which the candidates copy the file, if there is only one
     */
    List<NodeInfo> writeReplicas(
            FileInfo file,
            @Nullable NodeInfo source,
            List<NodeInfo> candidates,
            int replicaCount,
            Predicate<NodeInfo> write) {
        FileWrite fileWrite = new FileWrite(orderCandidates(source, candidates), write);
        try {
            List<NodeInfo> holders = fileWrite.awaitReplicas(
                    replicaCount, MINIMUM_DELAY_NANOS + file.sizeBytes() * DELAY_NANOS_PER_BYTE);
            for (NodeInfo worker : Iterables.concat(fileWrite.pendingWrites.values(), fileWrite.surplusHolders)) {
                slowWorkerIds.add(worker.id());
            }
            return holders;
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        } catch (ExecutionException failure) {
            throw SkyshardException.classify(failure);
        } finally {
            fileWrite.threads.shutdownNow();
            fileWrite.threads.close();
        }
    }

    private List<NodeInfo> orderCandidates(@Nullable NodeInfo source, List<NodeInfo> candidates) {
        List<NodeInfo> ordered = new ArrayList<>(candidates);
        Collections.shuffle(ordered, ThreadLocalRandom.current());
        if (source != null) {
            int sourcePosition = source.getRingPosition();
            Set<String> neighborIds = ordered.stream()
                    .collect(Comparators.least(
                            NEIGHBOR_COUNT,
                            Comparator.<NodeInfo>comparingLong(
                                    worker -> Integer.toUnsignedLong(worker.getRingPosition() - sourcePosition))))
                    .stream()
                    .map(NodeInfo::id)
                    .collect(Collectors.toSet());
            ordered.sort(Comparator.comparing(worker -> !neighborIds.contains(worker.id())));
        }
        Set<String> slowIds = Set.copyOf(slowWorkerIds);
        ordered.sort(Comparator.comparing(worker -> slowIds.contains(worker.id())));
        return ordered;
    }

    private static final class FileWrite {
        private final List<NodeInfo> unusedCandidates;
        private final Predicate<NodeInfo> write;
        private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        private final CompletionService<Boolean> completions = new ExecutorCompletionService<>(threads);
        private final IdentityHashMap<Future<Boolean>, NodeInfo> pendingWrites = new IdentityHashMap<>();
        private final Map<String, NodeInfo> holdersByDomain = new LinkedHashMap<>();

        private final List<NodeInfo> surplusHolders = new ArrayList<>();

        FileWrite(List<NodeInfo> candidates, Predicate<NodeInfo> write) {
            this.unusedCandidates = candidates;
            this.write = write;
        }

        List<NodeInfo> awaitReplicas(int replicaCount, long minimumDelayNanos)
                throws InterruptedException, ExecutionException {
            long startNanos = System.nanoTime();
            startWrites(replicaCount);
            int expectedCount = pendingWrites.size();
            // While no write has succeeded, the sender or the whole cluster is slow, and more writes would only add
            // load.
            while (holdersByDomain.isEmpty() && !pendingWrites.isEmpty()) {
                finishWrite(completions.take());
            }
            long delayNanos = Math.max(minimumDelayNanos, TOLERATED_SLOWDOWN * (System.nanoTime() - startNanos));
            while (holdersByDomain.size() < expectedCount && !pendingWrites.isEmpty()) {
                Future<Boolean> completed =
                        completions.poll(startNanos + delayNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (completed == null) {
                    startWrites(expectedCount - holdersByDomain.size());
                    delayNanos = 2 * (System.nanoTime() - startNanos);
                } else {
                    finishWrite(completed);
                }
            }
            return List.copyOf(holdersByDomain.values());
        }

        private void startWrites(int count) {
            Set<String> domains = new HashSet<>(holdersByDomain.keySet());
            List<NodeInfo> targets = unusedCandidates.stream()
                    .filter(worker -> domains.add(worker.failureDomain()))
                    .limit(count)
                    .toList();
            for (NodeInfo target : targets) {
                unusedCandidates.remove(target);
                pendingWrites.put(completions.submit(() -> write.test(target)), target);
            }
        }

        private void finishWrite(Future<Boolean> completed) throws InterruptedException, ExecutionException {
            NodeInfo worker = Objects.requireNonNull(pendingWrites.remove(completed));
            if (completed.get() && holdersByDomain.putIfAbsent(worker.failureDomain(), worker) != null) {
                surplusHolders.add(worker);
            }
        }
    }
}
