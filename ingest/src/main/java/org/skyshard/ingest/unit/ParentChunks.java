package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.SpillAllocator;
import org.skyshard.common.io.SpillableArray;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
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
    /** The heap for the chunks. A unit may have a hundred million runs. */
    static final int HEAP_BYTES = 1 << 20;

    private final LoadPhase phase;
    private final SpillableArray chunks;

    private final long[] offsets;
    private final long[] endOffsets;

    /** The result is valid until {@code allocator} is closed. */
    ParentChunks(LoadPhase phase, UnitRequest unit, SpillAllocator allocator) {
        this.phase = phase;
        offsets = new long[phase.getContext().getIdPartitionCount()];
        endOffsets = new long[offsets.length];
        int firstUnit = phase.getFirstIdUnit(phase.getTable(unit.getTable()).parent());
        chunks = new SpillableArray(allocator);
        phase.getInput()
                .readPartition(
                        Phase.ASSIGN_CHUNKS,
                        firstUnit,
                        firstUnit + offsets.length,
                        unit.getUnit(),
                        (idUnit, rows) -> appendChunks(idUnit - firstUnit, rows));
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
        return chunks.getInt(offsets[partition]++);
    }

    private void appendChunks(int partition, Batch rows) {
        long firstIndex = chunks.appendZeros((long) Integer.BYTES * rows.rowCount()) / Integer.BYTES;
        if (endOffsets[partition] == 0) {
            offsets[partition] = firstIndex;
        }
        int[] values = ((IntColumn) rows.getColumn(0)).values();
        for (int row = 0; row < rows.rowCount(); row++) {
            chunks.setInt(firstIndex + row, values[row]);
        }
        endOffsets[partition] = firstIndex + rows.rowCount();
    }
}
