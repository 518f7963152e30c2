package org.skyshard.coordinator.tapschema;

import static org.skyshard.coordinator.tapschema.AdqlIdentifiers.formatIdentifier;
import static org.skyshard.coordinator.tapschema.AdqlIdentifiers.formatTableName;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ObsCore;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;

/** A release, or TAP_SCHEMA itself, as clients see it. All names are in ADQL form, and table names are qualified. */
public record PublishedSchema(String name, String description, List<Table> tables) {
    /** {@code rowCount} is absent for the tables of TAP_SCHEMA. */
    public record Table(
            String name, String description, @Nullable Long rowCount, List<Column> columns, List<ForeignKey> keys) {}

    /** {@code indexed} columns are those by which a query avoids a full scan. */
    public record Column(String name, ColumnSchema source, boolean indexed, boolean standard) {
        /** Returns an empty string if the column belongs to no data model. */
        public String getUtype() {
            ObsCore.Definition definition = standard ? ObsCore.findDefinition(source.name()) : null;
            return definition == null ? ObsCore.findUtype(source) : definition.utype();
        }
    }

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
                                : release.external() ? "An external catalog" : "A published release",
                        release.tables().stream()
                                .map(table -> describeTable(
                                        formatTableName(release.name(), release.getSimpleName(table.name())),
                                        table,
                                        isStoredByPosition(published, release, table),
                                        listKeys(published, release, table)))
                                .toList())));
        schemas.add(TapSchemaDefinition.SCHEMA);
        return schemas;
    }

    /** Returns true for {@code mydb} and {@code user_OWNER}, and for a release that has such a name. */
    public static boolean isPersonal(String name) {
        return SchemaNames.findPersonalSchema(CharMatcher.is('"').trimFrom(name)) != null;
    }

    /**
     * Inserts {@code mydb} and each {@code user_OWNER} that has a table before TAP_SCHEMA. The name of a shared table is qualified. A
     * release hides the schema of its name, as it does in a query.
     */
    public static List<PublishedSchema> addPersonalTables(List<PublishedSchema> schemas, List<TableSchema> tables) {
        Map<String, List<Table>> tablesBySchema = new LinkedHashMap<>();
        for (TableSchema table : tables) {
            int separatorIndex = table.name().lastIndexOf('.');
            String schemaName =
                    separatorIndex < 0 ? SchemaNames.MYDB : table.name().substring(0, separatorIndex);
            tablesBySchema
                    .computeIfAbsent(schemaName, _ -> new ArrayList<>())
                    .add(describeTable(
                            formatTableName(schemaName, table.name().substring(separatorIndex + 1)),
                            table,
                            table.hasPosition(),
                            List.of()));
        }
        List<PublishedSchema> extended = new ArrayList<>(schemas);
        tablesBySchema.forEach((schemaName, described) -> {
            if (schemas.stream().noneMatch(schema -> schema.name().equalsIgnoreCase(formatIdentifier(schemaName)))) {
                extended.add(
                        extended.size() - 1,
                        new PublishedSchema(
                                formatIdentifier(schemaName),
                                schemaName.equals(SchemaNames.MYDB)
                                        ? "Your personal tables"
                                        : "Shared by " + schemaName.substring(SchemaNames.USER_PREFIX.length()),
                                described));
            }
        });
        return extended;
    }

    private static Table describeTable(
            String name, TableSchema table, boolean isStoredByPosition, List<ForeignKey> keys) {
        List<List<Integer>> indexes = table.listIndexes();
        BoundsColumns sortingBounds = BoundsColumns.findSortingBounds(table);
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < BoundsColumns.countVisibleColumns(table); index++) {
            ColumnSchema column = table.columns().get(index);
            boolean isIndexed = (index == table.idColumn() && table.kind() != TableKind.REPLICATED)
                    || Iterables.contains(Iterables.concat(indexes), index)
                    || (isStoredByPosition
                            && (index == table.raColumn()
                                    || index == table.decColumn()
                                    || column.geometryType() != null))
                    || (sortingBounds != null && index == sortingBounds.geometry());
            boolean isStandard = ObsCore.isObsCore(name) && ObsCore.findDefinition(column.name()) != null;
            columns.add(new Column(formatColumnName(table, index), column, isIndexed, isStandard));
        }
        return new Table(name, table.description(), table.rowCount(), columns, keys);
    }

    private static boolean isStoredByPosition(List<ReleaseSchema> published, ReleaseSchema release, TableSchema table) {
        return table.kind() != TableKind.REPLICATED
                && streamParentOwners(published, release, table)
                        .allMatch(owner -> owner.getTable(table.parent()).hasPosition());
    }

    /** Returns the release that has the table's parent, if there is a parent and it is published. */
    private static Stream<ReleaseSchema> streamParentOwners(
            List<ReleaseSchema> published, ReleaseSchema release, TableSchema table) {
        String ownerName = release.isValueAdded(table) ? release.parentRelease() : release.name();
        return published.stream()
                .filter(owner -> table.kind() == TableKind.CHILD && owner.name().equals(ownerName));
    }

    private static List<ForeignKey> listKeys(List<ReleaseSchema> published, ReleaseSchema release, TableSchema table) {
        return streamParentOwners(published, release, table)
                .map(owner -> {
                    TableSchema parent = owner.getTable(table.parent());
                    return new ForeignKey(
                            formatColumnName(table, table.idColumn()),
                            formatTableName(owner.name(), owner.getSimpleName(parent.name())),
                            formatColumnName(parent, parent.idColumn()));
                })
                .toList();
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
