package org.skyshard.ingest.reader.csv;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.csv.TextSample.Line;

/** Finds column names and units in the {@code #} comments above a line. */
final class CommentedHeaders {
    record NumberedHeader(CsvRow names, List<String> units) {}

    static final Pattern NUMBERED_COLUMN = Pattern.compile("(\\d{1,4})\\s+([A-Za-z_]\\S*)(.*)");
    private static final Pattern KEY_AND_INTEGER = Pattern.compile("\\S+( (?i:id|no|number))? \\d+");

    private static final Pattern NUMBERED_UNIT = Pattern.compile("\\[([^\\[]*)]\\s*$");

    private final CsvSample sample;
    private final List<Line> comments;
    private final String firstRowText;

    CommentedHeaders(TextSample text, CsvSample sample, long firstRowLineNumber) {
        this.sample = sample;
        comments = text.comments().stream()
                .filter(comment -> comment.number() < firstRowLineNumber)
                .toList();
        firstRowText = text.getLine(firstRowLineNumber);
    }

    /** Returns the comments that have a distinct name for each column. */
    List<CsvRow> listNames() {
        boolean isSpace = sample.delimiter.isSpace();
        // Commas may separate the names although white space separates the values.
        boolean ignoresCommas = isSpace && !sample.typedColumns.isEmpty() && !firstRowText.contains(",");
        boolean spacesMarkProse =
                sample.typedColumns.isEmpty() && !sample.rows.isEmpty() && !firstRowText.contains(", ");
        List<CsvRow> rows = comments.stream()
                // SDSS's SkyServer writes this comment above the header.
                .filter(comment -> !comment.text().equals("Table1")
                        && !NUMBERED_COLUMN.matcher(comment.text()).matches())
                .filter(comment ->
                        sample.delimiter.kind() != Delimiter.Kind.FIXED_WIDTH || !HeaderRows.isProse(comment.text()))
                .filter(comment -> !spacesMarkProse || !comment.text().contains(", "))
                .map(comment -> CsvRow.parseLine(
                        comment.number(),
                        ignoresCommas && !comment.text().contains("\"")
                                ? comment.text().replace(',', ' ')
                                : comment.text(),
                        sample.delimiter))
                .filter(row -> sample.rows.isEmpty() || row.fields().size() == sample.fieldCount)
                .filter(row -> row.hasDistinctFields() && !HeaderRows.isRule(row, 0))
                .filter(row -> !HeaderRows.hasProse(row)
                        || !isSpace && !String.join("", row.fields()).matches(".*[ :=].*"))
                .filter(row -> !row.hasNumber()
                        || HeaderRows.isEntityName(row.getField(0))
                                && !KEY_AND_INTEGER
                                        .matcher(String.join(" ", row.fields()))
                                        .matches())
                .toList();
        return rows.stream()
                .filter(row -> rows.stream().noneMatch(names -> excludesComment(names, row)))
                .toList();
    }

    /** One known or quoted name does not suffice, because {@code name Vega} may be a key and its value. */
    private static boolean excludesComment(CsvRow names, CsvRow other) {
        boolean isAbove = other.lineNumber() < names.lineNumber();
        if (HeaderRows.hasKnownName(other) || !other.quoted().isEmpty()) {
            return false;
        }
        if (!HeaderRows.hasKnownName(names) && names.quoted().isEmpty()) {
            return other.lineNumber() > names.lineNumber() && HeaderRows.hasOnlyUnits(other);
        }
        return HeaderRows.countKnownNames(names) > 1
                || HeaderRows.hasOnlyUnits(other)
                || 2 * HeaderRows.countUnits(other) > other.fields().size()
                || isAbove
                        && other.getField(0).matches("\\p{Lu}\\p{Ll}.*")
                        && names.fields().getLast().matches("\\p{Ll}.*");
    }

    /** Returns the first comment under {@code names} that has a field for each column, and mostly units or the prefix "units:". */
    List<String> findUnits(CsvRow names) {
        for (Line comment : comments) {
            String text = comment.text().replaceFirst("(?i)^units? *[:=] *", "");
            if (comment.number() > names.lineNumber()) {
                CsvRow row = CsvRow.parseLine(comment.number(), text, sample.delimiter);
                if (row.fields().size() == sample.fieldCount
                        && (!text.equals(comment.text()) || 2 * HeaderRows.countUnits(row) > sample.fieldCount)
                        && !row.fields().equals(names.fields())
                        && !HeaderRows.hasProse(row)
                        && !HeaderRows.isRule(row, 0)) {
                    return HeaderRows.parseUnits(row);
                }
            }
        }
        return List.of();
    }

    /** Source Extractor writes a comment for each column: its number, name, description and unit. Others count from 0. */
    @Nullable
    NumberedHeader findNumberedHeader() {
        List<String> names = new ArrayList<>();
        List<String> units = new ArrayList<>();
        int firstNumber = 1;
        long lineNumber = 0;
        for (Line comment : comments) {
            Matcher column = NUMBERED_COLUMN.matcher(comment.text());
            if (!column.matches()) {
                continue;
            }
            int number = Integer.parseInt(column.group(1));
            if (number <= 1 && (names.isEmpty() || names.size() == 1 && number <= firstNumber)) {
                names.clear();
                units.clear();
                firstNumber = number;
                lineNumber = comment.number();
            }
            int index = number - firstNumber;
            if (index == names.size() || !names.isEmpty() && index > names.size() && index < sample.fieldCount) {
                addVectorElements(names, units, index);
                Matcher unit = NUMBERED_UNIT.matcher(column.group(3));
                names.add(column.group(2));
                units.add(unit.find() ? unit.group(1) : "");
            }
        }
        if (names.isEmpty()
                || firstNumber == 0 && names.size() != sample.fieldCount && !sample.rows.isEmpty()
                || names.size() == 1
                        && comments.stream().noneMatch(comment -> comment.text().matches("1 \\S+  .*"))) {
            return null;
        }
        addVectorElements(names, units, sample.fieldCount);
        return new NumberedHeader(new CsvRow(lineNumber, names, new BitSet()), units);
    }

    /** A gap in the numbers belongs to the last column, which is a vector. */
    private static void addVectorElements(List<String> names, List<String> units, int columnCount) {
        for (int vector = names.size() - 1; names.size() < columnCount; ) {
            names.add(names.get(vector) + "_" + (names.size() - vector));
            units.add(units.get(vector));
        }
    }
}
