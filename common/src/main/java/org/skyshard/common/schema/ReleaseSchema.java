package org.skyshard.common.schema;

import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The tables of one survey release or external catalog.
 *
 * @param manifestHash identifies the contents, even across a drop and reload
 * @param external true for an external catalog, whose tables have the names {@code CATALOG.TABLE}
 * @param parentRelease the release with whose chunks an external catalog is stored, otherwise empty
 */
public record ReleaseSchema(
        String name,
        String manifestHash,
        double overlapDegrees,
        int chunkCount,
        List<TableSchema> tables,
        boolean external,
        String parentRelease) {
    public ReleaseSchema {
        tables = List.copyOf(tables);
    }

    /** Creates the schema of a survey release. */
    public ReleaseSchema(
            String name, String manifestHash, double overlapDegrees, int chunkCount, List<TableSchema> tables) {
        this(name, manifestHash, overlapDegrees, chunkCount, tables, false, "");
    }

    /** Returns the name of one of these tables without its catalog's name. */
    public String getSimpleName(String tableName) {
        return external ? tableName.substring(name.length() + 1) : tableName;
    }

    public boolean containsTable(String tableName) {
        return tables.stream().anyMatch(table -> table.name().equals(tableName));
    }

    /** Returns true for a child of a table of {@link #parentRelease}. */
    public boolean isValueAdded(TableSchema table) {
        return table.kind() == TableKind.CHILD && !containsTable(table.parent());
    }

    /** Returns the table with exactly this name. */
    public TableSchema getTable(String tableName) {
        for (TableSchema table : tables) {
            if (table.name().equals(tableName)) {
                return table;
            }
        }
        throw new SkyshardException(ErrorCode.NOT_FOUND, "release " + name + " has no table " + tableName);
    }
}
