package org.skyshard.coordinator.release;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.protocol.LoadStatusRequest;
import org.skyshard.coordinator.protocol.LoadStatusResponse;
import org.skyshard.coordinator.protocol.LoadStatusServiceGrpc;

/** Reads a load's status from the coordinator that accepted it, so that a client can poll through a load balancer. */
public final class LoadStatusRouter extends LoadStatusServiceGrpc.LoadStatusServiceImplBase {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private final String localId;
    private final Membership membership;
    private final RpcChannels channels;
    private final ReleaseService releases;

    public LoadStatusRouter(String localId, Membership membership, RpcChannels channels, ReleaseService releases) {
        this.localId = localId;
        this.membership = membership;
        this.channels = channels;
        this.releases = releases;
    }

    /** Returns {@code status} with this coordinator's ID. */
    public LoadStatus markLocal(LoadStatus status) {
        return status.withCoordinator(localId);
    }

    /** A null {@code coordinatorId} means this coordinator. */
    public LoadStatus fetchStatus(String release, @Nullable String coordinatorId) {
        if (coordinatorId == null || coordinatorId.equals(localId)) {
            return markLocal(releases.getLoadStatus(release));
        }
        NodeInfo coordinator = membership.getCoordinators().stream()
                .filter(node -> node.id().equals(coordinatorId))
                .findFirst()
                .orElseThrow(() -> new SkyshardException(
                        ErrorCode.UNAVAILABLE, "coordinator " + coordinatorId + " is not registered"));
        LoadStatusResponse response = RpcErrors.invokeCall(() -> LoadStatusServiceGrpc.newBlockingStub(
                        channels.getChannel(coordinator, PriorityClass.INTERACTIVE))
                .withDeadlineAfter(CALL_TIMEOUT)
                .getStatus(LoadStatusRequest.newBuilder().setRelease(release).build()));
        return new LoadStatus(
                release,
                LoadStatus.State.valueOf(response.getState()),
                response.getPhase(),
                response.getFinishedUnits(),
                response.getTotalUnits(),
                response.getErrorCode().isEmpty() ? null : ErrorCode.valueOf(response.getErrorCode()),
                response.getMessage(),
                new TreeMap<>(response.getTotalsMap()),
                coordinatorId);
    }

    @Override
    public void getStatus(LoadStatusRequest request, StreamObserver<LoadStatusResponse> observer) {
        RpcErrors.sendResponse(observer, () -> {
            LoadStatus status = releases.getLoadStatus(request.getRelease());
            return LoadStatusResponse.newBuilder()
                    .setState(status.state().name())
                    .setPhase(status.phase())
                    .setFinishedUnits(status.finishedUnits())
                    .setTotalUnits(status.totalUnits())
                    .setErrorCode(Objects.toString(status.errorCode(), ""))
                    .setMessage(status.message())
                    .putAllTotals(status.totals())
                    .build();
        });
    }
}
