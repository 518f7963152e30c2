package org.skyshard.planner.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.SchemaNames;

/** The tables and the cluster that one query is planned for. */
public interface PlanningContext {
    /** Returns the names of the survey releases that the user may query. */
    List<String> getReleaseNames();

    /** Pins and returns a release, the current one for a null name. Throws if there is none. One call for each query. */
    ReleaseSchema pinRelease(@Nullable String name);

    /** Returns the tables of schema TAP_SCHEMA or TAP_UPLOAD, with qualified names; empty for any other schema. */
    List<AttachedTable> getAttachedTables(String schemaName);

    /** Returns the names of the external catalogs that the user may query. */
    default List<String> getCatalogNames() {
        return List.of();
    }

    /** Pins and returns one of {@link #getCatalogNames}. */
    default ReleaseSchema pinCatalog(String name) {
        throw new IllegalArgumentException("unknown catalog " + name);
    }

    /**
     * Pins and returns a table, function or model of the user, as a table with a qualified name. Throws INVALID_QUERY if there is none.
     *
     * @param schemaName a result of {@link SchemaNames#findPersonalSchema}, or {@link SchemaNames#MYJOBS}
     */
    default AttachedTable pinUserObject(ObjectType type, String schemaName, String name) {
        throw new SkyshardException(
                ErrorCode.INVALID_QUERY, "unknown " + type.getNoun() + " " + schemaName + "." + name);
    }

    /** Pins a personal table. Returns the catalog that has only this table if it is partitioned; for null, call {@link #pinUserObject}. */
    default @Nullable ReleaseSchema pinUserCatalog(String schemaName, String name) {
        return null;
    }

    /** As {@link #pinRelease} for the parent of a result of {@link #pinUserCatalog}, whose tables the user need not be allowed to read. */
    default ReleaseSchema pinParentRelease(ReleaseSchema catalog) {
        return pinRelease(catalog.parentRelease());
    }

    /** Returns the columns that an INSERT into a table of {@code mydb} supplies. Throws INVALID_QUERY if there is no such table. */
    default List<ColumnSchema> listInsertColumns(String tableName) {
        return pinUserObject(ObjectType.TABLE, SchemaNames.MYDB, tableName)
                .schema()
                .columns();
    }

    /**
     * Returns the mean number of chunks that may hold a row of a pinned child table at a given position only because their rows
     * lie outside their cells, as orphans and the children of distant parents do.
     */
    default double estimateDisplacedCopies(String table) {
        return 0;
    }

    /** Throws CONFLICT while a node of version 0.5.0 runs. {@code operation} completes the phrase "cannot ...". */
    default void checkUpgraded(String operation) {}

    /** Returns the heap size of the smallest worker. */
    default long getWorkerMemoryBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns true if a node may still run version 0.5.0, so that the plan must have nothing that is new since. */
    default boolean hasOutdatedNodes() {
        return false;
    }

    int getWorkerCount();

    /** Returns the number of cores of all workers together. */
    default int getCoreCount() {
        return getWorkerCount();
    }

    /** Returns the seed of RAND(), which is fixed for the query so that retries are deterministic. */
    long getRandomSeed();
}
