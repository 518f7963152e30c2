package org.skyshard.planner.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ReleaseSchema;

/** The tables and the cluster that one query is planned for. */
public interface PlanningContext {
    /** Returns the names of the published releases. */
    List<String> getReleaseNames();

    /** Pins and returns a release, the current one for a null name. Throws if there is none. One call for each query. */
    ReleaseSchema pinRelease(@Nullable String name);

    /** Returns the tables of schema TAP_SCHEMA or TAP_UPLOAD, with qualified names; empty for any other schema. */
    List<AttachedTable> getAttachedTables(String schemaName);

    int getWorkerCount();

    /** Returns the number of cores of all workers together. */
    default int getCoreCount() {
        return getWorkerCount();
    }

    /** Returns the seed of RAND(), which is fixed for the query so that retries are deterministic. */
    long getRandomSeed();
}
