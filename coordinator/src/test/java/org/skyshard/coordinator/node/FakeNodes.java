package org.skyshard.coordinator.node;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.skyshard.cluster.concurrent.Subscription;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.Counters;
import org.skyshard.cluster.node.NodeConfiguration;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.rpc.GrpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.cluster.rpc.RpcServer;
import org.skyshard.cluster.setting.Settings;
import org.skyshard.exchange.protocol.LeaseRequest;
import org.skyshard.exchange.protocol.LeaseResponse;
import org.skyshard.exchange.protocol.TaskServiceGrpc;

/** A coordinator's view of other nodes, which are RPC servers of this process. They answer probes unless they are silenced. */
public final class FakeNodes implements Membership, AutoCloseable {
    public final NodeConfiguration configuration =
            NodeConfiguration.createLocal("local", NodeRole.COORDINATOR, Path.of("unused"), "", Settings.EMPTY);
    public final NodeInfo localNode = new NodeInfo("local", NodeRole.COORDINATOR, 1, "127.0.0.1", 0, "local", 1, 1, "");
    public final GrpcChannels channels = new GrpcChannels(null);
    public final NodeHealth health = new NodeHealth(configuration, localNode, new Counters(), this, channels);
    private final Map<String, NodeInfo> nodes = new ConcurrentSkipListMap<>();
    private final Map<NodeInfo, RpcServer> servers = new HashMap<>();
    private final Map<NodeInfo, CompletableFuture<Void>> resumptions = new ConcurrentHashMap<>();

    /** Registers a new incarnation of {@code nodeId}. The connections of an earlier one stay open. */
    public NodeInfo startNode(String nodeId, NodeRole role, BindableService... services) {
        return startNode(nodeId, role, nodeId, services);
    }

    public NodeInfo startNode(String nodeId, NodeRole role, String failureDomain, BindableService... services) {
        RpcServer server = new RpcServer(nodeId, "127.0.0.1", 0, null);
        NodeInfo node =
                new NodeInfo(nodeId, role, servers.size(), "127.0.0.1", server.getPort(), failureDomain, 1, 1, "");
        List.of(services).forEach(server::addService);
        server.addService(new TaskServiceGrpc.TaskServiceImplBase() {
            @Override
            public void updateLeases(LeaseRequest request, StreamObserver<LeaseResponse> observer) {
                var _ = resumptions
                        .getOrDefault(node, CompletableFuture.completedFuture(null))
                        .thenRun(() -> RpcErrors.sendResponse(observer, LeaseResponse::getDefaultInstance));
            }
        });
        servers.put(node, server);
        nodes.put(nodeId, node);
        return node;
    }

    /** The node stays registered. */
    public void killNode(NodeInfo node) {
        servers.remove(node).close();
    }

    public void silenceNode(NodeInfo node) {
        resumptions.putIfAbsent(node, new CompletableFuture<>());
    }

    /** A silenced node answers its pending and later probes. */
    public void resumeNode(NodeInfo node) {
        resumptions.remove(node).complete(null);
    }

    @Override
    public List<NodeInfo> getWorkers() {
        return listNodes(NodeRole.WORKER);
    }

    @Override
    public List<NodeInfo> getCoordinators() {
        return listNodes(NodeRole.COORDINATOR);
    }

    private List<NodeInfo> listNodes(NodeRole role) {
        return nodes.values().stream().filter(node -> node.role() == role).toList();
    }

    @Override
    public Optional<NodeInfo> findNode(String nodeId) {
        return Optional.ofNullable(nodes.get(nodeId));
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public Subscription addListener(Runnable listener) {
        return () -> {};
    }

    @Override
    public void close() {
        nodes.clear();
        channels.close();
        servers.values().forEach(RpcServer::close);
    }
}
