package org.skyshard.executor.spill;

import it.unimi.dsi.fastutil.ints.AbstractIntList;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.HungDisks;
import org.skyshard.executor.api.ExecutionContext;

/** A fixed number of integers, initially 0, of which only the most recently used pages are in memory. For one thread. */
public final class SpilledIntArray extends AbstractIntList implements AutoCloseable {
    public static final int PAGE_SIZE = 256;

    private static final int PAGE_BYTES = PAGE_SIZE * Integer.BYTES;
    private static final int MINIMUM_CACHED_PAGE_COUNT = 64;

    /** The cache takes at most the memory limit divided by this number. */
    private static final int MEMORY_DIVISOR = 8;

    private final int size;
    private final ExecutionContext context;
    private final MemoryReservation memory;
    private final Int2ObjectLinkedOpenHashMap<ByteBuffer> pages = new Int2ObjectLinkedOpenHashMap<>();
    private final BitSet modifiedPages = new BitSet();
    private final BitSet writtenPages = new BitSet();

    /** Pages are rewritten, so a checksum inside the file would accept a stale one. */
    private final int[] pageChecksums;

    private final int cachedPageCount;
    private long reservedDiskBytes;
    private @Nullable Path path;
    private @Nullable FileChannel file;

    public SpilledIntArray(int size, ExecutionContext context) {
        this.size = size;
        this.context = context;
        pageChecksums = new int[Math.ceilDiv(size, PAGE_SIZE)];
        memory = new MemoryReservation(context.getMemory());
        long bytes = Math.min(getFileBytes(), context.getMemory().getLimitBytes() / MEMORY_DIVISOR);
        while (!memory.tryResize(bytes)) {
            bytes /= 2;
        }
        cachedPageCount = (int) Math.max(MINIMUM_CACHED_PAGE_COUNT, bytes / PAGE_BYTES);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public int getInt(int index) {
        return getPage(index / PAGE_SIZE).getInt(index % PAGE_SIZE * Integer.BYTES);
    }

    @Override
    public int set(int index, int value) {
        ByteBuffer page = getPage(index / PAGE_SIZE);
        int offset = index % PAGE_SIZE * Integer.BYTES;
        int previous = page.getInt(offset);
        page.putInt(offset, value);
        modifiedPages.set(index / PAGE_SIZE);
        return previous;
    }

    /** Deletes the file. */
    @Override
    public void close() {
        try (FileChannel _ = file) {
            if (path != null) {
                HungDisks.deleteFile(path);
            }
        } catch (IOException failure) {
            throw createFailure(ErrorCode.UNAVAILABLE, "delete", failure);
        } finally {
            memory.close();
            context.reserveDisk(-reservedDiskBytes);
            reservedDiskBytes = 0;
        }
    }

    private long getFileBytes() {
        return (long) Math.ceilDiv(size, PAGE_SIZE) * PAGE_BYTES;
    }

    private ByteBuffer getPage(int pageIndex) {
        ByteBuffer page = pages.getAndMoveToLast(pageIndex);
        if (page == null) {
            page = pages.size() < cachedPageCount ? ByteBuffer.allocate(PAGE_BYTES) : evictPage();
            if (writtenPages.get(pageIndex)) {
                readPage(pageIndex, page);
            } else {
                page.clear().put(new byte[PAGE_BYTES]);
            }
            pages.put(pageIndex, page);
        }
        return page;
    }

    /** Removes the least recently used page, and returns its buffer. */
    private ByteBuffer evictPage() {
        int pageIndex = pages.firstIntKey();
        ByteBuffer page = pages.removeFirst();
        if (modifiedPages.get(pageIndex)) {
            writePage(pageIndex, page);
            modifiedPages.clear(pageIndex);
            writtenPages.set(pageIndex);
        }
        return page;
    }

    private void writePage(int pageIndex, ByteBuffer page) {
        try {
            if (file == null) {
                context.reserveDisk(getFileBytes());
                reservedDiskBytes = getFileBytes();
                path = context.createSpillFile();
                file = DiskFiles.openChannel(
                        path,
                        context.getSpillIoClass(),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE);
            }
            pageChecksums[pageIndex] = computeChecksum(page.clear());
            while (page.hasRemaining()) {
                file.write(page, (long) pageIndex * PAGE_BYTES + page.position());
            }
        } catch (IOException failure) {
            throw createFailure(ErrorCode.RESOURCE_EXHAUSTED, "write", failure);
        }
    }

    private void readPage(int pageIndex, ByteBuffer page) {
        try {
            page.clear();
            while (page.hasRemaining()) {
                if (Objects.requireNonNull(file).read(page, (long) pageIndex * PAGE_BYTES + page.position()) < 0) {
                    throw new EOFException("page " + pageIndex + " is truncated");
                }
            }
        } catch (IOException failure) {
            throw createFailure(ErrorCode.UNAVAILABLE, "read", failure);
        }
        if (pageChecksums[pageIndex] != computeChecksum(page)) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "checksum mismatch in page " + pageIndex + " of spill file " + path);
        }
    }

    private static int computeChecksum(ByteBuffer page) {
        CRC32C checksum = new CRC32C();
        checksum.update(page.array(), page.arrayOffset(), PAGE_BYTES);
        return (int) checksum.getValue();
    }

    private SkyshardException createFailure(ErrorCode code, String action, IOException cause) {
        return SpillFile.createFailure(code, action, path, cause);
    }
}
