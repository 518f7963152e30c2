package org.skyshard.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.AbstractStub;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.concurrent.InlineWork;
import org.skyshard.cluster.security.CredentialsGenerator;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

class SocketCallTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final MethodDescriptor.Marshaller<StringValue> MARSHALLER =
            ProtoUtils.marshaller(StringValue.getDefaultInstance());
    private static final MethodDescriptor<StringValue, StringValue> METHOD = MethodDescriptor.newBuilder(
                    MARSHALLER, MARSHALLER)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("test/Call")
            .build();

    private final Closer closer = Closer.create();
    private final Set<Thread> socketThreads = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Thread> blockedThread = new CompletableFuture<>();
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

    @TempDir
    Path directory;

    private static final class Stub extends AbstractStub<Stub> {
        Stub(Channel channel, CallOptions options) {
            super(channel, options);
        }

        @Override
        protected Stub build(Channel channel, CallOptions options) {
            return new Stub(channel, options);
        }

        Future<StringValue> startCall(String text) {
            StringValue request = StringValue.of(text);
            return ClientCalls.futureUnaryCall(
                    getChannel()
                            .newCall(
                                    METHOD,
                                    SocketPool.preferSocket(this, request).getCallOptions()),
                    request);
        }

        Future<StringValue> startSocketCall(String text) {
            StringValue request = StringValue.of(text);
            return ClientCalls.futureUnaryCall(createSocketCall(request), request);
        }

        /** Sends one call on each of {@code socketCount} different sockets, and returns the number of failed ones. */
        int countFailedSocketCalls(int socketCount) throws InterruptedException {
            StringValue request = StringValue.getDefaultInstance();
            List<ClientCall<StringValue, StringValue>> calls = Stream.generate(() -> createSocketCall(request))
                    .limit(socketCount)
                    .toList();
            int failureCount = 0;
            for (ClientCall<StringValue, StringValue> call : calls) {
                try {
                    ClientCalls.futureUnaryCall(call, request).get();
                } catch (ExecutionException _) {
                    failureCount++;
                }
            }
            return failureCount;
        }

        /** Waits until a socket is idle, and reserves it. */
        private ClientCall<StringValue, StringValue> createSocketCall(StringValue request) {
            AtomicReference<ClientCall<StringValue, StringValue>> call = new AtomicReference<>();
            assertThat(Concurrency.waitUntil(
                            () -> {
                                call.set(getChannel()
                                        .newCall(
                                                METHOD,
                                                SocketPool.preferSocket(this, request)
                                                        .getCallOptions()));
                                return call.get() instanceof SocketClientCall;
                            },
                            TIMEOUT))
                    .isTrue();
            return call.get();
        }
    }

    @AfterEach
    void closeNodes() throws IOException {
        closer.close();
    }

    private RpcServer startServer(NodeCredentials credentials) {
        RpcServer server = new RpcServer("worker-0", "127.0.0.1", 0, credentials);
        closer.register(server::close);
        server.addService(() -> ServerServiceDefinition.builder("test")
                .addMethod(METHOD, ServerCalls.asyncUnaryCall(this::handleCall))
                .build());
        return server;
    }

    private void handleCall(StringValue request, StreamObserver<StringValue> observer) {
        if (Thread.currentThread().getName().equals("rpc-socket")) {
            socketThreads.add(Thread.currentThread());
        }
        ((ServerCallStreamObserver<StringValue>) observer).setOnCancelHandler(() -> cancellation.complete(true));
        switch (request.getValue()) {
            case "block" ->
                InlineWork.tryDefer(() -> blockedThread.complete(Thread.currentThread()) && cancellation.join());
            case "lower priority" ->
                InlineWork.tryDefer(() -> {
                    RpcErrors.sendResponse(observer, () -> request);
                    return false;
                });
            case "fail" ->
                observer.onError(
                        RpcErrors.toStatusException(new SkyshardException(ErrorCode.CORRUPT_DATA, "two\nlines")));
            default -> RpcErrors.sendResponse(observer, () -> request);
        }
    }

    private Stub createStub(String nodeId, RpcServer server, NodeCredentials credentials) {
        return createStub(nodeId, server.getPort(), credentials);
    }

    private Stub createStub(String nodeId, int port, NodeCredentials credentials) {
        GrpcChannels channels = new GrpcChannels(credentials);
        closer.register(channels::close);
        return new Stub(channels.getChannel(nodeId, HostAndPort.fromParts("127.0.0.1", port)), CallOptions.DEFAULT);
    }

    private NodeCredentials createCredentials(String name) throws IOException {
        CredentialsGenerator.generateCredentials(directory.resolve(name), List.of());
        return new NodeCredentials(directory.resolve(name));
    }

    @Test
    void givesEachOfConcurrentCallsItsOwnResponseWhileOthersAreCancelled() throws IOException {
        NodeCredentials credentials = createCredentials("cluster");
        Stub stub = createStub("worker-0", startServer(credentials), credentials);
        Futures.getUnchecked(stub.startSocketCall(""));
        var _ = Concurrency.mapInParallel(List.of(1, 2, 3, 4), seed -> {
            Random random = new Random(seed);
            for (int index = 0; index < 300; index++) {
                String text = (seed + ":" + index).repeat(1 << random.nextInt(14));
                Future<StringValue> response = stub.startCall(text);
                if (random.nextInt(4) == 0) {
                    response.cancel(true);
                } else {
                    assertThat(Futures.getUnchecked(response).getValue()).isEqualTo(text);
                }
            }
            return seed;
        });
    }

    @Test
    void servesNoClientWithOtherCredentialsOrAnotherTarget() throws IOException {
        NodeCredentials credentials = createCredentials("cluster");
        NodeCredentials foreign = createCredentials("foreign");
        Files.copy(
                credentials.directory().resolve(NodeCredentials.AUTHORITY_FILE),
                foreign.directory().resolve(NodeCredentials.AUTHORITY_FILE),
                StandardCopyOption.REPLACE_EXISTING);
        RpcServer server = startServer(credentials);
        Futures.getUnchecked(createStub("worker-0", server, credentials).startSocketCall(""));
        socketThreads.clear();
        List<Stub> stubs = List.of(
                createStub("worker-0", server, null),
                createStub("worker-0", server, foreign),
                createStub("worker-1", server, credentials));
        assertThat(Concurrency.waitUntil(
                        () -> {
                            stubs.forEach(stub ->
                                    assertThatThrownBy(stub.startCall("")::get).isInstanceOf(ExecutionException.class));
                            return !socketThreads.isEmpty();
                        },
                        Duration.ofSeconds(1)))
                .isFalse();
    }

    @Test
    void cancelsACallThatOccupiesItsReadingThread() {
        Stub stub = createStub("worker-0", startServer(null), null);
        Future<StringValue> response = stub.startSocketCall("block");
        assertThat(blockedThread).succeedsWithin(TIMEOUT).isIn(socketThreads);
        response.cancel(true);
        assertThat(cancellation).succeedsWithin(TIMEOUT);
        assertThat(stub.startSocketCall("next")).succeedsWithin(TIMEOUT).isEqualTo(StringValue.of("next"));
    }

    @Test
    void endsACallOnBothSidesAtItsDeadline() {
        Stub stub = createStub("worker-0", startServer(null), null);
        Futures.getUnchecked(stub.startSocketCall(""));
        assertThatThrownBy(stub.withDeadlineAfter(Duration.ofMillis(500)).startSocketCall("block")::get)
                .hasMessageContaining("DEADLINE_EXCEEDED");
        assertThat(cancellation).succeedsWithin(TIMEOUT);
    }

    @Test
    void replacesAThreadWhosePriorityWasLowered() throws Exception {
        Stub stub = createStub("worker-0", startServer(null), null);
        stub.startSocketCall("lower priority").get();
        assertThat(Iterables.getOnlyElement(socketThreads).join(TIMEOUT)).isTrue();
        assertThat(stub.startSocketCall("next")).succeedsWithin(TIMEOUT);
    }

    /** A query counts each failed call as the loss of a node, and fails at the eighth. */
    @Test
    void discardsAllIdleSocketsAfterAReset() throws Exception {
        ResettingProxy firewall =
                closer.register(new ResettingProxy(startServer(null).getPort()));
        Stub stub = createStub("worker-0", firewall.getPort(), null);
        Preconditions.checkState(stub.countFailedSocketCalls(16) == 0, "a call failed before the reset");
        firewall.invalidateConnections();
        var _ = stub.countFailedSocketCalls(2);
        assertThat(stub.countFailedSocketCalls(8))
                .as("failed calls after the first reset")
                .isZero();
    }

    @Test
    void reportsTheErrorOfAHandlerAndTheLossOfItsServer() {
        RpcServer server = startServer(null);
        Stub stub = createStub("worker-0", server, null);
        assertThatThrownBy(() -> RpcErrors.invokeCall(stub.startSocketCall("fail")::get))
                .hasMessage("two\nlines")
                .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
        Future<StringValue> response = stub.startSocketCall("block");
        server.close();
        assertThatThrownBy(() -> RpcErrors.invokeCall(response::get))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
}
