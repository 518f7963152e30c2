package org.skyshard.common.schema;

import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** The tables of one release. {@code manifestHash} identifies its contents, even across a drop and reload. */
public record ReleaseSchema(
        String name, String manifestHash, double overlapDegrees, int chunkCount, List<TableSchema> tables) {
    public ReleaseSchema {
        tables = List.copyOf(tables);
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
