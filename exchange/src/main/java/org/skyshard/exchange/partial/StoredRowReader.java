package org.skyshard.exchange.partial;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.FilterInputStream;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.executor.api.FrameCodec;

/** Streams blocks of a stored result. For one thread. */
public final class StoredRowReader implements BatchSource {
    /** A holder verifies a whole block before it sends the first byte, so later blocks are opened early. */
    private static final int OPENED_AHEAD_COUNT = 4;

    /** One connection is often slower than a client's link, so blocks are received whole and in parallel while these permits last. */
    private static final Semaphore BUFFER_MEBIBYTES =
            new Semaphore(Math.toIntExact(Runtime.getRuntime().maxMemory() / 16 >> 20));

    private static final int MAXIMUM_BUFFERED_MEBIBYTES = 16;
    private static final int BUFFER_PIECE_BYTES = 256 << 10;

    /** As {@code ReplicatedFiles.openRange}. */
    public interface RangeOpener {
        InputStream openRange(FileReference range, long offset);
    }

    private final RangeOpener files;
    private final Iterator<StoredRows.Block> unopenedBlocks;
    private final Queue<CompletableFuture<InputStream>> openedBlocks = new ArrayDeque<>();
    private final FrameCodec.Reader decoder = new FrameCodec.Reader();
    private InputStream input = InputStream.nullInputStream();

    private StoredRowReader(List<StoredRows.Block> blocks, RangeOpener files) {
        this.files = files;
        this.unopenedBlocks = blocks.iterator();
    }

    public static BatchSource openRows(StoredRows rows, RangeOpener files) {
        return new RowRangeSource(
                new StoredRowReader(rows.getBlocksList(), files), rows.getSkippedRowCount(), rows.getRowCount());
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = decoder.readFrame(input);
        while (batch == null && (!openedBlocks.isEmpty() || unopenedBlocks.hasNext())) {
            closeStream(input);
            while (unopenedBlocks.hasNext() && openedBlocks.size() <= OPENED_AHEAD_COUNT) {
                StoredRows.Block block = unopenedBlocks.next();
                openedBlocks.add(CompletableFuture.supplyAsync(() -> openBlock(block), Thread::startVirtualThread));
            }
            try {
                input = openedBlocks.element().get();
            } catch (InterruptedException | ExecutionException e) {
                throw SkyshardException.classify(e);
            }
            var _ = openedBlocks.remove();
            batch = decoder.readFrame(input);
        }
        return batch;
    }

    /** Returns once the first byte has arrived. */
    private InputStream openBlock(StoredRows.Block block) {
        FileInfo range = new FileInfo(
                block.getFileName(),
                block.getFrames().getByteCount(),
                block.getFrames().getChecksum());
        PushbackInputStream stream = new PushbackInputStream(
                files.openRange(new FileReference(range, block.getHolderIdsList()), block.getOffset()));
        int mebibytes = (int) (range.sizeBytes() >> 20) + 1;
        try {
            if (mebibytes > 1 && mebibytes <= MAXIMUM_BUFFERED_MEBIBYTES && BUFFER_MEBIBYTES.tryAcquire(mebibytes)) {
                return bufferBlock(stream, (int) range.sizeBytes(), mebibytes);
            }
            stream.unread(stream.readNBytes(1));
            return stream;
        } catch (IOException | RuntimeException e) {
            closeStream(stream);
            throw SkyshardException.classify(e);
        }
    }

    /** Closes {@code source}. The permits are released by a failure, or by closing the result. */
    private static InputStream bufferBlock(InputStream source, int byteCount, int permitCount) throws IOException {
        AtomicInteger heldPermitCount = new AtomicInteger(permitCount);
        ByteString bytes = ByteString.EMPTY;
        try (source) {
            while (bytes.size() < byteCount) {
                byte[] piece = new byte[Math.min(BUFFER_PIECE_BYTES, byteCount - bytes.size())];
                ByteStreams.readFully(source, piece);
                bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(piece));
            }
        } catch (IOException | RuntimeException e) {
            BUFFER_MEBIBYTES.release(permitCount);
            throw e;
        }
        return new FilterInputStream(bytes.newInput()) {
            @Override
            public void close() {
                BUFFER_MEBIBYTES.release(heldPermitCount.getAndSet(0));
            }
        };
    }

    @Override
    public void close() {
        for (CompletableFuture<InputStream> block : openedBlocks) {
            var _ = block.thenAccept(StoredRowReader::closeStream);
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
