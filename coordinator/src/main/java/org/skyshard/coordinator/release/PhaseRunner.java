package org.skyshard.coordinator.release;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.archive.ArchiveTransfers;
import org.skyshard.exchange.ChunkLedger;
import org.skyshard.ingest.proto.Acknowledgment;
import org.skyshard.ingest.proto.IngestGrpc;
import org.skyshard.ingest.proto.ListRequest;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.PhaseContext;
import org.skyshard.ingest.proto.PhaseKey;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.proto.UnitSet;
import org.skyshard.ingest.shuffle.Peers;
import org.skyshard.storage.release.StoredFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the phases of one attempt of a load on a fixed set of workers. A unit that finds a file missing or damaged runs on its other replicas.
 * Any other failure ends the attempt; the next one reuses every unit that a reachable worker has finished or is still running. For one thread.
 */
final class PhaseRunner {
    private record Output(NodeInfo worker, int unit) {}

    private sealed interface Outcome {}

    /** The result waits in serialized form: parsed, those of all cores could take gigabytes. */
    private record Completion(NodeInfo worker, int unit, ByteString result) implements Outcome {}

    private record Failure(NodeInfo worker, int unit, SkyshardException cause) implements Outcome {}

    private static final Logger LOG = LoggerFactory.getLogger(PhaseRunner.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAXIMUM_CONTEXT_TRANSFERS = 64;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final Function<NodeInfo, IngestGrpc.IngestBlockingStub> stubs;
    private final Supplier<List<NodeInfo>> registeredWorkers;
    private final String directory;
    private final LoadProgress progress;
    private final Runnable cancellationCheck;
    private final boolean verifyChecksums;
    private List<NodeInfo> workers = List.of();
    private Set<String> omittedIds = Set.of();
    private long acceptedUnitCount;
    private Consumer<LoadSpace.Demand> demandCheck = _ -> {};
    private LoadSpace.Demand demand = new LoadSpace.Demand(0, 0, false, 1);

    /** Empty, or a colon and the last error of a worker that did not list its units. */
    private volatile String listingFailure = "";

    /** {@code cancellationCheck} throws if the load must stop. */
    PhaseRunner(
            Function<NodeInfo, IngestGrpc.IngestBlockingStub> stubs,
            Supplier<List<NodeInfo>> registeredWorkers,
            String directory,
            LoadProgress progress,
            Runnable cancellationCheck,
            boolean verifyChecksums) {
        this.verifyChecksums = verifyChecksums;
        this.stubs = stubs;
        this.registeredWorkers = registeredWorkers;
        this.directory = directory;
        this.progress = progress;
        this.cancellationCheck = cancellationCheck;
    }

    /** Chooses the workers of this attempt: the candidates that answer now. */
    void selectWorkers(List<NodeInfo> candidates) {
        selectWorkers(candidates, _ -> false);
    }

    /** Also omits the workers with a full disk, if {@code isSufficient} accepts the others. */
    void selectWorkers(List<NodeInfo> candidates, Predicate<List<NodeInfo>> isSufficient) {
        Map<String, UnitSet> listings = listUnits(candidates, Phase.INSPECT, "");
        workers = candidates.stream()
                .filter(worker -> listings.containsKey(worker.id()))
                .toList();
        if (workers.isEmpty()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "no worker is reachable" + listingFailure);
        }
        Set<String> fullIds =
                Set.copyOf(Maps.filterValues(listings, UnitSet::getHasFullDisk).keySet());
        List<NodeInfo> others = workers.stream()
                .filter(worker -> !fullIds.contains(worker.id()))
                .toList();
        if (!fullIds.isEmpty() && !others.isEmpty() && isSufficient.test(others)) {
            LOG.warn("{}: omitting the workers {}, whose disks are full", directory, fullIds);
            omittedIds = fullIds;
            workers = others;
        }
    }

