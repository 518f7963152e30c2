package org.skyshard.cluster.rpc;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.BindableService;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.util.MutableHandlerRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** A node's gRPC server, with mutual TLS when there are credentials. Services can be added while it runs. */
public final class RpcServer implements AutoCloseable {
    /** The node that the caller addresses. Another node that has since acquired the address rejects the call. */
    static final Metadata.Key<String> TARGET_NODE_KEY =
            Metadata.Key.of("skyshard-node", Metadata.ASCII_STRING_MARSHALLER);

    static final Metadata.Key<String> PRIORITY_CLASS_KEY =
            Metadata.Key.of("skyshard-lane", Metadata.ASCII_STRING_MARSHALLER);

    static final int MAX_METADATA_BYTES = 256 << 10;

    /** Shared by all servers of a process. */
    private static final EventLoopGroup EVENT_LOOPS =
            EventLoops.createGroup(new DefaultThreadFactory("rpc-server", true));

    /** A service with a method that never blocks. Its calls in {@link PriorityClass#INTERACTIVE} run on the network thread, ahead of queued bulk calls. */
    public interface InteractiveService {
        MethodDescriptor<?, ?> getNonBlockingMethod();
    }

    private final MutableHandlerRegistry registry = new MutableHandlerRegistry();
    private final Set<String> diskBoundServices = ConcurrentHashMap.newKeySet();
    private final ExecutorService diskExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("rpc-disk-", 0).factory());
    private final Set<String> nonBlockingMethods = ConcurrentHashMap.newKeySet();
    private final Executor virtualExecutor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("rpc-server").factory());
    private final SocketCallServer socketServer;
    private final Server server;

    /** Starts listening; port 0 selects a free port. */
    public RpcServer(String nodeId, String bindHost, int port, @Nullable NodeCredentials credentials) {
        NodeCredentials.checkBindHost(bindHost, credentials);
        socketServer = new SocketCallServer(nodeId, registry, credentials);
        try {
            server = NettyServerBuilder.forAddress(
                            new InetSocketAddress(bindHost, port),
                            credentials == null
                                    ? InsecureServerCredentials.create()
                                    : credentials.createServerCredentials())
                    .directExecutor()
                    .channelFactory(() -> new SharedPortChannel(socketServer, credentials != null))
                    .bossEventLoopGroup(EVENT_LOOPS)
                    .workerEventLoopGroup(EVENT_LOOPS)
                    .callExecutor(new CallExecutorSupplier())
                    .fallbackHandlerRegistry(registry)
                    .intercept(new TargetNodeCheck(nodeId))
                    .maxInboundMessageSize(RpcChannels.MAX_MESSAGE_BYTES)
                    .maxInboundMetadataSize(MAX_METADATA_BYTES)
                    .permitKeepAliveTime(1, TimeUnit.SECONDS)
                    .permitKeepAliveWithoutCalls(true)
                    .keepAliveTime(30, TimeUnit.SECONDS)
                    .keepAliveTimeout(30, TimeUnit.SECONDS)
                    .build()
                    .start();
        } catch (IOException failure) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "cannot listen on " + bindHost + ":" + port + ": "
                            + Throwables.getRootCause(failure).getMessage(),
                    failure);
        }
    }

    /** Mounts a service whose methods run on virtual threads. */
    public void addService(BindableService service) {
        if (service instanceof InteractiveService interactive) {
            nonBlockingMethods.add(interactive.getNonBlockingMethod().getFullMethodName());
        }
        registry.addService(service);
    }

    /** Mounts a service on platform threads: long file I/O would occupy the carriers of all virtual threads. */
    public void addDiskBoundService(BindableService service) {
        ServerServiceDefinition definition = service.bindService();
        diskBoundServices.add(definition.getServiceDescriptor().getName());
        if (service instanceof BlockService blockService) {
            socketServer.setBlockService(blockService);
        }
        registry.addService(definition);
    }

    public int getPort() {
        return server.getPort();
    }

    @Override
    public void close() {
        socketServer.close();
        try {
            server.shutdownNow().awaitTermination(5, TimeUnit.SECONDS);
        } catch (InterruptedException interruption) {
            throw Concurrency.restoreInterrupt(interruption);
        } finally {
            diskExecutor.shutdownNow();
        }
    }

    private final class CallExecutorSupplier implements ServerCallExecutorSupplier {
        @Override
        public <Q, R> Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
            if (nonBlockingMethods.contains(call.getMethodDescriptor().getFullMethodName())
                    && PriorityClass.INTERACTIVE.name().equals(headers.get(PRIORITY_CLASS_KEY))) {
                return MoreExecutors.directExecutor();
            }
            return diskBoundServices.contains(call.getMethodDescriptor().getServiceName())
                    ? diskExecutor
                    : virtualExecutor;
        }
    }

    private record TargetNodeCheck(String nodeId) implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            String targetId = headers.get(TARGET_NODE_KEY);
            if (nodeId.equals(targetId)) {
                return next.startCall(call, headers);
            }
            call.close(
                    Status.UNAVAILABLE.withDescription(
                            "expected node " + targetId + " at this address, but found " + nodeId),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
    }
}
