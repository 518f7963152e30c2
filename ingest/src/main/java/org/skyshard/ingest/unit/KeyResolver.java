package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.ingest.proto.DuplicateId;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.RowRoutes;
import org.skyshard.ingest.shuffle.ShuffleReader;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.IdKeys;

/**
 * RESOLVE_KEYS: joins the keys of one ID partition of a partitioned table and its children. It finds duplicate IDs,
 * samples the bytes at each position, and answers each segment of a child with blocks of (parent ID, HEALPix index). An
 * unknown parent gets the least index among its children, so they stay together and usually near their own positions.
 */
final class KeyResolver {
    private final LoadPhase phase;
    private final int table;
    private final int partition;
    private final IdTable ids = new IdTable();
    /** These lists are indexed by the numbers of {@link #ids}; parents precede unknown parents. */
    private final LongArrayList indexes = new LongArrayList();

    private final LongArrayList keys = new LongArrayList();
    private final LongArrayList byteCounts = new LongArrayList();
    private final LongArrayList parentSources = new LongArrayList();
    private @Nullable DuplicateId duplicate;

    KeyResolver(LoadPhase phase, int table, int partition) {
        this.phase = phase;
        this.table = table;
        this.partition = partition;
    }

    UnitResult resolveKeys(UnitFileWriter output) {
        readKeys(table, this::addParents);
        if (duplicate != null) {
            return UnitResult.newBuilder().setDuplicate(duplicate).build();
        }
        int[] children = phase.findChildren(table);
        for (int child : children) {
            readKeys(child, (_, rows) -> addChildren(child, rows));
        }
        PositionSampler sampler = new PositionSampler(phase);
        for (int number = 0; number < indexes.size(); number++) {
            if (indexes.getLong(number) == Positions.NO_INDEX) {
                indexes.set(number, Positions.getArbitraryIndex(keys.getLong(number)));
            }
            sampler.add(keys.getLong(number), indexes.getLong(number), (double) byteCounts.getLong(number));
        }
        for (int child : children) {
            readKeys(child, (sequence, rows) -> {
                long[] parentIndexes = new long[rows.rowCount()];
                Arrays.setAll(parentIndexes, row -> indexes.getLong(ids.find(rows.getColumn(0), row)));
                output.writeBlock(
                        RowRoutes.getPartition(child, getSegment(sequence)),
                        0,
                        new Batch(rows.rowCount(), List.of(rows.getColumn(0), new LongColumn(parentIndexes, null))));
            });
        }
        return sampler.createResult();
    }

    private void readKeys(int keyTable, ShuffleReader.BlockConsumer consumer) {
        phase.getInput().readPartition(RowRoutes.getPartition(keyTable, partition), consumer);
    }

    private void addParents(long sequence, Batch rows) {
        int[] segmentRows = ((IntColumn) rows.getColumn(2)).values();
        for (int row = 0; row < rows.rowCount(); row++) {
            int number = addKey(rows, row, getRowBytes(table));
            long source = SegmentReader.getSource(getSegment(sequence), segmentRows[row]);
            if (number == parentSources.size()) {
                parentSources.add(source);
            } else if (duplicate == null) {
                duplicate = DuplicateId.newBuilder()
                        .setId(String.valueOf(rows.getColumn(0).getObject(row)))
                        .setFirstSource(Math.min(source, parentSources.getLong(number)))
                        .setSecondSource(Math.max(source, parentSources.getLong(number)))
                        .build();
            }
        }
    }

    private void addChildren(int child, Batch rows) {
        long[] childIndexes = ((LongColumn) rows.getColumn(1)).values();
        int[] childCounts = ((IntColumn) rows.getColumn(2)).values();
        long rowBytes = getRowBytes(child);
        for (int row = 0; row < rows.rowCount(); row++) {
            int number = addKey(rows, row, childCounts[row] * rowBytes);
            if (number >= parentSources.size()) {
                indexes.set(number, Math.min(indexes.getLong(number), childIndexes[row]));
            }
        }
    }

    private int addKey(Batch rows, int row, long byteCount) {
        int number = ids.add(rows.getColumn(0), row);
        if (number == indexes.size()) {
            indexes.add(((LongColumn) rows.getColumn(1)).values()[row]);
            keys.add(IdKeys.getKey(rows.getColumn(0), row));
            byteCounts.add(byteCount);
        } else {
            byteCounts.set(number, byteCounts.getLong(number) + byteCount);
        }
        return number;
    }

    private long getRowBytes(int rowTable) {
        return Math.round(phase.getContext().getTables(rowTable).getRowBytes());
    }

    private static int getSegment(long sequence) {
        return (int) (sequence >>> Integer.SIZE);
    }
}
