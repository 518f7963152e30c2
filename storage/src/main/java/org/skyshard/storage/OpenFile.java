package org.skyshard.storage;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.skyshard.storage.parquet.PageDirectory;

/** A file whose size and page directory match its manifest entry. Shared by all visits while it is cached. */
final class OpenFile {
    private final Path path;
    private final FileEntry entry;
    private final PageDirectory directory;
    private volatile FileChannel channel;
    private volatile boolean closed;
    private @Nullable MemorySegment mapping;

    OpenFile(Path path, FileEntry entry) throws IOException {
        this.path = path;
        this.entry = entry;
        channel = FileChannel.open(path);
        try {
            directory = readDirectory();
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    Path getPath() {
        return path;
    }

    FileEntry getEntry() {
        return entry;
    }

    PageDirectory getDirectory() {
        return directory;
    }

    /** Works after {@link #close} too, because the cache may evict a file that a visit still reads. */
    void readBytes(long offset, int length, byte[] target) throws IOException {
        FileChannel shared = channel;
        try {
            readFully(shared, offset, ByteBuffer.wrap(target, 0, length));
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (ClosedChannelException _) {
            try (FileChannel own = FileChannel.open(path)) {
                readFully(own, offset, ByteBuffer.wrap(target, 0, length));
            }
            reopenChannel(shared);
        }
    }

    /** The mapping ends when it is unreachable, so no reader can outlive it. */
    synchronized MemorySegment getMapping() throws IOException {
        if (mapping == null) {
            try (FileChannel own = FileChannel.open(path)) {
                mapping = own.map(FileChannel.MapMode.READ_ONLY, 0, entry.getSize(), Arena.ofAuto());
            }
        }
        return mapping;
    }

    synchronized void close() throws IOException {
        closed = true;
        channel.close();
    }

    /** Interrupting any thread that reads a channel closes it for all of them. */
    private synchronized void reopenChannel(FileChannel previous) throws IOException {
        if (!closed && channel == previous) {
            channel = FileChannel.open(path);
        }
    }

    private PageDirectory readDirectory() throws IOException {
        if (channel.size() != entry.getSize()) {
            throw new IOException("size=" + channel.size() + ", expected=" + entry.getSize());
        }
        byte[] bytes = new byte[entry.getDirectoryLength()];
        readFully(channel, entry.getDirectoryOffset(), ByteBuffer.wrap(bytes));
        int checksum = PageDirectory.computeChecksum(bytes, bytes.length);
        if (checksum != entry.getDirectoryChecksum()) {
            throw new IOException("page directory checksum mismatch: expected=%08x, actual=%08x"
                    .formatted(entry.getDirectoryChecksum(), checksum));
        }
        return PageDirectory.parse(bytes);
    }

    private static void readFully(FileChannel source, long offset, ByteBuffer target) throws IOException {
        while (target.hasRemaining()) {
            if (source.read(target, offset + target.position()) < 0) {
                throw new EOFException("the file ends before offset " + (offset + target.limit()));
            }
        }
    }
}
