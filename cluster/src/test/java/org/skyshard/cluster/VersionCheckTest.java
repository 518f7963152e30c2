package org.skyshard.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.ReleaseRecord;
import org.skyshard.cluster.proto.ReplicaServiceGrpc;
import org.skyshard.cluster.proto.VerifyReplicasResponse;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.RpcServer;

class VersionCheckTest {
    @Test
    void refusesAWorkerOfTheFirstReleaseButNoneThatIsStarting() throws IOException {
        try (RpcServer server = new RpcServer("worker-0", "127.0.0.1", 0, null);
                GrpcChannels channels = new GrpcChannels(null)) {
            List<NodeInfo> workers =
                    List.of(new NodeInfo("worker-0", NodeRole.WORKER, 1, "127.0.0.1", server.getPort(), "", 2, 0, ""));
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
}
