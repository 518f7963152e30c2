package org.skyshard.ingest.reader;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * What decides whether a later table of a FITS file or VOTable holds more rows of the first.
 *
 * @param name empty if the table has none
 * @param columnTypes the type and unit of each column, in the format's own notation
 */
record TableSignature(String name, List<String> columnNames, List<String> columnTypes) {
    /** Returns false for a table with other columns, and throws if this one may or may not continue {@code first}. */
    boolean continuesTable(TableFile file, TableSignature first, String location) {
        if (!hasColumnsOf(first)) {
            return false;
        }
        if (name.isEmpty() || !equals(first)) {
            throw file.createError(
                    location + " has the columns of the first table, but "
                            + (!name.isEmpty() && name.equals(first.name)
                                    ? "in another order or with other types or units; save each table in its own file"
                                    : "the two do not share a name; give them one name to load both, or save the required table in its own file"));
        }
        return true;
    }

    boolean hasColumnsOf(TableSignature other) {
        return hasSameColumns(columnNames, other.columnNames);
    }

    static boolean hasSameColumns(List<String> leftNames, List<String> rightNames) {
        return normalizeColumnNames(leftNames).equals(normalizeColumnNames(rightNames));
    }

    private static Set<String> normalizeColumnNames(List<String> columnNames) {
        return columnNames.stream()
                .map(column -> column.toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }
}
