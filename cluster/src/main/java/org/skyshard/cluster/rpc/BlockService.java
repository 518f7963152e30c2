package org.skyshard.cluster.rpc;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** Answers a request with a stream of blocks, on a blocking socket and its own platform thread. See {@link BlockSocketPool}. */
public interface BlockService {
    int MAXIMUM_BLOCK_BYTES = 256 << 10;

    /** A block follows the header of its frame and its CRC32C. */
    int BLOCK_OFFSET = FrameSocket.HEADER_BYTES + Integer.BYTES;

    interface BlockSink {
        /** Sends the {@code byteCount} bytes that the buffer has from {@link #BLOCK_OFFSET} on. */
        void sendBlock(int byteCount, boolean last) throws IOException;
    }

    /** Returns after the last block. {@code buffer} has room for one block. */
    void sendBlocks(ByteString request, byte[] buffer, BlockSink sink) throws IOException;
}
