package org.skyshard.exchange;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.skyshard.exchange.protocol.ColumnSet;
import org.skyshard.exchange.protocol.ColumnSets;
import org.skyshard.storage.scan.ColumnKey;

/** Converts between columns with their sizes in bytes and their message. */
public final class ColumnSetCodec {
    private ColumnSetCodec() {}

    public static ColumnSets.Builder encodeColumns(Map<ColumnKey, Long> bytesByColumn) {
        ColumnSets.Builder message = ColumnSets.newBuilder();
        Map<List<String>, ColumnSet.Builder> tables = new LinkedHashMap<>();
        bytesByColumn.forEach((column, byteCount) -> tables.computeIfAbsent(
                        List.of(column.lineage(), column.table()),
                        _ -> message.addTablesBuilder()
                                .setLineage(column.lineage())
                                .setTable(column.table()))
                .addColumnIndexes(column.index())
                .addByteCounts(byteCount));
        return message;
    }

    public static Map<ColumnKey, Long> decodeColumns(ColumnSets message) {
        Map<ColumnKey, Long> bytesByColumn = new LinkedHashMap<>();
        for (ColumnSet table : message.getTablesList()) {
            for (int index = 0; index < table.getColumnIndexesCount(); index++) {
                bytesByColumn.put(
                        new ColumnKey(table.getLineage(), table.getTable(), table.getColumnIndexes(index)),
                        table.getByteCounts(index));
            }
        }
        return bytesByColumn;
    }
}
