package org.skyshard.ingest.shuffle;

import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.ingest.proto.IngestGrpc;
import org.skyshard.ingest.proto.Peer;

/** Converts workers to and from messages, so that workers need not look each other up in the membership. */
public final class Peers {
    private Peers() {}

    public static Peer toPeer(NodeInfo worker) {
        return Peer.newBuilder()
                .setId(worker.id())
                .setIncarnation(worker.incarnation())
                .setHost(worker.host())
                .setRpcPort(worker.rpcPort())
                .setFailureDomain(worker.failureDomain())
                .build();
    }

    /** The core count and memory size of the result are placeholders. */
    public static NodeInfo toNodeInfo(Peer peer) {
        return new NodeInfo(
                        peer.getId(),
                        NodeRole.WORKER,
                        peer.getIncarnation(),
                        peer.getHost(),
                        peer.getRpcPort(),
                        peer.getFailureDomain(),
                        1,
                        0,
                        "")
                .withWeight(peer.getWeight());
    }

    public static IngestGrpc.IngestBlockingStub createStub(RpcChannels channels, NodeInfo worker) {
        return IngestGrpc.newBlockingStub(channels.getChannel(worker, PriorityClass.BULK));
    }
}
