package org.skyshard.ingest.reader.csv;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.skyshard.ingest.reader.csv.Reading.Form;
import org.skyshard.ingest.reader.csv.TextSample.Line;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.ReadOptions.Format;
import org.skyshard.ingest.reader.input.TableFile;

/** The dialects that the read options allow, and the constraints that each puts on a reading. */
final class Dialects {
    private static final int MAXIMUM_FIXED_WIDTH_TITLE_COUNT = 10;
    private static final Predicate<String> BORDERED_LINE =
            Pattern.compile("\\s*(\\|.*\\||\\+[-=+]*\\+)\\s*").asMatchPredicate();

    private final TableFile file;
    private final ReadOptions options;
    private final TextSample text;

    Dialects(TableFile file, TextSample text) {
        this.file = file;
        this.text = text;
        options = file.options();
    }

    List<Reading> listConsistentReadings() {
        return Stream.concat(
                        listDelimiters().stream().flatMap(delimiter -> listReadings(delimiter).stream()),
                        listFixedWidthReadings().stream())
                .toList();
    }

    private List<Delimiter> listDelimiters() {
        boolean isCsv = options.format() == Format.CSV;
        Character declared = options.getDeclaredDelimiter();
        return Stream.of(
                        Delimiter.COMMA,
                        Delimiter.TAB,
                        Delimiter.SEMICOLON,
                        isCsv ? Delimiter.PIPE : selectPipeDelimiter(),
                        Delimiter.WHITESPACE,
                        Delimiter.SINGLE_SPACE)
                .filter(delimiter ->
                        declared == null ? !text.isVizier() || !delimiter.isSpace() : delimiter.character() == declared)
                .filter(delimiter ->
                        options.format() != Format.FIXED_WIDTH && !(isCsv && delimiter.equals(Delimiter.WHITESPACE)))
                .map(delimiter -> text.hasBackslashQuotes() ? delimiter.withBackslashQuotes() : delimiter)
                .toList();
    }

    /** Under its titles, every line of a table with borders has them. A title needs padded cells, since values may be enclosed in pipes. */
    private Delimiter selectPipeDelimiter() {
        List<Line> lines = text.lines().stream()
                .dropWhile(line -> !line.text().contains("|"))
                .toList();
        boolean hasBorders = !lines.isEmpty()
                && lines.stream().allMatch(line -> BORDERED_LINE.test(line.text()))
                && text.comments().stream()
                        .allMatch(line -> !line.text().contains("|") || BORDERED_LINE.test(line.text()))
                && (lines.size() == text.lines().size()
                        || lines.size() > 1
                                && lines.stream()
                                        .limit(2)
                                        .anyMatch(line -> line.text().matches("\\s*\\|( |:?--).*")));
        return hasBorders ? Delimiter.createBordered(AlignedColumns.parseBorders(lines.getFirst())) : Delimiter.PIPE;
    }

    private List<Reading> listReadings(Delimiter delimiter) {
        return new HeaderFinder(file, text, delimiter)
                .listReadings().stream().filter(this::isConsistent).toList();
    }

    /** The table starts at the first line from which all lines are aligned, or later if that line may be a title. */
    private List<Reading> listFixedWidthReadings() {
        Character declared = options.getDeclaredDelimiter();
        List<Line> lines = text.lines()
                .subList(0, Math.min(CsvSample.MAXIMUM_ROW_COUNT, text.lines().size()));
        int endIndex = declared == null || declared == ' ' && options.format() != Format.CSV
                ? Math.min(MAXIMUM_FIXED_WIDTH_TITLE_COUNT + 1, lines.size() - 1)
                : 0;
        List<Reading> result = new ArrayList<>();
        for (int index = 0; index < endIndex; index++) {
            AlignedColumns columns = AlignedColumns.findColumns(lines.subList(index, lines.size()));
            // Without reStructuredText's top border, one run of equals signs may underline a title.
            if (columns != null
                    && (columns.spans().size() > 1
                            || index > 0 && lines.get(index - 1).text().startsWith("="))) {
                List<Reading> readings = new ArrayList<>(listReadings(Delimiter.createFixedWidth(columns)));
                List<Line> titles = lines.subList(0, index);
                boolean mayStartLater =
                        readings.stream().anyMatch(reading -> reading.names().lineNumber() > columns.firstLineNumber());
                readings.removeIf(reading -> titles.stream()
                                .anyMatch(title -> title.number()
                                                > reading.names().lineNumber()
                                        || title.text().contains("  ") && !reading.isConfirmed() && !columns.hasRule())
                        || reading.names().lineNumber() > columns.firstLineNumber()
                        || reading.form() == Form.NONE && options.format() != Format.FIXED_WIDTH);
                result.addAll(readings);
                if (!result.isEmpty() && !mayStartLater) {
                    break;
                }
            }
        }
        return result;
    }

