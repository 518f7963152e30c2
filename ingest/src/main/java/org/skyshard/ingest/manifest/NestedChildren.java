package org.skyshard.ingest.manifest;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.storage.release.ReleaseManifest;

/** Finds the new rows of a base's child table in a nested column of the files that replace its parent. */
public final class NestedChildren {
    private NestedChildren() {}

    /** Returns the nested column that has the rows of {@code child}, a table of {@code base}, if {@code parent} has it and the base's parent does not. */
    public static Optional<String> findUnloadedColumn(ReleaseManifest base, TableSchema child, TableSchema parent) {
        BaseDefinitions definitions = new BaseDefinitions(base);
        String declaredName = definitions.findNestedColumn(child);
        TableSchema baseParent = base.getSchema().getTable(child.parent());
        return Stream.concat(
                        definitions.listEntryNestedColumns(child).stream(),
                        declaredName != null
                                ? Stream.of(declaredName)
                                : inferNestedColumns(child, base.getSchema().getSimpleName(child.name()), parent))
                .filter(name -> hasColumn(parent, name) && !hasColumn(baseParent, name))
                .findFirst();
    }

    /**
     * Returns the former ID, to which the rows of a nested or flat {@code child} of {@code base} refer, if {@code parent} still has that column but has another ID.
     */
    public static Optional<String> findFormerIdColumn(ReleaseManifest base, TableSchema child, TableSchema parent) {
        TableSchema baseParent = base.getSchema().getTable(child.parent());
        String formerId = baseParent.columns().get(baseParent.idColumn()).name();
        int index = ColumnNames.find(ColumnNames.getNames(parent.columns()), formerId);
        return index >= 0 && index != parent.idColumn() ? Optional.of(formerId) : Optional.empty();
    }

    /**
     * Returns the nested columns that have all the child's fields, or some of them and the name {@code childName}, as in a HATS export.
     * Version 0.4.0 stored no {@code nested_column} that an entry of {@code files} gave, and none of an append.
     */
    private static Stream<String> inferNestedColumns(TableSchema child, String childName, TableSchema parent) {
        List<String> parentNames = ColumnNames.getNames(parent.columns());
        List<String> fieldNames = BoundsColumns.getVisibleColumns(child).stream()
                .filter(column -> !column.equals(child.columns().get(child.idColumn())))
                .map(ColumnSchema::name)
                .filter(name -> !name.contains("."))
                .toList();
        return parent.columns().stream()
                .filter(column -> column.type().isArray() && column.name().contains("."))
                .map(column -> column.name().substring(0, column.name().lastIndexOf('.')))
                .distinct()
                .filter(name -> {
                    long matchCount = fieldNames.stream()
                            .filter(field -> ColumnNames.find(parentNames, name + "." + field) >= 0)
                            .count();
                    return matchCount > 0 && (matchCount == fieldNames.size() || name.equalsIgnoreCase(childName));
                });
    }

    private static boolean hasColumn(TableSchema table, String name) {
        return table.columns().stream().anyMatch(column -> ColumnSelection.matchesColumn(name, column.name()));
    }
}
