package org.skyshard.storage.release;

import java.util.stream.Collectors;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;

/** Identifies an index by its number in {@link TableSchema#listIndexes}. */
public record TableIndex(String table, int number) {
    /** Returns true for the ID index of a partitioned table with integer IDs. Two VARCHAR IDs may share a key. */
    public boolean hasUniqueKeys(ReleaseManifest manifest) {
        TableSchema schema = manifest.getSchema().getTable(table);
        return number == 0
                && schema.kind() == TableKind.PARTITIONED
                && schema.columns().get(schema.idColumn()).type() != DataType.VARCHAR;
    }

    /** Returns a phrase for error messages. */
    public String formatName(ReleaseManifest manifest) {
        TableSchema schema = manifest.getSchema().getTable(table);
        return number == 0 && schema.hasIdIndex()
                ? "the ID index of " + table
                : schema.listIndexes().get(number).stream()
                        .map(column -> schema.columns().get(column).name())
                        .collect(Collectors.joining(", ", "the index of " + table + " on (", ")"));
    }
}
