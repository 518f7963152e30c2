package org.skyshard.coordinator.release;

import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.cluster.registry.PlannedShutdowns;
import org.skyshard.cluster.release.LoadRecord;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.cluster.release.ReleaseCatalog;
import org.skyshard.cluster.release.ReleaseState;
import org.skyshard.cluster.release.ReleaseStatus;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.NodeSettings;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.partition.UnitMemory;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.Peer;
import org.skyshard.ingest.proto.Retention;
import org.skyshard.ingest.shuffle.Peers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One load, from the reservation of its name until the release is staged. It repeats attempts while they make progress.
 * Invalid input drops the release, but the workers retain its units for a corrected load; any other failure leaves it LOADING, and the same request resumes it on any
 * coordinator. After a crash, a {@link LoadSupervisor} does that.
 */
final class LoadJob {
    private static final Logger LOG = LoggerFactory.getLogger(LoadJob.class);
    private static final int FORMAT_VERSION = 1;
    private static final int MAXIMUM_FAILURE_COUNT = 10;
    private static final int MAXIMUM_INTERNAL_FAILURE_COUNT = 3;
    private static final int MAXIMUM_CRASH_COUNT = 2;
    private static final Duration RETRY_DELAY_STEP = Duration.ofMillis(500);
    /** How long after a planned event or an outage of the metadata store an unavailable node counts as no failure. */
    private static final Duration MAINTENANCE_GRACE = Duration.ofMinutes(10);

    private static final Duration DROP_TIMEOUT = Duration.ofSeconds(30);
    private static final long MINIMUM_SEGMENT_BYTES = 4 << 20;
    private static final long MAXIMUM_SEGMENT_BYTES = 64 << 20;
    private static final int SEGMENTS_PER_CORE_MEMORY = 12;

    private enum Interruption {
        /** Workers were stopped or drained by an operator, the metadata store has no quorum, or a resumed load has no worker yet. */
        MAINTENANCE,
        CRASH,
        UNKNOWN
    }

    private final NodeConfiguration configuration;
    private final Membership membership;
    private final RpcChannels channels;
    private final PlannedShutdowns shutdowns;
    private final ReleaseCatalog catalog;
    private final LoadDirectoryGuard directoryGuard;
    private final ReleaseSource source;
    private final String name;
    private final String fingerprint;
    private final LoadProgress progress;
    private boolean wasListed;

    /** Set while the load is new. A load that has begun its work is never refused for its estimated size, since that would drop it. */
    private boolean checksSpace;

    /** Set for a resumed load until an attempt has had a worker. */
    private boolean awaitsFirstWorker;

    /** The workers that were usable since the last classification, so that a departure between two attempts is classified too. */
    private final Set<NodeInfo> knownWorkers = new HashSet<>();

    /** Set once a file may be damaged. Until then a retry does not reread the files that earlier attempts wrote. */
    private boolean verifyChecksums;

    /** Set once the directory may hold a manifest that this job has written. */
    private boolean hasStartedStaging;

    private volatile boolean isSuperseded;
    private volatile String reservedLoadId = "";

    LoadJob(
            NodeConfiguration configuration,
            Membership membership,
            RpcChannels channels,
            PlannedShutdowns shutdowns,
            ReleaseCatalog catalog,
            LoadDirectoryGuard directoryGuard,
            ReleaseSource source) {
        this.configuration = configuration;
        this.membership = membership;
        this.channels = channels;
        this.shutdowns = shutdowns;
        this.source = source;
        this.catalog = catalog;
        this.directoryGuard = directoryGuard;
        name = source.getRelease();
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putString(FORMAT_VERSION + " " + source.getOptions(), StandardCharsets.UTF_8);
        source.hashInputs(hasher);
        fingerprint = hasher.hash().toString().substring(0, 16);
        progress = new LoadProgress(name);
        knownWorkers.addAll(catalog.getPlacementWorkers());
    }

    LoadStatus getStatus() {
        return progress.getStatus();
    }

    /** Returns whether this job is still driving the load with {@code loadId}. */
    boolean isRunning(String loadId) {
        return getStatus().state() == LoadStatus.State.RUNNING && !isSuperseded && reservedLoadId.equals(loadId);
    }

