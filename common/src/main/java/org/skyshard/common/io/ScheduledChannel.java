package org.skyshard.common.io;

import static org.skyshard.common.io.IoScheduler.MAXIMUM_REQUEST_BYTES;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import org.skyshard.common.io.IoScheduler.Operation;

/**
 * A file channel whose requests wait in an {@link IoScheduler}, in parts of at most {@link
 * IoScheduler#MAXIMUM_REQUEST_BYTES}. Reads that the page cache serves do not wait. Writes go to the page cache; on a
 * contended disk the writer then writes them back in scheduled parts, since the kernel would do so in one burst. Replicas
 * then leave the page cache, since they are rarely read and would evict the columns that scans keep there.
 */
public final class ScheduledChannel extends FileChannel {
    /** Smaller files are written back only by {@link #force}: most temporary ones are deleted before the kernel would. */
    private static final long WRITE_BACK_DISTANCE = 16 << 20;

    private final FileChannel file;
    private final Path path;
    private final IoScheduler scheduler;
    private final IoClass defaultClass;
    private final boolean direct;
    private final boolean isWritable;
    private final Supplier<Boolean> isResidencyVisible;

    /** The range that this channel has written and not written back. Guarded by this. */
    private long dirtyStart = -1;

    private long dirtyEnd;

    ScheduledChannel(
            FileChannel file,
            Path path,
            IoScheduler scheduler,
            IoClass defaultClass,
            boolean direct,
            boolean isWritable) {
        this.isWritable = isWritable;
        this.file = file;
        this.path = path;
        this.scheduler = scheduler;
        this.defaultClass = defaultClass;
        this.direct = direct;
        isResidencyVisible = Suppliers.memoize(() -> PageCache.isResidencyVisible(path));
    }

    /** Fills {@code target} unless the file ends. Returns the byte count, or -1 if {@code position} is past the end. */
    public int read(IoClass ioClass, ByteBuffer target, long position) throws IOException {
        int total = 0;
        while (target.hasRemaining()) {
            ByteBuffer part = target.slice(target.position(), Math.min(MAXIMUM_REQUEST_BYTES, target.remaining()));
            long offset = position + total;
            int count = (int) executeRead(ioClass, offset, part.remaining(), () -> file.read(part, offset));
            if (count < 0) {
                return total == 0 ? -1 : total;
            }
            target.position(target.position() + count);
            total += count;
            if (part.hasRemaining()) {
                break;
            }
        }
        return total;
    }

    /** Makes one scattering request. It moves the channel's position, so concurrent callers need their own channels. */
    public long read(IoClass ioClass, ByteBuffer[] targets, long position) throws IOException {
        long byteCount = 0;
        for (ByteBuffer target : targets) {
            byteCount += target.remaining();
        }
        return executeRead(
                ioClass, position, byteCount, () -> file.position(position).read(targets));
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        return read(defaultClass, target, position);
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        if (!direct && !scheduler.isContended()) {
            return executeCall(() -> file.read(target));
        }
        long position = file.position();
        int count = read(target, position);
        file.position(position + Math.max(0, count));
        return count;
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) throws IOException {
        return read(defaultClass, Arrays.copyOfRange(targets, offset, offset + length), file.position());
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return (int) write(new ByteBuffer[] {source}, 0, 1);
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
        long count = executeWrite(() -> file.write(sources, offset, length));
        recordWrite(file.position() - count, count);
        return count;
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
        int count = executeWrite(() -> file.write(source, position));
        recordWrite(position, count);
        return count;
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
        writeBack(0, isReplica());
        syncFile(includesMetadata);
    }

    /** As {@link #force}, for a file that another scheduled channel has appended to and closed. */
    public void forceAppendedFile() throws IOException {
        long size = file.size();
        synchronized (this) {
            dirtyStart = Math.max(0, size - WRITE_BACK_DISTANCE - MAXIMUM_REQUEST_BYTES);
            dirtyEnd = size;
        }
        writeBack(0, false);
        syncFile(true);
    }

    @Override
    public long position() throws IOException {
        return file.position();
    }

