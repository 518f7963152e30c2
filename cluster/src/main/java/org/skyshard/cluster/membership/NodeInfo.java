package org.skyshard.cluster.membership;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import org.skyshard.cluster.node.NodeRole;
import org.skyshard.cluster.proto.NodeMessage;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * One process of a coordinator or worker.
 *
 * @param incarnation random for each start of the process, and unchanged by a metadata session expiry
 * @param url a coordinator's base URL; empty for a worker
 * @param formatLevel the highest {@link FormatLevel} that the process reads
 * @param downloadUrl the base URL under which a registered worker serves links to results, or empty
 * @param weight proportional to a worker's share of the replicas; 0 for a coordinator, and before version 0.6.0
 */
public record NodeInfo(
        String id,
        NodeRole role,
        long incarnation,
        String host,
        int rpcPort,
        String failureDomain,
        int coreCount,
        long memoryBytes,
        String url,
        int formatLevel,
        String downloadUrl,
        double weight) {
    /** Describes a process of this version. */
    public NodeInfo(
            String id,
            NodeRole role,
            long incarnation,
            String host,
            int rpcPort,
            String failureDomain,
            int coreCount,
            long memoryBytes,
            String url) {
        this(
                id,
                role,
                incarnation,
                host,
                rpcPort,
                failureDomain,
                coreCount,
                memoryBytes,
                url,
                FormatLevel.CURRENT,
                "",
                0);
    }

    public NodeInfo withWeight(double newWeight) {
        return fromMessage(toMessage().toBuilder().setWeight(newWeight).build());
    }

    public NodeInfo withDownloadUrl(String baseUrl) {
        return fromMessage(toMessage().toBuilder().setDownloadUrl(baseUrl).build());
    }

    public static NodeInfo fromMessage(NodeMessage message) {
        return new NodeInfo(
                message.getId(),
                NodeRole.valueOf(message.getRole()),
                message.getIncarnation(),
                message.getHost(),
                message.getRpcPort(),
                message.getFailureDomain(),
                message.getCoreCount(),
                message.getMemoryBytes(),
                message.getUrl(),
                message.getFormatLevel(),
                message.getDownloadUrl(),
                message.getWeight());
    }

    public static NodeInfo parseBytes(byte[] bytes) {
        return fromMessage(parseMessage(bytes));
    }

    public static NodeMessage parseMessage(byte[] bytes) {
        try {
            return NodeMessage.parseFrom(bytes);
        } catch (InvalidProtocolBufferException failure) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "malformed node registration", failure);
        }
    }

    public NodeMessage toMessage() {
        return NodeMessage.newBuilder()
                .setId(id)
                .setRole(role.name())
                .setIncarnation(incarnation)
                .setHost(host)
                .setRpcPort(rpcPort)
                .setFailureDomain(failureDomain)
                .setCoreCount(coreCount)
                .setMemoryBytes(memoryBytes)
                .setUrl(url)
                .setFormatLevel(formatLevel)
                .setDownloadUrl(downloadUrl)
                .setWeight(weight)
                .build();
    }

    /** Names this process, so that a restarted node takes over its own former work as any other would. */
    public String getProcessName() {
        return id + "@" + Long.toHexString(incarnation);
    }

    /** Orders the nodes pseudorandomly, and equally in all processes. */
    public int getRingPosition() {
        return Hashing.murmur3_32_fixed().hashInt(id.hashCode()).asInt();
    }

    /** Returns the gRPC address as {@code host:port}. */
    public String getAddress() {
        return HostAndPort.fromParts(host, rpcPort).toString();
    }
}
