package org.skyshard.coordinator.tapschema;

import static org.skyshard.coordinator.tapschema.AdqlIdentifiers.formatIdentifier;
import static org.skyshard.coordinator.tapschema.AdqlIdentifiers.formatTableName;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;

/** A release, or TAP_SCHEMA itself, as clients see it. All names are in ADQL form, and table names are qualified. */
public record PublishedSchema(String name, String description, List<Table> tables) {
    /** {@code rowCount} is absent for the tables of TAP_SCHEMA. */
    public record Table(
            String name, String description, @Nullable Long rowCount, List<Column> columns, List<ForeignKey> keys) {}

    /** {@code indexed} columns are those by which a query avoids a full scan. */
    public record Column(String name, ColumnSchema source, boolean indexed, boolean standard) {}

    public record ForeignKey(String fromColumn, String targetTable, String targetColumn) {}

    /** Returns the current release, the other releases by name, and TAP_SCHEMA. */
    public static List<PublishedSchema> describeReleases(List<ReleaseSchema> published, @Nullable String currentName) {
        List<PublishedSchema> schemas = new ArrayList<>();
        published.stream()
                .sorted(Comparator.comparing(
                                (ReleaseSchema release) -> !release.name().equals(currentName))
                        .thenComparing(ReleaseSchema::name))
                .forEach(release -> schemas.add(new PublishedSchema(
                        formatIdentifier(release.name()),
                        release.name().equals(currentName)
                                ? "The current release, to which unqualified table names refer"
                                : "A published release",
                        release.tables().stream()
                                .map(table -> describeTable(release, table))
                                .toList())));
        schemas.add(TapSchemaDefinition.SCHEMA);
        return schemas;
    }

    private static Table describeTable(ReleaseSchema release, TableSchema table) {
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnSchema column = table.columns().get(index);
            boolean hasRole = index == table.idColumn()
                    || index == table.ownIdColumn()
                    || index == table.raColumn()
                    || index == table.decColumn();
            columns.add(new Column(
                    formatColumnName(table, index), column, hasRole && table.kind() != TableKind.REPLICATED, false));
        }
        List<ForeignKey> keys = new ArrayList<>();
        if (table.kind() == TableKind.CHILD) {
            TableSchema parent = release.getTable(table.parent());
            keys.add(new ForeignKey(
                    formatColumnName(table, table.idColumn()),
                    formatTableName(release.name(), parent.name()),
                    formatColumnName(parent, parent.idColumn())));
        }
        return new Table(
                formatTableName(release.name(), table.name()), table.description(), table.rowCount(), columns, keys);
    }

    /** Returns a column's name in ADQL form, delimited also if another column's name differs only in case. */
    public static String formatColumnName(TableSchema table, int index) {
        String name = table.columns().get(index).name();
        boolean ambiguous = table.columns().stream()
                .anyMatch(other ->
                        other.name().equalsIgnoreCase(name) && !other.name().equals(name));
        return ambiguous ? AdqlIdentifiers.quoteIdentifier(name) : formatIdentifier(name);
    }
}
