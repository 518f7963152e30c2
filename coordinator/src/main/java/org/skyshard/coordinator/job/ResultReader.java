package org.skyshard.coordinator.job;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.exchange.partial.FrameCodec;

/** Streams the parts of a stored result. For one thread. */
final class ResultReader implements BatchSource {
    /** A holder verifies a whole part before it sends the first byte, so later parts are opened early. */
    private static final int OPENED_AHEAD_COUNT = 3;

    private final JobFiles files;
    private final Iterator<FileReferenceMessage> unopenedParts;
    private final Queue<CompletableFuture<InputStream>> openedParts = new ArrayDeque<>();
    private final FrameCodec.Reader decoder = new FrameCodec.Reader();
    private InputStream input = InputStream.nullInputStream();

    ResultReader(JobFiles files, List<FileReferenceMessage> parts) {
        this.files = files;
        this.unopenedParts = parts.iterator();
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = decoder.readFrame(input);
        while (batch == null && (!openedParts.isEmpty() || unopenedParts.hasNext())) {
            closeStream(input);
            while (unopenedParts.hasNext() && openedParts.size() <= OPENED_AHEAD_COUNT) {
                FileReferenceMessage part = unopenedParts.next();
                openedParts.add(CompletableFuture.supplyAsync(() -> openPart(part), Thread::startVirtualThread));
            }
            try {
                input = openedParts.element().get();
            } catch (InterruptedException | ExecutionException e) {
                throw SkyshardException.classify(e);
            }
            var _ = openedParts.remove();
            batch = decoder.readFrame(input);
        }
        return batch;
    }

    /** Returns once the first byte has arrived. */
    private InputStream openPart(FileReferenceMessage part) {
        PushbackInputStream stream = new PushbackInputStream(files.openPart(part));
        try {
            stream.unread(stream.readNBytes(1));
            return stream;
        } catch (IOException | RuntimeException e) {
            closeStream(stream);
            throw SkyshardException.classify(e);
        }
    }

    @Override
    public void close() {
        for (CompletableFuture<InputStream> part : openedParts) {
            var _ = part.thenAccept(ResultReader::closeStream);
        }
        closeStream(input);
    }

    private static void closeStream(InputStream stream) {
        try {
            stream.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
