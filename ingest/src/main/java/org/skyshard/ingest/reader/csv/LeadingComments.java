package org.skyshard.ingest.reader.csv;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The comments before the first row of a text file, which may name its columns. */
final class LeadingComments {
    record Header(CsvRow names, List<String> units) {}

    private record Comment(long lineNumber, String line, String text) {}

    private static final int MAXIMUM_COMMENT_COUNT = 10_000;
    private static final Pattern SEXTRACTOR_COLUMN = Pattern.compile("(\\d{1,4}) +([A-Za-z]\\S*)(.*)");
    private static final Pattern SEXTRACTOR_UNIT = Pattern.compile("\\[([^\\[]*)]\\s*$");

    private final Queue<Comment> comments = EvictingQueue.create(MAXIMUM_COMMENT_COUNT);

    void addLine(long lineNumber, String line) {
        comments.add(new Comment(lineNumber, line, line.replaceFirst("^\\s*#+ *", "")));
    }

    /** Returns the comment that best names the sample's columns, or null if none has a name for each. */
    @Nullable
    Header findHeader(CsvSample sample, Delimiter delimiter) {
        Header numbered = delimiter == Delimiter.WHITESPACE ? parseSextractorHeader(sample.getFieldCount()) : null;
        if (numbered != null) {
            return numbered;
        }
        // Commas may separate the names although white space separates the values.
        boolean ignoresCommas = delimiter == Delimiter.WHITESPACE
                && sample.getTypedColumnCount() > 0
                && sample.getRows().getFirst().fields().stream().noneMatch(field -> field.contains(","));
        List<CsvRow> rows = comments.stream()
                .map(comment -> CsvRow.parseLine(
                        comment.lineNumber(),
                        ignoresCommas ? comment.text().replace(',', ' ') : comment.text(),
                        delimiter))
                .filter(row -> sample.getRows().isEmpty() || row.fields().size() == sample.getFieldCount())
                .filter(row -> row.getPopulatedCount() > 0 && !HeaderRows.isRule(row))
                .filter(row -> sample.countValues(row) <= sample.countLabels(row))
                .toList();
        // Of equal rows, max returns the first, which is the comment nearest to the data.
        CsvRow names = rows.reversed().stream()
                .max(Comparator.comparing(CsvRow::hasDistinctFields)
                        .thenComparingLong(HeaderRows::countCommonNames)
                        .thenComparing(row -> !HeaderRows.isUnitRow(row, sample) && !HeaderRows.hasOnlyUnits(row)))
                .orElse(null);
        if (names == null) {
            return null;
        }
        List<String> lines = comments.stream()
                .filter(comment -> comment.lineNumber() >= names.lineNumber())
                .map(comment -> ignoresCommas ? comment.line().replace(',', ' ') : comment.line())
                .toList();
        return new Header(
                names,
                UnitComments.parseUnits(names, lines.getFirst(), lines.subList(1, lines.size()), sample, delimiter));
    }

    /** Source Extractor writes a comment for each column: its position, name, description and unit. */
    private @Nullable Header parseSextractorHeader(int fieldCount) {
        List<String> names = new ArrayList<>();
        List<String> units = new ArrayList<>();
        int matchCount = 0;
        for (Comment comment : comments) {
            Matcher column = SEXTRACTOR_COLUMN.matcher(comment.text());
            if (column.matches()) {
                int index = Integer.parseInt(column.group(1)) - 1;
                if (names.isEmpty() ? index != 0 : index < names.size()) {
                    return null;
                }
                addVectorElements(names, units, index);
                Matcher unit = SEXTRACTOR_UNIT.matcher(column.group(3));
                names.add(column.group(2));
                units.add(unit.find() ? unit.group(1) : "");
                matchCount++;
            }
        }
        if (matchCount < 2) {
            return null;
        }
        addVectorElements(names, units, fieldCount);
        return new Header(new CsvRow(comments.element().lineNumber(), names, new BitSet()), units);
    }

    /** A gap in the positions belongs to the last column, which is a vector. */
    private static void addVectorElements(List<String> names, List<String> units, int columnCount) {
        for (int vector = names.size() - 1; names.size() < columnCount; ) {
            names.add(names.get(vector) + "_" + (names.size() - vector));
            units.add(units.get(vector));
        }
    }
}
