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
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.RowRangeSource;
import org.skyshard.exchange.memory.MemoryPool;
import org.skyshard.exchange.memory.MemoryPriority;
import org.skyshard.exchange.protocol.StoredRows;

/** Streams blocks of a stored result. For one thread. */
public final class StoredRowReader implements BatchSource {
    /** A holder verifies a whole block before it sends the first byte, so later blocks are opened early. */
    private static final int OPENED_AHEAD_COUNT = 4;

    /**
     * A block is opened early only while this memory lasts, since each open stream fills a window of up to 8 MiB of network buffers.
     * It is then received whole, because one connection is often slower than a client's link.
     */
    private static volatile MemoryPool bufferMemory = MemoryPool.createStandalone(0);

    private static volatile boolean isBufferMemoryFrozen;

    private static final int MAXIMUM_BUFFERED_MEBIBYTES = 16;
    private static final int BUFFER_PIECE_BYTES = 256 << 10;

    /** As {@code ReplicatedFiles.openRange}. */
    public interface RangeOpener {
        InputStream openRange(FileReference range, long offset);
    }

    private final RangeOpener files;
    private final MemoryPool memory;
    private final Queue<StoredRows.Block> unopenedBlocks;
    private final Queue<CompletableFuture<InputStream>> openedBlocks = new ArrayDeque<>();
    private final ResultFrameReader decoder = new ResultFrameReader();
    private InputStream input = InputStream.nullInputStream();

    StoredRowReader(List<StoredRows.Block> blocks, RangeOpener files, MemoryPool memory) {
        this.memory = memory;
        this.files = files;
        this.unopenedBlocks = new ArrayDeque<>(blocks);
    }

    /** Sets the pool of all readers that this process opens afterwards. */
    public static void setBufferMemory(MemoryPool pool) {
        if (!isBufferMemoryFrozen) {
            bufferMemory = pool;
        }
    }

    /** Makes {@link #setBufferMemory} ignore the pools of further nodes in this process. */
    public static void freezeBufferMemory() {
        isBufferMemoryFrozen = true;
    }

    public static BatchSource openRows(StoredRows rows, RangeOpener files) {
        return new RowRangeSource(
                new StoredRowReader(rows.getBlocksList(), files, bufferMemory),
                rows.getSkippedRowCount(),
                rows.getRowCount());
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = decoder.readFrame(input);
        while (batch == null && (!openedBlocks.isEmpty() || !unopenedBlocks.isEmpty())) {
            closeStream(input);
            while (!unopenedBlocks.isEmpty() && openedBlocks.size() <= OPENED_AHEAD_COUNT) {
                int permitCount = countPermits(unopenedBlocks.element());
                boolean hasPermits = memory.tryReserve((long) permitCount << 20, MemoryPriority.LOW);
                if (!hasPermits && !openedBlocks.isEmpty()) {
                    break;
                }
                StoredRows.Block block = unopenedBlocks.remove();
                openedBlocks.add(CompletableFuture.supplyAsync(
                        () -> openBlock(block, hasPermits ? permitCount : 0), Thread::startVirtualThread));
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

    private static int countPermits(StoredRows.Block block) {
        long mebibytes = block.getFrames().getByteCount() >> 20;
        return mebibytes == 0 ? 0 : (int) Math.min(MAXIMUM_BUFFERED_MEBIBYTES, mebibytes + 1);
    }

    /** Returns once the first byte has arrived. The permits are released by a failure, or by closing the result. */
    private InputStream openBlock(StoredRows.Block block, int permitCount) {
        FileInfo range = new FileInfo(
                block.getFileName(),
                block.getFrames().getByteCount(),
                block.getFrames().getChecksum());
        AtomicInteger heldPermitCount = new AtomicInteger(permitCount);
        try {
            InputStream source = files.openRange(new FileReference(range, block.getHolderIdsList()), block.getOffset());
            return new FilterInputStream(
                    range.sizeBytes() < (long) permitCount << 20
                            ? bufferBlock(source, (int) range.sizeBytes())
                            : awaitFirstByte(source)) {
                @Override
                public void close() throws IOException {
                    memory.releaseBytes((long) heldPermitCount.getAndSet(0) << 20);
                    super.close();
                }
            };
        } catch (IOException | RuntimeException | Error e) {
            memory.releaseBytes((long) permitCount << 20);
            throw SkyshardException.classify(e);
        }
    }

    private static InputStream awaitFirstByte(InputStream source) throws IOException {
        PushbackInputStream stream = new PushbackInputStream(source);
        try {
            stream.unread(stream.readNBytes(1));
            return stream;
        } catch (IOException | RuntimeException e) {
            closeStream(stream);
            throw e;
        }
    }

    /** Closes {@code source}. */
    private static InputStream bufferBlock(InputStream source, int byteCount) throws IOException {
        ByteString bytes = ByteString.EMPTY;
        try (source) {
            while (bytes.size() < byteCount) {
                byte[] piece = new byte[Math.min(BUFFER_PIECE_BYTES, byteCount - bytes.size())];
                ByteStreams.readFully(source, piece);
                bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(piece));
            }
        }
        return bytes.newInput();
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
