package org.skyshard.ingest.reader.page;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.ingest.reader.input.ScheduledInputFile;

/** A temporary file whose block checksums stay in memory. One thread writes and closes it, and then any thread may read it. */
final class ChecksummedCopy extends OutputStream {
    static final int CHECK_INTERVAL_BYTES = 4 << 20;
    private static final int BLOCK_BYTES = 64 << 10;

    private final Path path;
    private final OutputStream output;
    private final LongConsumer lengthChecker;
    private final IntList checksums = new IntArrayList();
    private ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    private long length;

    /** Passes the length to {@code lengthChecker} after each {@link #CHECK_INTERVAL_BYTES}. */
    ChecksummedCopy(Path path, LongConsumer lengthChecker) throws IOException {
        this.lengthChecker = lengthChecker;
        this.path = path;
        output = DiskFiles.newOutputStream(path, IoClass.LOAD);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int byteCount) throws IOException {
        for (int position = offset; position < offset + byteCount; ) {
            int copiedBytes = Math.min(block.remaining(), offset + byteCount - position);
            block.put(bytes, position, copiedBytes);
            position += copiedBytes;
            if (!block.hasRemaining()) {
                writeBlock();
            }
        }
        length += byteCount;
        if (length % CHECK_INTERVAL_BYTES < byteCount) {
            lengthChecker.accept(length);
        }
    }

    private void writeBlock() throws IOException {
        output.write(block.array(), 0, block.position());
        checksums.add(computeChecksum(block.flip()));
        block.clear();
    }

    @Override
    public void close() throws IOException {
        try (output) {
            writeBlock();
            block = ByteBuffer.allocate(0);
        }
    }

    long getLength() {
        return length;
    }

    /** Reads and verifies every block that the range overlaps. */
    ByteBuffer readRange(long offset, int byteCount) throws IOException {
        if (byteCount > length - offset) {
            throw new EOFException();
        }
        ScheduledInputFile file = new ScheduledInputFile(path);
        if (file.length() != length) {
            throw createCorruptionError();
        }
        int firstBlock = (int) (offset / BLOCK_BYTES);
        long start = (long) firstBlock * BLOCK_BYTES;
        long end = Math.min(length, Math.ceilDiv(offset + byteCount, BLOCK_BYTES) * BLOCK_BYTES);
        ByteBuffer blocks = file.readRange(start, Math.toIntExact(end - start));
        for (int position = 0; position < blocks.limit(); position += BLOCK_BYTES) {
            if (computeChecksum(blocks.slice(position, Math.min(BLOCK_BYTES, blocks.limit() - position)))
                    != checksums.getInt(firstBlock + position / BLOCK_BYTES)) {
                throw createCorruptionError();
            }
        }
        return blocks.slice((int) (offset - start), byteCount);
    }

    private SkyshardException createCorruptionError() {
        return new SkyshardException(ErrorCode.CORRUPT_DATA, "checksum mismatch in temporary file " + path);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
