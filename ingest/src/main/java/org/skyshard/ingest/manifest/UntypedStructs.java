package org.skyshard.ingest.manifest;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

/** pyarrow gives a nested column the type {@code null} or {@code list<null>} in a file where it has no element. Other files have its fields. */
final class UntypedStructs {
    private UntypedStructs() {}

    /** Replaces each such column in {@code layouts}, one for each of the table's files, by those of {@code tableColumns} that are its fields. */
    static List<FileLayout> expandColumns(
            LoadManifest.Table table, List<FileLayout> layouts, List<ColumnSchema> tableColumns) {
        IdentityHashMap<FileLayout, FileLayout> replacements = new IdentityHashMap<>();
        return Streams.zip(
                        table.files().stream(),
                        layouts.stream(),
                        (file, layout) ->
                                replacements.computeIfAbsent(layout, _ -> expandLayout(file, layout, tableColumns)))
                .toList();
    }

    /** Returns the columns of the first layout among those with the most columns that have a type. */
    static List<ColumnSchema> findTypedColumns(List<FileLayout> layouts) {
        return Collections.max(
                        layouts,
                        Comparator.comparingInt(layout -> layout.columns().size()
                                - layout.untypedColumns().size()))
                .columns();
    }

    private static FileLayout expandLayout(TableFile file, FileLayout layout, List<ColumnSchema> tableColumns) {
        if (!layout.typeErrors().isEmpty()) {
            return layout;
        }
        List<String> fileNames = ColumnNames.getNames(layout.columns());
        List<ColumnSchema> columns = new ArrayList<>();
        Set<Integer> untypedColumns = new HashSet<>();
        for (int index = 0; index < fileNames.size(); index++) {
            ColumnSchema column = layout.columns().get(index);
            if (!layout.untypedColumns().contains(index)) {
                columns.add(column);
                continue;
            }
            // The fields of a child's nested column have no prefix.
            boolean isNested = column.name().equalsIgnoreCase(file.selection().nestedColumn());
            List<ColumnSchema> fields = tableColumns.stream()
                    .filter(field -> (isNested || ColumnSelection.matchesColumn(column.name(), field.name()))
                            && ColumnNames.find(fileNames, field.name()) < 0)
                    .map(field -> field.withType(column.type()))
                    .toList();
            for (ColumnSchema field : fields.isEmpty() ? List.of(column) : fields) {
                untypedColumns.add(columns.size());
                columns.add(field);
            }
        }
        return new FileLayout(
                columns,
                untypedColumns,
                layout.typeErrors(),
                layout.splits(),
                layout.derivedColumn(),
                layout.absentExclusions());
    }
}
