package org.skyshard.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.proto.ReplicaStatus;
import org.skyshard.cluster.proto.ReplicaStatusRequest;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.RpcServer;

class VersionCheckTest {
    @Test
    void refusesAWorkerOfTheFirstReleaseButNoneThatIsStarting() throws IOException {
        try (RpcServer server = new RpcServer("worker-0", "127.0.0.1", 0, null);
                GrpcChannels channels = new GrpcChannels(null)) {
            List<NodeInfo> workers = listWorkers(server);
            assertThatCode(() -> VersionCheck.checkWorkers(workers, channels)).doesNotThrowAnyException();

            server.addService(new ReplicaServiceGrpc.ReplicaServiceImplBase() {
                @Override
                public void verifyReplicas(ReleaseRecord release, StreamObserver<VerifyReplicasResponse> observer) {
                    observer.onError(Status.INTERNAL.asException());
                }
            });
            assertThatThrownBy(() -> VersionCheck.checkWorkers(workers, channels))
                    .hasMessageContaining("workers of version 0.1.0");
        }
    }

    @Test
    void acceptsAWorkerThatAddsItsServiceAfterTheFirstProbe() throws IOException {
        try (RpcServer server = new RpcServer("worker-0", "127.0.0.1", 0, null);
                GrpcChannels channels = new GrpcChannels(null)) {
            AtomicBoolean isStarted = new AtomicBoolean();
            server.addService(new ReplicaServiceGrpc.ReplicaServiceImplBase() {
                @Override
                public void getReplicaStatus(ReplicaStatusRequest request, StreamObserver<ReplicaStatus> observer) {
                    observer.onError(
                            (isStarted.getAndSet(true) ? Status.INTERNAL : Status.UNIMPLEMENTED).asException());
                }

                @Override
                public void verifyReplicas(ReleaseRecord release, StreamObserver<VerifyReplicasResponse> observer) {
                    observer.onError(Status.INTERNAL.asException());
                }
            });
            assertThatCode(() -> VersionCheck.checkWorkers(listWorkers(server), channels))
                    .doesNotThrowAnyException();
            assertThat(isStarted).isTrue();
        }
    }

    private static List<NodeInfo> listWorkers(RpcServer server) {
        return List.of(new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", server.getPort(), "", 2, 0, ""));
    }
}