    /** Stops this job, because another one has taken over its load or its release's name. */
    void supersede() {
        isSuperseded = true;
    }

    /** Returns the load's record, or null if an earlier request with the same inputs has already staged or published the release. */
    @Nullable
    LoadRecord reserveName() {
        ReleaseStatus existing = findStatus();
        if (existing != null
                && (existing.state() == ReleaseState.STAGED || existing.state() == ReleaseState.PUBLISHED)
                && getDirectory(existing).startsWith(getDirectoryPrefix())) {
            String difference = findDifference(existing);
            if (difference != null) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "release " + name + " is already loaded, but " + difference
                                + "; drop the release to load it again, or publish it as it is");
            }
            progress.startPhase(LoadStatus.ALREADY_LOADED_PHASE, 0);
            progress.reportSuccess();
            return null;
        }
        String directory =
                getDirectoryPrefix() + UUID.randomUUID().toString().substring(0, 8) + source.getDirectorySuffix();
        LoadRecord record = catalog.beginLoad(
                name,
                new LoadRecord(
                        directory,
                        directoryGuard.createRecordData(createSettings()),
                        source.getBaseHash(),
                        source.getOwner()));
        adoptReservation(record);
        checksSpace = record.directory().equals(directory)
                && configuration.settings().getValue(NodeSettings.LOAD_CHECK_SPACE);
        return record;
    }

    /** Returns why a new load with the same manifest and options could give other rows than {@code existing} has, or null. */
    private @Nullable String findDifference(ReleaseStatus existing) {
        int unavailableCount = catalog.countUnavailableUnits(name);
        if (unavailableCount > 0) {
            return unavailableCount
                    + " of its chunks and index shards have no available replica ('skyshard cluster health' names the workers to start)";
        }
        String changedName = source.findInputChangedAfter(catalog.getLastInputChangeTime(existing));
        if (changedName != null) {
            return "the contents or attributes of " + changedName + " have changed since";
        }
        if (source instanceof FileSource && catalog.hasOutdatedLoader(existing.manifestHash())) {
            return "by an earlier version of Skyshard, which may have read its files differently";
        }
        boolean isBaseReplaced = catalog.listReleases().stream()
                .anyMatch(other -> other.name().equals(existing.base())
                        && !other.manifestHash().isEmpty()
                        && !other.manifestHash().equals(existing.baseHash()));
        return isBaseReplaced ? "its base " + existing.base() + " has been loaded again since" : null;
    }

    /** Fails unless the load that made the reservation had the same inputs and options. */
    void adoptReservation(LoadRecord record) {
        if (!record.directory().startsWith(getDirectoryPrefix())) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "release " + name
                            + " has an unfinished load with other files or options; repeat that load, or drop the release first");
        }
        reservedLoadId = record.getLoadId();
    }

    /** Runs the load of a coordinator that is gone. The cluster may be starting, so it waits for workers without a timeout. */
    void resumeLoad(LoadRecord record) {
        awaitsFirstWorker = true;
        runLoad(record);
    }

    void runLoad(LoadRecord record) {
        try {
            runAttempts(record.directory(), parseSettings(record));

            progress.reportSuccess();
        } catch (InterruptedException | RuntimeException | Error e) {
            SkyshardException failure = SkyshardException.classify(e);
            LOG.warn(
                    "the load of release {} failed: {}",
                    name,
                    failure.getMessage(),
                    failure.getCode() == ErrorCode.INTERNAL ? e : null);
            if (isInputError(failure)) {
                dropRelease();
            }
            boolean isResumable = !isInputError(failure) && failure.getCode() != ErrorCode.CONFLICT;
            progress.reportFailure(
                    failure.getCode(),
                    failure.getMessage()
                            + (isResumable ? "; repeat the command to resume, or drop release " + name : ""));
        }
    }

    /** Stages the release on the calling thread, and throws a failure instead of reporting it. The caller drops what remains of it. */
    void stageRelease(LoadRecord record) throws InterruptedException {
        runAttempts(record.directory(), parseSettings(record));
    }

    private void runAttempts(String initialDirectory, LoadSettings settings) throws InterruptedException {
        String directory = initialDirectory;
        long bestUnitCount = 0;
        long graceDeadlineNanos = System.nanoTime() + (awaitsFirstWorker ? MAINTENANCE_GRACE.toNanos() : 0);
        Set<NodeInfo> attemptedWorkers = new HashSet<>();
        for (int failureCount = 1; ; failureCount++) {
            PhaseRunner runner = new PhaseRunner(
                    worker -> Peers.createStub(channels, worker),
                    this::listCandidates,
                    directory,
                    progress,
                    this::checkStillLoading,
                    verifyChecksums);
            try {
                checkStillLoading();
                runner.selectWorkers(listCandidates(), this::canExtendBase);
                String safeDirectory = hasStartedStaging
                        ? directory
                        : findOwnDirectory(directoryGuard.relocateIfStagedOnWorkers(name, runner.getWorkers()))
                                .orElse(directory);
                if (!safeDirectory.equals(directory)) {
                    directory = safeDirectory;
                    failureCount = 0;
                    continue;
                }
                runAttempt(directory, settings, runner);
                return;
            } catch (SkyshardException e) {
                ReleaseStatus status = findStatus();
                if (status != null
                        && !status.manifestHash().isEmpty()
                        && status.state() != ReleaseState.DROPPING
                        && LoadRecord.getLoadId(getDirectory(status)).equals(reservedLoadId)) {
                    // Another coordinator, or a commit with an unknown outcome, has staged this load.
                    return;
                }
                if (runner.getAcceptedUnitCount() > bestUnitCount) {
                    bestUnitCount = runner.getAcceptedUnitCount();
                    failureCount = 1;
                    attemptedWorkers.clear();
                }
                if (e.getCode() == ErrorCode.UNAVAILABLE) {
                    Interruption interruption = classifyInterruption(runner.getWorkers());
                    if (interruption == Interruption.MAINTENANCE) {
                        graceDeadlineNanos = System.nanoTime() + MAINTENANCE_GRACE.toNanos();
                    }
                    if (interruption != Interruption.CRASH && System.nanoTime() - graceDeadlineNanos < 0) {
                        progress.reportRetry(e.getMessage());
                        failureCount = 0;
                        attemptedWorkers.clear();
                        continue;
                    }
                }
                attemptedWorkers.addAll(runner.getWorkers());
                if (!runner.getWorkers().isEmpty()
                        && failureCount > MAXIMUM_CRASH_COUNT
                        && attemptedWorkers.size() - runner.getWorkers().size() >= MAXIMUM_CRASH_COUNT) {
                    // The same unit may be crashing or hanging one worker after another.
                    throw new SkyshardException(
                            e.getCode(),
                            "workers failed in " + failureCount
                                    + " attempts without progress; their logs have the causes, and the last error was: "
                                    + e.getMessage(),
                            e);
                }
                int limit = e.getCode() == ErrorCode.INTERNAL ? MAXIMUM_INTERNAL_FAILURE_COUNT : MAXIMUM_FAILURE_COUNT;
                if (isInputError(e)
                        || e.getCode() == ErrorCode.CONFLICT
                        || e.getCause() instanceof InterruptedException
                        || failureCount >= limit) {
                    throw e;
                }
                LOG.warn("retrying the load of release {}: {}", name, e.getMessage());
                verifyChecksums |= e.getCode() == ErrorCode.CORRUPT_DATA;
                progress.reportRetry(e.getMessage());
                Thread.sleep(RETRY_DELAY_STEP.multipliedBy(failureCount));
            }
        }
    }

    /** Returns the workers that can store files. An inherited placement may include a draining one. */
    private List<NodeInfo> listCandidates() {
        Set<String> failedIds = catalog.getReplicationReport().getWorkersList().stream()
                .filter(worker -> worker.getReadOnly() || !worker.getHungFile().isEmpty())
                .map(WorkerReplication::getId)
                .collect(Collectors.toSet());
        Set<String> drainingIds = catalog.getDrainingWorkerIds();
        Placement inherited = drainingIds.isEmpty() ? null : source.findInheritedPlacement();
        return membership.getWorkers().stream()
                .filter(worker -> !failedIds.contains(worker.id()))
                .filter(worker -> !drainingIds.contains(worker.id())
                        || (inherited != null && inherited.findUnits(worker.id()).length > 0))
                .toList();
    }

    /** Returns whether the load shares the units of its base, and needs no other workers than {@code workers}. */
    private boolean canExtendBase(List<NodeInfo> workers) {
        Placement placement = source.hasParent() ? null : source.findInheritedPlacement();
        Set<String> drainingIds = catalog.getDrainingWorkerIds();
        return placement != null
                && LoadPlacement.isSufficient(
                        placement,
                        workers.stream()
                                .filter(worker -> !drainingIds.contains(worker.id()))
                                .toList());
    }

    /** Returns why workers of a failed attempt are no longer usable. Waits first, since a call can fail before the membership changes. */
    private Interruption classifyInterruption(List<NodeInfo> workers) throws InterruptedException {
        Thread.sleep(RETRY_DELAY_STEP);
        awaitsFirstWorker &= workers.isEmpty();
        knownWorkers.addAll(workers);
        Set<NodeInfo> lostWorkers = Set.copyOf(Sets.difference(knownWorkers, Set.copyOf(listCandidates())));
        knownWorkers.removeAll(lostWorkers);
        try {
            if (!membership.isConnected() || awaitsFirstWorker) {
                return Interruption.MAINTENANCE;
            }
            if (lostWorkers.isEmpty()) {
                return Interruption.UNKNOWN;
            }
            return lostWorkers.stream()
                            .allMatch(worker -> catalog.getDrainingWorkerIds().contains(worker.id())
                                    || shutdowns.wasStopped(worker.getProcessName()))
                    ? Interruption.MAINTENANCE
                    : Interruption.CRASH;
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return Interruption.MAINTENANCE;
        }
    }

    /** Returns the directory that this load may stage or delete, or nothing if its name was staged, dropped or reused. */
    private Optional<String> findSafeDirectory() {
        return findOwnDirectory(directoryGuard.relocateIfStaged(name, membership.getWorkers()));
    }

    private Optional<String> findOwnDirectory(Optional<LoadRecord> record) {
        return record.filter(load -> load.getLoadId().equals(reservedLoadId)).map(LoadRecord::directory);
    }

    private void runAttempt(String directory, LoadSettings settings, PhaseRunner runner) {
        runner.setDemandCheck(demand -> {
            if (checksSpace) {
                checksSpace = false;
                // An inherited placement can need more of some workers, which the load names once they are full.
                Placement inherited = source.findInheritedPlacement();
                runner.measureSpace()
                        .checkDemand(
                                name,
                                inherited == null ? demand : demand.withReplicationFactor(inherited.getReplicaCount()));
            }
        });
        ReleaseSource.WrittenRelease written = source.writeRelease(directory, settings, runner);
        if (!hasStartedStaging && !findSafeDirectory().orElse(directory).equals(directory)) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE, "newer metadata may have staged release " + name + " in " + directory);
        }
        progress.reportTotals(written.totals());
        progress.startPhase("staging", 0);
        hasStartedStaging = true;

        long startNanos = System.nanoTime();
        catalog.stageRelease(
                written.manifest(), written.placement(), () -> listUsableWorkers(runner), written.properties());
        LOG.info(
                "{}: staging took {} ms",
                directory,
                Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }

    /** Returns the candidates that the attempt has used, and the others that answer now. */
    private List<NodeInfo> listUsableWorkers(PhaseRunner runner) {
        Set<String> usedIds = runner.getWorkers().stream().map(NodeInfo::id).collect(Collectors.toSet());
        List<NodeInfo> workers = new ArrayList<>(listCandidates());
        List<NodeInfo> unusedWorkers = workers.stream()
                .filter(worker -> !usedIds.contains(worker.id()))
                .toList();
        workers.removeAll(unusedWorkers);
        workers.addAll(runner.listReachableWorkers(unusedWorkers));
        return workers;
    }

    /** The catalog's cache may not show a new load at once, so absence counts only after presence. */
    private void checkStillLoading() {
        ReleaseStatus status = findStatus();
        if (isSuperseded || (status == null ? wasListed : status.state() != ReleaseState.LOADING)) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "release " + name + " was dropped during its load, or another command has replaced it");
        }
        wasListed |= status != null;
    }

    private LoadSettings createSettings() {
        List<NodeInfo> workers = catalog.getPlacementWorkers();
        long coreMemoryBytes = workers.stream()
                .mapToLong(worker -> worker.memoryBytes() / worker.coreCount())
                .min()
                .orElseThrow(() -> new SkyshardException(ErrorCode.UNAVAILABLE, "no worker is registered"));
        Map<String, Long> storedBytes = catalog.measureStoredBytes();
        return LoadSettings.newBuilder()
                .addAllWorkers(workers.stream()
                        .map(worker -> Peer.newBuilder()
                                .setId(worker.id())
                                .setFailureDomain(worker.failureDomain())
                                .setWeight(worker.weight())
                                .setStoredBytes(storedBytes.getOrDefault(worker.id(), 0L))
                                .build())
                        .toList())
                .setCoreCount(workers.stream().mapToInt(NodeInfo::coreCount).sum())
                .setUnitMemoryBytes(workers.stream()
                        .mapToLong(worker -> worker.memoryBytes()
                                / UnitMemory.getConcurrentUnitCount(worker.memoryBytes(), worker.coreCount()))
                        .min()
                        .orElseThrow())
                .setSegmentBytes(configuration
                        .settings()
                        .findValue(NodeSettings.LOAD_SEGMENT_BYTES)
                        .orElse(Math.clamp(
                                coreMemoryBytes / SEGMENTS_PER_CORE_MEMORY,
                                MINIMUM_SEGMENT_BYTES,
                                MAXIMUM_SEGMENT_BYTES)))
                .build();
    }

    /** The names of 1,000 workers would otherwise come close to the size limit of a load's record. */
    static byte[] compressSettings(LoadSettings settings) {
        try (InputStream compressed =
                new DeflaterInputStream(settings.toByteString().newInput())) {
            return compressed.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static LoadSettings parseSettings(LoadRecord record) {
        try {
            return LoadSettings.parseFrom(new InflaterInputStream(new ByteArrayInputStream(record.data())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void dropRelease() {
        try {
            findSafeDirectory().ifPresent(directory -> {
                retainUnits(membership, channels, name, true);
                catalog.abortLoad(name, directory, DROP_TIMEOUT);
            });
        } catch (SkyshardException e) {
            LOG.warn("cannot drop the failed release {}: {}", name, e.getMessage());
        }
    }

    /**
     * Sets whether the workers keep the units of a dropped release, and returns whether any did so before. A worker that
     * does not answer costs only repeated work, or disk space until its units expire.
     */
    static boolean retainUnits(Membership membership, RpcChannels channels, String release, boolean isRetained) {
        Retention request = Retention.newBuilder()
                .setRelease(release)
                .setRetained(isRetained)
                .build();
        return Concurrency.mapInParallel(membership.getWorkers(), worker -> {
                    try {
                        return Peers.createStub(channels, worker)
                                .withDeadlineAfter(DROP_TIMEOUT)
                                .retainUnits(request)
                                .getRetained();
                    } catch (StatusRuntimeException _) {
                        return false;
                    }
                })
                .contains(true);
    }

    private @Nullable ReleaseStatus findStatus() {
        return catalog.findRelease(name).orElse(null);
    }

    private String getDirectory(ReleaseStatus status) {
        try (PinnedRelease release = catalog.pinReleaseByHash(status.manifestHash())) {
            return release.getManifest().getDirectory();
        }
    }

    /** The directory's name records the inputs and the options. */
    private String getDirectoryPrefix() {
        return "releases/" + fingerprint + "-";
    }

    private static boolean isInputError(SkyshardException failure) {
        return failure.getCode() == ErrorCode.INVALID_INPUT || failure.getCode() == ErrorCode.LIMIT_EXCEEDED;
    }
}
