package org.skyshard.coordinator.query;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.chunk.BatchListTableData;
import org.skyshard.common.chunk.TableData;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.exchange.protocol.QueryKey;
import org.skyshard.exchange.protocol.TaskRequest;
import org.skyshard.exchange.task.TableProvider;
import org.skyshard.executor.api.ChunkRouter;
import org.skyshard.plan.Stage;
import org.skyshard.plan.Stages;

/** The uploads, TAP_SCHEMA tables and chunk routers of the running queries, for the stages that run on this coordinator. */
public final class AttachedTables implements TableProvider {
    private final Map<QueryKey, Map<String, AttachedTable>> tablesByQuery = new ConcurrentHashMap<>();

    private final Map<QueryKey, ChunkRouter> routersByQuery = new ConcurrentHashMap<>();

    void addRouter(QueryKey query, ChunkRouter router) {
        routersByQuery.put(query, router);
    }

    void addQuery(QueryKey query, Map<String, AttachedTable> tables) {
        if (!tables.isEmpty()) {
            tablesByQuery.put(query, tables);
        }
    }

    void removeQuery(QueryKey query) {
        tablesByQuery.remove(query);
        routersByQuery.remove(query);
    }

    @Override
    public TableData getTable(TaskRequest request, String name) {
        AttachedTable table =
                tablesByQuery.getOrDefault(request.getQuery(), Map.of()).get(name);
        if (table == null) {
            throw new SkyshardException(ErrorCode.CANCELLED, "table " + name + " belongs to no running query");
        }
        return new BatchListTableData(
                table.schema().columns().stream().map(ColumnSchema::type).toList(), table.batches());
    }

    /** A stored table may be loaded again for each scan. The memory of an upload in the heap is reserved with its request. */
    @Override
    public long estimateCopiedBytes(TaskRequest request, Stage stage) {
        Map<String, AttachedTable> tables = tablesByQuery.getOrDefault(request.getQuery(), Map.of());
        return Stages.streamNodes(stage.getRoot())
                .map(node -> tables.get(node.getScan().getTable()))
                .filter(Objects::nonNull)
                .filter(table -> table.batches() instanceof ReleasableBatches upload
                        ? upload.isReleased()
                        : !table.schema().name().startsWith(SchemaNames.TAP_UPLOAD + "."))
                .map(AttachedTable::schema)
                .mapToLong(schema -> (long) schema.estimateBytes(schema.rowCount()))
                .sum();
    }

    @Override
    public int getIdColumn(TaskRequest request, String table) {
        return TableSchema.NO_COLUMN;
    }

    @Override
    public ChunkRouter getChunkRouter(TaskRequest request) {
        ChunkRouter router = routersByQuery.get(request.getQuery());
        if (router == null) {
            throw new SkyshardException(
                    ErrorCode.CANCELLED, "query " + request.getQuery().getId() + " is not running");
        }
        return router;
    }
}
