package org.skyshard.worker.convoy;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntFunction;
import org.roaringbitmap.RoaringBitmap;
import org.skyshard.storage.proto.ChunkEntry;

/**
 * Translates between one task's chunk IDs and the numbers by which the schedule knows those chunks. A cell has one number in all releases of a lineage, although a
 * split changes the IDs of all later chunks. The number is the ID unless another cell has taken that. Immutable.
 */
final class ChunkNumbers {
    /** The numbers of one lineage's cells. Thread-safe. */
    static final class Lineage {
        /** Above every chunk ID. */
        private static final int FIRST_SUBSTITUTE_NUMBER = 1 << 24;

        private final Long2IntMap numbersByCell = new Long2IntOpenHashMap();
        private final RoaringBitmap usedIds = new RoaringBitmap();

        private synchronized int getNumber(ChunkEntry chunk) {
            return numbersByCell.computeIfAbsent(
                    (4L << (2 * chunk.getOrder())) + chunk.getCell(),
                    (long _) -> usedIds.checkedAdd(chunk.getId())
                            ? chunk.getId()
                            : FIRST_SUBSTITUTE_NUMBER + numbersByCell.size());
        }
    }

    /** The scheduler forgets a lineage that no task refers to. */
    final Lineage lineage;

    /** Both maps omit the chunks whose number is their ID. */
    private final Int2IntMap numbersById = new Int2IntOpenHashMap();

    private final Int2IntMap idsByNumber = new Int2IntOpenHashMap();

    ChunkNumbers(Lineage lineage, IntFunction<ChunkEntry> chunksById, RoaringBitmap chunkIds) {
        this.lineage = lineage;
        chunkIds.stream().forEach(id -> {
            int number = lineage.getNumber(chunksById.apply(id));
            if (number != id) {
                numbersById.put(id, number);
                idsByNumber.put(number, id);
            }
        });
    }

    /** {@code number} must be that of one of the task's chunks. */
    int getId(int number) {
        return idsByNumber.getOrDefault(number, number);
    }

    RoaringBitmap getIds(RoaringBitmap numbers) {
        return translateValues(numbers, idsByNumber);
    }

    /** {@code chunkIds} must be among the task's. */
    RoaringBitmap getNumbers(RoaringBitmap chunkIds) {
        return translateValues(chunkIds, numbersById);
    }

    private static RoaringBitmap translateValues(RoaringBitmap values, Int2IntMap replacements) {
        return replacements.isEmpty()
                ? values
                : RoaringBitmap.bitmapOfUnordered(values.stream()
                        .map(value -> replacements.getOrDefault(value, value))
                        .toArray());
    }
}
