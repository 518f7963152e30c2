package org.skyshard.storage.merge;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.storage.merge.ChunkTable.FileRange;

/** Reads one column of a {@link MergedTable}: one range of each file, interleaved by a {@link MergePlan}. */
final class MergedColumnReader implements ColumnReader {
    /** Larger dictionaries may be those of single pages, so the strings of the rows are copied instead. */
    private static final int MAXIMUM_MERGED_STRING_COUNT = 1024;

    /** A file with at most this many rows and no dictionary serves as its own, so that it does not hide those of the others. */
    private static final int MAXIMUM_UNCODED_ROW_COUNT = 1024;

    /** If more than one in this many rows is selected, dividing the selection costs more than decoding all rows. */
    private static final int MINIMUM_SELECTION_RATIO = 4;

    final DataType type;
    private final VectorMerger values;
    private final DictionaryMerger dictionaries;
    private final Map<Integer, Optional<ColumnVector>> smallFileValues = new HashMap<>();
    private final BitSet attachedFiles = new BitSet();
    private @Nullable ColumnReader[] readers = new ColumnReader[0];
    private int[] selectedRows = new int[0];
    private @Nullable MergedTable table;
    private int column;

    MergedColumnReader(DataType type) {
        this.type = type;
        values = new VectorMerger(type.isBytes() ? DataType.BINARY : type);
        dictionaries = new DictionaryMerger(type);
    }

    ColumnReader attachColumn(MergedTable newTable, int newColumn) {
        detach();
        table = newTable;
        column = newColumn;
        readers = Arrays.copyOf(readers, Math.max(readers.length, newTable.files.size()));
        return this;
    }

    @Override
    public void detach() {
        attachedFiles.stream().forEach(file -> getReader(file).detach());
        attachedFiles.clear();
        dictionaries.clearDictionaries();
        smallFileValues.clear();
        table = null;
    }

    @Override
    public ColumnVector read(int firstRow, int rowCount) {
        MergePlan plan = getTable().getPlan(firstRow, rowCount);
        ColumnVector[] sources = new ColumnVector[plan.ranges.size()];
        for (int index = 0; index < sources.length; index++) {
            FileRange range = plan.ranges.get(index);
            sources[index] = getReader(range.file()).read(range.firstRow(), range.getRowCount());
        }
        return mergeVectors(plan, sources);
    }

    @Override
    public ColumnVector readRows(int firstRow, int rowCount, int[] rows, int count) {
        if (count > rowCount / MINIMUM_SELECTION_RATIO) {
            return read(firstRow, rowCount);
        }
        MergePlan plan = getTable().getPlan(firstRow, rowCount);
        ColumnVector[] sources = new ColumnVector[plan.ranges.size()];
        selectedRows = IntArrays.grow(selectedRows, count, 0);
        for (int index = 0; index < sources.length; index++) {
            FileRange range = plan.ranges.get(index);
            int selectedCount = plan.selectRangeRows(index, rows, count, selectedRows);
            sources[index] = getReader(range.file())
                    .readRows(range.firstRow(), range.getRowCount(), selectedRows, selectedCount);
        }
        return mergeVectors(plan, sources);
    }

    @Override
    public @Nullable DictionaryCodes readCodes(int firstRow, int rowCount) {
        MergePlan plan = getTable().getPlan(firstRow, rowCount);
        DictionaryCodes[] sources = new DictionaryCodes[plan.ranges.size()];
        for (int index = 0; index < sources.length; index++) {
            FileRange range = plan.ranges.get(index);
            DictionaryCodes codes = getReader(range.file()).readCodes(range.firstRow(), range.getRowCount());
            if (codes == null && index > 0) {
                codes = numberRows(range);
            }
            if (codes == null) {
                return null;
            }
            sources[index] = codes;
        }
        return dictionaries.mergeNumbers(plan, sources);
    }

    @Override
    public int limitRowCount(int firstRow, int rowCount) {
        int limit = rowCount;
        while (limit > 1 && type.isBytes() && exceedsFileLimit(firstRow, limit)) {
            limit /= 2;
        }
        return limit;
    }

    private boolean exceedsFileLimit(int firstRow, int rowCount) {
        return getTable().layout.findFileRanges(firstRow, firstRow + rowCount).stream()
                .anyMatch(range -> getReader(range.file()).limitRowCount(range.firstRow(), range.getRowCount())
                        < range.getRowCount());
    }

    /** Returns the file rows as codes of all values of a small file; null if the file is large or has a NULL. */
    private @Nullable DictionaryCodes numberRows(FileRange range) {
        TableData file = getTable().files.get(range.file());
        int entryCount = file.getRowCount();
        if (entryCount > MAXIMUM_UNCODED_ROW_COUNT) {
            return null;
        }
        return smallFileValues
                .computeIfAbsent(
                        range.file(),
                        _ -> Optional.of(file.openColumn(column).read(0, entryCount))
                                .filter(entries ->
                                        IntStream.range(0, entryCount).noneMatch(entries::isNull)))
                .map(entries -> new DictionaryCodes(
                        IntStream.range(range.firstRow(), range.endRow()).toArray(), entries, entryCount))
                .orElse(null);
    }

    private ColumnVector mergeVectors(MergePlan plan, ColumnVector[] sources) {
        if (type == DataType.VARCHAR
                && Arrays.stream(sources)
                                .mapToInt(source ->
                                        ((BytesColumn) source).dictionary().size())
                                .sum()
                        <= MAXIMUM_MERGED_STRING_COUNT) {
            return dictionaries.mergeText(plan, sources);
        }
        return values.mergeVectors(plan, sources);
    }

    private ColumnReader getReader(int file) {
        ColumnReader reader = readers[file];
        if (reader == null || !attachedFiles.get(file)) {
            TableData rows = getTable().files.get(file);
            reader = reader == null ? rows.openColumn(column) : rows.reopenColumn(column, reader);
            readers[file] = reader;
            attachedFiles.set(file);
        }
        return reader;
    }

    private MergedTable getTable() {
        return Objects.requireNonNull(table, "the reader is detached");
    }
}
