package org.skyshard.storage.scan;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.io.IoScheduler;

/** The reads of one segment, and their buffers. One thread adds them; then any threads execute them. Resident bytes are copied as they are added, so that they take no turn of the disk. */
public final class SegmentReads implements AutoCloseable {
    /** Where bytes come from. */
    enum Source {
        /** They are resident, and used in place. */
        MAPPING,
        /** They are resident, but might be evicted before their use, and a page fault would read megabytes. */
        PAGE_CACHE,
        DISK_THROUGH_PAGE_CACHE,
        DISK;

        boolean isResident() {
            return this == MAPPING || this == PAGE_CACHE;
        }
    }

    /** Bytes {@code [offset, end)} of a file. */
    record Part(long offset, long end, Source source) {}

    /** @param usedBytes excludes gaps and alignment */
    private record Read(
            ScanFile file,
            Source source,
            long offset,
            @Nullable MemorySegment buffer,
            long usedBytes) {
        void fillBuffer() {
            try {
                if (buffer != null) {
                    file.readBuffer(offset, buffer, source == Source.DISK);
                }
            } catch (IOException e) {
                throw file.reportCorruption(e);
            }
            file.byteCounter.accept(usedBytes);
        }
    }

    private static final int MAXIMUM_CACHED_GAP_BYTES = 32 << 10;

    private final BufferPool pool;
    private final ScanThrottle throttle;
    private final SeekCost seekCost;
    private final long maximumBufferBytes;
    private final List<Read> reads = new ArrayList<>();
    /** By file and offset. The scans of several releases may add parts of one file. */
    private final Map<Path, Map<Long, MemorySegment>> plannedRanges = new HashMap<>();

    private final List<MemorySegment> buffers = new ArrayList<>();
    private final List<Runnable> completionActions = new ArrayList<>();
    private final AtomicInteger finishedReadCount = new AtomicInteger();
    private long bufferBytes;
    private long totalUsedBytes;
    private volatile boolean closed;

    /** @param maximumBufferBytes bounds a segment that is far larger than estimated; the rest is then read on demand */
    SegmentReads(BufferPool pool, ScanThrottle throttle, SeekCost seekCost, long maximumBufferBytes) {
        this.pool = pool;
        this.throttle = throttle;
        this.seekCost = seekCost;
        this.maximumBufferBytes = maximumBufferBytes;
    }

    public int getReadCount() {
        return reads.size();
    }

    /** Returns the bytes that are read or mapped, without gaps and alignment. */
    public long getUsedBytes() {
        return totalUsedBytes;
    }

    /** Returns the part of the buffers that {@link #executeRead} fills. */
    public long getReadBytes() {
        return reads.stream()
                .mapToLong(read -> read.buffer == null ? 0 : read.buffer.byteSize())
                .sum();
    }

    public long getBufferBytes() {
        return bufferBytes;
    }

    /** Returns the bytes read, without gaps and alignment. */
    public long executeRead(int index) {
        Read read = reads.get(index);
        long completionNanos = throttle.scheduleReads(read.usedBytes, 1);
        seekCost.beginRead();
        try {
            read.fillBuffer();
            ScanThrottle.waitUntil(completionNanos);
        } finally {
            seekCost.finishRead(read.usedBytes);
        }
        if (finishedReadCount.incrementAndGet() == reads.size()) {
            completionActions.forEach(Runnable::run);
        }
        return read.usedBytes;
    }

    /** No read may be running, and no slice of the segment. */
    @Override
    public void close() {
        closed = true;
        buffers.forEach(pool::releaseBuffer);
        buffers.clear();
        reads.clear();
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns the memory, by offset, that will hold the parts of the file that were added so far. */
    Map<Long, MemorySegment> getPlannedRanges(ScanFile file) {
        return plannedRanges.getOrDefault(file.file.getPath(), Map.of());
    }

    /** Runs the action after the last read. There must be a read. */
    void runAfterReads(Runnable action) {
        completionActions.add(action);
    }

    /**
     * Plans the reads of disjoint parts of a file, and adds the memory that will hold each to {@code ranges}.
     *
     * @param maximumGapBytes the largest gap between two parts that one read spans. A read through the page cache spans only small gaps, which cannot fill it.
     */
    void addParts(ScanFile file, List<Part> parts, int maximumGapBytes, Map<Long, MemorySegment> ranges) {
        parts.sort(Comparator.comparingLong(Part::offset));
        List<Part> group = new ArrayList<>();
        long groupLimit = 0;
        for (Part part : parts) {
            int gapBytes =
                    part.source == Source.DISK ? maximumGapBytes : Math.min(maximumGapBytes, MAXIMUM_CACHED_GAP_BYTES);
            for (long offset = part.offset; offset < part.end; offset = group.getLast().end) {
                if (!group.isEmpty()
                        && (offset >= groupLimit
                                || offset - group.getLast().end > gapBytes
                                || part.source != group.getLast().source)) {
                    addRead(file, group, ranges);
                    group.clear();
                }
                if (group.isEmpty()) {
                    groupLimit = (offset & -BufferPool.ALIGNMENT) + IoScheduler.MAXIMUM_REQUEST_BYTES;
                }
                group.add(new Part(offset, Math.min(part.end, groupLimit), part.source));
            }
        }
        if (!group.isEmpty()) {
            addRead(file, group, ranges);
        }
    }

    private void addRead(ScanFile file, List<Part> parts, Map<Long, MemorySegment> ranges) {
        Source source = parts.getFirst().source;
        long offset = 0;
        MemorySegment buffer = null;
        if (source != Source.MAPPING) {
            if (bufferBytes >= maximumBufferBytes) {
                return;
            }
            offset = parts.getFirst().offset & -BufferPool.ALIGNMENT;
            buffer = pool.acquireBuffer(
                    Math.ceilDiv(parts.getLast().end - offset, BufferPool.ALIGNMENT) * BufferPool.ALIGNMENT);
            buffers.add(buffer);
            bufferBytes += buffer.byteSize();
        }
        MemorySegment memory = buffer == null ? Objects.requireNonNull(file.mapping) : buffer;
        long usedBytes = 0;
        for (Part part : parts) {
            MemorySegment range = memory.asSlice(part.offset - offset, part.end - part.offset);
            ranges.put(part.offset, range);
            plannedRanges
                    .computeIfAbsent(file.file.getPath(), _ -> new HashMap<>())
                    .put(part.offset, range);
            usedBytes += part.end - part.offset;
        }
        totalUsedBytes += usedBytes;
        Read read = new Read(file, source, offset, buffer, usedBytes);
        if (!source.isResident() || throttle.isLimited()) {
            reads.add(read);
        } else {
            read.fillBuffer();
        }
    }
}
