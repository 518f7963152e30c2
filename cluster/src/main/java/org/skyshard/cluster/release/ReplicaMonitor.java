package org.skyshard.cluster.release;

import com.google.common.collect.Maps;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.placement.CopyPrioritizer;
import org.skyshard.cluster.placement.Placement;
import org.skyshard.cluster.placement.ReplicaIndex;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaStatus;
import org.skyshard.cluster.proto.ReplicaStatusRequest;
import org.skyshard.cluster.proto.VerifiedReplicas;

/** Polls the workers for their verified replicas. An unchanged list is not sent or indexed again. Thread-safe. */
final class ReplicaMonitor {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(10);

    /** The answers of one poll. A worker that did not answer has no verified replica. */
    record PollResult(Map<NodeInfo, ReplicaStatus> statuses, Map<String, ReplicaIndex> indexesByHash) {
        ReplicaIndex getIndex(ReleaseRecord release) {
            return indexesByHash.computeIfAbsent(
                    release.getManifestHash() + release.getArchive().getUrl(),
                    _ -> new ReplicaIndex(release.getUnitCount(), selectReplicas(release), release.hasArchive()));
        }

        /**
         * As {@link #getIndex}, but a worker outside the {@code current} placement has a unit only once it also has the unit's
         * value-added files, so that they move together. Files of which no worker has a replica delay no move.
         */
        ReplicaIndex getJointIndex(ReleaseRecord release, List<ReleaseRecord> dependents, Placement current) {
            if (dependents.isEmpty() || !release.hasTargetPlacement()) {
                return getIndex(release);
            }
            Map<String, VerifiedReplicas> replicasByWorker = selectReplicas(release);
            replicasByWorker.replaceAll((workerId, replicas) -> replicas.toBuilder()
                    .clearAssignedUnits()
                    .addAllAssignedUnits(replicas.getAssignedUnitsList().stream()
                            .filter(unit -> current.isAssigned(unit, workerId)
                                    || dependents.stream()
                                            .map(this::getIndex)
                                            .allMatch(index -> index.hasAssignedReplica(unit, workerId)
                                                    || !index.isRestorable(unit)))
                            .toList())
                    .build());
            return new ReplicaIndex(release.getUnitCount(), replicasByWorker, release.hasArchive());
        }

        /** Returns the replicas of the release by worker ID, without the workers that have not loaded it. */
        Map<String, VerifiedReplicas> selectReplicas(ReleaseRecord release) {
            Map<String, VerifiedReplicas> replicasByWorker = new TreeMap<>();
            statuses.forEach((worker, status) -> status.getReleasesList().stream()
                    .filter(replicas -> replicas.getManifestHash().equals(release.getManifestHash()))
                    .forEach(replicas -> replicasByWorker.put(worker.id(), replicas)));
            return replicasByWorker;
        }
    }

    private final ReleaseServices services;
    private volatile PollResult lastResult = new PollResult(Map.of(), new ConcurrentHashMap<>());

    ReplicaMonitor(ReleaseServices services) {
        this.services = services;
    }

    /** Returns what the workers know; with a {@code prioritizer}, it also sends them the priorities of their copies. */
    PollResult pollWorkers(@Nullable CopyPrioritizer prioritizer) {
        return sendRequests(
                POLL_TIMEOUT,
                worker -> prioritizer == null
                        ? ReplicaStatusRequest.newBuilder()
                        : ReplicaStatusRequest.newBuilder().setCopyHints(prioritizer.createHints(worker.id())));
    }

    PollResult getLastResult() {
        return lastResult;
    }

    /** Makes each worker compare its disk with the catalog before it answers. */
    PollResult refreshWorkers() {
        return sendRequests(
                REFRESH_TIMEOUT, _ -> ReplicaStatusRequest.newBuilder().setRefresh(true));
    }

    /** Makes the workers checksum a release's file that a read on this coordinator found damaged. Does not block. */
    void reportDamage(String fileName) {
        if (fileName.startsWith(CatalogStore.RELEASES_DIRECTORY + "/")) {
            services.membership()
                    .getWorkers()
                    .forEach(worker -> Thread.startVirtualThread(() -> services.reportDamagedFile(worker, fileName)));
        }
    }

    private PollResult sendRequests(Duration timeout, Function<NodeInfo, ReplicaStatusRequest.Builder> requests) {
        PollResult previous = lastResult;
        Map<NodeInfo, ReplicaStatus> statuses = Concurrency.mapInParallel(
                        services.membership().getWorkers(),
                        worker -> fetchStatus(worker, requests.apply(worker), timeout, previous)
                                .map(status -> Map.entry(worker, status)))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        boolean unchanged = Maps.transformValues(statuses, ReplicaStatus::getFingerprint)
                .equals(Maps.transformValues(previous.statuses(), ReplicaStatus::getFingerprint));
        PollResult result = new PollResult(statuses, unchanged ? previous.indexesByHash() : new ConcurrentHashMap<>());
        lastResult = result;
        return result;
    }

    private Optional<ReplicaStatus> fetchStatus(
            NodeInfo worker, ReplicaStatusRequest.Builder request, Duration timeout, PollResult previous) {
        ReplicaStatus known = previous.statuses().getOrDefault(worker, ReplicaStatus.getDefaultInstance());
        try {
            ReplicaStatus status = services.createReplicaStub(worker)
                    .withDeadlineAfter(timeout)
                    .getReplicaStatus(
                            request.setKnownFingerprint(known.getFingerprint()).build());
            return Optional.of(
                    status.getFingerprint() == known.getFingerprint()
                            ? status.toBuilder()
                                    .addAllReleases(known.getReleasesList())
                                    .build()
                            : status);
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }
}
