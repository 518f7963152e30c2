package org.skyshard.ingest.reader.column;

import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.input.TableFile;

/** Matches column names across files and manifests. */
public final class ColumnNames {
    private ColumnNames() {}

    /** Returns the index of the exact name, else of the only name that differs in letter case or surrounding spaces, else -1. */
    public static int find(List<String> names, String name) {
        int exactIndex = names.indexOf(name);
        if (exactIndex >= 0) {
            return exactIndex;
        }
        int[] matches = IntStream.range(0, names.size())
                .filter(index -> names.get(index).strip().equalsIgnoreCase(name.strip()))
                .toArray();
        return matches.length == 1 ? matches[0] : -1;
    }

    public static List<String> getNames(List<ColumnSchema> columns) {
        return columns.stream().map(ColumnSchema::name).toList();
    }

    /** Returns the index in {@code names} of each column. */
    public static int[] findAll(TableFile file, List<String> names, List<ColumnSchema> columns) {
        int[] indexes = new int[columns.size()];
        for (int column = 0; column < indexes.length; column++) {
            indexes[column] = find(names, columns.get(column).name());
            if (indexes[column] < 0) {
                throw file.createError(
                        "no column is named " + columns.get(column).name());
            }
        }
        return indexes;
    }
}
