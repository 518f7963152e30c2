package org.skyshard.ingest.reader.csv;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.skyshard.ingest.reader.column.TextValues;

/** Recognizes the kinds of rows that precede the data of a text file. */
final class HeaderRows {
    private static final Pattern RULE = Pattern.compile("[-=]*|:?-+:?");
    private static final int MINIMUM_RULE_LENGTH = 3;
    private static final Pattern UNIT =
            Pattern.compile("[\\[(](\\p{L}.*|-+)[\\])]|deg(rees?)?|arcsec|mas(/yr)?|mag|[num]?Jy|km/s");
    private static final Pattern COMMON_NAME = Pattern.compile(
            "(?i)(.*[_ ])?(id|name|type|class|band|filter|object|target|source|flux)|(ra|dec?)([_j].*)?");

    private HeaderRows() {}

    /** Counts the fields that are common column names. This decides only where the structure of the file does not. */
    static long countCommonNames(CsvRow row) {
        return row.fields().stream().filter(HeaderRows::isCommonName).count();
    }

    static boolean isCommonName(String field) {
        return COMMON_NAME.matcher(field).matches();
    }

    /** Returns whether the row is pandas' header of an index and unnamed columns, such as {@code ,0,1}. */
    static boolean isPandasRange(CsvRow row) {
        return row.getField(0).isEmpty()
                && IntStream.range(1, row.fields().size())
                        .allMatch(column -> row.getField(column).equals(Integer.toString(column - 1)));
    }

    /** Returns whether the row is a horizontal rule. One or two hyphens are a NULL. */
    static boolean isRule(CsvRow row) {
        return row.fields().stream().allMatch(RULE.asMatchPredicate())
                && row.fields().stream().anyMatch(field -> field.length() >= MINIMUM_RULE_LENGTH);
    }

    /** Returns whether the row has only hyphens, in fields of different lengths, which no spelling of NULL gives. */
    static boolean isShortRule(CsvRow row) {
        return Set.copyOf(row.fields()).equals(Set.of("-", "--"));
    }

    static boolean isRdbTypeRow(CsvRow row) {
        return row.fields().stream().allMatch(field -> field.matches("\\d*[NS]"));
    }

    /** A row of units has no number, and a known unit in a typed column; or only a hyphen for each unit. */
    static boolean isUnitRow(CsvRow row, CsvSample sample) {
        if (row.fields().size() > 1 && row.fields().stream().allMatch(field -> field.matches("-?"))) {
            return true;
        }
        return row.fields().stream().noneMatch(TextValues::isNumber)
                && IntStream.range(0, row.fields().size())
                        .anyMatch(column -> sample.isTyped(column)
                                && UNIT.matcher(row.getField(column)).matches());
    }

    static List<String> parseUnits(CsvRow row) {
        return row.fields().stream()
                .map(unit -> unit.replaceFirst("^[\\[(](.*)[\\])]$", "$1"))
                .map(unit -> RULE.matcher(unit).matches() ? "" : unit)
                .toList();
    }
}
