package org.skyshard.common.io;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.IdentityHashMap;
import java.util.function.Supplier;

/** Allocates zeroed memory in the heap up to a limit, and beyond it in mapped temporary files. For one thread. */
public final class SpillAllocator implements AutoCloseable {
    private static final int MAXIMUM_HEAP_SEGMENT_BYTES = 1 << 30;
    private static final int WRITE_BYTES = 1 << 18;

    private final Supplier<Path> createPath;
    private final IdentityHashMap<SpillSegment, Arena> mappings = new IdentityHashMap<>();
    private long availableHeapBytes;

    /** {@code createPath} returns the path of a file that does not exist. */
    public SpillAllocator(long heapBytes, Supplier<Path> createPath) {
        availableHeapBytes = heapBytes;
        this.createPath = createPath;
    }

    /** For data whose size the caller bounds. It needs no closing. */
    public static SpillAllocator createInHeap() {
        return new SpillAllocator(Long.MAX_VALUE, () -> {
            throw new IllegalStateException("an array in the heap exceeds " + MAXIMUM_HEAP_SEGMENT_BYTES + " bytes");
        });
    }

    @SuppressWarnings("MustBeClosedChecker") // freeSegment or close closes the arena.
    SpillSegment allocateSegment(long minimumBytes) {
        if (minimumBytes <= Math.min(availableHeapBytes, MAXIMUM_HEAP_SEGMENT_BYTES)) {
            availableHeapBytes -= minimumBytes;
            return new SpillSegment((int) minimumBytes);
        }
        long byteCount = Math.ceilDiv(minimumBytes, SpillSegment.BLOCK_BYTES) * SpillSegment.BLOCK_BYTES;
        Path path = createPath.get();
        Arena arena = Arena.ofShared();
        try (FileChannel file = DiskFiles.openChannel(path, IoClass.LOAD, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            // A full disk fails these writes, whereas a store into a mapped sparse file would raise SIGBUS.
            ByteBuffer zeros = ByteBuffer.allocate(WRITE_BYTES);
            for (long offset = 0; offset < byteCount; ) {
                offset += file.write(zeros.clear().limit((int) Math.min(WRITE_BYTES, byteCount - offset)));
            }
            SpillSegment segment = new SpillSegment(
                    MappedFiles.mapRange(file, FileChannel.MapMode.READ_WRITE, 0, byteCount, arena), path);
            mappings.put(segment, arena);
            return segment;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path + ": " + e.getMessage(), e);
        }
    }

    void freeSegment(SpillSegment segment) {
        Arena arena = mappings.remove(segment);
        if (arena == null) {
            availableHeapBytes += segment.getByteCount();
        } else {
            arena.close();
        }
    }

    /** Frees the temporary files. */
    @Override
    public void close() {
        mappings.values().forEach(Arena::close);
        mappings.clear();
    }
}
