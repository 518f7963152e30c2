package org.skyshard.ingest.shuffle;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.Batches;
import org.skyshard.ingest.proto.UnitResult;

/** Writes one unit's output; {@link UnitFile} describes the layout. For one thread. */
public final class UnitFileWriter implements AutoCloseable {
    private static final int MAXIMUM_BLOCK_BYTES = 1 << 20;
    private static final int BUFFER_BYTES = 1 << 18;

    private final Path temporaryPath;
    private final Path path;
    private final OutputStream output;
    private final List<UnitFile.Entry> entries = new ArrayList<>();
    private @Nullable ByteBuffer encoded;
    private long offset;

    UnitFileWriter(Path temporaryPath, Path path) throws IOException {
        this.temporaryPath = temporaryPath;
        this.path = path;
        output = new BufferedOutputStream(Files.newOutputStream(temporaryPath), BUFFER_BYTES);
    }

    /** Writes each row to the partitions that {@code routes} names for it. A partition keeps the order of its routes. */
    public void writeRows(int segment, Batch rows, RowRoutes routes) {
        int blockRowCount = (int)
                Math.max(1, (long) MAXIMUM_BLOCK_BYTES * rows.rowCount() / Math.max(1, Batches.getByteSize(rows)));
        GatherWindow window = new GatherWindow(rows);
        routes.visitPartitions((partition, sortedRows, start, end) -> {
            for (int first = start; first < end; first += blockRowCount) {
                writeBlock(
                        partition,
                        (long) segment << Integer.SIZE | (first - start),
                        window.gatherRows(sortedRows, first, Math.min(blockRowCount, end - first)));
            }
        });
    }

    /** See {@link Block#getSequence}. */
    public void writeBlock(long partition, long sequence, Batch rows) {
        ByteBuffer bytes = BatchCodec.encode(rows, encoded);
        encoded = bytes;
        entries.add(new UnitFile.Entry(partition, sequence, offset, bytes.limit(), UnitFile.computeChecksum(bytes)));
        try {
            output.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        offset += bytes.limit();
    }

    /** Makes the file visible. It is not fsynced: if a power loss damages it, a checksum fails and the unit reruns. */
    public void commit(UnitResult result) throws IOException {
        byte[] resultBytes = result.toByteArray();
        entries.sort(Comparator.comparingLong(UnitFile.Entry::partition));
        UnitFile.Entry trailer = new UnitFile.Entry(
                entries.size(),
                UnitFile.FORMAT_VERSION,
                offset,
                resultBytes.length,
                UnitFile.computeChecksum(ByteBuffer.wrap(resultBytes)));
        output.write(resultBytes);
        for (UnitFile.Entry entry : entries) {
            output.write(entry.toBytes());
        }
        output.write(trailer.toBytes());
        output.close();
        Files.createDirectories(path.getParent());
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        try (output) {
            Files.deleteIfExists(temporaryPath);
        }
    }
}
