package org.skyshard.cluster.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.BlockedReads;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.PendingFile;
import org.skyshard.cluster.membership.NodeInfo;
import org.skyshard.cluster.proto.CopyFileRequest;
import org.skyshard.cluster.proto.DeleteFilesRequest;
import org.skyshard.cluster.proto.EmptyMessage;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FileListing;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.FileServiceGrpc;
import org.skyshard.cluster.proto.ListFilesRequest;
import org.skyshard.cluster.proto.ReadFileRequest;
import org.skyshard.cluster.proto.VerifyFileRequest;
import org.skyshard.cluster.proto.VerifyFileResponse;
import org.skyshard.cluster.rpc.BlockService;
import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.cluster.rpc.RpcErrors;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;

/** Serves a node's file store to its peers. */
public final class FileService extends FileServiceGrpc.FileServiceImplBase implements BlockService {
    private final LocalFileStore store;
    private final FileFetcher fetcher;
    private final DamageMarkers markers;
    private final PendingDeletions deletions;
    private final BlockedReads blockedReads;
    private final Duration deletionDelay;
    private final BooleanSupplier hasFailedDisk;
    private final Consumer<String> readFailureListener;

    /** {@code readFailureListener} receives the name of each file that the disk fails to read for a peer. It must not block. */
    public FileService(
            LocalFileStore store,
            FileFetcher fetcher,
            Duration deletionDelay,
            Duration diskTimeout,
            BooleanSupplier hasFailedDisk,
            Consumer<String> readFailureListener) {
        this.readFailureListener = readFailureListener;
        this.hasFailedDisk = hasFailedDisk;
        this.deletionDelay = deletionDelay;
        this.store = store;
        this.fetcher = fetcher;
        this.blockedReads = new BlockedReads(diskTimeout, store::listDataDirectories);
        this.markers = new DamageMarkers(store);
        this.deletions = new PendingDeletions(store, hasFailedDisk);
    }

    /** Deletes the directories of the jobs that were deleted while a disk had failed, once none has. Call this periodically. */
    public void repeatDeletions() {
        deletions.repeatDeletions();
    }

    @Override
    public void readFile(ReadFileRequest request, StreamObserver<FileBlock> observer) {
        try {
            if (request.hasExpected()) {
                checkExpectedContent(request);
            }
            new BlockSender(request, (ServerCallStreamObserver<FileBlock>) observer).start();
        } catch (IOException failure) {
            observer.onError(RpcErrors.toStatusException(LocalFileStore.convertFailure(request.getName(), failure)));
        } catch (RuntimeException failure) {
            observer.onError(RpcErrors.toStatusException(failure));
        }
    }

    /** As {@link #readFile}. */
    @Override
    public void sendBlocks(ByteString message, byte[] buffer, BlockSink sink) throws IOException {
        ReadFileRequest request = ReadFileRequest.parseFrom(message);
        try {
            if (request.hasExpected()) {
                checkExpectedContent(request);
            }
            try (FileChannel channel = openChannel(request)) {
                long offset = request.getOffset();
                long endOffset = getEndOffset(request, channel);
                do {
                    int length = Math.clamp(endOffset - offset, 0, MAXIMUM_BLOCK_BYTES);
                    int count = readBlock(request, channel, ByteBuffer.wrap(buffer, BLOCK_OFFSET, length), offset);
                    offset += count;
                    sink.sendBlock(count, offset >= endOffset);
                } while (offset < endOffset);
            }
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(request.getName(), failure);
        }
    }

    private FileChannel openChannel(ReadFileRequest request) throws IOException {
        try (var _ = blockedReads.beginRead(request.getName())) {
            return DiskFiles.openChannel(
                    store.resolvePath(request.getName()), parseIoClass(request.getIoClass()), StandardOpenOption.READ);
        } catch (IOException failure) {
            throw reportReadFailure(request, failure);
        }
    }

    /** A cancelled request interrupts its read, which is no failure of the disk. */
    private IOException reportReadFailure(ReadFileRequest request, IOException failure) {
        if (!(failure instanceof ClosedChannelException) && !(failure instanceof InterruptedIOException)) {
            readFailureListener.accept(request.getName());
        }
        return failure;
    }

    private static long getEndOffset(ReadFileRequest request, FileChannel channel) throws IOException {
        return request.getLength() < 0 ? channel.size() : request.getOffset() + request.getLength();
    }

