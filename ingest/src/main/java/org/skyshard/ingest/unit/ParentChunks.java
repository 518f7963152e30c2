package org.skyshard.ingest.unit;

import com.google.common.io.CountingOutputStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.skyshard.common.io.MappedFiles;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.UnitFileWriter;

/**
 * The chunks of the parents of one unit's child rows. ASSIGN_CHUNKS answers each {@link ParentRuns run} with its chunk
 * alone, in the order in which {@link KeyReader} sent the runs to that ID partition. A second pass over the unit meets
 * them in the same order, so it needs no ID and no hash table, only a cursor for each partition. For one thread.
 */
final class ParentChunks {
    private final LoadPhase phase;

    /** A mapped file, because a unit may have a hundred million runs. */
    private final MemorySegment chunks;

    private final long[] offsets;
    private final long[] endOffsets;

    /** The result is valid until the arena is closed. */
    ParentChunks(LoadPhase phase, UnitRequest unit, ExecutionContext context, Arena arena) throws IOException {
        this.phase = phase;
        offsets = new long[phase.getContext().getIdPartitionCount()];
        endOffsets = new long[offsets.length];
        int firstUnit = phase.getFirstIdUnit(phase.getTable(unit.getTable()).parent());
        Path path = context.createSpillFile();
        CRC32C checksum = new CRC32C();
        try (CountingOutputStream output = new CountingOutputStream(new BufferedOutputStream(
                new CheckedOutputStream(DiskFiles.newOutputStream(path, IoClass.LOAD), checksum), 1 << 18))) {
            phase.getInput()
                    .readPartition(
                            Phase.ASSIGN_CHUNKS,
                            firstUnit,
                            firstUnit + offsets.length,
                            unit.getUnit(),
                            (idUnit, rows) -> appendChunks(idUnit - firstUnit, rows, output));
        }
        try (FileChannel channel = FileChannel.open(path)) {

            chunks = MappedFiles.mapRange(channel, FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
        verifyChecksum(path, checksum.getValue());
    }

    private void verifyChecksum(Path path, long expectedChecksum) {
        CRC32C checksum = new CRC32C();
        for (long offset = 0; offset < chunks.byteSize(); offset += Integer.MAX_VALUE / 2) {
            checksum.update(chunks.asSlice(offset, Math.min(Integer.MAX_VALUE / 2, chunks.byteSize() - offset))
                    .asByteBuffer());
        }
        if (checksum.getValue() != expectedChecksum) {
            throw new SkyshardException(ErrorCode.CORRUPT_DATA, "checksum mismatch in temporary file " + path);
        }
    }

    /** The unit of ASSIGN_CHUNKS. Its output has one partition for each unit of READ_KEYS. */
    static UnitResult assignChunks(LoadPhase phase, UnitRequest unit, UnitFileWriter output) {
        IdTable parents = new IdTable();
        IntArrayList parentChunks = new IntArrayList();
        phase.getInput().readPartition(Phase.CHECK_IDS, unit.getUnit(), unit.getUnit() + 1, 0, (_, rows) -> {
            long[] indexes = ((LongColumn) rows.getColumn(1)).values();
            for (int row = 0; row < rows.rowCount(); row++) {
                parents.add(rows.getColumn(0), row);
                parentChunks.add(phase.getChunks().findChunk(indexes[row]));
            }
        });
        for (int child : phase.findChildren(unit.getTable())) {
            phase.readTablePartition(Phase.READ_KEYS, child, unit.getPartition(), (inputUnit, rows) -> {
                ColumnVector ids = rows.getColumn(0);
                long[] lengths = ((LongColumn) rows.getColumn(2)).values();
                int[] chunks = new int[rows.rowCount()];
                int runCount = 0;
                for (int row = 0; row < chunks.length; row++) {
                    if (lengths[row] > 0) {
                        chunks[runCount++] = parentChunks.getInt(parents.find(ids, row));
                    }
                }
                output.writeRows(inputUnit, new Batch(runCount, List.of(new IntColumn(chunks, null))));
            });
        }
        return UnitResult.getDefaultInstance();
    }

    /** Returns the chunk of the unit's next run, which starts at this row. */
    int takeChunk(ColumnVector ids, int row) {
        int partition = phase.getIdPartition(ids, row);
        if (offsets[partition] == endOffsets[partition]) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the file with the parent ID " + ids.getObject(row) + " changed during the load");
        }
        offsets[partition] += Integer.BYTES;
        return chunks.get(ValueLayout.JAVA_INT, offsets[partition] - Integer.BYTES);
    }

    private void appendChunks(int partition, Batch rows, CountingOutputStream output) {
        if (endOffsets[partition] == 0) {
            offsets[partition] = output.getCount();
        }
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * rows.rowCount());
        bytes.order(ByteOrder.nativeOrder())
                .asIntBuffer()
                .put(((IntColumn) rows.getColumn(0)).values(), 0, rows.rowCount());
        try {
            output.write(bytes.array());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        endOffsets[partition] = output.getCount();
    }
}