    @Override
    public FileChannel position(long position) throws IOException {
        file.position(position);
        return this;
    }

    @Override
    public long size() throws IOException {
        return file.size();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        file.truncate(size);
        return this;
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(count, MAXIMUM_REQUEST_BYTES));
        return read(buffer, position) < 0 ? 0 : target.write(buffer.flip());
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) throws IOException {
        long transferred = file.transferFrom(source, position, count);
        recordWrite(position, transferred);
        return transferred;
    }

    /** Page faults are not scheduled. */
    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) throws IOException {
        return file.map(mode, position, size);
    }

    @Override
    public MemorySegment map(MapMode mode, long position, long size, Arena arena) throws IOException {
        return file.map(mode, position, size, arena);
    }

    @Override
    public FileLock lock(long position, long size, boolean shared) throws IOException {
        return file.lock(position, size, shared);
    }

    @Override
    public FileLock tryLock(long position, long size, boolean shared) throws IOException {
        return file.tryLock(position, size, shared);
    }

    @Override
    protected void implCloseChannel() throws IOException {
        if (isWritable) {
            // It waits for a write that is blocked.
            HungDisks.executeWrite(path, file::close);
        } else {
            file.close();
        }
    }

    private <T> T executeCall(LoadCalls.Call<T> call) throws IOException {
        return LoadCalls.executeCall(defaultClass, path, call);
    }

    private <T> T executeWrite(LoadCalls.Call<T> call) throws IOException {
        return DiskFiles.executeWrite(defaultClass, path, call);
    }

    private void syncFile(boolean includesMetadata) throws IOException {
        var _ = executeWrite(() -> {
            file.force(includesMetadata);
            return path;
        });
    }

    private long executeRead(IoClass ioClass, long offset, long length, Operation systemCall) throws IOException {
        Operation read = defaultClass == IoClass.LOAD ? () -> executeCall(systemCall::execute) : systemCall;
        if (direct) {
            return scheduler.executeRead(ioClass, length, read);
        }
        long byteCount = scheduler.isContended() ? Math.min(length, file.size() - offset) : 0;
        if (byteCount <= 0) {
            return read.execute();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment range = MappedFiles.mapRange(file, MapMode.READ_ONLY, offset, byteCount, arena);
            if (isResidencyVisible.get() && range.isLoaded()) {
                return read.execute();
            }
            return scheduler.executeRead(ioClass, byteCount, () -> {
                PageCache.adviseRead(range);
                return read.execute();
            });
        }
    }

    private void recordWrite(long offset, long count) throws IOException {
        synchronized (this) {
            dirtyStart = dirtyStart < 0 ? offset : dirtyStart;
            dirtyEnd = Math.max(dirtyEnd, offset + count);
        }
        writeBack(WRITE_BACK_DISTANCE, isReplica());
    }

    private boolean isReplica() {
        return defaultClass == IoClass.RESULT || defaultClass == IoClass.REPAIR;
    }

    /** Writes back whole requests until less than one more than {@code retainedBytes} is dirty. */
    private void writeBack(long retainedBytes, boolean evicts) throws IOException {
        for (long next = takeDirtyOffset(retainedBytes); next >= 0; next = takeDirtyOffset(retainedBytes)) {
            long offset = next;
            if (scheduler.isContended()) {
                var _ = scheduler.executeWrite(defaultClass, MAXIMUM_REQUEST_BYTES, () -> {
                    HungDisks.executeWrite(
                            path, () -> PageCache.writeBack(path, offset, MAXIMUM_REQUEST_BYTES, evicts));
                    return MAXIMUM_REQUEST_BYTES;
                });
            }
        }
    }

    private synchronized long takeDirtyOffset(long retainedBytes) {
        if (dirtyEnd - dirtyStart < retainedBytes + MAXIMUM_REQUEST_BYTES) {
            return -1;
        }
        dirtyStart += MAXIMUM_REQUEST_BYTES;
        return dirtyStart - MAXIMUM_REQUEST_BYTES;
    }
}