    private int readBlock(ReadFileRequest request, FileChannel channel, ByteBuffer block, long offset)
            throws IOException {
        int count;
        try (var _ = blockedReads.beginRead(request.getName())) {
            count = channel.read(block, offset);
        } catch (IOException failure) {
            throw reportReadFailure(request, failure);
        }
        if (count < 0) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA,
                    "file " + request.getName() + " ends before byte " + getEndOffset(request, channel));
        }
        return count;
    }

    private void checkExpectedContent(ReadFileRequest request) throws IOException {
        // A refusal must not mark the file as damaged.
        BlockedReads.Read read = blockedReads.beginRead(request.getName());
        IntConsumer progressListener = _ -> read.recordProgress();
        try (read) {
            FileInfo.fromMessage(request.getExpected())
                    .checkContent(
                            request.hasExpectedOffset()
                                    ? computeRangeInfo(request, progressListener)
                                    : store.computeFileInfo(request.getName(), progressListener));
        } catch (IOException | SkyshardException failure) {
            markers.recordCheck(request.getName(), false);
            throw failure;
        }
    }

    private FileInfo computeRangeInfo(ReadFileRequest request, IntConsumer progressListener) throws IOException {
        long expectedBytes = request.getExpected().getSizeBytes();
        ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(expectedBytes, 1, FileBlocks.BLOCK_BYTES));
        CRC32C checksum = new CRC32C();
        long byteCount = 0;
        try (FileChannel channel =
                DiskFiles.openChannel(store.resolvePath(request.getName()), IoClass.RESULT, StandardOpenOption.READ)) {
            while (byteCount < expectedBytes) {
                buffer.clear().limit((int) Math.min(buffer.capacity(), expectedBytes - byteCount));
                if (channel.read(buffer, request.getExpectedOffset() + byteCount) <= 0) {
                    break;
                }
                byteCount += buffer.position();
                progressListener.accept(buffer.position());
                checksum.update(buffer.flip());
            }
        }
        return new FileInfo(request.getName(), byteCount, (int) checksum.getValue());
    }

    private boolean isIntact(FileInfo file, IoClass ioClass) {
        try (BlockedReads.Read read = blockedReads.beginRead(file.name())) {
            return store.isIntact(file, ioClass, _ -> read.recordProgress());
        }
    }

    private boolean appearsIntact(FileInfo file) {
        try (var _ = blockedReads.beginRead(file.name())) {
            return store.hasExpectedSize(file) && !markers.isMarked(file.name());
        }
    }

    private static IoClass parseIoClass(String name) {
        return Enums.getIfPresent(IoClass.class, name).or(IoClass.RESULT);
    }

    private void checkSpace(FileBlock firstBlock) {
        checkSpace(
                firstBlock.getName(),
                firstBlock.getRequiredBytes(),
                firstBlock.getUsesRepairReserve() ? store.getRepairBytes() : store.getAvailableBytes());
    }

    /** A writer does not retry after RESOURCE_EXHAUSTED if it has enough other replicas. */
    private void checkWritable(String name) {
        if (store.isReadOnly()) {
            throw new SkyshardException(ErrorCode.RESOURCE_EXHAUSTED, "no disk is writable for file " + name);
        }
    }

    private void checkSpace(String name, long requiredBytes, long availableBytes) {
        checkWritable(name);
        if (requiredBytes > availableBytes) {
            throw store.createSpaceError("file " + name, requiredBytes, availableBytes);
        }
    }

    @Override
    public StreamObserver<FileBlock> putFile(StreamObserver<FileReferenceMessage> observer) {
        return new BlockReceiver(observer);
    }

    @Override
    public void putUnreferencedFile(FileBlock block, StreamObserver<FileReferenceMessage> observer) {
        RpcErrors.sendResponse(observer, () -> {
            checkWritable(block.getName());
            return store.writeUnreferencedFile(
                            block.getName(), FileBlocks.verifyBlock(block).toByteArray())
                    .toMessage();
        });
    }

    @Override
    public void copyFile(CopyFileRequest request, StreamObserver<EmptyMessage> observer) {
        RpcErrors.sendResponse(observer, () -> {
            FileInfo file = FileInfo.fromMessage(request.getFile());
            IoClass ioClass = parseIoClass(request.getIoClass());
            if (isIntact(file, ioClass)) {
                store.syncFiles(List.of(file));
            } else {
                checkSpace(
                        file.name(),
                        file.sizeBytes(),
                        ioClass == IoClass.REPAIR
                                ? store.getRepairBytes()
                                : file.name().startsWith(FileStore.RELEASES_PREFIX)
                                        ? store.getReplicaBytes()
                                        : store.getAvailableBytes());
                fetcher.fetchFile(
                        file,
                        request.getSourcesList().stream()
                                .map(NodeInfo::fromMessage)
                                .iterator(),
                        ioClass,
                        _ -> {});
            }
            markers.recordCheck(file.name(), true);
            return EmptyMessage.getDefaultInstance();
        });
    }

    @Override
    public void verifyFile(VerifyFileRequest request, StreamObserver<VerifyFileResponse> observer) {
        RpcErrors.sendResponse(observer, () -> {
            FileInfo file = FileInfo.fromMessage(request.getFile());
            // Read before and after the check, during which a disk can fail or return.
            boolean hadFailedDisk = hasFailedDisk.getAsBoolean();
            boolean intact = request.getVerifyChecksum()
                    ? isIntact(file, parseIoClass(request.getIoClass()))
                    : appearsIntact(file);
            // It may be the last replica, and a repair reads only from holders that report theirs as intact.
            boolean isRestored = !intact && store.restoreFromReadOnlyDisk(file, IoClass.REPAIR);
            intact |= isRestored;
            if (request.getVerifyChecksum() || isRestored) {
                markers.recordCheck(file.name(), intact);
            }
            return VerifyFileResponse.newBuilder()
                    .setIntact(intact)
                    .setMayBeOnFailedDisk(!intact && (hadFailedDisk || hasFailedDisk.getAsBoolean()))
                    .build();
        });
    }

    @Override
    public void deleteFiles(DeleteFilesRequest request, StreamObserver<EmptyMessage> observer) {
        RpcErrors.sendResponse(observer, () -> {
            deletions.deleteByPrefix(request.getPrefix());
            return EmptyMessage.getDefaultInstance();
        });
    }

    @Override
    public void listFiles(ListFilesRequest request, StreamObserver<FileListing> observer) {
        RpcErrors.sendResponse(
                observer,
                () -> FileListing.newBuilder()
                        .setHasFailedDisk(hasFailedDisk.getAsBoolean())
                        .addAllNames(listNames(request))
                        .setDeletionDelayMillis(deletionDelay.toMillis())
                        .build());
    }

    private List<String> listNames(ListFilesRequest request) {
        String directory = request.getDirectory();
        return request.getChildSubdirectory().isEmpty()
                ? store.listFiles(directory)
                : store.listDirectory(directory).stream()
                        .flatMap(child ->
                                store
                                        .listFiles(directory + "/" + child + "/" + request.getChildSubdirectory())
                                        .stream())
                        .toList();
    }

    /** Sends blocks only while the transport is ready, so a slow reader occupies no thread and little memory. */
    private final class BlockSender {
        private final ReadFileRequest request;
        private final ServerCallStreamObserver<FileBlock> observer;
        private final FileChannel channel;
        private final long endOffset;
        private long offset;

        BlockSender(ReadFileRequest request, ServerCallStreamObserver<FileBlock> observer) throws IOException {
            this.observer = observer;
            this.request = request;
            offset = request.getOffset();
            channel = openChannel(request);
            endOffset = getEndOffset(request, channel);
        }

        void start() {
            observer.setOnReadyThreshold(RpcChannels.BULK_QUEUE_BYTES);
            observer.setOnCancelHandler(this::closeChannel);
            observer.setOnReadyHandler(this::sendBlocks);
            sendBlocks();
        }

        private void sendBlocks() {
            if (!channel.isOpen()) {
                return;
            }
            try {
                while (offset < endOffset && observer.isReady()) {
                    byte[] data = new byte[(int) Math.min(FileBlocks.BLOCK_BYTES, endOffset - offset)];
                    int count = readBlock(request, channel, ByteBuffer.wrap(data), offset);
                    observer.onNext(FileBlocks.wrapBytes(data, 0, count));
                    offset += count;
                }
                if (offset >= endOffset) {
                    closeChannel();
                    observer.onCompleted();
                }
            } catch (IOException | RuntimeException failure) {
                closeChannel();
                observer.onError(RpcErrors.toStatusException(failure));
            }
        }

        private void closeChannel() {
            try {
                channel.close();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    private final class BlockReceiver implements StreamObserver<FileBlock> {
        private final StreamObserver<FileReferenceMessage> observer;
        private @Nullable PendingFile file;
        private boolean failed;

        BlockReceiver(StreamObserver<FileReferenceMessage> observer) {
            this.observer = observer;
        }

        @Override
        public void onNext(FileBlock block) {
            if (failed) {
                return;
            }
            try {
                if (file == null) {
                    checkSpace(block);
                    file = store.createFile(block.getName());
                }
                FileBlocks.verifyBlock(block).writeTo(file);
            } catch (IOException | RuntimeException failure) {
                onError(failure);
                observer.onError(RpcErrors.toStatusException(failure));
            }
        }

        @Override
        public void onError(Throwable failure) {
            failed = true;
            try {
                if (file != null) {
                    file.close();
                }
            } catch (SkyshardException closeFailure) {
                // A disk that fails a write often fails the deletion too. The sender needs the write's error code to
                // use another worker.
                failure.addSuppressed(closeFailure);
            }
        }

        @Override
        public void onCompleted() {
            if (!failed) {
                RpcErrors.sendResponse(observer, () -> {
                    try (PendingFile completed = requireNonNull(file)) {
                        // The sender may have deleted the file's directory during the sync.
                        return completed.commit(Context.current()::isCancelled).toMessage();
                    }
                });
            }
        }
    }
}
