package org.skyshard.storage.release;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.storage.proto.TableEntry;

/**
 * Translates the {@code chunk_id} of a table's index entries. It survives the renumbering of chunks, and is replaced when an append
 * renumbers a chunk's rows, which makes the chunk's earlier entries obsolete. Immutable.
 */
public final class IndexChunks {
    public static final int OBSOLETE = -1;

    private final Int2IntOpenHashMap chunks;

    public IndexChunks(TableEntry table) {
        List<Integer> indexChunkIds = table.getIndexChunkIdsList();
        chunks = new Int2IntOpenHashMap(
                Ints.toArray(indexChunkIds),
                IntStream.range(0, indexChunkIds.size()).toArray());
    }

    /** Returns the chunk to which an entry refers, or {@link #OBSOLETE}. */
    public int findChunk(int indexChunkId) {
        return chunks.isEmpty() ? indexChunkId : chunks.getOrDefault(indexChunkId, OBSOLETE);
    }

    public static int getIndexChunkId(TableEntry table, int chunk) {
        return table.getIndexChunkIdsCount() == 0 ? chunk : table.getIndexChunkIds(chunk);
    }
}
