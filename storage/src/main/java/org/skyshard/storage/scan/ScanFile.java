package org.skyshard.storage.scan;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.ScheduledChannel;
import org.skyshard.storage.file.FileSource;
import org.skyshard.storage.file.OpenFile;
import org.skyshard.storage.parquet.directory.PageDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of a scan's chunk read. As a page source it reads on demand what no {@link FileSegment} has loaded. Thread-safe. */
final class ScanFile extends FileSource {
    private static final Logger LOG = LoggerFactory.getLogger(ScanFile.class);

    /** Null if the file left its cache while the chunk read opened it. */
    final @Nullable MemorySegment mapping;

    final LongConsumer byteCounter;
    /** What the last planned segment keeps for the next one, by file offset. Segments are planned one at a time. */
    NavigableMap<Long, MemorySegment> retainedRanges = new TreeMap<>();

    private final PageDirectory directory;
    private final ScanThrottle throttle;
    private @Nullable ScheduledChannel directChannel;
    private boolean directChannelRequested;

    ScanFile(OpenFile file, ScanThrottle throttle, LongConsumer byteCounter) {
        super(file);
        this.throttle = throttle;
        this.byteCounter = byteCounter;
        directory = file.openDirectory(IoClass.SCAN_DEMAND);
        mapping = file.acquireMapping();
    }

    @Override
    public PageDirectory getDirectory() {
        return directory;
    }

    @Override
    public void readPage(int column, int rowGroup, long offset, int length, byte[] target) throws IOException {
        readOnDemand(offset, length, target);
    }

    void readOnDemand(long offset, int length, byte[] target) throws IOException {
        ScanThrottle.waitUntil(throttle.scheduleReads(length, 1));
        file.readScheduled(IoClass.SCAN_DEMAND, offset, length, target);
        byteCounter.accept(length);
    }

    /** Fills an aligned buffer, or its start if the file ends earlier, from an aligned offset. */
    void readBuffer(long offset, MemorySegment buffer, boolean bypassesPageCache) throws IOException {
        long length = Math.min(buffer.byteSize(), file.getEntry().getSize() - offset);
        ScheduledChannel channel = bypassesPageCache ? getDirectChannel() : null;
        if (channel == null) {
            file.readScheduled(IoClass.SCAN, offset, buffer.asSlice(0, length).asByteBuffer());
        } else if (channel.read(buffer.asByteBuffer(), offset) < length) {
            throw new EOFException("the file ends before offset " + (offset + length));
        }
    }

    @Override
    public synchronized void close() {
        if (mapping != null) {
            file.releaseMapping();
        }
        try {
            if (directChannel != null) {
                directChannel.close();
            }
        } catch (IOException e) {
            LOG.warn("cannot close {}", file.getPath(), e);
        }
    }

    /** Returns null if the file system has no direct I/O at the buffers' alignment. */
    private synchronized @Nullable ScheduledChannel getDirectChannel() {
        if (!directChannelRequested) {
            directChannelRequested = true;
            try {
                if (Files.getFileStore(file.getPath()).getBlockSize() <= BufferPool.ALIGNMENT) {
                    directChannel = DiskFiles.openDirectChannel(file.getPath(), IoClass.SCAN);
                }
            } catch (IOException | UnsupportedOperationException e) {
                LOG.debug("cannot open {} for direct I/O: {}", file.getPath(), e.toString());
            }
        }
        return directChannel;
    }
}
