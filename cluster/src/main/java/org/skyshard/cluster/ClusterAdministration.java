package org.skyshard.cluster;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.MetadataStore;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.proto.ArchiveCheckRequest;
import org.skyshard.cluster.proto.ArchiveHealth;
import org.skyshard.cluster.proto.ArchiveServiceGrpc;
import org.skyshard.cluster.proto.DrainProgress;
import org.skyshard.cluster.proto.DrainRequest;
import org.skyshard.cluster.proto.DrainServiceGrpc;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.JobReplication;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.cluster.proto.ReplicationServiceGrpc;
import org.skyshard.cluster.proto.WorkerReplication;
import org.skyshard.cluster.registry.KnownWorkers;
import org.skyshard.cluster.registry.OnDemandMembership;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.cluster.transfer.DamageForwarder;
import org.skyshard.cluster.transfer.GrpcRemoteFiles;
import org.skyshard.cluster.transfer.WorkerReplicatedFiles;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** An operator's connection to a cluster, which needs the nodes' credentials. */
public final class ClusterAdministration implements AutoCloseable {
    private final ZooKeeperStore metadata;
    private final GrpcChannels channels;
    private final Membership membership;

    public ClusterAdministration(String metadataAddresses, @Nullable NodeCredentials credentials) {
        metadata = new ZooKeeperStore(metadataAddresses, ZooKeeperStore.DEFAULT_SESSION_TIMEOUT, credentials);
        channels = new GrpcChannels(credentials);
        membership = new OnDemandMembership(metadata);
    }

    /** Returns the report of the first coordinator that reaches every worker, or else of the one that reaches the most. */
    public ReplicationReport fetchReplicationReport() {
        metadata.awaitWriteBarrier();
        SkyshardException lastFailure = new SkyshardException(ErrorCode.UNAVAILABLE, "no coordinator is registered");
        ReplicationReport bestReport = null;
        for (NodeInfo coordinator : membership.getCoordinators()) {
            try {
                ReplicationReport report = ReplicationServiceGrpc.newBlockingStub(
                                channels.getChannel(coordinator, PriorityClass.BULK))
                        .withDeadlineAfter(Duration.ofSeconds(20))
                        .getReplicationReport(EmptyMessage.getDefaultInstance());
                if (countUnresponsiveWorkers(report) == 0) {
                    return report;
                }
                if (bestReport == null || countUnresponsiveWorkers(report) < countUnresponsiveWorkers(bestReport)) {
                    bestReport = report;
                }
            } catch (StatusRuntimeException failure) {
                lastFailure = RpcErrors.toSkyshardException(failure);
            }
        }
        if (bestReport == null) {
            throw lastFailure;
        }
        return bestReport;
    }

    private static long countUnresponsiveWorkers(ReplicationReport report) {
        return report.getWorkersList().stream()
                .filter(WorkerReplication::getUnresponsive)
                .count();
    }

    /** Starts or stops moving all replicas off a worker. */
    public void setDraining(String workerId, boolean draining) {
        new CatalogStore(metadata).setDraining(workerId, draining);
    }

    /** Holds back the repair of a failure domain until {@code end}, which replaces an earlier one. A time in the past ends the maintenance. */
    public void setMaintenanceEnd(String domain, Instant end) {
        Set<String> domains =
                new TreeSet<>(KnownWorkers.mapAbsentWorkers(metadata, List.of()).values());
        CatalogStore catalog = new CatalogStore(metadata);
        domains.addAll(catalog.readLatestCatalog()
                .catalog()
                .getMaintenanceEndMillisMap()
                .keySet());
        if (!domains.contains(domain)) {
            throw new SkyshardException(
                    ErrorCode.NOT_FOUND,
                    "no worker has the failure domain " + domain + "; the domains include "
                            + String.join(", ", Iterables.limit(domains, 10)));
        }
        if (end.isAfter(Instant.now())) {
            FormatLevel.checkNodes(membership, FormatLevel.VERSION_0_6_0, "start maintenance");
        }
        catalog.setMaintenanceEnd(domain, end);
    }

    /** Returns whether {@code workerId} has ever registered as a worker, or holds files of a job. */
    public boolean isKnownWorker(String workerId) {
        return KnownWorkers.mapAbsentWorkers(metadata, List.of()).containsKey(workerId)
                || fetchJobReplication().values().stream()
                        .anyMatch(share -> share.getIneligibleHolderIdsList().contains(workerId));
    }

