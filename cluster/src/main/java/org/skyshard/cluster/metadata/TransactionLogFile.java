package org.skyshard.cluster.metadata;

import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.Adler32;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.jspecify.annotations.Nullable;

/**
 * Reads the intact records of one ZooKeeper log file, also those after damaged bytes. ZooKeeper's own reader takes most
 * damage for the end of the file, and fails on the rest.
 *
 * <p>After the header, each record is an 8-byte Adler-32, a 4-byte length, the body and an end byte. Zeros pad the file.
 */
final class TransactionLogFile implements Closeable {
    private static final int FILE_HEADER_BYTES = 16;
    private static final int RECORD_HEADER_BYTES = 12;
    private static final byte END_BYTE = 'B';
    private static final int BUFFER_BYTES = 64 << 10;

    /** A serialized transaction, which starts with a {@code TxnHeader}. */
    @SuppressWarnings("ArrayRecordComponent")
    record LogRecord(byte[] body, boolean followsDamage) {
        private static final int ZXID_OFFSET = 12;
        private static final int TYPE_OFFSET = 28;
        private static final int MIN_BODY_BYTES = 32;

        long getZxid() {
            return ByteBuffer.wrap(body).getLong(ZXID_OFFSET);
        }

        /** A rejected request has a record, but changes nothing. */
        boolean isRejectedRequest() {
            return ByteBuffer.wrap(body).getInt(TYPE_OFFSET) == ZooDefs.OpCode.error;
        }

        void writeRecord(DataOutputStream output) throws IOException {
            output.writeLong(computeChecksum(body));
            output.writeInt(body.length);
            output.write(body);
            output.writeByte(END_BYTE);
        }
    }

    private final FileChannel channel;
    private final long fileBytes;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
    private long bufferOffset;
    private long offset;
    private boolean damaged;

    TransactionLogFile(Path file) throws IOException {
        channel = FileChannel.open(file);
        fileBytes = channel.size();
    }

    static void writeFileHeader(DataOutputStream output) throws IOException {
        output.writeInt(FileTxnLog.TXNLOG_MAGIC);
        output.writeInt(FileTxnLog.VERSION);
        output.writeLong(0);
    }

    /** Returns the next intact record, or null at the end of the file. */
    @Nullable
    LogRecord readRecord() throws IOException {
        if (offset == 0) {
            damaged = fileBytes < FILE_HEADER_BYTES
                    || buffer.getInt(bufferRange(0, FILE_HEADER_BYTES)) != FileTxnLog.TXNLOG_MAGIC;
            offset = FILE_HEADER_BYTES;
        }
        for (long startOffset = offset; offset < fileBytes; offset++) {
            byte[] body = readBody();
            if (body != null) {
                boolean followsDamage = offset > startOffset;
                damaged |= followsDamage;
                offset += RECORD_HEADER_BYTES + body.length + 1;
                return new LogRecord(body, followsDamage);
            }
            damaged |= buffer.get(bufferRange(offset, 1)) != 0;
        }
        return null;
    }

    /** Returns whether the bytes read so far include any that are neither an intact record nor padding. */
    boolean isDamaged() {
        return damaged;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** Returns null unless an intact record starts at {@code offset}. */
    private byte @Nullable [] readBody() throws IOException {
        long bodyOffset = offset + RECORD_HEADER_BYTES;
        if (bodyOffset >= fileBytes) {
            return null;
        }
        int index = bufferRange(offset, RECORD_HEADER_BYTES);
        long checksum = buffer.getLong(index);
        int length = buffer.getInt(index + Long.BYTES);
        if (checksum <= 0
                || checksum >> Integer.SIZE != 0
                || length < LogRecord.MIN_BODY_BYTES
                || length > ZooKeeperProperties.MAX_RECORD_BYTES
                || bodyOffset + length >= fileBytes
                || buffer.get(bufferRange(bodyOffset + length, 1)) != END_BYTE) {
            return null;
        }
        byte[] body = new byte[length];
        for (int start = 0; start < length; start += BUFFER_BYTES) {
            int count = Math.min(BUFFER_BYTES, length - start);
            buffer.get(bufferRange(bodyOffset + start, count), body, start, count);
        }
        return computeChecksum(body) == checksum ? body : null;
    }

    /** Makes {@code buffer} cover a range of the file, and returns the index of its first byte. */
    private int bufferRange(long startOffset, int length) throws IOException {
        if (startOffset < bufferOffset || startOffset + length > bufferOffset + buffer.limit()) {
            bufferOffset = startOffset;
            buffer.clear();
            while (buffer.position() < length) {
                if (channel.read(buffer, startOffset + buffer.position()) < 0) {
                    throw new EOFException("the log file was truncated while it was read");
                }
            }
            buffer.flip();
        }
        return (int) (startOffset - bufferOffset);
    }

    private static long computeChecksum(byte[] body) {
        Adler32 checksum = new Adler32();
        checksum.update(body);
        return checksum.getValue();
    }
}
