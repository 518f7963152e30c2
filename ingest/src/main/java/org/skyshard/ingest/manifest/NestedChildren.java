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
        String declaredName = new BaseDefinitions(base).findNestedColumn(child);
        TableSchema baseParent = base.getSchema().getTable(child.parent());
        return (declaredName != null ? Stream.of(declaredName) : findColumnsWithAllFields(child, parent))
                .filter(name -> hasColumn(parent, name) && !hasColumn(baseParent, name))
                .findFirst();
    }

    /** A base stores no {@code nested_column} that an entry of {@code files} gave, and before version 0.4.0 none at all. */
    private static Stream<String> findColumnsWithAllFields(TableSchema child, TableSchema parent) {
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
                .filter(name -> !fieldNames.isEmpty()
                        && fieldNames.stream()
                                .allMatch(field -> ColumnNames.find(parentNames, name + "." + field) >= 0));
    }

    private static boolean hasColumn(TableSchema table, String name) {
        return table.columns().stream().anyMatch(column -> ColumnSelection.matchesColumn(name, column.name()));
    }
}
