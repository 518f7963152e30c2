package org.skyshard.ingest.unit;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.vector.Batch;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.proto.ChunkEntry;
import org.skyshard.storage.proto.ChunkTableEntry;
import org.skyshard.storage.release.IdKeys;

/**
 * A partitioned table and its children in one chunk of the base. It gives each of their rows an order-29 HEALPix index within the
 * chunk, which determines the row's chunk after a split. For one thread.
 */
final class BaseChunk {
    /** The distinct parent IDs of the orphans, other than sentinels, with the index and the bytes of the rows of each. */
    record UnknownParents(IdTable numbers, ColumnBuilder ids, LongArrayList indexes, LongArrayList byteCounts) {}

    /** Receives the rows with a NULL or sentinel parent ID. */
    interface UnattachedRowVisitor {
        void visitRow(long rowBytes, LongSupplier index);
    }

    private final LoadPhase phase;
    private final BaseFiles files;
    private final int parent;
    private final ChunkEntry entry;
    private final long startIndex;
    private final long endIndex;

    BaseChunk(LoadPhase phase, BaseFiles files, int parent, int baseChunk) {
        this.phase = phase;
        this.files = files;
        this.parent = parent;
        entry = files.getChunk(baseChunk);
        startIndex = Healpix.getFirstIndex(entry.getOrder(), entry.getCell());
        endIndex = Healpix.getFirstIndex(entry.getOrder(), entry.getCell() + 1);
    }

    ChunkTableEntry getPart(int table) {
        return files.getPart(entry, table);
    }

    long getStartIndex() {
        return startIndex;
    }

    boolean containsIndex(long index) {
        return index >= startIndex && index < endIndex;
    }

    /** Returns {@code index} if the chunk contains it, and otherwise one of the chunk's that depends only on {@code key}. */
    long confineIndex(long index, long key) {
        return containsIndex(index)
                ? index
                : startIndex + Math.unsignedMultiplyHigh(HashCommon.murmurHash3(key), endIndex - startIndex);
    }

    /** Returns the index of each parent row. {@code projection} has the columns of {@code rows}. */
    long[] locateParents(TableSchema projection, Batch rows) {
        IntToLongFunction positions = phase.getParentIndexes(parent, projection, rows);
        ColumnVector ids = rows.getColumn(projection.idColumn());
        long[] indexes = new long[rows.rowCount()];
        Arrays.setAll(indexes, row -> confineIndex(positions.applyAsLong(row), IdKeys.getKey(ids, row)));
        return indexes;
    }

    /** Passes the IDs and the indexes of consecutive parent rows. */
    void readParents(BiConsumer<ColumnVector, long[]> consumer) {
        TableSchema table = phase.getTable(parent);
        TableSchema keys = table.selectKeyColumns();
        files.readColumns(
                getPart(parent).getRows(),
                table.listKeyColumns(),
                0,
                rows -> consumer.accept(rows.getColumn(0), locateParents(keys, rows)));
    }

    /** An unknown parent gets the index of its first orphan. */
    UnknownParents readUnknownParents(UnattachedRowVisitor visitor) {
        UnknownParents parents = new UnknownParents(
                new IdTable(),
                ColumnBuilder.create(IdTable.getIdType(phase.getTable(parent))),
                new LongArrayList(),
                new LongArrayList());
        for (int child : phase.findChildren(parent)) {
            ChunkTableEntry part = getPart(child);
            files.readColumns(
                    part.getRows(),
                    phase.getTable(child).listKeyColumns(),
                    part.getRows().getRowCount() - part.getOrphanCount(),
                    rows -> addOrphans(child, rows, parents, visitor));
        }
        return parents;
    }

    private void addOrphans(int child, Batch rows, UnknownParents parents, UnattachedRowVisitor visitor) {
        ParentRuns runs = new ParentRuns(phase.getTable(child));
        Positions positions = Positions.getPositions(phase.getTable(child).selectKeyColumns(), rows);
        long rowBytes = phase.getContext().getTables(child).getRowBytes();
        ColumnVector ids = rows.getColumn(0);
        IntStream.range(0, rows.rowCount()).forEach(row -> {
            if (runs.isUnattached(ids, row)) {
                visitor.visitRow(rowBytes, () -> confineIndex(positions.getIndex(row), row));
                return;
            }
            int number = parents.numbers.add(ids, row);
            if (number == parents.indexes.size()) {
                IdTable.appendId(ids, row, parents.ids);
                parents.indexes.add(confineIndex(positions.getIndex(row), IdKeys.getKey(ids, row)));
                parents.byteCounts.add(0);
            }
            parents.byteCounts.elements()[number] += rowBytes;
        });
    }
}
