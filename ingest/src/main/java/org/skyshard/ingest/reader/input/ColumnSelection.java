package org.skyshard.ingest.reader.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.common.schema.ColumnSchema;

/**
 * The part of a file that a table loads.
 *
 * @param nestedColumn the column whose elements are the table's rows, or empty for the file's own rows
 * @param parentIdColumn with {@code nestedColumn}, the file's column that is repeated for each element
 * @param storedParentIdColumn the table's name for {@code parentIdColumn} if that differs, otherwise empty. A file without {@code parentIdColumn} may use this name.
 * @param inheritsExclusions true if the table inherits {@code exclude_columns} from a base, so the file need not have {@code excludedColumns}
 */
public record ColumnSelection(
        String nestedColumn,
        String parentIdColumn,
        String storedParentIdColumn,
        List<String> excludedColumns,
        boolean inheritsExclusions) {
    public static final ColumnSelection ALL = new ColumnSelection("", "", "", List.of(), false);

    /** The end of the error for a file that lacks {@code nestedColumn}. */
    public static final String FLAT_FILE_HINT =
            "; to append flat files to a nested child of a base, or replace it with them, give its full definition with 'kind' and without nested_column";

    public ColumnSelection {
        excludedColumns = List.copyOf(excludedColumns);
    }

    /** Returns whether {@code columnName} is {@code name} or one of its fields, in any letter case. */
    public static boolean matchesColumn(String name, String columnName) {
        return (columnName + ".").regionMatches(true, 0, name + ".", 0, name.length() + 1);
    }

    /** Returns {@code layout} without {@code excludedColumns}, each of which {@code file} must have unless {@code inheritsExclusions}. */
    public FileLayout excludeColumns(TableFile file, FileLayout layout) {
        List<String> names = layout.columns().stream().map(ColumnSchema::name).toList();
        Set<String> excludedNames = new HashSet<>();
        List<String> absentExclusions = new ArrayList<>();
        for (String excluded : excludedColumns) {
            List<String> matches = names.contains(excluded)
                    ? List.of(excluded)
                    : names.stream()
                            .filter(name -> matchesColumn(excluded, name))
                            .toList();
            if (matches.isEmpty()) {
                checkAbsentExclusion(file, excluded, names);
                absentExclusions.add(excluded);
            }
            excludedNames.addAll(matches);
        }
        List<ColumnSchema> columns = new ArrayList<>();
        Set<Integer> untypedColumns = new HashSet<>();
        Map<Integer, String> typeErrors = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            if (excludedNames.contains(names.get(index))) {
                continue;
            }
            if (layout.untypedColumns().contains(index)) {
                untypedColumns.add(columns.size());
            }
            String typeError = layout.typeErrors().get(index);
            if (typeError != null) {
                typeErrors.put(columns.size(), typeError);
            }
            columns.add(layout.columns().get(index));
        }
        return new FileLayout(
                columns, untypedColumns, typeErrors, layout.splits(), layout.derivedColumn(), absentExclusions);
    }

    /** Throws unless {@code inheritsExclusions}. {@code file} has the columns {@code names}, none of which is {@code excluded}. */
    public void checkAbsentExclusion(TableFile file, String excluded, List<String> names) {
        if (!inheritsExclusions) {
            throw file.createError("has no column '" + excluded + "'; its columns are " + String.join(", ", names));
        }
    }

    /** Returns the selection for one of a table's files, of which only some need an excluded column. */
    public ColumnSelection allowAbsentExclusions() {
        return new ColumnSelection(nestedColumn, parentIdColumn, storedParentIdColumn, excludedColumns, true);
    }

    /** This text is part of the fingerprint of a stored load, so it omits the components that version 0.4.0 lacks, unless they are set. */
    @Override
    public String toString() {
        return "ColumnSelection[nestedColumn=%s, parentIdColumn=%s, excludedColumns=%s%s%s]"
                .formatted(
                        nestedColumn,
                        parentIdColumn,
                        excludedColumns,
                        inheritsExclusions ? ", inheritsExclusions=true" : "",
                        storedParentIdColumn.isEmpty() ? "" : ", storedParentIdColumn=" + storedParentIdColumn);
    }
}
