package org.skyshard.storage.parquet;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.common.io.IoScheduler;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchCodec;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.parquet.encoding.Checksums;

/**
 * Collects the parts of a row group that exceeds the writer's memory in a temporary file, and returns it column by column.
 * It reads a band of columns from each part at once, so its reads are large. For one thread.
 */
final class RowGroupSpill {
    /** Receives the columns in order. */
    interface ColumnConsumer {
        void acceptColumn(int column, ColumnVector values) throws IOException;
    }

    private final FileChannel file;
    private final OutputStream output;
    private final List<DataType> types;
    private final int bandBytes;

    /** For each part, the file offset of each column and then of its end. */
    private final List<long[]> partOffsets = new ArrayList<>();

    /** For each part, the CRC-32C of each column. The file is reused, so a checksum inside it would accept stale bytes. */
    private final List<int[]> partChecksums = new ArrayList<>();

    private int rowCount;

    RowGroupSpill(FileChannel file, List<DataType> types, int bandBytes) {
        this.file = file;
        this.types = types;
        this.bandBytes = bandBytes;
        output = new BufferedOutputStream(Channels.newOutputStream(file), IoScheduler.MAXIMUM_REQUEST_BYTES);
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns whether a column of long strings fills a band by itself. */
    boolean isFull() {
        return IntStream.range(0, types.size()).anyMatch(column -> countBytes(column, column + 1) > bandBytes);
    }

    void addPart(Batch rows) throws IOException {
        long[] offsets = new long[types.size() + 1];
        offsets[0] = file.position();
        int[] checksums = new int[types.size()];
        ByteBuffer bytes = null;
        for (int column = 0; column < types.size(); column++) {
            bytes = BatchCodec.encode(new Batch(rows.rowCount(), List.of(rows.getColumn(column))), bytes);
            checksums[column] = Checksums.computeCrc32c(bytes.array(), bytes.arrayOffset(), bytes.limit());
            output.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
            offsets[column + 1] = offsets[column] + bytes.limit();
        }
        output.flush();
        partOffsets.add(offsets);
        partChecksums.add(checksums);
        rowCount += rows.rowCount();
    }

    /** Passes on each column of the parts and of {@code lastPart}, concatenated, and then holds no rows. */
    void drainColumns(Batch lastPart, ColumnConsumer consumer) throws IOException {
        for (int first = 0, end; first < types.size(); first = end) {
            end = first + 1;
            while (end < types.size() && countBytes(first, end + 1) <= bandBytes) {
                end++;
            }
            List<ByteBuffer> bands = readBands(first, end);
            for (int column = first; column < end; column++) {
                ColumnBuilder values = ColumnBuilder.create(types.get(column));
                values.reserve(rowCount + lastPart.rowCount());
                for (int part = 0; part < bands.size(); part++) {
                    Batch rows = decodeColumn(bands.get(part), part, column);
                    values.appendRange(rows.getColumn(0), 0, rows.rowCount());
                }
                values.appendRange(lastPart.getColumn(column), 0, lastPart.rowCount());
                consumer.acceptColumn(column, values.build());
            }
        }
        partOffsets.clear();
        partChecksums.clear();
        rowCount = 0;
        file.truncate(0);
    }

    private Batch decodeColumn(ByteBuffer band, int part, int column) throws IOException {
        long[] offsets = partOffsets.get(part);
        int length = (int) (offsets[column + 1] - offsets[column]);
        Checksums.verifyChecksum(
                "temporary file",
                offsets[column],
                partChecksums.get(part)[column],
                Checksums.computeCrc32c(band.array(), band.arrayOffset() + band.position(), length));
        return BatchCodec.decode(band);
    }

    private List<ByteBuffer> readBands(int firstColumn, int endColumn) throws IOException {
        List<ByteBuffer> bands = new ArrayList<>();
        for (long[] offsets : partOffsets) {
            ByteBuffer band = ByteBuffer.allocate(Math.toIntExact(offsets[endColumn] - offsets[firstColumn]));
            while (band.hasRemaining()) {
                if (file.read(band, offsets[firstColumn] + band.position()) < 0) {
                    throw new EOFException("the temporary file ends before offset " + offsets[endColumn]);
                }
            }
            bands.add(band.flip());
        }
        return bands;
    }

    private long countBytes(int firstColumn, int endColumn) {
        return partOffsets.stream()
                .mapToLong(offsets -> offsets[endColumn] - offsets[firstColumn])
                .sum();
    }
}