    /** Returns the sum of the coordinators' counts for a draining worker, with a coordinator count of 0 unless all are complete. */
    public DrainProgress fetchDrainProgress(String workerId) {
        List<DrainProgress> shares = Concurrency.mapInParallel(membership.getCoordinators(), coordinator -> {
            try {
                return createDrainStub(coordinator)
                        .getDrainProgress(
                                DrainRequest.newBuilder().setWorkerId(workerId).build());
            } catch (StatusRuntimeException _) {
                return DrainProgress.getDefaultInstance();
            }
        });
        List<DrainProgress> maintained =
                shares.stream().filter(share -> !share.getHasNoShare()).toList();
        // Coordinators that count all of them agree on the shares. Otherwise they may exclude different ones.
        boolean isComplete = maintained.stream().allMatch(share -> share.getCoordinatorCount() == maintained.size())
                && (maintained.size() == shares.size()
                        || maintained.stream()
                                        .mapToInt(DrainProgress::getShareIndex)
                                        .distinct()
                                        .count()
                                == maintained.size());
        return DrainProgress.newBuilder()
                .setCoordinatorCount(isComplete ? maintained.size() : 0)
                .setJobCount(
                        shares.stream().mapToInt(DrainProgress::getJobCount).sum())
                .setLostJobCount(
                        shares.stream().mapToInt(DrainProgress::getLostJobCount).sum())
                .build();
    }

    /**
     * Returns the report on each coordinator's share of the jobs, by coordinator ID. That of a coordinator that does not answer is incomplete.
     */
    public Map<String, JobReplication> fetchJobReplication() {
        return ImmutableMap.copyOf(Concurrency.mapInParallel(
                membership.getCoordinators(),
                coordinator -> Map.entry(coordinator.id(), fetchJobReplication(coordinator))));
    }

    public MetadataStore getMetadataStore() {
        return metadata;
    }

    /** Returns access to the replicated files on the workers that are registered now. It reports damage to a coordinator. */
    public WorkerReplicatedFiles createReplicatedFiles() {
        List<String> drainingIds =
                new CatalogStore(metadata).readLatestCatalog().catalog().getDrainingWorkerIdsList();
        WorkerReplicatedFiles files = new WorkerReplicatedFiles(
                new GrpcRemoteFiles(channels, membership), membership, metadata, drainingIds::contains, Set::of, "");
        var _ = files.addDamageListener(new DamageForwarder(membership, channels)::sendReport);
        return files;
    }

    /** Has the registered workers checksum and repair their replicas of all releases. Returns the damage that remains. */
    public List<String> verifyReleases() {
        return new CatalogStore(metadata)
                .readLatestCatalog().listCompleteReleases().stream()
                        .flatMap(release -> Concurrency.mapInParallel(
                                membership.getWorkers(),
                                worker -> NodeCalls.callWhileRegistered(
                                        membership,
                                        worker,
                                        () -> ReplicaServiceGrpc.newBlockingStub(
                                                        channels.getChannel(worker, PriorityClass.BULK))
                                                .verifyReplicas(release)))
                                .stream())
                        .flatMap(response -> response.getUnrepairedList().stream())
                        .toList();
    }

    /** Returns the state of each release's archive, from the first coordinator that answers. */
    public List<ArchiveHealth> checkArchives(boolean verifyChecksums) {
        if (new CatalogStore(metadata)
                .readLatestCatalog().listCompleteReleases().stream().noneMatch(ReleaseRecord::hasArchive)) {
            return List.of();
        }
        SkyshardException lastFailure = new SkyshardException(ErrorCode.UNAVAILABLE, "no coordinator is registered");
        for (NodeInfo coordinator : membership.getCoordinators()) {
            try {
                return NodeCalls.callWhileRegistered(
                                membership,
                                coordinator,
                                () -> ArchiveServiceGrpc.newBlockingStub(
                                                channels.getChannel(coordinator, PriorityClass.BULK))
                                        .checkArchives(ArchiveCheckRequest.newBuilder()
                                                .setVerifyChecksums(verifyChecksums)
                                                .build()))
                        .getArchivesList();
            } catch (SkyshardException failure) {
                lastFailure = failure;
            }
        }
        throw lastFailure;
    }

    private JobReplication fetchJobReplication(NodeInfo coordinator) {
        try {
            return createDrainStub(coordinator).getJobReplication(EmptyMessage.getDefaultInstance());
        } catch (StatusRuntimeException _) {
            return JobReplication.getDefaultInstance();
        }
    }

    private DrainServiceGrpc.DrainServiceBlockingStub createDrainStub(NodeInfo coordinator) {
        return DrainServiceGrpc.newBlockingStub(channels.getChannel(coordinator, PriorityClass.BULK))
                .withDeadlineAfter(Duration.ofSeconds(20));
    }

    @Override
    public void close() {
        channels.close();
        metadata.close();
    }
}
