package org.skyshard.coordinator.query;

import com.google.common.base.Preconditions;
import com.google.common.reflect.Reflection;

/** Creates the sources that planning would add, for simulations in other packages. */
public final class SimulatedSources {
    private SimulatedSources() {}

    /** Returns sources that hold only the personal table {@code tableName}, which is the result of job {@code jobId}. */
    public static QuerySources createSources(String tableName, String jobId) {
        QuerySources sources = new QuerySources();
        sources.userTables.put(tableName, Reflection.newProxy(UserTables.PinnedTable.class, (_, method, _) -> {
            Preconditions.checkState(method.getName().equals("getJobId"), "unsupported method %s", method);
            return jobId;
        }));
        return sources;
    }
}
