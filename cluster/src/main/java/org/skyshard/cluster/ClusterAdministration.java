package org.skyshard.cluster;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.metadata.ZooKeeperStore;
import org.skyshard.cluster.proto.DrainProgress;
import org.skyshard.cluster.proto.DrainRequest;
import org.skyshard.cluster.proto.DrainServiceGrpc;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.ReplicationReport;
import org.skyshard.cluster.proto.ReplicationServiceGrpc;
import org.skyshard.cluster.registry.OnDemandMembership;
import org.skyshard.cluster.release.CatalogStore;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.Lane;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.security.NodeCredentials;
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

    /** Returns the report of the first coordinator that answers. */
    public ReplicationReport fetchReplicationReport() {
        metadata.awaitWriteBarrier();
        SkyshardException lastFailure = new SkyshardException(ErrorCode.UNAVAILABLE, "no coordinator is registered");
        for (NodeInfo coordinator : membership.getCoordinators()) {
            try {
                return ReplicationServiceGrpc.newBlockingStub(channels.getChannel(coordinator, Lane.BULK))
                        .withDeadlineAfter(Duration.ofSeconds(20))
                        .getReplicationReport(EmptyMessage.getDefaultInstance());
            } catch (StatusRuntimeException failure) {
                lastFailure = RpcErrors.toSkyshardException(failure);
            }
        }
        throw lastFailure;
    }

    /** Starts or stops moving all replicas off a worker. */
    public void setDraining(String workerId, boolean draining) {
        new CatalogStore(metadata).setDraining(workerId, draining);
    }

    /** Returns the number of jobs with files on a draining worker, or nothing until every coordinator has counted its share. */
    public OptionalInt countJobsOnWorker(String workerId) {
        List<NodeInfo> coordinators = membership.getCoordinators();
        List<DrainProgress> shares = Concurrency.mapInParallel(coordinators, coordinator -> {
            try {
                return DrainServiceGrpc.newBlockingStub(channels.getChannel(coordinator, Lane.BULK))
                        .withDeadlineAfter(Duration.ofSeconds(5))
                        .getDrainProgress(
                                DrainRequest.newBuilder().setWorkerId(workerId).build());
            } catch (StatusRuntimeException _) {
                return DrainProgress.getDefaultInstance();
            }
        });
        return !shares.isEmpty() && shares.stream().allMatch(share -> share.getCoordinatorCount() == shares.size())
                ? OptionalInt.of(
                        shares.stream().mapToInt(DrainProgress::getJobCount).sum())
                : OptionalInt.empty();
    }

    @Override
    public void close() {
        channels.close();
        metadata.close();
    }
}
