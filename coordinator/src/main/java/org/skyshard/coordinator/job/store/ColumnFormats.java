package org.skyshard.coordinator.job.store;

import java.util.List;
import java.util.Set;
import org.skyshard.cluster.membership.FormatLevel;
import org.skyshard.cluster.membership.Membership;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.coordinator.protocol.StoredColumn;

/** Lists what {@link FormatLevel} 0 reads of a stored column. Any other type or field needs level 1. */
public final class ColumnFormats {
    private static final Set<String> BASE_TYPES = Set.of(
            "BOOLEAN", "SMALLINT", "INTEGER", "BIGINT", "REAL", "DOUBLE", "VARCHAR", "TIMESTAMP", "DECIMAL", "BINARY");
    private static final Set<String> BASE_GEOMETRY_TYPES = Set.of("", "POINT", "CIRCLE", "POLYGON");

    /** Level 0 ignores {@code coordinate}, which does not change the stored values. */
    private static final Set<String> BASE_FIELDS =
            Set.of("name", "type", "unit", "ucd", "description", "uploaded", "geometry_type", "coordinate");

    private ColumnFormats() {}

    /** Throws CONFLICT if a registered or paused node cannot read a result, upload or personal table with {@code columns}. */
    public static void checkColumns(Membership membership, List<ColumnSchema> columns) {
        checkStoredColumns(membership, StoredTables.encodeColumns(columns));
    }

    static void checkStoredColumns(Membership membership, List<StoredColumn> columns) {
        columns.stream()
                .filter(column -> !hasBaseFormat(column))
                .findFirst()
                .ifPresent(column -> FormatLevel.checkRecentNodes(
                        membership, FormatLevel.VERSION_0_4_0, "store the type of column " + column.getName()));
    }

    private static boolean hasBaseFormat(StoredColumn column) {
        return BASE_TYPES.contains(column.getType())
                && BASE_GEOMETRY_TYPES.contains(column.getGeometryType())
                && column.getAllFields().keySet().stream().allMatch(field -> BASE_FIELDS.contains(field.getName()));
    }
}
