package org.skyshard.cluster.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Context;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.RemoteFiles;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.CopyFileRequest;
import org.skyshard.cluster.proto.DeleteFilesRequest;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FileListing;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.FileServiceGrpc;
import org.skyshard.cluster.proto.ListFilesRequest;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.proto.VerifyFileRequest;
import org.skyshard.cluster.proto.VerifyFileResponse;
import org.skyshard.cluster.rpc.NodeCalls;
import org.skyshard.cluster.rpc.PriorityClass;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;

/** {@link RemoteFiles} over the file service. A call also ends when its node leaves the membership or is unreachable. */
public final class GrpcRemoteFiles implements RemoteFiles {
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

    /** The slowest transfer or disk that counts as making progress. */
    private static final long MIN_BYTES_PER_SECOND = 1 << 20;

    /** A shorter read would not repay the handshake of a new socket. */
    private static final long MIN_SOCKET_READ_BYTES = 1 << 20;

    final SilentHolders silentHolders = new SilentHolders();

    private final RpcChannels channels;
    private final Membership membership;
    private volatile Predicate<NodeInfo> reachabilityFilter = _ -> true;

    public GrpcRemoteFiles(RpcChannels channels, Membership membership) {
        this.channels = channels;
        this.membership = membership;
    }

    @Override
    public InputStream openRange(NodeInfo node, String name, long offset, long length, IoClass ioClass) {
        ReadFileRequest request = ReadFileRequest.newBuilder()
                .setName(name)
                .setOffset(offset)
                .setLength(length)
                .setIoClass(ioClass.name())
                .build();
        Runnable pollAction = () -> checkAvailable(node);
        return ioClass == IoClass.RESULT || ioClass == IoClass.LOAD
                ? openStream(node, request, STALL_TIMEOUT, pollAction)
                : openCall(node, request, STALL_TIMEOUT, pollAction);
    }

    /** Streams the bytes of a request with expected contents, which the holder verifies first. A read polls {@code pollAction} while it waits. */
    BulkInputStream openVerified(NodeInfo node, ReadFileRequest request, Runnable pollAction) {
        return openStream(node, request, computeTimeout(request.getExpected().getSizeBytes()), () -> {
            checkAvailable(node);
            pollAction.run();
        });
    }

    private BulkInputStream openStream(
            NodeInfo node, ReadFileRequest request, Duration firstBlockTimeout, Runnable pollAction) {
        return request.getLength() >= 0 && request.getLength() < MIN_SOCKET_READ_BYTES
                ? openCall(node, request, firstBlockTimeout, pollAction)
                : new SocketFileStream(
                        channels,
                        node,
                        request,
                        pollAction,
                        firstBlockTimeout,
                        remainder -> openCall(node, remainder, firstBlockTimeout, pollAction));
    }

    private BulkInputStream openCall(
            NodeInfo node, ReadFileRequest request, Duration firstBlockTimeout, Runnable pollAction) {
        return new RemoteFileStream(createStub(node).readFile(request), node, pollAction, firstBlockTimeout);
    }

    @Override
    public FileInfo putFile(NodeInfo node, String name, byte[] data) {
        return putFile(node, name, data, 0);
    }

    /** Fails with RESOURCE_EXHAUSTED unless the node's disk has {@code requiredBytes} free outside its reserves. */
    FileInfo putFile(NodeInfo node, String name, byte[] data, long requiredBytes) {
        return putFile(node, FileInfo.describeBytes(name, data), List.of(data), requiredBytes, false);
    }

    FileInfo putFile(
            NodeInfo node, FileInfo file, Iterable<byte[]> pieces, long requiredBytes, boolean usesRepairReserve) {
        FileBlock header = FileBlock.newBuilder()
                .setName(file.name())
                .setRequiredBytes(requiredBytes)
                .setUsesRepairReserve(usesRepairReserve)
                .build();

        FileInfo stored = FileInfo.fromMessage(NodeCalls.callWhileAvailable(
                () -> checkAvailable(node),
                () -> sendBlocks(
                        createStub(node)
                                .withDeadlineAfter(computeTimeout(file.sizeBytes()))
                                .putFile(),
                        header,
                        pieces)));
        file.checkContent(stored);
        return stored;
    }

    /** See {@link WorkerReplicatedFiles#writeUnreferencedFile}. */
    void putUnreferencedFile(NodeInfo node, FileInfo file, byte[] data) {
        FileBlock block = FileBlocks.wrapBytes(data, 0, data.length).toBuilder()
                .setName(file.name())
                .build();
        file.checkContent(FileInfo.fromMessage(callNode(node, STALL_TIMEOUT, stub -> stub.putUnreferencedFile(block))));
    }

