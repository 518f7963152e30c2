package org.skyshard.ingest.reader.csv;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.TextValues;

/** The first rows of a text file, split by one candidate delimiter, without comments and empty rows. */
final class CsvSample {
    private enum FieldKind {
        EMPTY,
        NULL,
        /** A number, date, angle or Boolean. */
        VALUE,
        TEXT
    }

    private static final int MAXIMUM_ROW_COUNT = 100;
    /** Values that are not inferred by themselves: decimal commas, sexagesimal angles and numeric dates. */
    private static final Pattern COMPOUND_NUMBER = Pattern.compile("[-+]?\\d[-+\\d.,:/ hmsd°'\"]*");

    private final List<CsvRow> rows;
    private final int fieldCount;
    private final BitSet typedColumns = new BitSet();

    CsvSample(String text, Delimiter delimiter) {
        rows = CsvRow.parseRows(
                text, delimiter, row -> row.getPopulatedCount() > 0 && !row.startsWithHash(), MAXIMUM_ROW_COUNT);
        Multiset<Integer> fieldCounts = HashMultiset.create();
        rows.forEach(row -> fieldCounts.add(row.fields().size()));
        fieldCount = rows.reversed().stream()
                .map(row -> row.fields().size())
                .max(Comparator.comparingInt(fieldCounts::count))
                .orElse(0);
        IntStream.range(0, fieldCount).filter(this::hasMostlyValues).forEach(typedColumns::set);
    }

    List<CsvRow> getRows() {
        return rows;
    }

    /** Returns the most frequent number of fields. */
    int getFieldCount() {
        return fieldCount;
    }

    long countRows(int rowFieldCount) {
        return rows.stream().filter(row -> row.fields().size() == rowFieldCount).count();
    }

    /** Returns whether the column holds numbers, dates, angles or Booleans. */
    boolean isTyped(int column) {
        return typedColumns.get(column);
    }

    int getTypedColumnCount() {
        return typedColumns.cardinality();
    }

    /** Counts the row's values and NULL spellings in typed columns, which are evidence of a data row. */
    long countValues(CsvRow row) {
        return countFields(row, FieldKind.VALUE) + countFields(row, FieldKind.NULL);
    }

    /** Counts the row's text fields in typed columns, which are evidence of a header. */
    long countLabels(CsvRow row) {
        return countFields(row, FieldKind.TEXT);
    }

    /** Returns whether, in a table of only text, a field such as NGC 224 differs from a later one only in its numbers. */
    boolean isDesignationRow(CsvRow row) {
        return typedColumns.isEmpty()
                && IntStream.range(0, fieldCount).anyMatch(column -> {
                    String template = maskNumbers(row.getField(column));
                    return !row.quoted().get(column)
                            && !template.equals(row.getField(column))
                            && rows.stream()
                                    .map(other -> other.getField(column))
                                    .anyMatch(field -> !field.equals(row.getField(column))
                                            && maskNumbers(field).equals(template));
                });
    }

    /** Returns whether most rows after {@code row} have no letter or digit, as in a column of signs. Astropy's NULL {@code --} is no sign. */
    boolean hasMostlySymbolsAfter(CsvRow row) {
        List<CsvRow> laterRows = rows.stream()
                .filter(other -> other.lineNumber() > row.lineNumber())
                .toList();
        long symbolRowCount = laterRows.stream()
                .filter(other -> !other.fields().stream().allMatch("--"::equals))
                .filter(other -> String.join("", other.fields()).codePoints().noneMatch(Character::isLetterOrDigit))
                .count();
        return typedColumns.isEmpty() && 2 * symbolRowCount > laterRows.size();
    }

    /** Returns whether the first field of {@code row} is as long as its name, and longer than every later value. */
    boolean isUnderline(CsvRow row, CsvRow names) {
        int length = row.getField(0).length();
        return length == names.getField(0).length()
                && rows.stream()
                        .filter(other -> other.lineNumber() > row.lineNumber())
                        .allMatch(other -> other.getField(0).length() < length);
    }

    /** Returns whether the file has one column of text, in which {@code row} occurs more often than {@code names}. */
    boolean isRepeatedValue(CsvRow row, CsvRow names) {
        return fieldCount == 1 && typedColumns.isEmpty() && countEqualRows(row) > countEqualRows(names);
    }

    long countEqualRows(CsvRow row) {
        return rows.stream()
                .filter(other -> other.fields().equals(row.fields()))
                .count();
    }

    private static String maskNumbers(String field) {
        return field.replaceAll("[-+]?\\d+", "#");
    }

    long countCommonLabels(CsvRow row) {
        return typedColumns.stream()
                .mapToObj(row::getField)
                .filter(HeaderRows::isCommonName)
                .count();
    }

    /** Returns whether a typed column has a common name that cannot be a remark on a missing value, such as "no flux". */
    boolean hasUnambiguousLabel(CsvRow row) {
        return typedColumns.stream()
                .mapToObj(row::getField)
                .anyMatch(field ->
                        HeaderRows.isCommonName(field) && (!field.contains(" ") || HeaderRows.isTwoWordName(field)));
    }

    private long countFields(CsvRow row, FieldKind kind) {
        return typedColumns.stream()
                .filter(column -> classifyField(row, column) == kind)
                .count();
    }

    private boolean hasMostlyValues(int column) {
        int valueCount = 0;
        int textCount = 0;
        for (CsvRow row : rows) {
            FieldKind kind = row.fields().size() == fieldCount ? classifyField(row, column) : FieldKind.EMPTY;
            valueCount += kind == FieldKind.VALUE ? 1 : 0;
            textCount += kind == FieldKind.TEXT && valueCount > 0 ? 1 : 0;
        }
        return valueCount > textCount;
    }

    private FieldKind classifyField(CsvRow row, int column) {
        String field = TextValues.normalizeText(row.getField(column));
        if (TextValues.isNullValue(field)) {
            return field.isEmpty() ? FieldKind.EMPTY : FieldKind.NULL;
        }
        boolean isQuotedName = row.lineNumber() == rows.getFirst().lineNumber()
                && row.quoted().get(column)
                && !rows.getLast().quoted().get(column);
        return !isQuotedName
                        && (TextValues.inferType(field) != DataType.VARCHAR
                                || COMPOUND_NUMBER.matcher(field).matches())
                ? FieldKind.VALUE
                : FieldKind.TEXT;
    }
}
