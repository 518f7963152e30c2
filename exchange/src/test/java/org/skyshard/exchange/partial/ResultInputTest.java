package org.skyshard.exchange.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.protocol.Partial;

/** The read of a synchronous result, from a holder whose first {@code failureCount} calls fail as on a reset connection. */
class ResultInputTest {
    private int callCount;

    @Test
    void repeatsTheCallAfterAReset() {
        try (PartialReader reader = openResult(1)) {
            assertThat(reader.readBatch()).isNull();
        }
        assertThat(callCount).isEqualTo(2);
    }

    @Test
    void doesNotWaitForALostHolder() {
        try (PartialReader reader = openResult(Integer.MAX_VALUE)) {
            assertThatThrownBy(reader::readBatch).isInstanceOf(UnreadablePartialException.class);
        }
        assertThat(callCount).isEqualTo(2);
    }

    private PartialReader openResult(int failureCount) {
        NodeConfiguration configuration = NodeConfiguration.createLocal(
                "coordinator-0", NodeRole.COORDINATOR, Path.of("unused"), "", new Settings(Map.of()));
        RpcChannels channels = new RpcChannels() {
            @Override
            public Channel getChannel(NodeInfo node, PriorityClass priorityClass) {
                throw new UnsupportedOperationException();
            }

            @Override
            public Channel getChannel(String nodeId, HostAndPort address) {
                return createChannel(++callCount <= failureCount ? Status.UNAVAILABLE : Status.OK);
            }
        };
        Partial partial = Partial.newBuilder()
                .setHolderId("worker-0")
                .setHolderAddress("localhost:1")
                .build();
        return new PartialFetcher(configuration, new Counters(), null, channels, null, null)
                .openResult("query", List.of(partial));
    }

    /** Each call ends with {@code status} and no message. */
    private static Channel createChannel(Status status) {
        return new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new ClientCall<>() {
                    @Override
                    public void start(Listener<R> listener, Metadata headers) {
                        options.getExecutor().execute(() -> listener.onClose(status, new Metadata()));
                    }

                    @Override
                    public void request(int messageCount) {}

                    @Override
                    public void cancel(String message, Throwable cause) {}

                    @Override
                    public void halfClose() {}

                    @Override
                    public void sendMessage(Q message) {}
                };
            }

            @Override
            public String authority() {
                return "localhost";
            }
        };
    }
}
