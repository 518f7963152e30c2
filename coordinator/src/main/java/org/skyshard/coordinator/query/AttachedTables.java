package org.skyshard.coordinator.query;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.vector.MemoryTableData;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.TableProvider;

/** The uploads and TAP_SCHEMA tables of the running queries, for the stages that run on this coordinator. */
public final class AttachedTables implements TableProvider {
    private final Map<QueryKey, Map<String, AttachedTable>> tablesByQuery = new ConcurrentHashMap<>();

    void addQuery(QueryKey query, Map<String, AttachedTable> tables) {
        if (!tables.isEmpty()) {
            tablesByQuery.put(query, tables);
        }
    }

    void removeQuery(QueryKey query) {
        tablesByQuery.remove(query);
    }

    @Override
    public TableData getTable(TaskRequest request, String name) {
        AttachedTable table =
                tablesByQuery.getOrDefault(request.getQuery(), Map.of()).get(name);
        if (table == null) {
            throw new SkyshardException(ErrorCode.CANCELLED, "table " + name + " belongs to no running query");
        }
        return new MemoryTableData(
                table.schema().columns().stream().map(ColumnSchema::type).toList(), table.batches());
    }

    @Override
    public int getIdColumn(TaskRequest request, String table) {
        return TableSchema.NO_COLUMN;
    }
}
