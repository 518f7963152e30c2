package org.skyshard.ingest.shuffle;

import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.proto.Block;
import org.skyshard.ingest.proto.UnitResult;

/**
 * Reads one unit's output. The layout is: the blocks, the {@link UnitResult}, an entry for each block in partition
 * order, and a trailer. The trailer is an entry for the result, with the block count and the format version in place of
 * the partition and the sequence. Each entry has its own checksum, so a binary search on disk verifies all that it
 * relies on, and a worker keeps no index in memory. Damage is an IOException.
 */
final class UnitFile implements AutoCloseable {
    record Entry(long partition, long sequence, long offset, int length, int checksum) {
        byte[] toBytes() {
            ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES)
                    .putLong(partition)
                    .putLong(sequence)
                    .putLong(offset)
                    .putInt(length)
                    .putInt(checksum);
            return bytes.putInt(computeChecksum(bytes.slice(0, bytes.position())))
                    .array();
        }
    }

    static final int FORMAT_VERSION = 1;

    private static final int ENTRY_BYTES = 3 * Long.BYTES + 3 * Integer.BYTES;

    private final FileChannel channel;
    private final Entry trailer;

    UnitFile(Path path) throws IOException {
        channel = FileChannel.open(path);
        try {
            trailer = readEntryAt(channel.size() - ENTRY_BYTES);
            if (trailer.sequence() != FORMAT_VERSION) {
                throw new IOException("format version " + trailer.sequence() + ", expected " + FORMAT_VERSION);
            }
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    UnitResult readResult() throws IOException {
        return UnitResult.parseFrom(readData(trailer));
    }

    /** Returns the index of the first block of this or a later partition. */
    int findFirstBlock(long partition) throws IOException {
        int low = 0;
        int high = getBlockCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (readEntry(middle).partition() < partition) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the block with this index, or null if there is none or it belongs to another partition. */
    @Nullable
    Block readBlock(int index, long partition) throws IOException {
        Entry entry = index < getBlockCount() ? readEntry(index) : null;
        if (entry == null || entry.partition() != partition) {
            return null;
        }
        return Block.newBuilder()
                .setSequence(entry.sequence())
                .setBatch(UnsafeByteOperations.unsafeWrap(readData(entry).array()))
                .setChecksum(entry.checksum())
                .build();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private int getBlockCount() {
        return (int) trailer.partition();
    }

    private Entry readEntry(int index) throws IOException {
        return readEntryAt(trailer.offset() + trailer.length() + (long) index * ENTRY_BYTES);
    }

    private Entry readEntryAt(long offset) throws IOException {
        ByteBuffer bytes = readBytes(offset, ENTRY_BYTES);
        Entry entry = new Entry(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getInt(), bytes.getInt());
        verifyChecksum(bytes.slice(0, bytes.position()), bytes.getInt(), offset);
        return entry;
    }

    private ByteBuffer readData(Entry entry) throws IOException {
        ByteBuffer bytes = readBytes(entry.offset(), entry.length());
        verifyChecksum(bytes, entry.checksum(), entry.offset());
        return bytes;
    }

    private ByteBuffer readBytes(long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (offset < 0 || channel.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException("the file is truncated");
            }
        }
        return bytes.flip();
    }

    private static void verifyChecksum(ByteBuffer bytes, int expected, long offset) throws IOException {
        if (computeChecksum(bytes) != expected) {
            throw new IOException("checksum mismatch at offset " + offset);
        }
    }
}
