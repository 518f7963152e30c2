package org.skyshard.executor.scan;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.ChunkData;
import org.skyshard.common.chunk.CodeMasks;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.chunk.MemoryTableData;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.BatchSource;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.Bitmaps;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.Vectors;
import org.skyshard.executor.api.DimensionCache;
import org.skyshard.executor.api.FragmentContext;
import org.skyshard.executor.api.MemoryBudget;
import org.skyshard.executor.expression.RandomExpressions;
import org.skyshard.plan.PlanNode;
import org.skyshard.plan.PlanTypes;
import org.skyshard.plan.Scan;
import org.skyshard.plan.ValueType;

/**
 * One chunk with a parent, a child and a replicated table, all with the same column types. Column 0 is the parent ID,
 * and column 1 is the replicated table's key. Stage 0's output is the replicated table, and stage 1's is the child
 * table in partitions by row number.
 */
final class RandomChunk implements ChunkData, FragmentContext {
    static final String PARENT = "parent";
    static final String CHILD = "child";
    static final String DIMENSION = "dimension";
    static final int PARTITION_COUNT = 3;
    static final List<ValueType> TYPES = Stream.concat(
                    Stream.of(ValueType.BIGINT, ValueType.INTEGER), RandomExpressions.TYPES.stream())
            .toList();
    private static final int DICTIONARY_ROW_COUNT = 4000;
    private static final List<DataType> DATA_TYPES =
            TYPES.stream().map(PlanTypes::toDataType).toList();

    final Map<String, List<List<Object>>> rows =
            Map.of(PARENT, new ArrayList<>(), CHILD, new ArrayList<>(), DIMENSION, new ArrayList<>());
    /** The number of values read from each table and column. */
    final Map<String, Integer> readCounts = new HashMap<>();

    int largestReadCount;
    int textRowLimit = Integer.MAX_VALUE;
    int codedReadCount;
    boolean hasCodeMasks;
    String corruptColumn = "";
    int idColumn;
    DimensionCache dimensionCache = FragmentContext.super.getDimensionCache();
    private final int[] childOffsets;
    private final Map<String, DictionaryCodes> dictionaries = new HashMap<>();
    private final Map<String, TableData> tables = new HashMap<>();
    private final MemoryBudget memory = new MemoryBudget(Long.MAX_VALUE, null);
    private final RandomExpressions values;

    RandomChunk(Random random, int parentCount) {
        values = new RandomExpressions(random, TYPES);
        childOffsets = new int[parentCount + 1];
        for (int parent = 0; parent < parentCount; parent++) {
            addRow(PARENT, 3L * parent, values.createValue(ValueType.INTEGER));
            int childCount = parent == 1000 ? 900 : random.nextInt(parentCount > 1000 ? 2 : 70);
            for (int child = 0; child < childCount; child++) {
                addRow(CHILD, 3L * parent, values.createValue(ValueType.INTEGER));
            }
            childOffsets[parent + 1] = rows.get(CHILD).size();
        }
        for (int orphan = random.nextInt(12); orphan > 0; orphan--) {
            addRow(CHILD, orphan > 3 ? -orphan / 2L : null, values.createValue(ValueType.INTEGER));
        }
        // Keys are consecutive, dense, sparse, or duplicated.
        int keyLayout = random.nextInt(4);
        for (int row = 0; row < 25; row++) {
            int key = keyLayout == 3 ? row / 2 : keyLayout == 2 ? row * row - 9 : row * (keyLayout + 1) - 5;
            addRow(DIMENSION, (long) row, keyLayout == 1 && row == 7 ? null : key);
        }
        rows.forEach((name, tableRows) -> tables.put(name, createTable(name, tableRows)));
    }

    static PlanNode createScan(String table) {
        return PlanNode.newBuilder()
                .addAllOutputTypes(TYPES)
                .setScan(Scan.newBuilder()
                        .setTable(table)
                        .setSource(table.equals(DIMENSION) ? Scan.Source.REPLICATED : Scan.Source.SLICE)
                        .addAllColumns(IntStream.range(0, TYPES.size()).boxed().toList()))
                .build();
    }

    List<List<Object>> getStageRows(int stageId) {
        return rows.get(stageId == 0 ? DIMENSION : CHILD);
    }

    @Override
    public TableData getTable(String table) {
        return tables.get(table);
    }

    @Override
    public int getChunkId() {
        return 0;
    }

    @Override
    public TableData getOverlap(String table) {
        return new MemoryTableData(DATA_TYPES, List.of());
    }

    @Override
    public int[] getChildOffsets(String childTable) {
        return childOffsets;
    }

    @Override
    public <T> T getShared(Object key, Class<T> type, Supplier<T> supplier) {
        return supplier.get();
    }

    @Override
    public boolean isGatherOutput(int stageId) {
        return stageId == 0;
    }

    @Override
    public int getIdColumn(String table) {
        return idColumn;
    }

    @Override
    public MemoryBudget getMemory() {
        return memory;
    }

    @Override
    public DimensionCache getDimensionCache() {
        return dimensionCache;
    }

    @Override
    public Path createSpillFile() {
        throw new AssertionError("memory is unlimited");
    }

    @Override
    public void reserveDisk(long bytes) {}

    @Override
    public void checkCancelled() {}

