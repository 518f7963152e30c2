package org.skyshard.storage;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.skyshard.storage.parquet.PageDirectory.Extent;

/** Scans by reading column chunks into pooled buffers, optionally with direct I/O. */
final class BufferedSource extends ScanSource {
    private static final int BUFFERS_PER_READ = MAX_READ_BYTES / BufferPool.BUFFER_BYTES;
    private static final OpenOption DIRECT_OPTION = findDirectOption();

    private final BufferPool pool;
    private final Set<OpenOption> openOptions;
    private final Queue<MemorySegment> acquiredBuffers = new ConcurrentLinkedQueue<>();

    BufferedSource(
            String name,
            FileEntry entry,
            FileCache cache,
            ScanThrottle throttle,
            LongConsumer byteCounter,
            BufferPool pool,
            StorageOptions.ScanMode mode) {
        super(name, entry, cache, throttle, byteCounter);
        this.pool = pool;
        openOptions = mode == StorageOptions.ScanMode.DIRECT
                ? Set.of(StandardOpenOption.READ, DIRECT_OPTION)
                : Set.of(StandardOpenOption.READ);
    }

    @Override
    LoadedExtent loadExtent(Extent extent) throws IOException {
        long start = extent.offset() & -BufferPool.ALIGNMENT;
        long end = extent.offset() + extent.length();
        List<MemorySegment> buffers = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(file.getPath(), openOptions)) {
            channel.position(start);
            for (long offset = start; offset < end; offset += MAX_READ_BYTES) {
                readBuffers(channel, (int) Math.min(MAX_READ_BYTES, end - offset), buffers);
            }
        }
        // Only now do the buffers become releasable, so closing the visit during a prefetch cannot recycle them.
        acquiredBuffers.addAll(buffers);
        return (offset, length, target) -> copyBytes(buffers, offset - start, length, target);
    }

    @Override
    void close() {
        for (MemorySegment buffer = acquiredBuffers.poll(); buffer != null; buffer = acquiredBuffers.poll()) {
            pool.releaseBuffer(buffer);
        }
    }

    private void readBuffers(FileChannel channel, int length, List<MemorySegment> buffers) throws IOException {
        int alignedLength = Math.ceilDiv(length, BufferPool.ALIGNMENT) * BufferPool.ALIGNMENT;
        List<ByteBuffer> targets = new ArrayList<>(BUFFERS_PER_READ);
        for (int offset = 0; offset < alignedLength; offset += BufferPool.BUFFER_BYTES) {
            buffers.add(pool.acquireBuffer());
            targets.add(
                    buffers.getLast().asByteBuffer().limit(Math.min(BufferPool.BUFFER_BYTES, alignedLength - offset)));
        }
        for (long total = 0; total < length; ) {
            long count = channel.read(targets.toArray(ByteBuffer[]::new));
            if (count < 0) {
                throw new EOFException("the file ends at offset " + channel.position());
            }
            total += count;
        }
    }

    private static void copyBytes(List<MemorySegment> buffers, long offset, int length, byte[] target) {
        for (int copied = 0; copied < length; ) {
            MemorySegment buffer = buffers.get((int) ((offset + copied) / BufferPool.BUFFER_BYTES));
            int position = (int) ((offset + copied) % BufferPool.BUFFER_BYTES);
            int count = Math.min(length - copied, BufferPool.BUFFER_BYTES - position);
            MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, position, target, copied, count);
            copied += count;
        }
    }

    /** The JDK exports this option, but a direct reference causes a javac warning that cannot be suppressed. */
    private static OpenOption findDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the JDK has no ExtendedOpenOption.DIRECT", e);
        }
    }
}
