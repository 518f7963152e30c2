package org.skyshard.executor.fused;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.executor.loop.VectorBlocks;

/**
 * Adds rows to dense tables of cells, one for each combination of parent keys and run keys. The loops compress each row's index and
 * addends into buffers, and {@link ScatterKernels} add those. A cell becomes a result before its words can overflow.
 */
final class CellTable implements ResultCollector {
    static final int PIECE_LENGTH = 1536;

    /** The buffers are added once they have this many rows. */
    private static final int SCATTER_ROW_COUNT = 256;

    static final int BUFFER_LENGTH = SCATTER_ROW_COUNT + PIECE_LENGTH + VectorBlocks.LANE_COUNT;

    /** The words of a cell have room for this many rows. Before a table may exceed that, its cells of {@link #FULL_ROW_COUNT} are emptied. */
    private static final int MAXIMUM_ROW_COUNT = 8000;

    private static final int FULL_ROW_COUNT = 2048;

    private final PartialResults results;
    private final BoundLoop[] loops;
    private final boolean[] areExtrema;
    private final int rowCountWord;
    private final int replicaShift;
    private final long[] indexBuffer;

    /** By word. A word that only counts all rows has none. */
    private final long[][] wordBuffers;

    private final long[][][] loopBuffers;
    private final VectorBlocks blocks;
    private final double[] lanes;
    private final long[] values;
    private final int @Nullable [] parentGroups;

    /** A multiple of 64. */
    private final int tableLength;

    private final int maximumLength;
    private final Long2IntOpenHashMap tableIndexes = new Long2IntOpenHashMap();
    private final IntArrayList tableParents = new IntArrayList();
    private final IntArrayList tableRunGroups = new IntArrayList();

    /** By table: a bound of the rows in any of its cells. */
    private final IntArrayList tableRowCounts = new IntArrayList();

    /** By word, then by table, cell and replica. */
    private final long[][] cells;

    private int bufferedCount;

    /**
     * @param parentGroups equal for the rows of the parent's batch with equal parent keys; null without such keys
     * @param wordLimit the most words of all tables, unless there is only one
     * @param emptyCells arrays of zeros to reuse, such as those of {@link #getCells} after the end
     */
    CellTable(
            SummaryLayout layout,
            @Nullable DictionaryCodes codes,
            int @Nullable [] parentGroups,
            int wordLimit,
            long[][] emptyCells,
            Workspace workspace) {
        results = new PartialResults(layout, codes == null ? null : codes.entries());
        loops = layout.loops.toArray(BoundLoop[]::new);
        int wordCount = layout.words.size();
        rowCountWord = layout.rowCountWord;
        replicaShift = Integer.numberOfTrailingZeros(layout.countReplicas());
        this.parentGroups = parentGroups;
        maximumLength = wordLimit / wordCount;
        cells = emptyCells.length == wordCount ? emptyCells : new long[wordCount][0];
        tableLength = ((codes == null ? layout.countCells() : codes.entryCount()) << replicaShift) + 63 & -Long.SIZE;
        tableIndexes.defaultReturnValue(-1);
        blocks = workspace.blocks;
        lanes = workspace.getLanes(1);
        values = new long[wordCount];
        indexBuffer = workspace.getBuffer(0);
        areExtrema = new boolean[wordCount];
        for (int word = 0; word < wordCount; word++) {
            areExtrema[word] = layout.words.get(word).isExtremum();
        }
        wordBuffers = new long[wordCount][];
        loopBuffers = new long[loops.length][][];
        for (int loop = 0; loop < loops.length; loop++) {
            int[] ids = loops[loop].bufferIds;
            loopBuffers[loop] = new long[ids.length][];
            for (int buffer = 0; buffer < ids.length; buffer++) {
                loopBuffers[loop][buffer] = workspace.getBuffer(ids[buffer] - SummaryLoopBuilder.INDEX_BUFFER);
                if (ids[buffer] != SummaryLoopBuilder.INDEX_BUFFER) {
                    wordBuffers[ids[buffer]] = loopBuffers[loop][buffer];
                }
            }
        }
    }

    boolean hasDictionary(@Nullable DictionaryCodes codes) {
        return codes == null || codes.entries() == results.entries;
    }

    long[][] getCells() {
        return cells;
    }

    @Override
    public int getPieceLength() {
        return PIECE_LENGTH;
    }

