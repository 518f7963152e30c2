package org.skyshard.ingest.shuffle;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BlockCodec;
import org.skyshard.ingest.proto.UnitResult;

/**
 * Reads one unit's output: blocks, then entries whose <em>slots</em> are numbered from the end of the file. Slot 0 is the
 * {@link UnitResult}, slot p + 1 is the first block of partition p, and each entry names the slot of the next block. A
 * block thus costs two reads and no index in memory. An entry's checksum also covers its slot, the format version and the
 * file's <em>identity</em>, which is a unit's fingerprint or a random number. Damage, or another identity, is an IOException.
 */
public final class UnitFile implements AutoCloseable {
    /** {@code length} is 0 for an empty partition, and {@code nextSlot} is 0 for a partition's last block. */
    record Entry(long offset, int length, int checksum, int nextSlot) {
        static final Entry EMPTY = new Entry(0, 0, 0, 0);

        byte[] toBytes(long identity, int slot) {
            ByteBuffer bytes = ByteBuffer.allocate(ENTRY_BYTES)
                    .putLong(offset)
                    .putInt(length)
                    .putInt(checksum)
                    .putInt(nextSlot);
            int checksumMask = (int) HashCommon.murmurHash3(identity) ^ slot ^ FORMAT_VERSION << 24;
            return bytes.putInt(computeChecksum(bytes.slice(0, bytes.position())) ^ checksumMask)
                    .array();
        }
    }

    private static final int FORMAT_VERSION = 3;
    private static final int ENTRY_BYTES = Long.BYTES + 4 * Integer.BYTES;

    private final FileChannel channel;
    private final long identity;
    private final long sizeBytes;

    public UnitFile(Path path, long identity) throws IOException {
        this.identity = identity;
        channel = DiskFiles.openChannel(path, IoClass.LOAD, StandardOpenOption.READ);
        sizeBytes = channel.size();
    }

    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    static int getFirstSlot(int partition) {
        return partition + 1;
    }

    UnitResult readResult() throws IOException {
        return UnitResult.parseFrom(readData(readEntry(0)));
    }

    Entry readEntry(int slot) throws IOException {
        byte[] bytes = readBytes(sizeBytes - (slot + 1L) * ENTRY_BYTES, ENTRY_BYTES);
        ByteBuffer fields = ByteBuffer.wrap(bytes);
        Entry entry = new Entry(fields.getLong(), fields.getInt(), fields.getInt(), fields.getInt());
        if (!Arrays.equals(bytes, entry.toBytes(identity, slot))) {
            throw new IOException("slot " + slot + " is damaged, belongs to another file, or is not of format version "
                    + FORMAT_VERSION);
        }
        return entry;
    }

    byte[] readData(Entry entry) throws IOException {
        byte[] bytes = readBytes(entry.offset(), entry.length());
        if (computeChecksum(ByteBuffer.wrap(bytes)) != entry.checksum()) {
            throw new IOException("checksum mismatch at offset " + entry.offset());
        }
        return bytes;
    }

    /** Passes a partition's blocks to the consumer in the order in which they were written. */
    public void readPartition(int partition, Consumer<Batch> consumer) throws IOException {
        for (int slot = getFirstSlot(partition); slot != 0; ) {
            Entry entry = readEntry(slot);
            if (entry.length() > 0) {
                consumer.accept(BlockCodec.decode(readData(entry)));
            }
            slot = entry.nextSlot();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private byte[] readBytes(long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (offset < 0 || channel.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException("the file is truncated");
            }
        }
        return bytes.array();
    }
}
