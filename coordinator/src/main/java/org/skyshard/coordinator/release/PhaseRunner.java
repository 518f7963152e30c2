package org.skyshard.coordinator.release;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.NodeRuntime;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.exchange.ChunkLedger;
import org.skyshard.exchange.UnitSets;
import org.skyshard.ingest.Peers;
import org.skyshard.ingest.proto.Acknowledgment;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.proto.UnitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the phases of one attempt of a load on a fixed set of workers. Any failure ends the attempt; the next one reuses
 * every unit that a reachable worker has finished. For one thread.
 */
final class PhaseRunner {
    private record Output(NodeInfo worker, int unit) {}

    private record Completion(NodeInfo worker, int unit, UnitResult result) {}

    private static final Logger LOG = LoggerFactory.getLogger(PhaseRunner.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAXIMUM_CONTEXT_TRANSFERS = 64;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final NodeRuntime runtime;
    private final String directory;
    private final LoadProgress progress;
    private final Runnable cancellationCheck;
    private final boolean verifyChecksums;
    private List<NodeInfo> workers = List.of();
    private long acceptedUnitCount;

    /** {@code cancellationCheck} throws if the load must stop. */
    PhaseRunner(
            NodeRuntime runtime,
            String directory,
            LoadProgress progress,
            Runnable cancellationCheck,
            boolean verifyChecksums) {
        this.verifyChecksums = verifyChecksums;
        this.runtime = runtime;
        this.directory = directory;
        this.progress = progress;
        this.cancellationCheck = cancellationCheck;
    }

    /** Chooses the workers of this attempt: those that accept new replicas and answer now. */
    void selectWorkers() {
        List<NodeInfo> candidates = runtime.getReleaseCatalog().getPlacementWorkers();
        Set<String> reachable = listFinishedUnits(candidates, Phase.INSPECT).keySet();
        workers = candidates.stream()
                .filter(worker -> reachable.contains(worker.id()))
                .toList();
        if (workers.isEmpty()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
    }

    List<NodeInfo> getWorkers() {
        return workers;
    }

    long getAcceptedUnitCount() {
        return acceptedUnitCount;
    }

    PhaseContext runPhase(
            Phase phase, PhaseContext context, List<UnitRequest> units, BiConsumer<Integer, UnitResult> consumer) {
        return runPhase(phase, context, units, IntStream.range(0, units.size()).toArray(), consumer);
    }

    /**
     * Runs every unit, numbered by its index, and passes each result to the consumer exactly once.
     *
     * @return the context with this phase's output as its input
     */
    PhaseContext runPhase(
            Phase phase,
            PhaseContext context,
            List<UnitRequest> units,
            int[] unitOrder,
            BiConsumer<Integer, UnitResult> consumer) {
        long startNanos = System.nanoTime();
        progress.startPhase(describePhase(phase), units.size());
        Map<String, RoaringBitmap> finishedUnits = listFinishedUnits(workers, phase);
        workers.stream()
                .filter(worker -> !finishedUnits.containsKey(worker.id()))
                .findFirst()
                .ifPresent(PhaseRunner::failForLostWorker);
        PhaseContext phaseContext = context.toBuilder()
                .setId(UUID.randomUUID().toString())
                .setKey(createKey(phase))
                .setVerifyChecksums(verifyChecksums)
                .build();
        ChunkLedger<Output> ledger = new ChunkLedger<>(RoaringBitmap.bitmapOfRange(0, units.size()));
        try (Dispatcher dispatcher =
                new Dispatcher(phaseContext, units, new UnitQueues(units, unitOrder, finishedUnits))) {
            dispatcher.startUnits();
            while (!ledger.isComplete()) {
                Completion completion = dispatcher.waitForCompletion();
                if (ledger.accept(
                        RoaringBitmap.bitmapOf(completion.unit()),
                        new Output(completion.worker(), completion.unit()))) {
                    consumer.accept(completion.unit(), completion.result());
                    acceptedUnitCount++;
                    progress.finishUnit();
                }
            }
        }
        LOG.info(
                "{}: {} took {} ms for {} units",
                directory,
                phase,
                (System.nanoTime() - startNanos) / 1_000_000,
                units.size());
        Map<NodeInfo, RoaringBitmap> outputs = new LinkedHashMap<>();
        ledger.getPartials()
                .forEach(output -> outputs.computeIfAbsent(output.worker(), _ -> new RoaringBitmap())
                        .add(output.unit()));
        PhaseContext.Builder next = context.toBuilder().setInputPhase(phase).clearProducers();
        outputs.forEach((worker, held) ->
                next.addProducersBuilder().setWorker(Peers.toPeer(worker)).setUnits(UnitSets.encode(held)));
        return next.build();
    }

    /** Omits the workers that do not answer. */
    private Map<String, RoaringBitmap> listFinishedUnits(List<NodeInfo> targets, Phase phase) {
        Map<String, RoaringBitmap> finishedUnits = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            targets.forEach(worker -> executor.execute(() -> {
                try {
                    UnitSet units = Peers.createStub(runtime, worker)
                            .withDeadlineAfter(REQUEST_TIMEOUT)
                            .listUnits(createKey(phase));
                    finishedUnits.put(worker.id(), UnitSets.decode(units.getUnits()));
                } catch (RuntimeException e) {
                    LOG.warn("{}: worker {} does not answer: {}", directory, worker.id(), e.getMessage());
                }
            }));
        }
        return finishedUnits;
    }

    private PhaseKey createKey(Phase phase) {
        return PhaseKey.newBuilder().setDirectory(directory).setPhase(phase).build();
    }

    private static void failForLostWorker(NodeInfo worker) {
        throw new SkyshardException(ErrorCode.UNAVAILABLE, "worker " + worker.id() + " is unreachable");
    }

    private static String describePhase(Phase phase) {
        return switch (phase) {
            case INSPECT -> "inspecting files";
            case READ_KEYS -> "reading IDs and positions";
            case RESOLVE_KEYS -> "checking IDs";
            case ROUTE_ROWS -> "partitioning rows";
            case WRITE_CHUNKS -> "writing chunks";
            case WRITE_INDEX -> "writing the ID index";
            case WRITE_REPLICATED -> "writing replicated tables";
            case PHASE_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("phase " + phase);
        };
    }

    /** Keeps the workers supplied with one phase's units. Closing it cancels the running ones. */
    private final class Dispatcher implements AutoCloseable {
        private final PhaseContext context;
        private final List<UnitRequest> units;
        private final UnitQueues queues;
        private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        private final CompletionService<Completion> completions = new ExecutorCompletionService<>(executor);
        /** The context is sent once, and only to workers that get units. */
        private final Map<String, Supplier<Acknowledgment>> contextTransfers = new HashMap<>();

        /** A context with 200,000 chunks is 1.6 MB, and each transfer holds a copy. */
        private final Semaphore contextPermits = new Semaphore(MAXIMUM_CONTEXT_TRANSFERS);

        private long nextCheckNanos = System.nanoTime();

        Dispatcher(PhaseContext context, List<UnitRequest> units, UnitQueues queues) {
            this.context = context;
            this.units = units;
            this.queues = queues;
        }

        /** A unit with replicas frees its core while its files are copied, so such phases run more units than cores. */
        void startUnits() {
            int unitsPerCore = units.stream().anyMatch(unit -> unit.getReplicasCount() > 1) ? 2 : 1;
            int maximumCoreCount =
                    workers.stream().mapToInt(NodeInfo::coreCount).max().orElseThrow();
            for (int slot = 0; slot < unitsPerCore * maximumCoreCount; slot++) {
                for (NodeInfo worker : workers) {
                    if (slot < unitsPerCore * worker.coreCount()) {
                        startUnit(worker);
                    }
                }
            }
        }

        Completion waitForCompletion() {
            try {
                Future<Completion> future;
                do {
                    checkWorkers();
                    future = completions.poll(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                } while (future == null);
                Completion completion = future.get();
                startUnit(completion.worker());
                return completion;
            } catch (ExecutionException | InterruptedException e) {
                throw SkyshardException.classify(e);
            }
        }

        @Override
        public void close() {
            executor.shutdownNow();
        }

        private void startUnit(NodeInfo worker) {
            Integer unit = queues.takeUnit(worker.id());
            if (unit == null) {
                return;
            }
            Supplier<Acknowledgment> contextTransfer =
                    contextTransfers.computeIfAbsent(worker.id(), _ -> Suppliers.memoize(() -> sendContext(worker)));
            UnitRequest request = units.get(unit).toBuilder()
                    .setContextId(context.getId())
                    .setUnit(unit)
                    .build();
            Future<Completion> _ = completions.submit(() -> RpcErrors.invokeCall(() -> {
                Acknowledgment _ = contextTransfer.get();
                return new Completion(
                        worker, unit, Peers.createStub(runtime, worker).runUnit(request));
            }));
        }

        private Acknowledgment sendContext(NodeInfo worker) {
            contextPermits.acquireUninterruptibly();
            try {
                return Peers.createStub(runtime, worker)
                        .withDeadlineAfter(REQUEST_TIMEOUT)
                        .openPhase(context);
            } finally {
                contextPermits.release();
            }
        }

        /** A unit has no deadline, as its size is unknown; a paused or isolated worker leaves the membership. */
        private void checkWorkers() {
            if (System.nanoTime() - nextCheckNanos >= 0) {
                nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
                cancellationCheck.run();
                Set<NodeInfo> liveWorkers =
                        new HashSet<>(runtime.getMembership().getWorkers());
                workers.stream()
                        .filter(worker -> !liveWorkers.contains(worker))
                        .findFirst()
                        .ifPresent(PhaseRunner::failForLostWorker);
            }
        }
    }
}
