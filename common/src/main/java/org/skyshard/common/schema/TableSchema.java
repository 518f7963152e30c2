package org.skyshard.common.schema;

import java.util.List;

/**
 * A table, as the planner sees it. Column indexes are {@link #NO_COLUMN} where the table has no such column.
 *
 * @param name unqualified for a release's table; for example {@code TAP_UPLOAD.targets} for an attached one
 * @param idColumn the ID of a partitioned table, or the parent ID of a child table
 * @param parent the name of a child's parent table, otherwise empty
 * @param rowCount exact
 * @param statistics one for each column
 */
public record TableSchema(
        String name,
        TableKind kind,
        String description,
        List<ColumnSchema> columns,
        int idColumn,
        int raColumn,
        int decColumn,
        String parent,
        long rowCount,
        List<ColumnStatistics> statistics) {
    public static final int NO_COLUMN = -1;

    public TableSchema {
        columns = List.copyOf(columns);
        statistics = List.copyOf(statistics);
    }

    /** Omits the columns, since planning hashes tables that have a thousand. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }

    /** Returns the name of the partitioned table whose rows determine this table's chunks and slices. */
    public String getSliceTable() {
        return kind == TableKind.CHILD ? parent : name;
    }
}