    @Override
    public BatchSource openInput(int stageId, int partition) {
        readCounts.merge("stage " + stageId, 1, Integer::sum);
        List<List<Object>> all = getStageRows(stageId);
        List<List<Object>> selected = IntStream.range(0, all.size())
                .filter(row -> stageId == 0 ? partition == 0 : row % PARTITION_COUNT == partition)
                .mapToObj(all::get)
                .toList();
        return BatchSource.of(List.of(Batches.fromRows(DATA_TYPES, selected)));
    }

    private void addRow(String table, Long id, Object key) {
        List<Object> row = new ArrayList<>();
        row.add(id);
        row.add(key);
        RandomExpressions.TYPES.forEach(type -> row.add(values.createValue(type)));
        rows.get(table).add(row);
    }

    /** Unlike a stored dictionary, this one also has an entry for NULL, since every random column has NULLs. */
    private static DictionaryCodes encodeColumn(List<List<Object>> groupRows, int columnIndex) {
        List<List<Object>> entries = groupRows.stream()
                .map(row -> row.subList(columnIndex, columnIndex + 1))
                .distinct()
                .toList();
        return new DictionaryCodes(
                groupRows.stream()
                        .mapToInt(row -> entries.indexOf(row.subList(columnIndex, columnIndex + 1)))
                        .toArray(),
                Batches.fromRows(List.of(DATA_TYPES.get(columnIndex)), entries).getColumn(0),
                entries.size());
    }

    /** Every row has its own entry, and one entry in five belongs to no row. */
    private static DictionaryCodes encodeAscending(List<List<Object>> groupRows, int columnIndex) {
        int[] codes =
                IntStream.range(0, groupRows.size()).map(row -> row + row / 4).toArray();
        int[] entryRows = new int[2 * groupRows.size() + Long.SIZE];
        IntStream.range(0, codes.length).forEach(row -> entryRows[codes[row]] = row);
        ColumnVector values = Batches.fromRows(DATA_TYPES, groupRows).getColumn(columnIndex);
        return new DictionaryCodes(
                codes, Vectors.gather(values, entryRows, entryRows.length), codes[codes.length - 1] + 1);
    }

    private TableData createTable(String name, List<List<Object>> tableRows) {
        TableData data = new MemoryTableData(DATA_TYPES, List.of(Batches.fromRows(DATA_TYPES, tableRows)));
        return new TableData() {
            @Override
            public int getRowCount() {
                return data.getRowCount();
            }

            @Override
            public ColumnReader openColumn(int columnIndex) {
                String column = name + "." + columnIndex;
                return new ColumnReader() {
                    @Override
                    public ColumnVector read(int firstRow, int rowCount) {
                        if (column.equals(corruptColumn)) {
                            throw new SkyshardException(ErrorCode.UNAVAILABLE, "cannot read " + column);
                        }
                        largestReadCount = Math.max(largestReadCount, rowCount);
                        readCounts.merge(column, rowCount, Integer::sum);
                        return data.openColumn(columnIndex).read(firstRow, rowCount);
                    }

                    @Override
                    public int limitRowCount(int firstRow, int rowCount) {
                        return DATA_TYPES.get(columnIndex).isBytes() ? Math.min(rowCount, textRowLimit) : rowCount;
                    }

                    @Override
                    public DictionaryCodes readCodes(int firstRow, int rowCount) {
                        int group = firstRow / DICTIONARY_ROW_COUNT;
                        if (group != (firstRow + rowCount - 1) / DICTIONARY_ROW_COUNT) {
                            return null;
                        }
                        codedReadCount++;
                        DictionaryCodes all = dictionaries.computeIfAbsent(
                                column + "." + group,
                                _ -> encodeColumn(
                                        Lists.partition(tableRows, DICTIONARY_ROW_COUNT)
                                                .get(group),
                                        columnIndex));
                        int offset = firstRow % DICTIONARY_ROW_COUNT;
                        return new DictionaryCodes(
                                Arrays.copyOfRange(all.codes(), offset, offset + rowCount),
                                all.entries(),
                                all.entryCount());
                    }

                    // The masks have another dictionary than the codes, which no result may depend on.
                    @Override
                    public CodeMasks readCodeMasks(int firstRow, int rowCount) {
                        int group = firstRow / DICTIONARY_ROW_COUNT;
                        if (!hasCodeMasks || group != (firstRow + rowCount - 1) / DICTIONARY_ROW_COUNT) {
                            return null;
                        }
                        codedReadCount++;
                        DictionaryCodes all = dictionaries.computeIfAbsent(
                                column + ".masks." + group,
                                _ -> encodeAscending(
                                        Lists.partition(tableRows, DICTIONARY_ROW_COUNT)
                                                .get(group),
                                        columnIndex));
                        int offset = firstRow % DICTIONARY_ROW_COUNT;
                        long[] words = Bitmaps.allocate(all.entryCount());
                        Arrays.stream(all.codes(), offset, offset + rowCount).forEach(code -> Bitmaps.set(words, code));
                        CodeMasks.Builder masks = new CodeMasks.Builder();
                        IntStream.range(0, words.length)
                                .filter(word -> words[word] != 0)
                                .forEach(word -> masks.addMask(word, words[word]));
                        return masks.buildMasks(all.entries(), all.entryCount());
                    }

                    // Gives the other rows wrong values.
                    @Override
                    public ColumnVector readRows(int firstRow, int rowCount, int[] rows, int count) {
                        int[] sources = new int[rowCount];
                        Arrays.setAll(sources, row -> (row + 1) % rowCount);
                        Arrays.stream(rows, 0, count).forEach(row -> sources[row] = row);
                        return Vectors.gather(read(firstRow, rowCount), sources, rowCount);
                    }
                };
            }
        };
    }
}