    @Override
    public boolean addBlocks(int parent, int runGroup, int rowCount) {
        int table = findTable(parent, runGroup);
        if (tableRowCounts.getInt(table) + rowCount > MAXIMUM_ROW_COUNT) {
            scatterRows();
            transferCells(table, (long) (FULL_ROW_COUNT >> replicaShift) << Word.COUNT_SHIFT);
            tableRowCounts.set(table, FULL_ROW_COUNT);
        }
        loops[0].parameters[SummaryLoopBuilder.TABLE_PARAMETER] =
                SummaryLoopBuilder.INTEGER_OFFSET + table * tableLength;
        for (int index = 0; index < loops.length; index++) {
            loops[index].bindParent(parent);
            loops[index].executeBlocks(blocks, lanes, loopBuffers[index], bufferedCount);
            if (!VectorBlocks.areLanesZero(lanes, 0)) {
                return false;
            }
        }
        tableRowCounts.elements()[table] += rowCount;
        bufferedCount += rowCount;
        if (bufferedCount >= SCATTER_ROW_COUNT) {
            scatterRows();
        }
        return true;
    }

    @Override
    public void finishBatch() {
        scatterRows();
    }

    @Override
    public PartialResults finishResults() {
        transferTables();
        return results;
    }

    private int findTable(int parent, int runGroup) {
        long key = (long) (parentGroups == null ? 0 : parentGroups[parent]) << Integer.SIZE | runGroup;
        int table = tableIndexes.get(key);
        if (table >= 0) {
            return table;
        }
        if ((tableParents.size() + 1L) * tableLength > maximumLength) {
            scatterRows();
            transferTables();
        }
        table = tableParents.size();
        tableIndexes.put(key, table);
        tableParents.add(parent);
        tableRunGroups.add(runGroup);
        tableRowCounts.add(0);
        if (cells[0].length < (table + 1) * tableLength) {
            int length = Math.max((table + 1) * tableLength, Math.min(maximumLength, 2 * cells[0].length));
            Arrays.setAll(cells, word -> Arrays.copyOf(cells[word], length));
        }
        return table;
    }

    private void scatterRows() {
        for (int word = 0; word < cells.length && bufferedCount > 0; word++) {
            long[] buffer = wordBuffers[word];
            if (buffer == null) {
                ScatterKernels.addConstant(indexBuffer, 1L << Word.COUNT_SHIFT, bufferedCount, cells[word]);
            } else if (areExtrema[word]) {
                ScatterKernels.addExtrema(indexBuffer, buffer, bufferedCount, cells[word]);
            } else {
                ScatterKernels.addWords(indexBuffer, buffer, bufferedCount, cells[word]);
            }
        }
        bufferedCount = 0;
    }

    private void transferTables() {
        int usedCount = 0;
        for (int start = 0; start < tableParents.size() * tableLength; start += Long.SIZE) {
            usedCount += Long.bitCount(ScatterKernels.findLargeWords(cells[rowCountWord], start, 1));
        }
        results.reserveResults(usedCount >> replicaShift);
        for (int table = 0; table < tableParents.size(); table++) {
            transferCells(table, 1);
        }
        tableIndexes.clear();
        tableParents.clear();
        tableRunGroups.clear();
        tableRowCounts.clear();
    }

    /** Moves to the results the cells of which a replica's row count word is at least {@code minimum}. */
    private void transferCells(int table, long minimum) {
        int replicaCount = 1 << replicaShift;
        for (int offset = 0; offset < tableLength; offset += Long.SIZE) {
            int start = table * tableLength + offset;
            long bits = ScatterKernels.findLargeWords(cells[rowCountWord], start, minimum);
            while (bits != 0) {
                int first = Long.numberOfTrailingZeros(bits) & -replicaCount;
                bits &= ~((1L << replicaCount) - 1 << first);
                for (int word = 0; word < cells.length; word++) {
                    values[word] = takeWord(word, start + first, replicaCount);
                }
                results.appendResult(
                        tableParents.getInt(table),
                        tableRunGroups.getInt(table),
                        offset + first >> replicaShift,
                        values);
            }
        }
    }

    private long takeWord(int word, int start, int replicaCount) {
        long[] replicas = cells[word];
        long total = replicas[start];
        replicas[start] = 0;
        for (int index = start + 1; index < start + replicaCount; index++) {
            long value = replicas[index];
            total = !areExtrema[word] ? total + value : Long.compareUnsigned(value, total) > 0 ? value : total;
            replicas[index] = 0;
        }
        return total;
    }
}
