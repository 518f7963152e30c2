package org.skyshard.cluster.rpc;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.concurrent.BackgroundTask;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.security.NodeCredentials;
import org.skyshard.common.SkyshardException;

/** {@link RpcChannels} over Netty, with mutual TLS when there are credentials. */
public final class GrpcChannels implements RpcChannels, AutoCloseable {
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * Lookups do not wait behind the encryption and parsing of a burst of scan tasks. Created on first use, since each event loop holds two
     * file descriptors, and never shut down, since a node exits when it loses an event loop.
     */
    private static final Supplier<EventLoopGroup> INTERACTIVE_EVENT_LOOPS =
            Suppliers.memoize(() -> EventLoops.createGroup(
                    Thread.ofPlatform().daemon().name("rpc-interactive-", 0).factory()));

    /** Never connects. It keeps gRPC's shared event loops, which would end with their last channel. */
    private static final Supplier<ManagedChannel> IDLE_CHANNEL = Suppliers.memoize(
            () -> NettyChannelBuilder.forAddress(new InetSocketAddress(0), InsecureChannelCredentials.create())
                    .build());

    private record Target(String nodeId, long incarnation, String host, int port, PriorityClass priorityClass) {}

    private record Connection(
            ManagedChannel channel, SocketPool sockets, BlockSocketPool blockSockets, AtomicLong lastReconnectNanos) {}

    private final ChannelCredentials channelCredentials;
    private final @Nullable Supplier<SSLContext> socketTls;

    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("rpc-client").factory());
    private final LoadingCache<Target, Connection> connections = Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofHours(24))
            .<Target, Connection>evictionListener(
                    (_, connection, _) -> requireNonNull(connection).channel().shutdown())
            .build(this::createConnection);

    private final BackgroundTask socketExpiry = new BackgroundTask(
            "rpc-socket-expiry",
            Duration.ofSeconds(1),
            () -> connections.asMap().values().forEach(connection -> {
                connection.sockets().closeExpiredSockets();
                connection.blockSockets().closeIdleSockets();
            }));

    public GrpcChannels(@Nullable NodeCredentials credentials) {
        socketTls = credentials == null ? null : Suppliers.memoize(credentials::createSslContext);
        try {
            channelCredentials =
                    credentials == null ? InsecureChannelCredentials.create() : credentials.createChannelCredentials();
        } catch (IOException failure) {
            throw SkyshardException.classify(failure);
        }
        socketExpiry.start();
    }

    @Override
    public Channel getChannel(NodeInfo node, PriorityClass priorityClass) {
        return getChannel(new Target(node.id(), node.incarnation(), node.host(), node.rpcPort(), priorityClass));
    }

    @Override
    public Channel getChannel(String nodeId, HostAndPort address) {
        return getChannel(new Target(nodeId, 0, address.getHost(), address.getPort(), PriorityClass.BULK));
    }

    @Override
    public @Nullable BlockStream tryOpenBlocks(NodeInfo node, MessageLite request, Runnable pollAction) {
        return connections
                .get(new Target(node.id(), node.incarnation(), node.host(), node.rpcPort(), PriorityClass.BULK))
                .blockSockets()
                .tryOpenBlocks(request, pollAction);
    }

    private Channel getChannel(Target target) {
        Connection connection = connections.get(target);
        // gRPC's backoff grows to two minutes, during which calls would fail after a partition has healed.
        if (connection.channel().getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
            long now = System.nanoTime();
            if (now - connection.lastReconnectNanos().get() > RECONNECT_INTERVAL_NANOS) {
                connection.lastReconnectNanos().set(now);
                connection.channel().resetConnectBackoff();
            }
        }
        return connection.channel();
    }

    private Connection createConnection(Target target) {
        Metadata headers = new Metadata();
        headers.put(RpcServer.TARGET_NODE_KEY, target.nodeId());
        headers.put(RpcServer.PRIORITY_CLASS_KEY, target.priorityClass().name());
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(target.host(), target.port(), channelCredentials);
        if (target.priorityClass() == PriorityClass.INTERACTIVE) {
            builder.eventLoopGroup(INTERACTIVE_EVENT_LOOPS.get()).channelType(NioSocketChannel.class);
        } else {
            var _ = IDLE_CHANNEL.get();
        }
        SocketPool sockets =
                new SocketPool(target.nodeId(), HostAndPort.fromParts(target.host(), target.port()), socketTls);
        ManagedChannel channel = builder.overrideAuthority(NodeCredentials.NODE_DNS_NAME)
                .proxyDetector(_ -> null)
                .disableServiceConfigLookUp()
                .disableRetry()
                .executor(executor)
                .intercept(
                        MetadataUtils.newAttachHeadersInterceptor(headers), new EagerResponseParser(executor), sockets)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, 10_000)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .maxInboundMetadataSize(RpcServer.MAX_METADATA_BYTES)
                .idleTimeout(target.priorityClass() == PriorityClass.INTERACTIVE ? 600 : 60, TimeUnit.SECONDS)
                .keepAliveTime(10, TimeUnit.SECONDS)
                .keepAliveTimeout(20, TimeUnit.SECONDS)
                .build();
        return new Connection(channel, sockets, new BlockSocketPool(sockets), new AtomicLong(System.nanoTime()));
    }

    @Override
    public void close() {
        socketExpiry.close();
        connections.asMap().values().forEach(connection -> connection.sockets().closeSockets());
        connections
                .asMap()
                .values()
                .forEach(connection -> connection.blockSockets().closeSockets());
        connections.asMap().values().forEach(connection -> connection.channel().shutdownNow());
    }
}
