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

/** The first rows of a text file under one delimiter, without comments and empty rows. A typed column has mostly values. */
final class CsvSample {
    private enum FieldKind {
        EMPTY,
        NULL,
        /** A number, date, angle or Boolean. */
        VALUE,
        TEXT
    }

    static final int MAXIMUM_ROW_COUNT = 200;
    /** Values that are not inferred by themselves: decimal commas, sexagesimal angles and numeric dates. */
    private static final Pattern COMPOUND_NUMBER = Pattern.compile("[-+]?\\d[-+\\d.,:/ hmsd°'\"]*([eE][-+]\\d+)?");

    final Delimiter delimiter;
    final List<CsvRow> rows;
    final int fieldCount;
    final BitSet typedColumns = new BitSet();

    CsvSample(TextSample text, Delimiter delimiter) {
        this.delimiter = delimiter;
        long lineOffset = text.lines().isEmpty() ? 0 : text.lines().getFirst().number() - 1;
        rows = CsvRow.parseRows(
                        text.text(),
                        delimiter,
                        row -> (row.getPopulatedCount() > 0 || !row.quoted().isEmpty()) && !row.startsWithHash(),
                        MAXIMUM_ROW_COUNT)
                .stream()
                .map(row -> new CsvRow(lineOffset + row.lineNumber(), row.fields(), row.quoted()))
                .filter(row -> delimiter.columns() == null
                        || row.lineNumber() >= delimiter.columns().firstLineNumber())
                .toList();
        fieldCount = rows.isEmpty() ? 0 : findFieldCount(rows);
        IntStream.range(0, fieldCount).filter(this::hasMostlyValues).forEach(typedColumns::set);
    }

    /** Returns the most frequent count. Titles may outnumber the rows, so those above a final header and its numbers do not count. */
    private static int findFieldCount(List<CsvRow> rows) {
        int lastCount = rows.getLast().fields().size();
        List<CsvRow> lastRows = rows.reversed().stream()
                .takeWhile(row -> row.fields().size() == lastCount)
                .toList();
        if (lastCount > 1
                && (lastRows.size() > 1
                        ? rows.getLast().hasNumber() && !lastRows.getLast().hasNumber()
                                || HeaderRows.hasKnownName(lastRows.getLast())
                        : rows.getLast().getField(0).equals("1")
                                && rows.getLast().quoted().get(0))) {
            return lastCount;
        }
        Multiset<Integer> counts = HashMultiset.create();
        rows.forEach(row -> counts.add(row.fields().size()));
        return rows.reversed().stream()
                .map(row -> row.fields().size())
                .max(Comparator.comparingInt(counts::count))
                .orElseThrow();
    }

    List<CsvRow> getRowsAfter(long lineNumber) {
        return rows.stream().filter(row -> row.lineNumber() > lineNumber).toList();
    }

    /** Counts the row's values and NULL spellings in typed columns. */
    long countValues(CsvRow row) {
        return countFields(row, FieldKind.VALUE) + countFields(row, FieldKind.NULL);
    }

    /** Counts the row's text fields in typed columns. */
    long countLabels(CsvRow row) {
        return countFields(row, FieldKind.TEXT);
    }

    /** Returns whether the row cannot be a header, because it has values or, in a table of only text, a designation. */
    boolean isData(CsvRow row) {
        boolean hasValues = countValues(row) > 0 && countValues(row) >= countLabels(row);
        // Astropy and STILTS write a NULL as two quotes. Only R quotes an empty name, and it quotes the values under it
        // too.
        boolean hasQuotedNull = delimiter.isSpace()
                && row.quoted().stream()
                        .anyMatch(column -> row.getField(column).isEmpty()
                                && (column > 0
                                        || rows.stream()
                                                .anyMatch(
                                                        other -> !other.quoted().get(0))));
        return (hasValues || hasQuotedNull || typedColumns.isEmpty() && hasDesignation(row))
                && !row.getField(0).matches(HeaderRows.FIRST_NAME)
                && !(countLabels(row) > 1 && HeaderRows.countKnownNames(row) > 1)
                && !HeaderRows.isPandasRange(row);
    }

    /** Returns whether a field such as NGC 224 differs from a later one only in its numbers, or has a decimal number as a word. */
    private boolean hasDesignation(CsvRow row) {
        return IntStream.range(0, fieldCount).anyMatch(column -> {
            String field = row.getField(column);
            String template = maskNumbers(field);
            return !row.quoted().get(column)
                    && !template.equals(field)
                    && (template.matches("(.* )?#\\.#( .*)?")
                            || rows.stream()
                                    .map(other -> other.getField(column))
                                    .anyMatch(other -> !other.equals(field)
                                            && maskNumbers(other).equals(template)));
        });
    }

    /** Returns whether a field recurs in its column, other than in a repetition of the whole row. Names rarely do. */
    boolean hasRecurringField(CsvRow row) {
        return getRowsAfter(row.lineNumber()).stream()
                .filter(other -> !other.fields().equals(row.fields()))
                .anyMatch(other -> IntStream.range(0, fieldCount)
                        .anyMatch(column -> !row.getField(column).isEmpty()
                                && row.getField(column).equals(other.getField(column))));
    }

    /** Returns whether the rows have more numbers than a designation such as NGC 224 explains. */
    boolean hasMeasurements() {
        return typedColumns.cardinality() > 1
                || typedColumns.stream()
                        .anyMatch(column -> rows.stream()
                                .map(row -> row.getField(column))
                                .anyMatch(field ->
                                        field.matches("(?i)[-+]?\\d*[.,]\\d.*|true|false|\\d{4}-\\d\\d-\\d\\d.*")));
    }

    private static String maskNumbers(String field) {
        return field.replaceAll("[-+]?\\d+", "#");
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
                && TextValues.isNumber(field)
                && row.quoted().get(column)
                && !rows.getLast().quoted().get(column);
        return !isQuotedName
                        && (TextValues.inferType(field) != DataType.VARCHAR
                                || COMPOUND_NUMBER.matcher(field).matches())
                ? FieldKind.VALUE
                : FieldKind.TEXT;
    }
}
