package org.skyshard.ingest.reader.input;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.common.schema.ColumnSchema;

/**
 * What inspection finds in a file.
 *
 * @param untypedColumns the indexes of the columns whose type the file does not determine, as they hold only NULLs
 * @param typeErrors by column index, the error message for a column that cannot be read without a declared type
 * @param splits in file order; together they hold every row once
 * @param derivedColumn the name of a column that is computed from the metadata and follows the stored ones, or empty. A table has it only if all files do.
 * @param absentExclusions the names in {@code exclude_columns} that the file lacks
 */
public record FileLayout(
        List<ColumnSchema> columns,
        Set<Integer> untypedColumns,
        Map<Integer, String> typeErrors,
        List<FileSplit> splits,
        String derivedColumn,
        List<String> absentExclusions) {
    public FileLayout(
            List<ColumnSchema> columns,
            Set<Integer> untypedColumns,
            Map<Integer, String> typeErrors,
            List<FileSplit> splits) {
        this(columns, untypedColumns, typeErrors, splits, "", List.of());
    }

    /** For a format that declares its types. */
    public FileLayout(List<ColumnSchema> columns, Set<Integer> untypedColumns, List<FileSplit> splits) {
        this(columns, untypedColumns, Map.of(), splits);
    }

    public FileLayout withoutDerivedColumn() {
        return derivedColumn.isEmpty()
                ? this
                : new FileLayout(
                        columns.stream()
                                .filter(column -> !column.name().equals(derivedColumn))
                                .toList(),
                        untypedColumns,
                        typeErrors,
                        splits,
                        "",
                        absentExclusions);
    }
}
