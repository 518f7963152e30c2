package org.skyshard.coordinator.job;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.coordinator.api.RowRangeSource;
import org.skyshard.coordinator.job.store.JobFiles;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.executor.api.FrameCodec;

/** Streams blocks of a stored result. For one thread. */
final class ResultReader implements BatchSource {
    /** A holder verifies a whole block before it sends the first byte, so later blocks are opened early. */
    private static final int OPENED_AHEAD_COUNT = 3;

    /** {@code range} has the name and the holders of a part, and the size and the checksum of its bytes at {@code offset}. */
    private record StoredBlock(FileReference range, long offset) {}

    private final JobFiles files;
    private final Iterator<StoredBlock> unopenedBlocks;
    private final Queue<CompletableFuture<InputStream>> openedBlocks = new ArrayDeque<>();
    private final FrameCodec.Reader decoder = new FrameCodec.Reader();
    private InputStream input = InputStream.nullInputStream();

    private ResultReader(JobFiles files, List<StoredBlock> blocks) {
        this.files = files;
        this.unopenedBlocks = blocks.iterator();
    }

    /** Streams a range of rows. If the result has indexes, only the blocks that hold those rows are read. */
    static BatchSource openRows(JobFiles files, JobResult result, long firstRow, long rowCount) {
        List<StoredBlock> blocks = new ArrayList<>();
        if (result.getPartIndexesCount() == 0) {
            result.getPartsList().forEach(part -> blocks.add(new StoredBlock(FileReference.fromMessage(part), 0)));
        }
        long skippedRowCount = 0;
        long blockFirstRow = 0;
        for (int partIndex = 0; partIndex < result.getPartIndexesCount(); partIndex++) {
            FileReferenceMessage part = result.getParts(partIndex);
            long offset = 0;
            for (FrameBlock block : result.getPartIndexes(partIndex).getBlocksList()) {
                if (blockFirstRow + block.getRowCount() <= firstRow) {
                    skippedRowCount += block.getRowCount();
                } else if (blockFirstRow < firstRow + rowCount) {
                    FileInfo range = new FileInfo(part.getName(), block.getByteCount(), block.getChecksum());
                    blocks.add(new StoredBlock(new FileReference(range, part.getHolderIdsList()), offset));
                }
                offset += block.getByteCount();
                blockFirstRow += block.getRowCount();
            }
        }
        return new RowRangeSource(new ResultReader(files, blocks), firstRow - skippedRowCount, rowCount);
    }

    @Override
    public @Nullable Batch readBatch() {
        Batch batch = decoder.readFrame(input);
        while (batch == null && (!openedBlocks.isEmpty() || unopenedBlocks.hasNext())) {
            closeStream(input);
            while (unopenedBlocks.hasNext() && openedBlocks.size() <= OPENED_AHEAD_COUNT) {
                StoredBlock block = unopenedBlocks.next();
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
    private InputStream openBlock(StoredBlock block) {
        PushbackInputStream stream = new PushbackInputStream(files.openBlock(block.range(), block.offset()));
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
        for (CompletableFuture<InputStream> block : openedBlocks) {
            var _ = block.thenAccept(ResultReader::closeStream);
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
