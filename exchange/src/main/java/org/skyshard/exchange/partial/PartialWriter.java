package org.skyshard.exchange.partial;

import com.google.common.io.Closeables;
import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.vector.Batch;
import org.skyshard.exchange.protocol.Partial;
import org.skyshard.exchange.protocol.PartialIndex;
import org.skyshard.executor.api.FrameCodec;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.api.OutputSink;
import org.skyshard.executor.hash.KeyHashes;

/**
 * Collects the payload of one partial result, in memory while it is small and then in a file. Thread-safe, but all
 * writes must have returned without an exception before {@link #seal}.
 *
 * <p>A payload is resident, and is sealed without a file, as long as {@link QueryScope#getResidentMemory} has granted all its frames.
 *
 * <p>The buffer is written in the order of the partitions, so its size divided by their number is the size of a consumer's
 * reads. One thread at a time writes the file, since concurrent writes spin on its lock in the kernel. The others meanwhile
 * add their frames to the buffer, and wait only if it is full or the memory budget is exhausted.
 */
public final class PartialWriter implements OutputSink, AutoCloseable {
    /** An extent is read as one message. */
    private static final int MAXIMUM_EXTENT_BYTES = 1 << 20;

    private static final long BUFFER_BYTES_PER_PARTITION = 32 << 10;
    private static final long MINIMUM_BUFFER_BYTES = 1 << 20;
    private static final long MAXIMUM_BUFFER_BYTES = 256 << 20;

    /** The room for further frames while one thread writes the file. */
    private static final long OVERFLOW_BYTES = 3 << 20;

    /** A smaller buffer stays in memory even if the budget is exhausted. */
    static final long GUARANTEED_BUFFER_BYTES = 32 << 10;

    private static final int FRAME_OVERHEAD_BYTES = 160;
    private static final int STREAM_BUFFER_BYTES = 128 << 10;
    private static final int MINIMUM_PACKED_ROW_COUNT = 16;

    private record Extent(int partition, long offset, int length, int checksum) {}

    /** Where frames start in a payload of one partition. */
    record Position(long row, long offset) {}

    private final QueryScope scope;
    private final MemoryBudget memory;
    private final MemoryBudget fileMemory;
    private final AtomicLong expandedByteCount = new AtomicLong();
    private final long bufferBytes;
    private final boolean computesRowChecksum;
    private final boolean packsFrames;
    private final @Nullable RowGroupBuffer rowGroups;

    // Guarded by this.
    private Map<Integer, List<ByteString>> bufferedFrames = new TreeMap<>();
    private boolean resident = true;
    private long residentBytes;
    private long reservedBytes;
    private boolean exceedsBudget;
    private long rowChecksum;
    private volatile long byteCount;
    private volatile long rowCount;

    // Guarded by fileLock, which is acquired before this.
    private final Lock fileLock = new ReentrantLock();
    private final List<Extent> extents = new ArrayList<>();
    private @Nullable Path path;
    private @Nullable OutputStream file;
    private long fileByteCount;

    public PartialWriter(QueryScope scope, int partitionCount, boolean computesRowChecksum) {
        this(scope, partitionCount, computesRowChecksum, null);
    }

    /** Creates a writer of one partition, which stores a large payload with these column {@code types} as row groups. */
    public PartialWriter(QueryScope scope, List<DataType> types) {
        this(scope, 1, false, types);
    }

    private PartialWriter(
            QueryScope scope, int partitionCount, boolean computesRowChecksum, @Nullable List<DataType> types) {

        this.scope = scope;
        this.memory = scope.getOutputMemory();
        this.fileMemory = scope.getMemory();
        this.bufferBytes = Math.clamp(
                Math.min(partitionCount * BUFFER_BYTES_PER_PARTITION, memory.getLimitBytes() / 4),
                MINIMUM_BUFFER_BYTES,
                MAXIMUM_BUFFER_BYTES);
        this.computesRowChecksum = computesRowChecksum;
        this.packsFrames = partitionCount > 1;
        this.rowGroups = types == null
                ? null
                : new RowGroupBuffer((frame, frameRowCount) -> writeFrames(0, frame, frameRowCount, 0), types, memory);
    }

    @Override
    public void write(int partition, Batch batch) {
        if (!packsFrames) {
            batch.columns()
                    .forEach(column ->
                            expandedByteCount.addAndGet(SegmentReader.sumValueLengths(column, 0, batch.rowCount())));
        }
        if (batch.rowCount() > 0 && rowGroups != null) {
            rowGroups.addBatch(batch);
        } else if (batch.rowCount() > 0) {
            writeFrames(
                    partition,
                    packsFrames && batch.rowCount() >= MINIMUM_PACKED_ROW_COUNT
                            ? FrameCodec.encodePackedFrame(batch)
                            : FrameCodec.encodeFrame(batch),
                    batch.rowCount(),
                    computesRowChecksum ? computeRowChecksum(batch) : 0);
        }
    }

