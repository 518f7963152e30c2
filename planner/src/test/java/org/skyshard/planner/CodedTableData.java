package org.skyshard.planner;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.chunk.ColumnReader;
import org.skyshard.common.chunk.DictionaryCodes;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.vector.Batches;
import org.skyshard.common.vector.ColumnVector;

/** A table whose INTEGER and DOUBLE columns have a dictionary in each row group without NULLs, as stored ones may. */
final class CodedTableData implements TableData {
    private static final int ROW_GROUP_ROW_COUNT = 6000;

    private final TableData data;
    private final List<DataType> types;
    private final List<List<List<Object>>> rowGroups;
    private final Map<List<Integer>, Optional<DictionaryCodes>> dictionaries = new ConcurrentHashMap<>();

    CodedTableData(TableData data, List<DataType> types, List<List<Object>> rows) {
        this.data = data;
        this.types = types;
        rowGroups = Lists.partition(rows, ROW_GROUP_ROW_COUNT);
    }

    @Override
    public int getRowCount() {
        return data.getRowCount();
    }

    @Override
    public ColumnReader openColumn(int columnIndex) {
        ColumnReader reader = data.openColumn(columnIndex);
        if (types.get(columnIndex) != DataType.INTEGER && types.get(columnIndex) != DataType.DOUBLE) {
            return reader;
        }
        return new ColumnReader() {
            @Override
            public ColumnVector read(int firstRow, int rowCount) {
                return reader.read(firstRow, rowCount);
            }

            @Override
            public @Nullable DictionaryCodes readCodes(int firstRow, int rowCount) {
                int offset = firstRow % ROW_GROUP_ROW_COUNT;
                return dictionaries
                        .computeIfAbsent(
                                List.of(columnIndex, firstRow / ROW_GROUP_ROW_COUNT),
                                key -> encodeColumn(columnIndex, rowGroups.get(key.getLast())))
                        .filter(_ -> offset + rowCount <= ROW_GROUP_ROW_COUNT)
                        .map(all -> new DictionaryCodes(
                                Arrays.copyOfRange(all.codes(), offset, offset + rowCount),
                                all.entries(),
                                all.entryCount()))
                        .orElse(null);
            }
        };
    }

    private Optional<DictionaryCodes> encodeColumn(int columnIndex, List<List<Object>> rows) {
        if (rows.stream().anyMatch(row -> row.get(columnIndex) == null)) {
            return Optional.empty();
        }
        Map<List<Object>, Integer> entries = new LinkedHashMap<>();
        int[] codes = rows.stream()
                .mapToInt(row -> entries.computeIfAbsent(List.of(row.get(columnIndex)), _ -> entries.size()))
                .toArray();
        ColumnVector values = Batches.fromRows(List.of(types.get(columnIndex)), List.copyOf(entries.keySet()))
                .getColumn(0);
        return Optional.of(new DictionaryCodes(codes, values, entries.size()));
    }
}
