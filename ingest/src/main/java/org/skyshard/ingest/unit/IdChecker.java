package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.BatchBuilder;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.exchange.task.UnindexedIds;
import org.skyshard.executor.api.ExecutionContext;
import org.skyshard.ingest.partition.ChunkMap;
import org.skyshard.ingest.partition.ChunkPlanner;
import org.skyshard.ingest.proto.DuplicateId;
import org.skyshard.ingest.proto.Phase;
import org.skyshard.ingest.proto.SentinelId;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.shuffle.UnitFileWriter;
import org.skyshard.storage.release.IdKeys;

/**
 * CHECK_IDS: joins the keys of one ID partition of a partitioned table and its children. It finds duplicate IDs, samples
 * the bytes at each position, and writes every (ID, HEALPix index). An unknown parent gets the least index among its
 * children, so they stay together and usually near their own positions. One with too many children is reported as a sentinel.
 */
final class IdChecker {
    /** The partition of the output with the new parents of orphans of the base: their ID, their HEALPix index and the orphans' chunk. */
    static final int ADOPTION_PARTITION = 1;

    /** The heap for each ID, with hash table slack. */
    private static final int BYTES_PER_ID = 64;

    /** An unknown parent ID is a sentinel if its rows exceed this many position samples, which is half of a chunk. */
    private static final int MAXIMUM_UNKNOWN_PARENT_SAMPLE_COUNT = 32;

    private final LoadPhase phase;
    private final int table;
    private final int partition;
    private final long maximumUnknownParentCount;
    private final IdTable ids = new IdTable();

    /** These are indexed by the numbers of {@link #ids}; parents precede unknown parents. */
    private final ColumnBuilder idValues;

    private final LongArrayList indexes = new LongArrayList();
    private final LongArrayList byteCounts = new LongArrayList();
    private final LongArrayList parentSources = new LongArrayList();
    /** For each child table, the numbers of its IDs that have no parent row. */
    private final Map<Integer, BitSet> orphanIdsByTable = new TreeMap<>();

    /** The number of parents, plus that of the unknown parents whose orphans are in the base. */
    private int placedIdCount;

    private long attachedRowCount;
    private @Nullable DuplicateId duplicate;

    IdChecker(LoadPhase phase, UnitRequest unit, ExecutionContext context) {
        this.phase = phase;
        table = unit.getTable();
        partition = unit.getPartition();
        maximumUnknownParentCount = 2 * context.getMemory().getLimitBytes() / BYTES_PER_ID;
        idValues = ColumnBuilder.create(IdTable.getIdType(phase.getTable(table)));
    }

    UnitResult checkIds(UnitFileWriter output) {
        List<Batch> baseOrphans = new ArrayList<>();
        phase.readTablePartition(
                Phase.READ_KEYS,
                table,
                partition,
                (unit, rows) -> addParents(unit < 0 ? BaseKeyReader.separateOrphans(rows, baseOrphans) : rows));
        if (duplicate != null) {
            return UnitResult.newBuilder().setDuplicate(duplicate).build();
        }
        int[] children = phase.findChildren(table);
        UnitResult.Builder result = UnitResult.newBuilder().addAllAdoptedSentinelIds(findAdoptedSentinelIds(children));
        result.addAllAdoptionChunks(addBaseOrphans(baseOrphans, output));
        for (int child : children) {
            phase.readTablePartition(Phase.READ_KEYS, child, partition, (_, rows) -> addChildren(child, rows));
        }
        ColumnVector values = idValues.getVector();
        PositionSampler sampler = new PositionSampler(phase);
        long digest = 0;
        for (int number = 0; number < indexes.size(); number++) {
            long key = IdKeys.getKey(values, number);
            if (phase.isStored(table) && number >= parentSources.size()) {
                ChunkMap chunks = phase.getChunks();
                indexes.set(number, chunks.getStart(UnindexedIds.getChunk(key, chunks.getChunkCount())));
            } else if (indexes.getLong(number) == Positions.NO_INDEX) {
                indexes.set(number, Positions.getArbitraryIndex(key));
            }
            sampler.add(key, indexes.getLong(number), byteCounts.getLong(number));
            digest += HashCommon.murmurHash3(key + HashCommon.murmurHash3(~indexes.getLong(number)));
        }
        if (children.length > 0) {
            output.writeRows(0, new Batch(indexes.size(), List.of(values, new LongColumn(indexes.elements(), null))));
        }
        return result.mergeFrom(sampler.createResult())
                .setPositionDigest(digest)
                .setAttachedRowCount(attachedRowCount)
                .addAllSentinelIds(findSentinelIds(values))
                .build();
    }

    private List<SentinelId> findSentinelIds(ColumnVector values) {
        long maximumBytes =
                (long) (MAXIMUM_UNKNOWN_PARENT_SAMPLE_COUNT * phase.getContext().getSampleBytes());
        List<SentinelId> sentinelIds = new ArrayList<>();
        orphanIdsByTable.forEach((child, numbers) -> numbers.stream()
                .filter(number -> byteCounts.getLong(number) > maximumBytes)
                .forEach(number -> sentinelIds.add(SentinelId.newBuilder()
                        .setTable(child)
                        .setId(String.valueOf(values.getObject(number)))
                        .build())));
        return sentinelIds;
    }

