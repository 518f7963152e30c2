package org.skyshard.cluster.metadata;

import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.file.FileBlocks;
import org.skyshard.cluster.proto.FileBlock;

/** Sends each write as {@link FileBlock}s once the client has received the earlier ones. Used on the call's own thread. */
final class BlockOutputStream extends OutputStream {
    private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(5);

    private final ServerCallStreamObserver<FileBlock> observer;

    BlockOutputStream(ServerCallStreamObserver<FileBlock> observer) {
        this.observer = observer;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
        Context call = Context.current();
        if (!Concurrency.waitUntil(() -> observer.isReady() || call.isCancelled(), CLIENT_TIMEOUT)
                || call.isCancelled()) {
            throw new IOException("the client has stopped reading");
        }
        FileBlocks.splitBytes(Arrays.copyOfRange(data, offset, offset + length)).forEach(observer::onNext);
    }
}