    private <T> T callNode(
            NodeInfo node, Duration timeout, Function<FileServiceGrpc.FileServiceFutureStub, Future<T>> method) {
        FileServiceGrpc.FileServiceFutureStub stub = FileServiceGrpc.newFutureStub(
                        channels.getChannel(node, PriorityClass.BULK))
                .withExecutor(MoreExecutors.directExecutor())
                .withDeadlineAfter(timeout);
        // The call must not end with an RPC that the calling thread serves.
        return NodeCalls.waitWhileAvailable(
                () -> checkAvailable(node), RpcErrors.invokeCall(Context.ROOT.wrap(() -> method.apply(stub))));
    }

    static FileReferenceMessage sendBlocks(
            BlockingClientCall<FileBlock, FileReferenceMessage> call, FileBlock header, Iterable<byte[]> pieces)
            throws InterruptedException, StatusException {
        try {
            call.write(header);
            for (FileBlock block : Iterables.concat(Iterables.transform(pieces, FileBlocks::splitBytes))) {
                call.write(block);
            }
            call.halfClose();
            return requireNonNull(call.read());
        } finally {
            call.cancel("the call has ended", null);
        }
    }

    @Override
    public void copyFile(NodeInfo target, FileInfo file, List<NodeInfo> sources) {
        copyFile(target, file, sources, IoClass.LOAD);
    }

    void copyFile(NodeInfo target, FileInfo file, List<NodeInfo> sources, IoClass ioClass) {
        CopyFileRequest request = CopyFileRequest.newBuilder()
                .setIoClass(ioClass.name())
                .setFile(file.toMessage())
                .addAllSources(Lists.transform(sources, NodeInfo::toMessage))
                .build();
        Duration timeout = computeTimeout(file.sizeBytes()).multipliedBy(sources.size() + 1L);
        callNode(target, timeout, stub -> stub.copyFile(request));
    }

    @Override
    public boolean verifyFile(NodeInfo node, FileInfo file, boolean verifyChecksum) {
        return verifyFile(node, file, verifyChecksum, IoClass.LOAD);
    }

    boolean verifyFile(NodeInfo node, FileInfo file, boolean verifyChecksum, IoClass ioClass) {
        return fetchVerification(node, file, verifyChecksum, ioClass).getIntact();
    }

    VerifyFileResponse fetchVerification(NodeInfo node, FileInfo file, boolean verifyChecksum, IoClass ioClass) {
        VerifyFileRequest request = VerifyFileRequest.newBuilder()
                .setIoClass(ioClass.name())
                .setFile(file.toMessage())
                .setVerifyChecksum(verifyChecksum)
                .build();
        Duration timeout = computeTimeout(verifyChecksum ? file.sizeBytes() : 0);
        return callNode(node, timeout, stub -> stub.verifyFile(request));
    }

    @Override
    public void deleteByPrefix(NodeInfo node, String prefix) {
        DeleteFilesRequest request =
                DeleteFilesRequest.newBuilder().setPrefix(prefix).build();
        callNode(node, STALL_TIMEOUT, stub -> stub.deleteFiles(request));
    }

    FileListing listFiles(NodeInfo node, String directory) {
        ListFilesRequest request =
                ListFilesRequest.newBuilder().setDirectory(directory).build();
        return callNode(node, STALL_TIMEOUT, stub -> stub.listFiles(request));
    }

    @Override
    public void setReachabilityFilter(Predicate<NodeInfo> isReachable) {
        reachabilityFilter = isReachable;
    }

    boolean isReachable(NodeInfo node) {
        return reachabilityFilter.test(node);
    }

    private void checkAvailable(NodeInfo node) {
        NodeCalls.checkRegistered(membership, node);
        if (!isReachable(node)) {
            throw new SkyshardException(ErrorCode.UNAVAILABLE, "node " + node.id() + " does not answer probes");
        }
    }

    /** Returns the time after which a transfer of {@code sizeBytes} counts as stalled. */
    public static Duration computeTimeout(long sizeBytes) {
        return STALL_TIMEOUT.plusSeconds(sizeBytes / MIN_BYTES_PER_SECOND);
    }

    private FileServiceGrpc.FileServiceBlockingV2Stub createStub(NodeInfo node) {
        return FileServiceGrpc.newBlockingV2Stub(channels.getChannel(node, PriorityClass.BULK));
    }
}
