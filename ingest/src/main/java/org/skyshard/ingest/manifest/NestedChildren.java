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

    /**
     * Returns a nested column that has or may have the rows of {@code child}, a table of {@code base}, if {@code parent} has it and the base's
     * parent does not. One that the base does not record is exempt if {@code declaredNames}, the parent's {@code columns}, have it.
     */
    public static Optional<String> findUnloadedColumn(
            ReleaseManifest base, TableSchema child, TableSchema parent, List<String> declaredNames) {
        BaseDefinitions definitions = new BaseDefinitions(base);
        List<String> recordedNames = Stream.concat(
                        Stream.ofNullable(definitions.findNestedColumn(child)),
                        definitions.listEntryNestedColumns(child).stream())
                .toList();
        // Version 0.4.0 recorded no nested_column that an entry of files gave, and none of an append.
        boolean isRecordComplete = !recordedNames.isEmpty() && !base.getEntry().hasBase();
        TableSchema baseParent = base.getSchema().getTable(child.parent());
        return Stream.concat(
                        recordedNames.stream(),
                        inferNestedColumns(child, parent)
                                .filter(name -> (!isRecordComplete
                                                || name.equalsIgnoreCase(
                                                        base.getSchema().getSimpleName(child.name())))
                                        && declaredNames.stream()
                                                .noneMatch(declared -> ColumnSelection.matchesColumn(name, declared))))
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

    /** Returns the nested columns of {@code parent} that have a field with the name of a column of {@code child}. */
    private static Stream<String> inferNestedColumns(TableSchema child, TableSchema parent) {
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
                .filter(name ->
                        fieldNames.stream().anyMatch(field -> ColumnNames.find(parentNames, name + "." + field) >= 0));
    }

    private static boolean hasColumn(TableSchema table, String name) {
        return table.columns().stream().anyMatch(column -> ColumnSelection.matchesColumn(name, column.name()));
    }
}
