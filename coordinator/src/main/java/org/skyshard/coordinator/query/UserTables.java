package org.skyshard.coordinator.query;

import java.util.List;
import java.util.Set;
import org.skyshard.cluster.release.PinnedRelease;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.planner.api.ObjectType;

/** The personal tables and job results that queries can read. Thread-safe. */
public interface UserTables {
    sealed interface PinnedObject permits PinnedTable, PinnedCatalog {}

    /** A partitioned table, which is the only one of its catalog. */
    record PinnedCatalog(PinnedRelease catalog) implements PinnedObject {}

    /** A table whose rows stay readable until it is closed. */
    non-sealed interface PinnedTable extends PinnedObject, AutoCloseable {
        /** Returns the IDs of the jobs whose results hold the rows. */
        List<String> listJobIds();

        AttachedTable getTable();

        ObjectType getObjectType();

        /** Returns the current locations of rows of a table of kind RESULT. */
        StoredRows locateRows(long firstRow, long rowCount);

        @Override
        void close();
    }

    /**
     * Pins a table, function or model of {@code mydb}, {@code user_OWNER} or {@code myjobs}. Throws INVALID_QUERY, naming {@code expectedType},
     * if there is none that the user may read.
     */
    PinnedObject pinObject(
            QueryRequest request, String queryId, ObjectType expectedType, String schemaName, String tableName);

    /** Opens the results of jobs, on which the caller holds durable pins, as the table {@code qualifiedName}. */
    PinnedTable reopenTable(List<String> jobIds, String qualifiedName);

    /**
     * Returns the user's personal tables with unqualified names, and then those that others have shared, as {@code user_OWNER.NAME}.
     *
     * @param needsColumns whether a table whose replicas are unreachable is an error, instead of being listed without columns
     */
    List<TableSchema> listPersonalTables(String user, UserRole role, Set<String> groups, boolean needsColumns);

    /** Returns whether an earlier request has used the idempotency key of {@code request}. */
    boolean isRepeated(QueryRequest request);

    /** Runs a statement that changes {@code mydb}, and waits for its result. */
    QueryResult executeTableChange(QueryRequest request);
}
