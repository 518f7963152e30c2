package org.skyshard.ingest.shuffle;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.BlockCodec;
import org.skyshard.ingest.proto.UnitResult;

/** Writes the file that {@link UnitFile} describes. A partition keeps the order of its rows. For one thread. */
public final class UnitFileWriter implements AutoCloseable {
    /** Below half of the smallest G1 region, so that no block is a humongous object. */
    private static final int MAXIMUM_BLOCK_BYTES = 480 << 10;

    private final Path path;
    private final long identity;
    private final OutputStream output;
    private final BlockCodec codec = new BlockCodec();
    private final List<UnitFile.Entry> slots;
    private final int[] lastSlots;
    private final long[] rowCounts;
    private long offset;

    /** Creates the writer of a spill file, which {@link #openFile} reads. */
    public UnitFileWriter(Path path, int partitionCount) {
        this(path, ThreadLocalRandom.current().nextLong(), partitionCount);
    }

    public UnitFileWriter(Path path, long identity, int partitionCount) {
        this.path = path;
        this.identity = identity;
        slots = new ArrayList<>(Collections.nCopies(UnitFile.getFirstSlot(partitionCount), UnitFile.Entry.EMPTY));
        lastSlots = new int[partitionCount];
        rowCounts = new long[partitionCount];
        try {
            output = new BufferedOutputStream(DiskFiles.newOutputStream(path, IoClass.LOAD), MAXIMUM_BLOCK_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int getPartitionCount() {
        return lastSlots.length;
    }

    /** Omits the empty partitions. */
    public Map<Integer, Long> getRowCountsByPartition() {
        return IntStream.range(0, rowCounts.length)
                .filter(partition -> rowCounts[partition] > 0)
                .boxed()
                .collect(Collectors.toMap(partition -> partition, partition -> rowCounts[partition]));
    }

    public void writeRows(int partition, Batch rows) {
        writeRows(partition, rows, 0, rows.rowCount());
    }

    void writeRows(int partition, Batch rows, int start, int end) {
        rowCounts[partition] += end - start;
        long rowBytes = Math.ceilDiv(Batches.getByteSize(rows) + 1, rows.rowCount() + 1);
        int blockRowCount = Math.clamp(MAXIMUM_BLOCK_BYTES / rowBytes, 1, MAXIMUM_BLOCK_BYTES / Long.BYTES);
        for (int first = start; first < end; first += blockRowCount) {
            UnitFile.Entry entry = writeData(codec.encode(rows, first, Math.min(blockRowCount, end - first)));
            if (lastSlots[partition] == 0) {
                lastSlots[partition] = UnitFile.getFirstSlot(partition);
                slots.set(lastSlots[partition], entry);
            } else {
                UnitFile.Entry last = slots.get(lastSlots[partition]);
                slots.set(
                        lastSlots[partition],
                        new UnitFile.Entry(last.offset(), last.length(), last.checksum(), slots.size()));
                lastSlots[partition] = slots.size();
                slots.add(entry);
            }
        }
    }

    /** Completes the file. It is not fsynced: if a power loss damages it, a checksum fails and the unit reruns. */
    public void finish(UnitResult result) throws IOException {
        slots.set(0, writeData(ByteBuffer.wrap(result.toByteArray())));
        for (int slot = slots.size() - 1; slot >= 0; slot--) {
            output.write(slots.get(slot).toBytes(identity, slot));
        }
        output.close();
    }

    /** Opens the finished file. */
    public UnitFile openFile() throws IOException {
        return new UnitFile(path, identity);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private UnitFile.Entry writeData(ByteBuffer bytes) {
        try {
            output.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        offset += bytes.limit();
        return new UnitFile.Entry(offset - bytes.limit(), bytes.limit(), UnitFile.computeChecksum(bytes), 0);
    }
}
