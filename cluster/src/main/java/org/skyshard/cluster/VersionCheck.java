package org.skyshard.cluster;

import com.google.common.collect.Iterables;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.proto.ReplicaStatusRequest;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Keeps a coordinator out of a cluster whose workers cannot run its plans, where it would take over jobs and fail them. */
final class VersionCheck {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAXIMUM_LISTED_WORKER_COUNT = 10;

    private VersionCheck() {}

    /** Fails with CONFLICT if one of {@code workers} answers as version 0.1.0 does. */
    static void checkWorkers(List<NodeInfo> workers, RpcChannels channels) {
        List<String> outdatedIds = Concurrency.mapInParallel(
                        workers, worker -> Optional.of(worker.id()).filter(_ -> isOutdated(worker, channels)))
                .stream()
                .flatMap(Optional::stream)
                .sorted()
                .toList();
        if (!outdatedIds.isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.CONFLICT,
                    "workers of version 0.1.0 cannot run this coordinator's plans; upgrade or stop them first: "
                            + String.join(", ", Iterables.limit(outdatedIds, MAXIMUM_LISTED_WORKER_COUNT))
                            + " (" + outdatedIds.size() + " in all)");
        }
    }

    /**
     * Version 0.1.0 has the service without GetReplicaStatus. A worker that is starting, at the address of an entry that has not
     * expired yet, has no method of the service, and then gains all at once.
     */
    private static boolean isOutdated(NodeInfo worker, RpcChannels channels) {
        var stub = ReplicaServiceGrpc.newBlockingStub(channels.getChannel(worker, PriorityClass.BULK))
                .withDeadlineAfter(PROBE_TIMEOUT);
        Runnable statusCall = () -> stub.getReplicaStatus(ReplicaStatusRequest.getDefaultInstance());
        return isUnimplemented(statusCall)
                && !isUnimplemented(() -> stub.verifyReplicas(ReleaseRecord.getDefaultInstance()))
                && isUnimplemented(statusCall);
    }

    private static boolean isUnimplemented(Runnable call) {
        try {
            call.run();
            return false;
        } catch (StatusRuntimeException failure) {
            return failure.getStatus().getCode() == Status.Code.UNIMPLEMENTED;
        }
    }
}
