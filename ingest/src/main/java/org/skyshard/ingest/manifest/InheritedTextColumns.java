package org.skyshard.ingest.manifest;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * Finds the columns that are VARCHAR only because they are in the base: the new files have numbers, dates or Booleans in them, and no text.
 * If the base has only NULL words such as {@code None} there, one load of all rows would infer another type.
 */
public final class InheritedTextColumns {
    private InheritedTextColumns() {}

    /**
     * Returns, by column index in {@code base}, the first file with such values. {@code layouts} has one element for each of the table's
     * files, and {@code base} has statistics.
     */
    public static Map<Integer, TableFile> findColumns(
            LoadManifest.Table table, List<FileLayout> layouts, TableSchema base) {
        Map<Integer, TableFile> filesByColumn = new TreeMap<>();
        boolean inheritsTypes = table.mode() == LoadManifest.Mode.APPEND || table.columnDefaults() != null;
        for (int index = 0; inheritsTypes && index < base.columns().size(); index++) {
            ColumnSchema column = base.columns().get(index);
            if (column.type() == DataType.VARCHAR
                    && index != base.idColumn()
                    && base.statistics().get(index).nullCount() < base.rowCount()
                    && table.columns().stream()
                            .noneMatch(declared -> declared.type() != null
                                    && declared.name().text().equalsIgnoreCase(column.name()))) {
                TableFile file = findFileWithValues(table, layouts, column.name());
                if (file != null) {
                    filesByColumn.put(index, file);
                }
            }
        }
        return filesByColumn;
    }

    /** Returns null if the column has text in any file, or no value in all. */
    private static @Nullable TableFile findFileWithValues(
            LoadManifest.Table table, List<FileLayout> layouts, String columnName) {
        TableFile firstFile = null;
        Set<FileLayout> checkedLayouts = Sets.newIdentityHashSet();
        for (int file = 0; file < layouts.size(); file++) {
            FileLayout layout = layouts.get(file);
            int index = checkedLayouts.add(layout)
                    ? ColumnNames.find(ColumnNames.getNames(layout.columns()), columnName)
                    : -1;
            if (index < 0) {
                continue;
            }
            DataType type = layout.columns().get(index).type();
            // See TableFiles.inspect for the types of appended text.
            if (layout.untypedColumns().contains(index)
                    && (table.mode() != LoadManifest.Mode.APPEND || type == DataType.INTEGER)) {
                continue;
            }
            if (type == DataType.VARCHAR || type.isArray()) {
                return null;
            }
            firstFile = firstFile == null ? table.files().get(file) : firstFile;
        }
        return firstFile;
    }

    public static SkyshardException createError(TableFile file, String columnName) {
        return file.createError("the column " + columnName
                + " has numbers, dates or Booleans, but is VARCHAR in the base, where it has only NULL words such as None;"
                + " replace the table with all its files and declare the column's type under 'columns',"
                + " or declare it as VARCHAR to store the values as text");
    }
}