    private static long computeRowChecksum(Batch batch) {
        long[] hashes = new long[batch.rowCount()];
        KeyHashes.hashRows(batch.columns(), IntStream.range(0, hashes.length).toArray(), hashes.length, hashes);
        // A row without columns has the hash 0.
        return Arrays.stream(hashes).sum() + hashes.length;
    }

    Position writeFrames(int partition, ByteString frames, int frameRowCount, long frameRowChecksum) {
        Position position;
        boolean full;
        boolean due;
        synchronized (this) {
            position = new Position(rowCount, byteCount);
            bufferedFrames.computeIfAbsent(partition, _ -> new ArrayList<>()).add(frames);
            byteCount += frames.size();
            rowCount += frameRowCount;
            rowChecksum += frameRowChecksum;
            long bytes = (long) frames.size() + FRAME_OVERHEAD_BYTES;
            resident = resident && scope.getResidentMemory().tryReserve(bytes);
            if (resident) {
                residentBytes += bytes;
                return position;
            }
            reservedBytes += bytes;
            if (!memory.tryReserve(bytes)) {
                memory.forceReserve(bytes);
                exceedsBudget = reservedBytes > GUARANTEED_BUFFER_BYTES;
            }
            full = exceedsBudget || reservedBytes > bufferBytes + OVERFLOW_BYTES;
            due = isFlushDue();
        }
        if (full) {
            fileLock.lock();
        } else if (!due || !fileLock.tryLock()) {
            return position;
        }
        try {
            if (isFlushDue()) {
                drainBuffer(this::appendToFile);
            }
        } finally {
            fileLock.unlock();
        }
        return position;
    }

    private synchronized boolean isFlushDue() {
        return exceedsBudget || reservedBytes + residentBytes > bufferBytes;
    }

    private void drainBuffer(Consumer<Map<Integer, List<ByteString>>> consumer) {
        Map<Integer, List<ByteString>> frames;
        long bytes;
        long drainedResidentBytes;
        synchronized (this) {
            frames = bufferedFrames;
            bytes = reservedBytes;
            drainedResidentBytes = residentBytes;
            residentBytes = 0;
            bufferedFrames = new TreeMap<>();
            reservedBytes = 0;
            exceedsBudget = false;
        }
        try {
            consumer.accept(frames);
        } finally {
            memory.release(bytes);
            scope.getResidentMemory().release(drainedResidentBytes);
        }
    }

    /** Row groups count with their size before encoding. */
    public long getByteCount() {
        return rowGroups == null ? byteCount : Math.max(byteCount, rowGroups.getTotalByteCount());
    }

    /** Writes the rows that wait for a row group, which {@link #getRowCount} omits. Call it after the last write. */
    public void flushRows() {
        if (rowGroups != null) {
            rowGroups.flushRows();
        }
    }

    public long getRowCount() {
        return rowCount;
    }

    /**
     * Adds the payload and its counts to {@code partial}, which must have its units. A payload above {@code inlineByteLimit}
     * passes to the query's scope.
     */
    public Partial.Builder seal(Partial.Builder partial, long inlineByteLimit) {
        flushRows();
        if (rowGroups != null && rowGroups.hasRowGroups()) {
            partial.setDecodedByteCount(rowGroups.getTotalByteCount());
        }
        boolean sealsInMemory;
        synchronized (this) {
            sealsInMemory = resident && byteCount > 0;
            partial.setRowCount(partial.getRowCount() + rowCount)
                    .setRowChecksum(partial.getRowChecksum() + rowChecksum)
                    .setExpandedByteCount(partial.getExpandedByteCount() + expandedByteCount.get())
                    .setByteCount(byteCount);
        }
        fileLock.lock();
        try {
            if (path == null && partial.getDecodedByteCount() == 0 && byteCount <= Math.max(0, inlineByteLimit)) {
                drainBuffer(buffer -> buffer.forEach(
                        (partition, frames) -> partial.putInlinePartitions(partition, ByteString.copyFrom(frames))));
                return partial.setName(scope.createPartialName());
            }
            if (sealsInMemory) {
                // Whether a query exceeds its quota must not depend on the free memory.
                scope.reserveDisk(byteCount);
                registerFile(partial, Path.of(scope.createPartialName()), takeResidentFrames());
            } else {
                drainBuffer(this::appendToFile);
                Objects.requireNonNull(file).close();
                registerFile(
                        partial,
                        Objects.requireNonNull(path),
                        file instanceof ByteString.Output frames ? frames.toByteString() : null);
                path = null;
            }
            return scope.setHolder(partial);
        } catch (IOException e) {
            throw createWriteFailure(e);
        } finally {
            fileLock.unlock();
        }
    }

