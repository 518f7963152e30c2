package org.skyshard.executor.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.BlockCodec;

/**
 * The format of partial results, result parts, stored uploads and spill files: a sequence of frames, so that
 * concatenation keeps it valid. A frame is a big-endian 32-bit length, the CRC32C of the body, and a body in
 * {@link BatchCodec}'s versioned format.
 * In a shuffle, the body can instead be the version byte 2 and a {@link BlockCodec} block. Versions 3 and 4 occur only in the
 * results of jobs; see {@code RowGroupFrames}.
 */
public final class FrameCodec {
    private static final int HEADER_BYTES = 8;
    private static final byte PACKED_VERSION = 2;
    private static final ThreadLocal<BlockCodec> BLOCK_CODEC = ThreadLocal.withInitial(BlockCodec::new);

    private FrameCodec() {}

    public static ByteString encodeFrame(Batch batch) {
        return encodeFrame(batch, 0);
    }

    /** Returns a frame that only a reader with the same {@code checksumMask} accepts. */
    public static ByteString encodeFrame(Batch batch, int checksumMask) {
        return wrapBody(BatchCodec.encode(batch, null), checksumMask);
    }

    /** Returns a frame with bit-packed numbers. It must not become part of a stored result. */
    public static ByteString encodePackedFrame(Batch batch) {
        ByteBuffer block = BLOCK_CODEC.get().encode(batch, 0, batch.rowCount());
        return wrapBody(ByteBuffer.allocate(1 + block.remaining())
                .put(PACKED_VERSION)
                .put(block)
                .flip());
    }

    public static ByteString wrapBody(ByteBuffer body) {
        return wrapBody(body, 0);
    }

    private static ByteString wrapBody(ByteBuffer body, int checksumMask) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(body.remaining())
                .putInt(computeChecksum(body.duplicate()) ^ checksumMask);
        return UnsafeByteOperations.unsafeWrap(header.array()).concat(UnsafeByteOperations.unsafeWrap(body));
    }

    public static ByteString wrapBody(ByteString body) {
        ByteBuffer header =
                ByteBuffer.allocate(HEADER_BYTES).putInt(body.size()).putInt(computeChecksum(body));
        return UnsafeByteOperations.unsafeWrap(header.array()).concat(body);
    }

    /** Returns the CRC32C. */
    public static int computeChecksum(ByteString bytes) {
        CRC32C checksum = new CRC32C();
        bytes.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }

    /** Decodes the result of {@link Reader#readVerifiedBody}. */
    public static Batch decodeBody(ByteBuffer body) {
        int bodyOffset = body.arrayOffset();
        return body.get(0) == PACKED_VERSION
                ? BlockCodec.decode(body.array(), bodyOffset + 1)
                : BatchCodec.decode(body);
    }

    /** Decodes frames through one buffer. For one thread. */
    public static final class Reader {
        private byte[] body = new byte[0];

        /** Returns the next batch, or null if the stream ends at a frame boundary. */
        public @Nullable Batch readFrame(InputStream input) {
            return readFrame(input, 0);
        }

        /** Reads a frame of {@link #encodeFrame(Batch, int)}. */
        public @Nullable Batch readFrame(InputStream input, int checksumMask) {
            ByteBuffer verifiedBody = readVerifiedBody(input, checksumMask);
            return verifiedBody == null ? null : decodeBody(verifiedBody);
        }

        /** As {@link #readFrame}, but returns the body, which is not empty and which the next call overwrites. */
        public @Nullable ByteBuffer readVerifiedBody(InputStream input) {
            return readVerifiedBody(input, 0);
        }

        private @Nullable ByteBuffer readVerifiedBody(InputStream input, int checksumMask) {
            try {
                ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
                if (!header.hasRemaining()) {
                    return null;
                }
                int length = header.remaining() == HEADER_BYTES ? header.getInt() : -1;
                if (length <= 0
                        || readBody(input, length) != length
                        || computeChecksum(ByteBuffer.wrap(body, 0, length)) != (header.getInt() ^ checksumMask)) {
                    throw createCorruption();
                }
                return ByteBuffer.wrap(body, 0, length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Returns the count of bytes read. The buffer grows only with the bytes that exist, since the length may be corrupt. */
        private int readBody(InputStream input, int length) throws IOException {
            if (length <= body.length) {
                return input.readNBytes(body, 0, length);
            }
            body = input.readNBytes(length);
            return body.length;
        }
    }

    public static void verifyFrames(ByteBuffer frames) {
        while (frames.hasRemaining()) {
            var _ = unwrapBody(frames);
        }
    }

    /** Returns the verified body of the next frame, and advances past it. An empty body is refused, since zeros would pass as one. */
    public static ByteBuffer unwrapBody(ByteBuffer frames) {
        int length = frames.remaining() >= HEADER_BYTES ? frames.getInt() : -1;
        if (length <= 0
                || length > frames.remaining() - Integer.BYTES
                || frames.getInt() != computeChecksum(frames.slice(frames.position(), length))) {
            throw createCorruption();
        }
        frames.position(frames.position() + length);
        return frames.slice(frames.position() - length, length);
    }

    private static SkyshardException createCorruption() {
        return new SkyshardException(ErrorCode.CORRUPT_DATA, "a frame is truncated or fails its checksum");
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
