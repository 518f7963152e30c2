package org.skyshard.coordinator.query;

import java.util.List;
import org.skyshard.common.schema.AttachedTable;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.coordinator.api.QueryRequest;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.api.UserRole;
import org.skyshard.exchange.protocol.StoredRows;
import org.skyshard.planner.api.ObjectType;

/** The personal tables and job results that queries can read. Thread-safe. */
public interface UserTables {
    /** A table whose rows stay readable until it is closed. */
    interface PinnedTable extends AutoCloseable {
        /** Returns the ID of the job whose result holds the rows. */
        String getJobId();

        AttachedTable getTable();

        ObjectType getObjectType();

        /** Returns the current locations of rows of a table of kind RESULT. */
        StoredRows locateRows(long firstRow, long rowCount);

        @Override
        void close();
    }

    /** Pins the table, function or model of schema {@code mydb} or {@code myjobs}. Throws INVALID_QUERY, naming {@code expectedType}, if there is none. */
    PinnedTable pinTable(
            QueryRequest request, String queryId, ObjectType expectedType, String schemaName, String tableName);

    /** Opens the result of a job, on which the caller holds a durable pin, as the table {@code qualifiedName}. */
    PinnedTable reopenTable(String jobId, String qualifiedName);

    /**
     * Returns the user's personal tables, with unqualified names.
     *
     * @param needsColumns whether a table whose replicas are unreachable is an error, instead of being listed without columns
     */
    List<TableSchema> listPersonalTables(String user, UserRole role, boolean needsColumns);

    /** Returns whether an earlier request has used the idempotency key of {@code request}. */
    boolean isRepeated(QueryRequest request);

    /** Runs a CREATE or DROP statement, and waits for its result. */
    QueryResult executeTableChange(QueryRequest request);
}