    /** Returns the candidates that answer now, without those that {@link #selectWorkers} has omitted. */
    List<NodeInfo> listReachableWorkers(List<NodeInfo> candidates) {
        Set<String> reachable = listUnits(candidates, Phase.INSPECT, "").keySet();
        return candidates.stream()
                .filter(worker -> reachable.contains(worker.id()) && !omittedIds.contains(worker.id()))
                .toList();
    }

    List<NodeInfo> getWorkers() {
        return workers;
    }

    /** Runs a phase whose units are transfers of files. Fails if one of them does. */
    void runTransfers(String description, List<ArchiveTransfers.Task> tasks) {
        progress.startPhase(description, tasks.size());
        Map<StoredFile, SkyshardException> failures = ArchiveTransfers.runTasks(
                tasks.stream()
                        .map(task -> new ArchiveTransfers.Task(task.file(), task.worker(), () -> {
                            task.action().run();
                            progress.finishUnit();
                        }))
                        .toList(),
                cancellationCheck);
        acceptedUnitCount += tasks.size() - failures.size();
        if (!failures.isEmpty()) {
            SkyshardException failure = ArchiveTransfers.combineFailures(failures, "are not restored");
            // One worker's missing setting must not discard what the others have restored.
            throw failure.getCode().isRetryable()
                    ? failure
                    : new SkyshardException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure);
        }
    }

    /** {@code check} throws to refuse the load. */
    void setDemandCheck(Consumer<LoadSpace.Demand> check) {
        demandCheck = check;
    }

    /** Call this before the rows are read. The later phases leave each worker the space for its share of the replicas. */
    void declareDemand(LoadSpace.Demand newDemand) {
        demand = newDemand;
        demandCheck.accept(newDemand);
    }

    /** Returns the space of this attempt's workers, with the files that the load has on them. */
    LoadSpace measureSpace() {
        return createSpace(listUnitsOfWorkers(Phase.INSPECT, directory));
    }

    private LoadSpace createSpace(Map<String, UnitSet> listings) {
        return new LoadSpace(
                workers,
                Maps.transformValues(Maps.filterValues(listings, UnitSet::hasDiskUsage), UnitSet::getDiskUsage));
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
     * @return the context with this phase's output added to its input
     */
    PhaseContext runPhase(
            Phase phase,
            PhaseContext context,
            List<UnitRequest> units,
            int[] unitOrder,
            BiConsumer<Integer, UnitResult> consumer) {
        long startNanos = System.nanoTime();
        progress.startPhase(describePhase(phase), units.size());

        PhaseContext phaseContext = context.toBuilder()
                .setId(UUID.randomUUID().toString())
                .setKey(createKey(phase))
                .setDirectory(directory)
                .setVerifyChecksums(verifyChecksums)
                .build();
        long[] fingerprints = UnitFingerprints.computeFingerprints(phaseContext, units);
        Map<String, UnitSet> listings = listUnitsOfWorkers(phase, "");
        UnitQueues queues = new UnitQueues(units, unitOrder, findReusableUnits(phase, fingerprints, listings));
        queues.limitSharedUnits(createSpace(listings).limitUnitCounts(queues.countSharedUnits(), demand));
        ChunkLedger<Output> ledger = new ChunkLedger<>(RoaringBitmap.bitmapOfRange(0, units.size()));
        try (Dispatcher dispatcher = new Dispatcher(phaseContext, units, fingerprints, queues)) {
            dispatcher.startUnits();
            while (!ledger.isComplete()) {
                Completion completion = dispatcher.waitForCompletion();
                if (ledger.accept(
                        RoaringBitmap.bitmapOf(completion.unit()),
                        new Output(completion.worker(), completion.unit()))) {
                    consumer.accept(
                            completion.unit(), RpcErrors.invokeCall(() -> UnitResult.parseFrom(completion.result())));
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
        PhaseContext.Builder next = context.toBuilder()
                .setInputDigest(
                        context.getInputDigest() + Arrays.stream(fingerprints).sum());
        outputs.forEach((worker, held) -> next.addProducersBuilder()
                .setWorker(Peers.toPeer(worker))
                .setPhase(phase)
                .addAllUnits(held)
                .addAllFingerprints(
                        held.stream().mapToObj(unit -> fingerprints[unit]).toList()));
        return next.build();
    }

    /** Returns each worker's finished and running units, and has it discard those of other input. */
    private Map<String, RoaringBitmap> findReusableUnits(
            Phase phase, long[] fingerprints, Map<String, UnitSet> listings) {
        Long2IntOpenHashMap unitsByFingerprint = new Long2IntOpenHashMap(
                fingerprints, IntStream.range(0, fingerprints.length).toArray());
        Map<String, RoaringBitmap> reusableUnits = new HashMap<>();
        for (NodeInfo worker : workers) {
            RoaringBitmap reusable = reusableUnits.computeIfAbsent(worker.id(), _ -> new RoaringBitmap());
            UnitSet.Builder obsolete = UnitSet.newBuilder().setKey(createKey(phase));
            for (long fingerprint : requireNonNull(listings.get(worker.id())).getFingerprintsList()) {
                if (unitsByFingerprint.containsKey(fingerprint)) {
                    reusable.add(unitsByFingerprint.get(fingerprint));
                } else {
                    obsolete.addFingerprints(fingerprint);
                }
            }
            if (obsolete.getFingerprintsCount() > 0) {
                RpcErrors.invokeCall(() ->
                        stubs.apply(worker).withDeadlineAfter(REQUEST_TIMEOUT).discardUnits(obsolete.build()));
            }
        }
        return reusableUnits;
    }

    private Map<String, UnitSet> listUnitsOfWorkers(Phase phase, String measuredDirectory) {
        Map<String, UnitSet> listings = listUnits(workers, phase, measuredDirectory);
        workers.stream().filter(worker -> !listings.containsKey(worker.id())).forEach(PhaseRunner::failForLostWorker);
        return listings;
    }

    /** Returns the fingerprints of each worker's units, and omits the workers that do not answer. */
    private Map<String, UnitSet> listUnits(List<NodeInfo> targets, Phase phase, String measuredDirectory) {
        Map<String, UnitSet> listings = new ConcurrentHashMap<>();
        ListRequest request = ListRequest.newBuilder()
                .setKey(createKey(phase))
                .setMeasuredDirectory(measuredDirectory)
                .addAllWorkerIds(Lists.transform(targets, NodeInfo::id))
                .build();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            targets.forEach(worker -> executor.execute(() -> {
                try {
                    UnitSet units = stubs.apply(worker)
                            .withDeadlineAfter(REQUEST_TIMEOUT)
                            .listUnits(request);
                    listings.put(worker.id(), units);
                } catch (RuntimeException e) {
                    LOG.warn("{}: worker {} does not answer: {}", directory, worker.id(), e.getMessage());
                    listingFailure = ": " + e.getMessage();
                }
            }));
        }
        return listings;
    }

    private PhaseKey createKey(Phase phase) {
        return PhaseKey.newBuilder()
                .setRelease(progress.getStatus().release())
                .setPhase(phase)
                .build();
    }

    private static void failForLostWorker(NodeInfo worker) {
        throw new SkyshardException(ErrorCode.UNAVAILABLE, "worker " + worker.id() + " is unreachable");
    }

    private static String describePhase(Phase phase) {
        return switch (phase) {
            case INSPECT -> "inspecting files";
            case READ_KEYS -> "reading IDs and positions";
            case CHECK_IDS -> "checking IDs";
            case ASSIGN_CHUNKS -> "assigning chunks";
            case GROUP_INDEX -> "partitioning the indexes";
            case ROUTE_ROWS -> "partitioning rows";
            case WRITE_CHUNKS -> "writing chunks";
            case WRITE_INDEX -> "writing the indexes";
            case WRITE_REPLICATED -> "writing replicated tables";
            case PHASE_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("phase " + phase);
        };
    }

    /** Keeps the workers supplied with one phase's units. Closing it cancels the calls, but not the running units. */
    private final class Dispatcher implements AutoCloseable {
        private final PhaseContext context;
        private final List<UnitRequest> units;
        private final long[] fingerprints;
        private final UnitQueues queues;
        private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        private final CompletionService<Outcome> completions = new ExecutorCompletionService<>(executor);
        /** The context is sent once, and only to workers that get units. */
        private final Map<String, Supplier<Acknowledgment>> contextTransfers = new HashMap<>();

        /** A context with 200,000 chunks is up to 6 MB, and each transfer holds a copy. */
        private final Semaphore contextPermits = new Semaphore(MAXIMUM_CONTEXT_TRANSFERS);

        /** Has a worker once for each further unit that it could run. */
        private final List<NodeInfo> idleSlots = new ArrayList<>();

        private long nextCheckNanos = System.nanoTime();

        Dispatcher(PhaseContext context, List<UnitRequest> units, long[] fingerprints, UnitQueues queues) {
            this.fingerprints = fingerprints;
            this.context = context;
            this.units = units;
            this.queues = queues;
        }

        /** A unit with replicas frees its core while its files are fsynced and copied, so more units than cores run. */
        void startUnits() {
            int unitsPerCore = units.stream().anyMatch(unit -> unit.getReplicasCount() > 0) ? 2 : 1;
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
            while (true) {
                switch (waitForOutcome()) {
                    case Failure failure -> reassignUnit(failure);
                    case Completion completion -> {
                        startUnit(completion.worker());
                        return completion;
                    }
                }
            }
        }

        /** A worker with a replaced disk is registered long before it has all its files of the base or parent release. */
        private void reassignUnit(Failure failure) {
            if (failure.cause.getCode() != ErrorCode.CORRUPT_DATA
                    || !queues.requeueUnit(failure.unit, failure.worker.id())) {
                throw failure.cause;
            }
            LOG.info(
                    "{}: reassigning unit {} from {}: {}",
                    directory,
                    failure.unit,
                    failure.worker.id(),
                    failure.cause.getMessage());
            idleSlots.add(failure.worker);
            List<NodeInfo> slots = List.copyOf(idleSlots);
            idleSlots.clear();
            slots.forEach(this::startUnit);
        }

        private Outcome waitForOutcome() {
            try {
                Future<Outcome> future;
                do {
                    checkWorkers();
                    future = completions.poll(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                } while (future == null);
                return future.get();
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
                idleSlots.add(worker);
                return;
            }
            Supplier<Acknowledgment> contextTransfer =
                    contextTransfers.computeIfAbsent(worker.id(), _ -> Suppliers.memoize(() -> sendContext(worker)));
            UnitRequest request = units.get(unit).toBuilder()
                    .setContextId(context.getId())
                    .setUnit(unit)
                    .setFingerprint(fingerprints[unit])
                    .build();
            Future<Outcome> _ = completions.submit(() -> {
                try {
                    return RpcErrors.invokeCall(() -> {
                        Acknowledgment _ = contextTransfer.get();
                        return new Completion(
                                worker,
                                unit,
                                stubs.apply(worker).runUnit(request).toByteString());
                    });
                } catch (SkyshardException e) {
                    return new Failure(worker, unit, e);
                }
            });
        }

        private Acknowledgment sendContext(NodeInfo worker) {
            contextPermits.acquireUninterruptibly();
            try {
                return stubs.apply(worker).withDeadlineAfter(REQUEST_TIMEOUT).openPhase(context);
            } finally {
                contextPermits.release();
            }
        }

        /** A unit has no deadline, as its size is unknown; a paused or isolated worker leaves the membership. */
        private void checkWorkers() {
            if (System.nanoTime() - nextCheckNanos >= 0) {
                nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
                cancellationCheck.run();
                Set<NodeInfo> liveWorkers = new HashSet<>(registeredWorkers.get());
                workers.stream()
                        .filter(worker -> !liveWorkers.contains(worker))
                        .findFirst()
                        .ifPresent(PhaseRunner::failForLostWorker);
            }
        }
    }
}