    private void addParents(Batch rows) {
        long[] cells = ((LongColumn) rows.getColumn(1)).values();
        long[] sources = ((LongColumn) rows.getColumn(2)).values();
        long rowBytes = phase.getContext().getTables(table).getRowBytes();
        for (int row = 0; row < rows.rowCount(); row++) {
            int number = addId(rows.getColumn(0), row, rowBytes + BaseKeyReader.getChildBytes(sources[row]));
            if (number == parentSources.size()) {
                parentSources.add(sources[row]);
                indexes.set(number, Healpix.getFirstIndex(ChunkPlanner.MAXIMUM_ORDER, cells[row]));
            } else if (duplicate == null) {
                duplicate = DuplicateId.newBuilder()
                        .setId(String.valueOf(rows.getColumn(0).getObject(row)))
                        .setFirstSource(Math.min(sources[row], parentSources.getLong(number)))
                        .setSecondSource(Math.max(sources[row], parentSources.getLong(number)))
                        .build();
            }
        }
    }

    /** An ID is reported as a sentinel only if this is false, and as adopted only if it is true, so the repetition of the phase ends. */
    private boolean hasParentRow(int number) {
        return number != IdTable.ABSENT
                && number < parentSources.size()
                && parentSources.getLong(number) != StoredParents.ORPHAN_SOURCE;
    }

    private List<SentinelId> findAdoptedSentinelIds(int[] children) {
        boolean isText = idValues.getVector() instanceof BytesColumn;
        List<SentinelId> adopted = new ArrayList<>();
        for (int child : children) {
            phase.getTable(child).sentinelIds().stream()
                    .filter(id -> hasParentRow(ids.findText(id, isText)))
                    .forEach(id -> adopted.add(
                            SentinelId.newBuilder().setTable(child).setId(id).build()));
        }
        return adopted;
    }

    /** Keeps unknown parents in their chunks, and writes those that are now known. Returns the chunks of the orphans of the latter. */
    private SortedSet<Integer> addBaseOrphans(List<Batch> batches, UnitFileWriter output) {
        SortedSet<Integer> adoptionChunks = new TreeSet<>();
        for (Batch rows : batches) {
            ColumnVector parentIds = rows.getColumn(0);
            long[] cells = ((LongColumn) rows.getColumn(1)).values();
            long[] sources = ((LongColumn) rows.getColumn(2)).values();
            BatchBuilder adoptions = new BatchBuilder(
                    List.of(IdTable.getIdType(phase.getTable(table)), DataType.BIGINT, DataType.INTEGER));
            for (int row = 0; row < rows.rowCount(); row++) {
                int number = addId(parentIds, row, BaseKeyReader.getChildBytes(sources[row]));
                long index = Healpix.getFirstIndex(ChunkPlanner.MAXIMUM_ORDER, cells[row]);
                if (number >= parentSources.size()) {
                    indexes.set(number, Math.min(indexes.getLong(number), index));
                    continue;
                }
                int chunk = phase.getChunks().findChunk(index);
                adoptionChunks.add(chunk);
                adoptions.getColumn(0).appendRow(parentIds, row);
                adoptions.getColumn(1).appendLong(indexes.getLong(number));
                adoptions.getColumn(2).appendLong(chunk);
                adoptions.commitRows(1);
            }
            output.writeRows(ADOPTION_PARTITION, adoptions.build());
        }
        placedIdCount = indexes.size();
        return adoptionChunks;
    }

    private void addChildren(int child, Batch rows) {
        ColumnVector parentIds = rows.getColumn(0);
        long[] cells = ((LongColumn) rows.getColumn(1)).values();
        long[] lengths = ((LongColumn) rows.getColumn(2)).values();
        long rowBytes = phase.getContext().getTables(child).getRowBytes();
        BitSet orphanIds = orphanIdsByTable.computeIfAbsent(child, _ -> new BitSet());
        for (int row = 0; row < rows.rowCount(); row++) {
            int number = addId(parentIds, row, Math.abs(lengths[row]) * rowBytes);
            boolean hasChunk = number < placedIdCount;
            if (hasParentRow(number)) {
                attachedRowCount += Math.abs(lengths[row]);
            } else {
                orphanIds.set(number);
            }
            if (!hasChunk && cells[row] != KeyReader.NO_CHILD_CELL) {
                indexes.set(
                        number,
                        Math.min(
                                indexes.getLong(number),
                                Healpix.getFirstIndex(KeyReader.CHILD_CELL_ORDER, cells[row])));
            }
        }
        if (indexes.size() - placedIdCount > maximumUnknownParentCount) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "table " + phase.getTable(child).name() + " has over "
                            + maximumUnknownParentCount * phase.getContext().getIdPartitionCount()
                            + " parent IDs that are not in table "
                            + phase.getTable(table).name()
                            + "; check parent_id_column, or give the workers more memory");
        }
    }

    private int addId(ColumnVector column, int row, long byteCount) {
        int number = ids.add(column, row);
        if (number < indexes.size()) {
            byteCounts.elements()[number] += byteCount;
            return number;
        }
        IdTable.appendId(column, row, idValues);
        indexes.add(Positions.NO_INDEX);
        byteCounts.add(byteCount);
        return number;
    }
}
