package org.skyshard.common.schema;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table, as the planner sees it. Column indexes are {@link #NO_COLUMN} where the table has no such column.
 *
 * @param name unqualified for a release's table; for example {@code TAP_UPLOAD.targets} for an attached one
 * @param idColumn the ID of a partitioned table, or the parent ID of a child table
 * @param parent the name of a child's parent table, otherwise empty
 * @param rowCount exact
 * @param statistics one for each column
 * @param ownIdColumn the ID of a child table's own rows, if it has an index
 * @param orderColumns the columns that sort the rows of one parent ID in a child table, ascending with NULLs last
 * @param secondaryIndexes the columns of each index other than that of the ID
 * @param sentinelIds as text, the unknown parent IDs whose rows in this child table are in any chunks, as those with NULL are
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
        List<ColumnStatistics> statistics,
        int ownIdColumn,
        List<Integer> orderColumns,
        List<List<Integer>> secondaryIndexes,
        List<String> sentinelIds) {
    public static final int NO_COLUMN = -1;

    public TableSchema {
        columns = List.copyOf(columns);
        statistics = List.copyOf(statistics);
        orderColumns = List.copyOf(orderColumns);
        secondaryIndexes = List.copyOf(secondaryIndexes);
        sentinelIds = List.copyOf(sentinelIds);
    }

    /** Creates a table without the components that follow {@code statistics}. */
    public TableSchema(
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
        this(
                name,
                kind,
                description,
                columns,
                idColumn,
                raColumn,
                decColumn,
                parent,
                rowCount,
                statistics,
                NO_COLUMN,
                List.of(),
                List.of(),
                List.of());
    }

    /** Returns the table with {@code addedColumns} after its own. It must have no statistics. */
    public TableSchema withAddedColumns(List<ColumnSchema> addedColumns) {
        return withColumns(
                Stream.concat(columns.stream(), addedColumns.stream()).toList());
    }

    public TableSchema withColumns(List<ColumnSchema> newColumns) {
        return new TableSchema(
                name,
                kind,
                description,
                newColumns,
                idColumn,
                raColumn,
                decColumn,
                parent,
                rowCount,
                statistics,
                ownIdColumn,
                orderColumns,
                secondaryIndexes,
                sentinelIds);
    }

    public TableSchema withName(String newName, String newDescription) {
        return new TableSchema(
                newName,
                kind,
                newDescription,
                columns,
                idColumn,
                raColumn,
                decColumn,
                parent,
                rowCount,
                statistics,
                ownIdColumn,
                orderColumns,
                secondaryIndexes,
                sentinelIds);
    }

    public TableSchema withOrderColumns(List<Integer> newOrderColumns) {
        return withLayout(newOrderColumns, secondaryIndexes, sentinelIds);
    }

    public TableSchema withLayout(
            List<Integer> newOrderColumns, List<List<Integer>> newSecondaryIndexes, List<String> newSentinelIds) {
        return new TableSchema(
                name,
                kind,
                description,
                columns,
                idColumn,
                raColumn,
                decColumn,
                parent,
                rowCount,
                statistics,
                ownIdColumn,
                newOrderColumns,
                newSecondaryIndexes,
                newSentinelIds);
    }

    public boolean hasIdIndex() {
        return kind == TableKind.PARTITIONED || ownIdColumn != NO_COLUMN;
    }

    /** Returns the columns of each index, by its number. The index of the ID or own ID, if any, has the number 0. */
    public List<List<Integer>> listIndexes() {
        List<List<Integer>> indexes = new ArrayList<>(secondaryIndexes);
        if (hasIdIndex()) {
            indexes.addFirst(List.of(kind == TableKind.PARTITIONED ? idColumn : ownIdColumn));
        }
        return indexes;
    }

    /** Estimates the rows that have one combination of values of {@code keyColumns}. */
    public double estimateRowsPerKey(List<Integer> keyColumns) {
        double keyCount = 1;
        long nullCount = 0;
        for (int column : keyColumns) {
            keyCount *= (double) Math.max(1, statistics.get(column).distinctCount());
            nullCount = Math.max(nullCount, statistics.get(column).nullCount());
        }
        return Math.max(1, (double) (rowCount - nullCount) / keyCount);
    }

    public boolean hasPosition() {
        return raColumn != NO_COLUMN && decColumn != NO_COLUMN;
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

    /** Returns the stored size of all columns of {@code selectedRowCount} average rows. */
    public double estimateBytes(long selectedRowCount) {
        return (double) statistics.stream()
                        .mapToLong(ColumnStatistics::byteCount)
                        .sum()
                * selectedRowCount
                / Math.max(1, rowCount);
    }

    /** Returns the ID column of a partitioned or child table, and its position columns if it has any. */
    public List<Integer> listKeyColumns() {
        return hasPosition() ? List.of(idColumn, raColumn, decColumn) : List.of(idColumn);
    }

    /** Returns a partitioned or child table with only its ID and its position, and without statistics. */
    public TableSchema selectKeyColumns() {
        List<ColumnSchema> keys = listKeyColumns().stream().map(columns::get).toList();
        return new TableSchema(
                name,
                kind,
                "",
                keys,
                0,
                hasPosition() ? 1 : NO_COLUMN,
                hasPosition() ? 2 : NO_COLUMN,
                parent,
                0,
                List.of());
    }

    /** Returns the indexes of the longitude and the latitude that the load converted to the position columns; empty if it did not. */
    public List<Integer> findPositionSources() {
        return IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).isPositionSource())
                .boxed()
                .sorted(Comparator.comparing(
                        index -> columns.get(index).getCoordinate().axis()))
                .toList();
    }
}
