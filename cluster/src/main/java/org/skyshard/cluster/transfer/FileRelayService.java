package org.skyshard.cluster.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.file.WholeFileAccess;
import org.skyshard.cluster.proto.FileBlock;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.cluster.proto.FileRelayServiceGrpc;
import org.skyshard.cluster.rpc.RpcErrors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads replicated files for a {@link FileRelayClient}. A write is buffered in a temporary file. */
public final class FileRelayService extends FileRelayServiceGrpc.FileRelayServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(FileRelayService.class);

    private final FileStore store;
    private final WholeFileAccess files;

    public FileRelayService(FileStore store, WholeFileAccess files) {
        this.store = store;
        this.files = files;
    }

    @Override
    public StreamObserver<FileBlock> writeFile(StreamObserver<FileReferenceMessage> observer) {
        return new BlockReceiver(observer);
    }

    @Override
    public void readFile(FileReferenceMessage file, StreamObserver<FileBlock> observer) {
        RpcErrors.sendResponse(observer, () -> {
            byte[] data = files.readFile(FileReference.fromMessage(file));
            return FileBlocks.wrapBytes(data, 0, data.length);
        });
    }

    private final class BlockReceiver implements StreamObserver<FileBlock> {
        private final StreamObserver<FileReferenceMessage> observer;
        private final Path path = store.createTemporaryPath();
        private @Nullable FileBlock header;
        private boolean hasFailed;

        BlockReceiver(StreamObserver<FileReferenceMessage> observer) {
            this.observer = observer;
        }

        @Override
        public void onNext(FileBlock block) {
            if (hasFailed) {
                return;
            }
            header = header == null ? block : header;
            try (OutputStream output =
                    Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                FileBlocks.verifyBlock(block).writeTo(output);
            } catch (IOException | RuntimeException failure) {
                onError(failure);
                observer.onError(RpcErrors.toStatusException(
                        failure instanceof IOException cause
                                ? LocalFileStore.convertFailure(header.getName(), cause)
                                : failure));
            }
        }

        @Override
        public void onError(Throwable failure) {
            hasFailed = true;
            deleteBuffer();
        }

        @Override
        public void onCompleted() {
            if (!hasFailed) {
                // The disk-bound thread that calls this must not wait for the workers.
                Thread.startVirtualThread(() -> RpcErrors.sendResponse(observer, this::replicateBuffer));
            }
        }

        private FileReferenceMessage replicateBuffer() throws IOException {
            try {
                long blockCount = Math.ceilDiv(Files.size(path), FileBlocks.BLOCK_BYTES);
                Iterable<byte[]> blocks = () -> LongStream.range(0, blockCount)
                        .mapToObj(this::readBlock)
                        .iterator();
                return files.writeFile(requireNonNull(header).getName(), blocks, header.getReplicaCount())
                        .toMessage();
            } finally {
                deleteBuffer();
            }
        }

        private byte[] readBlock(long index) {
            try {
                return MoreFiles.asByteSource(path)
                        .slice(index * FileBlocks.BLOCK_BYTES, FileBlocks.BLOCK_BYTES)
                        .read();
            } catch (IOException failure) {
                throw LocalFileStore.convertFailure(path.toString(), failure);
            }
        }

        private void deleteBuffer() {
            try {
                Files.deleteIfExists(path);
            } catch (IOException failure) {
                LOG.warn("cannot delete the temporary file {}: {}", path, failure.toString());
            }
        }
    }
}
