package org.skyshard.storage.file;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.IoScheduler;
import org.skyshard.common.io.MappedFiles;
import org.skyshard.common.io.PageCache;
import org.skyshard.storage.parquet.directory.DirectoryRoot;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.skyshard.storage.parquet.directory.RangeReader;
import org.skyshard.storage.proto.FileEntry;

/** A file whose size and directory root match its manifest entry. Shared by all chunk reads while it is cached. */
public final class OpenFile {
    private final String name;
    private final Path path;
    private final FileEntry entry;
    private final FileCache cache;
    private final IoScheduler scheduler;
    private final DirectoryRoot root;
    private final Arena arena = Arena.ofShared();

    private final MemorySegment mapping;

    private volatile FileChannel channel;
    private volatile boolean closed;
    /** One until the file is closed, and one for each user of the mapping. */
    private final AtomicInteger mappingReferenceCount = new AtomicInteger(1);

    OpenFile(String name, Path path, FileEntry entry, FileCache cache, IoClass ioClass) throws IOException {
        this.name = name;
        this.path = path;
        this.entry = entry;
        this.cache = cache;
        scheduler = IoScheduler.findScheduler(path);
        channel = FileChannel.open(path);
        try {
            if (channel.size() != entry.getSize()) {
                throw new IOException("size=" + channel.size() + ", expected=" + entry.getSize());
            }
            mapping = MappedFiles.mapRange(channel, FileChannel.MapMode.READ_ONLY, 0, entry.getSize(), arena);
            byte[] bytes = new byte[entry.getDirectoryLength()];
            readScheduled(ioClass, entry.getDirectoryOffset(), bytes.length, bytes);
            root = new DirectoryRoot(bytes, entry);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    public Path getPath() {
        return path;
    }

    public FileEntry getEntry() {
        return entry;
    }

    /** Returns a view for one chunk read, whose blocks and row copy are read in the given class. */
    public PageDirectory openDirectory(IoClass ioClass) {
        return openDirectory(new RangeReader() {
            @Override
            public void readRange(long offset, int length, byte[] target) throws IOException {
                readScheduled(ioClass, offset, length, target);
            }

            @Override
            public RuntimeException reportCorruption(IOException cause) {
                return reportFailure(cause);
            }
        });
    }

    public PageDirectory openDirectory(RangeReader reader) {
        return new PageDirectory(name, root, cache.getBlockCache(), reader);
    }

    /** See {@link FileCache#reportFailure}. */
    SkyshardException reportFailure(IOException cause) {
        return cache.reportFailure(name, cause);
    }

    /** Reads through the page cache, and through the disk's scheduler if the bytes are not there. */
    public void readScheduled(IoClass ioClass, long offset, int length, byte[] target) throws IOException {
        readScheduled(ioClass, offset, ByteBuffer.wrap(target, 0, length));
    }

    /** Fills {@code target} from its start to its limit. */
    public void readScheduled(IoClass ioClass, long offset, ByteBuffer target) throws IOException {
        int length = target.limit();
        for (long start = offset; start < offset + length; start += IoScheduler.MAXIMUM_REQUEST_BYTES) {
            long partOffset = start;
            int partLength = (int) Math.min(IoScheduler.MAXIMUM_REQUEST_BYTES, offset + length - start);
            ByteBuffer part = target.slice((int) (start - offset), partLength);
            if (isCached(partOffset, partLength)) {
                readBuffer(partOffset, part);
                continue;
            }
            var _ = scheduler.executeRead(ioClass, partLength, () -> {
                PageCache.adviseRead(mapping.asSlice(partOffset, partLength));
                readBuffer(partOffset, part);
                return partLength;
            });
        }
    }

    /** Reads without scheduling. */
    void readBytes(long offset, int length, byte[] target) throws IOException {
        readBuffer(offset, ByteBuffer.wrap(target, 0, length));
    }

    /** Returns whether the page cache holds the range; true once the file is closed and the answer unknown. */
    public boolean isCached(long offset, long length) {
        // Closing a shared arena interrupts any thread that is accessing it, which would fail that thread's next read.
        if (acquireMapping() == null) {
            return true;
        }
        try {
            return mapping.asSlice(offset, length).isLoaded();
        } finally {
            releaseMapping();
        }
    }

    /** Starts a read into the page cache in its turn, and does not wait for the bytes. */
    void adviseRead(IoClass ioClass, long offset, long length) throws IOException {
        var _ = scheduler.executeRead(ioClass, length, () -> {
            PageCache.adviseRead(mapping.asSlice(offset, length));
            return length;
        });
    }

    /** Returns the file's mapping, which stays valid until {@link #releaseMapping}, or null if it has ended. */
    public @Nullable MemorySegment acquireMapping() {
        return mappingReferenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) == 0 ? null : mapping;
    }

    public void releaseMapping() {
        if (mappingReferenceCount.decrementAndGet() == 0) {
            arena.close();
        }
    }

    synchronized void close() throws IOException {
        if (!closed) {
            closed = true;
            releaseMapping();
            channel.close();
        }
    }

    /** Works after {@link #close} too, because the cache may evict a file that a chunk read still reads. */
    private void readBuffer(long offset, ByteBuffer target) throws IOException {
        FileChannel shared = channel;
        try {
            readFully(shared, offset, target);
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (ClosedChannelException _) {
            try (FileChannel own = FileChannel.open(path)) {
                readFully(own, offset, target.rewind());
            }
            reopenChannel(shared);
        }
    }

    /** Interrupting any thread that reads a channel closes it for all of them. */
    private synchronized void reopenChannel(FileChannel previous) throws IOException {
        if (!closed && channel == previous) {
            channel = FileChannel.open(path);
        }
    }

    private static void readFully(FileChannel source, long offset, ByteBuffer target) throws IOException {
        while (target.hasRemaining()) {
            // The channel keeps a native buffer of the largest read's size for each thread.
            int length = Math.min(IoScheduler.MAXIMUM_REQUEST_BYTES, target.remaining());
            int count = source.read(target.slice(target.position(), length), offset + target.position());
            if (count < 0) {
                throw new EOFException("the file ends before offset " + (offset + target.limit()));
            }
            target.position(target.position() + count);
        }
    }
}
