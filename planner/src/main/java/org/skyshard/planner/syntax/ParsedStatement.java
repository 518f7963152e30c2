package org.skyshard.planner.syntax;

import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.api.PlannedQuery;
import org.skyshard.planner.api.TableChange;

/**
 * A parsed statement.
 *
 * @param query for a statement that changes the user's schema, the query that computes what it stores or returns
 * @param tableChange null for a query
 * @param function null unless the statement is CREATE FUNCTION
 * @param insertColumns the column list of an INSERT, if it has one
 */
public record ParsedStatement(
        SqlNode query,
        PlannedQuery.Mode mode,
        @Nullable TableChange tableChange,
        @Nullable UserFunction function,
        List<SqlIdentifier> insertColumns) {
    ParsedStatement(
            SqlNode query, PlannedQuery.Mode mode, @Nullable TableChange tableChange, @Nullable UserFunction function) {
        this(query, mode, tableChange, function, List.of());
    }

    /** The function that the tree calls for {@code ARRAY[...]}. */
    public static final String ARRAY_CONSTRUCTOR_NAME = "ARRAY_VALUE";
}
