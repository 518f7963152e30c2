package org.skyshard.executor.spill;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.executor.api.ExecutionContext;

/**
 * A temporary sequence of batches. One thread appends; after {@link #finishWriting}, any threads may read. Each record
 * is its length and CRC-32C (4 bytes each) and a {@link BatchCodec} payload. The file is created on the first append.
 */
public final class SpillFile implements AutoCloseable {
    private static final int HEADER_BYTES = 8;

    private final ExecutionContext context;
    private @Nullable Path path;
    private @Nullable OutputStream output;
    private long byteCount;
    private long rowCount;

    public SpillFile(ExecutionContext context) {
        this.context = context;
    }

    public void append(Batch batch) {
        if (batch.rowCount() == 0) {
            return;
        }
        context.checkCancelled();
        byte[] payload = BatchCodec.encode(batch);
        context.reserveDisk(HEADER_BYTES + payload.length);
        byteCount += HEADER_BYTES + payload.length;
        try {
            if (path == null) {
                path = context.createSpillFile();
                output = DiskFiles.newOutputStream(path, context.getSpillIoClass());
            }
            OutputStream stream = Objects.requireNonNull(output, "append after finishWriting");
            stream.write(ByteBuffer.allocate(HEADER_BYTES)
                    .putInt(payload.length)
                    .putInt(computeChecksum(payload))
                    .array());
            stream.write(payload);
        } catch (IOException failure) {
            throw createFailure(ErrorCode.RESOURCE_EXHAUSTED, "write", failure);
        }
        rowCount += batch.rowCount();
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Releases the file descriptor. {@link #openReader} calls it too. */
    public void finishWriting() {
        if (output != null) {
            try (OutputStream _ = output) {
                output = null;
            } catch (IOException failure) {
                throw createFailure(ErrorCode.RESOURCE_EXHAUSTED, "write", failure);
            }
        }
    }

    /** Returns the batches in the order of appending. The caller closes the source. */
    public BatchSource openReader() {
        return openReader(0);
    }

    /** Starts at the batch that was appended when {@link #getByteCount} was {@code offset}. */
    public BatchSource openReader(long offset) {
        finishWriting();
        if (path == null) {
            return () -> null;
        }
        try {
            return new RecordReader(
                    new DataInputStream(Channels.newInputStream(
                            DiskFiles.openChannel(path, context.getSpillIoClass(), StandardOpenOption.READ)
                                    .position(offset))),
                    offset);
        } catch (IOException failure) {
            throw createFailure(ErrorCode.UNAVAILABLE, "open", failure);
        }
    }

    /** Deletes the file. The object is then empty, and can be appended to again. */
    @Override
    public void close() {
        try (OutputStream _ = output) {
            if (path != null) {
                Files.deleteIfExists(path);
            }
        } catch (IOException failure) {
            throw createFailure(ErrorCode.UNAVAILABLE, "delete", failure);
        } finally {
            if (byteCount > 0) {
                context.reserveDisk(-byteCount);
            }
            output = null;
            path = null;
            byteCount = 0;
            rowCount = 0;
        }
    }

    private static int computeChecksum(byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return (int) checksum.getValue();
    }

    private SkyshardException createFailure(ErrorCode code, String action, IOException cause) {
        return new SkyshardException(code, "cannot " + action + " spill file " + path + ": " + cause, cause);
    }

    private final class RecordReader implements BatchSource {
        private final DataInputStream input;
        private long position;

        RecordReader(DataInputStream input, long position) {
            this.input = input;
            this.position = position;
        }

        @Override
        public @Nullable Batch readBatch() {
            if (position == byteCount) {
                return null;
            }
            context.checkCancelled();
            try {
                ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
                input.readFully(header.array());
                int length = header.getInt();
                if (length <= 0 || length > byteCount - position) {
                    throw createCorruptionFailure("invalid record length " + length);
                }
                byte[] payload = new byte[length];
                input.readFully(payload);
                if (computeChecksum(payload) != header.getInt()) {
                    throw createCorruptionFailure("checksum mismatch");
                }
                position += HEADER_BYTES + length;
                return BatchCodec.decode(payload);
            } catch (IOException failure) {
                throw createFailure(ErrorCode.UNAVAILABLE, "read", failure);
            }
        }

        @Override
        public void close() {
            try {
                input.close();
            } catch (IOException failure) {
                throw createFailure(ErrorCode.UNAVAILABLE, "close", failure);
            }
        }

        private SkyshardException createCorruptionFailure(String cause) {
            return new SkyshardException(
                    ErrorCode.CORRUPT_DATA, cause + " in spill file " + path + " at offset " + position);
        }
    }
}