    /** Applies the constraints of the reading's own dialect. */
    private boolean isConsistent(Reading reading) {
        Delimiter delimiter = reading.getDelimiter();
        CsvRow names = reading.form() == Form.NONE ? reading.getRows().getFirst() : reading.names();
        if (delimiter.isSpace() && delimiter.kind() == Delimiter.Kind.CHARACTER && options.format() != Format.CSV) {
            // As pandas writes it: only the index lacks a name, and it is never empty.
            return reading.form() == Form.ROW
                    && !reading.isSingleColumn()
                    && reading.isRectangular()
                    && !reading.isUnderlined()
                    && names.fields().lastIndexOf("") <= 0
                    && !HeaderRows.isProse(text.getLine(names.lineNumber()))
                    && !names.hasUnquotedField(".*[,;|\t].*")
                    && reading.getRows().stream()
                            .noneMatch(row ->
                                    (names.getField(0) + row.getField(0)).isEmpty() || row.hasUnquotedField(".*,"))
                    && reading.getRows().stream()
                            .anyMatch(row -> row.getPopulatedCount() > 1
                                    || row.getWidth()
                                            != reading.getRows().getFirst().getWidth())
                    && reading.getRows().stream()
                            .anyMatch(row -> row.hasUnquotedField("")
                                            && row.quoted().stream()
                                                    .noneMatch(column ->
                                                            row.getField(column).isEmpty())
                                    || names.getField(0).isEmpty());
        }
        if (options.getDeclaredDelimiter() != null) {
            return true;
        }
        String line = text.getLine(names.lineNumber());
        boolean hasTitle = reading.form() == Form.ROW
                && names.lineNumber() > reading.sample().rows.getFirst().lineNumber();
        if (!CsvRow.hasValidQuotes(line, delimiter)
                || hasTitle && reading.getRows().isEmpty() && !reading.isConfirmed()
                || delimiter.columns() != null && HeaderRows.isProse(line) && !reading.isUnderlined()) {
            return false;
        }
        if (reading.form() == Form.NUMBERED_COMMENTS) {
            return delimiter.equals(Delimiter.WHITESPACE) || reading.isRectangular();
        }
        if (reading.isSingleColumn()) {
            return reading.isSelfIdentifying() || isConsistentColumn(reading, names);
        }
        if (delimiter.isSpace()) {
            if (reading.getRows().stream()
                    .limit(1)
                    .anyMatch(row -> text.getLine(row.lineNumber()).matches("(\\s*[^\\s\"]*[,;]\\s)+\\s*\\S+\\s*")
                            && row.hasUnquotedField(".*\\d[,;]"))) {
                return false;
            }
            // A space inside one of the names that tabs separate, or above R's row names, is part of that name.
            boolean mayHaveRowNames = file.hasExtension("tsv")
                    && HeaderRows.mayBeOneName(names.fields())
                    && text.getLine(names.lineNumber() + 1).matches("1\t[^\t]*");
            return delimiter.columns() != null
                    || !(reading.form() == Form.ROW
                                    && (line.contains("\t") || mayHaveRowNames)
                                    && line.matches(".*\\p{L} \\p{L}.*"))
                            && !names.hasUnquotedField(
                                    reading.form() == Form.NONE
                                            ? ".*[;|].*|.*,(?!\\d).*|.*\\D,.*"
                                            : "(?!\\|\\w+\\|$).*[,;|].*");
        }
        // Units under a title are the second line of a table whose names have another delimiter.
        return (reading.isConfirmed()
                        || !names.hasUnquotedField(".* ( |\"\").*")
                                && reading.getRows().stream().noneMatch(row -> row.hasUnquotedField(".*  \"[^\"]*")))
                && !(HeaderRows.hasKnownUnit(names) && hasTitle);
    }

    private boolean isConsistentColumn(Reading reading, CsvRow names) {
        boolean hasCommas = text.lines().stream().anyMatch(line -> line.text().matches("[^\",]*,.*"));
        Delimiter expected =
                !file.hasExtension("csv") ? Delimiter.TAB : hasCommas ? Delimiter.SEMICOLON : Delimiter.COMMA;
        boolean sharesDelimiter = Stream.of(",", ";", "\\|", "\t")
                .filter(delimiter -> !delimiter.equals(",") || !HeaderRows.hasOnlyUnitCommas(names.getField(0)))
                .map(delimiter -> ".*" + delimiter + ".*")
                .anyMatch(pattern -> names.hasUnquotedField(pattern)
                        && (reading.getRows().isEmpty()
                                || !file.hasExtension("[ct]sv")
                                || reading.getRows().stream().anyMatch(row -> row.hasUnquotedField(pattern))));
        boolean hasSeveralNames = names.hasUnquotedField("(?i).*  .*|(id|name) .*|-?\\d+\\.\\d+ (.* )?-?[\\d.]+( .*)?")
                || names.hasUnquotedField(".* .* .*")
                        && reading.getRows().stream()
                                .limit(1)
                                .anyMatch(row -> row.hasUnquotedField("(.* )?-?[\\d.]+ (.* )?-?[\\d.]+( .*)?")
                                        && CharMatcher.is(' ').countIn(row.getField(0))
                                                >= CharMatcher.is(' ').countIn(names.getField(0)))
                || (names.hasUnquotedField(".* .*")
                                || text.comments().stream()
                                        .anyMatch(line -> line.number() > names.lineNumber()
                                                && line.text().matches(".*\\S  +\\S.*")))
                        && reading.getRows().stream().anyMatch(row -> row.hasUnquotedField(".*  .*"))
                || reading.getRows().stream().anyMatch(row -> row.hasUnquotedField("[-\\d.]+  .*"))
                // A writer that quotes a value for its space separates the unquoted words of other lines.
                || text.lines().stream().anyMatch(line -> line.text().matches("\"\\w+ \\w+\""))
                        && text.lines().stream()
                                .anyMatch(line -> line.number() >= names.lineNumber()
                                        && line.text().matches("(?=[^\"].* ).*(\"|\\d\\.\\d).*"))
                // In pandas' aligned text, a minus sign takes the second space.
                || reading.getRows().stream().anyMatch(row -> row.hasUnquotedField("\\S+ -\\d+\\.\\d+"))
                        && text.lines().getFirst().text().startsWith("  ");
        return reading.getDelimiter().character() == expected.character()
                && !sharesDelimiter
                && !text.getLine(names.lineNumber()).contains("\t")
                && (file.hasExtension("[ct]sv") || !hasSeveralNames);
    }
}
