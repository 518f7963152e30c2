package org.skyshard.exchange.partial;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.exchange.protocol.FrameIndex;
import org.skyshard.executor.api.FrameCodec;

/** Verifies a file of frames and divides it into blocks, at any of which a reader can start. For one thread. */
public final class FrameIndexer {
    /** The index of a terabyte then takes 2 MB. */
    private static final int MINIMUM_BLOCK_BYTES = 8 << 20;

    private final FrameIndex.Builder index = FrameIndex.newBuilder();
    private final FrameBlock.Builder block = FrameBlock.newBuilder();
    private final CRC32C checksum = new CRC32C();

    /** Consumes the next whole frames of the file, or fails with CORRUPT_DATA. */
    public void addFrames(ByteBuffer frames) {
        while (frames.hasRemaining()) {
            int offset = frames.position();
            int rowCount = BatchCodec.readRowCount(FrameCodec.unwrapBody(frames));
            int length = frames.position() - offset;
            checksum.update(frames.slice(offset, length));
            block.setByteCount(block.getByteCount() + length).setRowCount(block.getRowCount() + rowCount);
            if (block.getByteCount() >= MINIMUM_BLOCK_BYTES) {
                endBlock();
            }
        }
    }

    public FrameIndex buildIndex() {
        endBlock();
        return index.build();
    }

    private void endBlock() {
        if (block.getByteCount() > 0) {
            index.addBlocks(block.setChecksum((int) checksum.getValue()));
            block.clear();
            checksum.reset();
        }
    }
}