    /** Concatenates the buffer's extents without copying. Their reservation lasts until the scope is closed. */
    private synchronized ByteString takeResidentFrames() {
        List<ByteString> contents = new ArrayList<>();
        bufferedFrames.forEach((partition, frames) -> {
            for (ByteString extent : joinFrames(frames)) {
                addExtent(partition, extent.size(), 0);
                contents.add(extent);
            }
        });
        bufferedFrames.clear();
        residentBytes = 0;
        return ByteString.copyFrom(contents);
    }

    private void registerFile(Partial.Builder partial, Path sealedPath, @Nullable ByteString contents)
            throws IOException {
        partial.setName(sealedPath.getFileName().toString())
                .setPartitionCount(listPartitions().getCardinality());
        PartialIndex.Builder index = PartialIndex.newBuilder()
                .setFormatVersion(PartialFile.FORMAT_VERSION)
                .setPartial(partial);
        extents.sort(Comparator.comparingInt(Extent::partition));
        for (Extent extent : extents) {
            index.addExtentPartitions(extent.partition())
                    .addExtentOffsets(extent.offset())
                    .addExtentLengths(extent.length())
                    .addExtentChecksums(extent.checksum());
        }
        scope.addFile(new PartialFile(sealedPath, index.build(), contents));
    }

    /** Returns the non-empty partitions. Call it after the last write and before {@link #seal}. */
    public synchronized RoaringBitmap listPartitions() {
        RoaringBitmap partitions = new RoaringBitmap();
        bufferedFrames.keySet().forEach(partitions::add);
        extents.forEach(extent -> partitions.add(extent.partition()));
        return partitions;
    }

    private void appendToFile(Map<Integer, List<ByteString>> framesByPartition) {
        try {
            if (file == null) {
                file = openFile();
            }
            // An idle writer holds no stream buffer.
            OutputStream output = new BufferedOutputStream(file, STREAM_BUFFER_BYTES);
            for (Map.Entry<Integer, List<ByteString>> entry : framesByPartition.entrySet()) {
                writeExtents(entry.getKey(), entry.getValue(), output);
            }
            output.flush();
        } catch (IOException e) {
            throw createWriteFailure(e);
        }
    }

    private OutputStream openFile() throws IOException {
        try {
            if (!scope.needsMemoryFiles()) {
                path = scope.createPartialPath();
                return DiskFiles.newOutputStream(path, IoClass.TEMPORARY);
            }
        } catch (IOException e) {
            if (!scope.allowsMemoryFiles()) {
                throw e;
            }
        }
        path = Path.of(scope.createPartialName());
        return ByteString.newOutput();
    }

    private void writeExtents(int partition, List<ByteString> frames, OutputStream output) throws IOException {
        for (ByteString extent : joinFrames(frames)) {
            if (file instanceof ByteString.Output) {
                scope.reserveMemoryFile(fileMemory, fileByteCount, extent.size());
            } else {
                scope.reserveDisk(extent.size());
            }
            addExtent(partition, extent.size(), FrameCodec.computeChecksum(extent));
            // ByteString.writeTo would allocate a copy.
            extent.newInput().transferTo(output);
        }
    }

    /** Returns the extents of one partition. */
    private static List<ByteString> joinFrames(List<ByteString> frames) {
        List<ByteString> joined = new ArrayList<>();
        ByteString extent = ByteString.EMPTY;
        for (int index = 0; index < frames.size(); index++) {
            extent = extent.concat(frames.get(index));
            if (extent.size() >= MAXIMUM_EXTENT_BYTES || index == frames.size() - 1) {
                joined.add(extent);
                extent = ByteString.EMPTY;
            }
        }
        return joined;
    }

    private void addExtent(int partition, int length, int checksum) {
        extents.add(new Extent(partition, fileByteCount, length, checksum));
        fileByteCount += length;
    }

    private SkyshardException createWriteFailure(IOException cause) {
        return new SkyshardException(
                ErrorCode.RESOURCE_EXHAUSTED, "cannot write partial result " + path + ": " + cause.getMessage(), cause);
    }

    /** Discards the payload unless it was sealed. */
    @Override
    public void close() {
        if (rowGroups != null) {
            rowGroups.discardRows();
        }
        fileLock.lock();
        try {
            drainBuffer(_ -> {});
            if (path != null && file instanceof ByteString.Output) {
                fileMemory.release(fileByteCount);
                path = null;
            } else if (path != null) {
                QueryScope.deleteTree(path);
                scope.reserveDisk(-fileByteCount);
                path = null;
                Closeables.close(file, true);
            }
        } catch (IOException e) {
            throw createWriteFailure(e);
        } finally {
            fileLock.unlock();
        }
    }
}
