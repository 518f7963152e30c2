package org.skyshard.coordinator.query;

import com.google.common.base.Preconditions;
import com.google.common.reflect.Reflection;
import java.util.List;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.coordinator.tapschema.AttachedTables;

/** Creates the sources that planning would add, for simulations in other packages. */
public final class SimulatedSources {
    private SimulatedSources() {}

    /** Returns sources that hold only the personal table {@code tableName}, which is the result of job {@code jobId}. */
    public static QuerySources createSources(String tableName, String jobId) {
        QuerySources sources = new QuerySources();
        sources.userTables.put(tableName, Reflection.newProxy(UserTables.PinnedTable.class, (_, method, _) -> {
            if (method.getName().equals("getTable")) {
                return AttachedTables.createTable(
                        tableName, List.of(new ColumnSchema("id", DataType.BIGINT)), List.of());
            }
            Preconditions.checkState(method.getName().equals("listJobIds"), "unsupported method %s", method);
            return List.of(jobId);
        }));
        return sources;
    }
}
