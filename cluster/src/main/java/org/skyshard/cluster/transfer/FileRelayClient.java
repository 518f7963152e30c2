package org.skyshard.cluster.transfer;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.WholeFileAccess;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FileRelayServiceGrpc;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Writes and reads replicated files directly, or through a peer's {@link FileRelayService} while this coordinator is cut off.
 * A file has the same name and contents on both paths, so an interrupted write can be repeated. Thread-safe.
 *
 * @param relayFinder returns the peer while this coordinator is cut off
 * @param probe is called while a direct operation is slow, so that {@code relayFinder} learns of a partition
 */
public record FileRelayClient(
        WholeFileAccess files,
        Membership membership,
        RpcChannels channels,
        Supplier<Optional<NodeInfo>> relayFinder,
        Runnable probe)
        implements WholeFileAccess {
    @Override
    public FileReference writeFile(String name, Iterable<byte[]> pieces, int replicaCount) {
        return routeOperation(() -> files.writeFile(name, pieces, replicaCount), peer -> {
            FileInfo file = FileInfo.describeBytes(name, pieces);
            FileReference stored = FileReference.fromMessage(NodeCalls.callWhileRegistered(
                    membership,
                    peer,
                    () -> GrpcRemoteFiles.sendBlocks(
                            createStub(peer, file).writeFile(),
                            FileBlock.newBuilder()
                                    .setName(name)
                                    .setReplicaCount(replicaCount)
                                    .build(),
                            pieces)));
            file.checkContent(stored.file());
            return stored;
        });
    }

    @Override
    public byte[] readFile(FileReference reference) {
        return routeOperation(
                () -> files.readFile(reference),
                peer -> FileBlocks.verifyBlock(NodeCalls.callWhileRegistered(
                                membership,
                                peer,
                                () -> createStub(peer, reference.file()).readFile(reference.toMessage())))
                        .toByteArray());
    }

    private <T> T routeOperation(Supplier<T> direct, Function<NodeInfo, T> relayed) {
        Optional<NodeInfo> peer = relayFinder.get();
        if (peer.isPresent()) {
            return relayed.apply(peer.get());
        }
        try {
            return NodeCalls.callWhileAvailable(this::checkConnected, direct::get);
        } catch (SkyshardException failure) {
            return relayFinder
                    .get()
                    .filter(_ -> failure.getCode() == ErrorCode.UNAVAILABLE)
                    .map(relayed)
                    .orElseThrow(() -> failure);
        }
    }

    private void checkConnected() {
        probe.run();
        if (relayFinder.get().isPresent()) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "this coordinator is cut off from the workers");
        }
    }

    /** The timeout covers two transfers: to or from the peer, and between the peer and the workers. */
    private FileRelayServiceGrpc.FileRelayServiceBlockingV2Stub createStub(NodeInfo peer, FileInfo file) {
        return FileRelayServiceGrpc.newBlockingV2Stub(channels.getChannel(peer, PriorityClass.BULK))
                .withDeadlineAfter(
                        GrpcRemoteFiles.computeTimeout(file.sizeBytes()).multipliedBy(2));
    }
}
