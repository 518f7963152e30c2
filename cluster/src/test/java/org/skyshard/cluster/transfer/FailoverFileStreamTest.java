package org.skyshard.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;

class FailoverFileStreamTest {
    private static final byte[] DATA = {1, 2, 3};

    private final List<String> calledIds = new ArrayList<>();

    @Test
    void reconnectsAfterTheConnectionsToAllHoldersWereReset() throws IOException {
        assertThat(readFile(new SocketException("Connection reset"), 2)).isEqualTo(DATA);
        assertThat(calledIds).containsExactly("a", "b", "a");
    }

    @Test
    void reconnectsAfterAnOrderlyClose() throws IOException {
        Status closed = Status.UNAVAILABLE.withDescription("Network closed for unknown reason");
        assertThat(readFile(createRemoteFiles(_ -> calledIds.size() <= 2 ? closed : Status.OK)))
                .isEqualTo(DATA);
        assertThat(calledIds).containsExactly("a", "b", "a");
    }

    @Test
    void reconnectsOnlyOnce() {
        assertThatThrownBy(() -> readFile(new SocketException("Connection reset"), 100))
                .hasMessageContaining("no live worker");
        assertThat(calledIds).containsExactly("a", "b", "a", "b");
    }

    @Test
    void doesNotRepeatAFailedConnectionAttempt() {
        assertThatThrownBy(() -> readFile(new ConnectException(), 2)).hasMessageContaining("no live worker");
        assertThat(calledIds).containsExactly("a", "b");
    }

    @Test
    void avoidsASilentHolderInLaterReads() throws IOException {
        GrpcRemoteFiles remoteFiles = createRemoteFiles(id -> id.equals("a") ? null : Status.OK);
        assertThat(readFile(remoteFiles)).isEqualTo(DATA);
        assertThat(readFile(remoteFiles)).isEqualTo(DATA);
        assertThat(calledIds).containsExactly("a", "b", "b");
    }

    @Test
    void returnsToASilentHolderIfTheOthersFail() throws IOException {
        GrpcRemoteFiles remoteFiles =
                createRemoteFiles(id -> calledIds.size() == 1 ? null : id.equals("a") ? Status.OK : Status.UNAVAILABLE);
        assertThat(readFile(remoteFiles)).isEqualTo(DATA);
        assertThat(calledIds).containsExactly("a", "b", "a");
    }

    /** The first {@code failureCount} calls fail with {@code cause}. */
    private byte[] readFile(IOException cause, int failureCount) throws IOException {
        return readFile(createRemoteFiles(
                _ -> calledIds.size() <= failureCount ? Status.UNAVAILABLE.withCause(cause) : Status.OK));
    }

    /** {@code statusById} returns null for a call that is never answered. */
    private GrpcRemoteFiles createRemoteFiles(Function<String, Status> statusById) {
        RpcChannels channels = new RpcChannels() {
            @Override
            public Channel getChannel(NodeInfo node, PriorityClass priorityClass) {
                calledIds.add(node.id());
                return createChannel(statusById.apply(node.id()));
            }

            @Override
            public Channel getChannel(String nodeId, HostAndPort address) {
                throw new UnsupportedOperationException();
            }
        };
        return new GrpcRemoteFiles(
                channels,
                Reflection.newProxy(
                        Membership.class, (_, _, arguments) -> Optional.of(createHolder((String) arguments[0]))));
    }

    private static byte[] readFile(GrpcRemoteFiles remoteFiles) throws IOException {
        List<NodeInfo> holders = List.of(createHolder("a"), createHolder("b"));
        ReadFileRequest request = ReadFileRequest.newBuilder()
                .setExpected(FileInfo.describeBytes("file", DATA).toMessage())
                .build();
        try (FailoverFileStream input =
                new FailoverFileStream(request, holders, () -> holders, remoteFiles, () -> {})) {
            return input.readAllBytes();
        }
    }

    private static NodeInfo createHolder(String id) {
        return new NodeInfo(id, NodeRole.WORKER, 1, "127.0.0.1", 1, "", 1, 0, "");
    }

    /** Each call ends with {@code status}, after one block of {@link #DATA} if that is OK. */
    private static Channel createChannel(Status status) {
        return new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                return new ClientCall<>() {
                    @Override
                    public void start(Listener<R> listener, Metadata headers) {
                        if (status == null) {
                            return;
                        }
                        options.getExecutor().execute(() -> {
                            if (status.isOk()) {
                                listener.onMessage(method.parseResponse(FileBlocks.wrapBytes(DATA, 0, DATA.length)
                                        .toByteString()
                                        .newInput()));
                            }
                            listener.onClose(status, new Metadata());
                        });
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
