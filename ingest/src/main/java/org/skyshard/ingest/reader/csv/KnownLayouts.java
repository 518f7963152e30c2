package org.skyshard.ingest.reader.csv;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.ingest.reader.csv.Reading.Form;

/** Layouts that identify their writer, and so have only one reading. */
final class KnownLayouts {
    private static final String FORTRAN_FORMAT = "\\(\\d*[A-Za-z]\\d[\\d.]*\\)";
    private static final Pattern VIZIER_COLUMN =
            Pattern.compile("\\s+(?<name>\\S+)\\s+(?:\\((?<unit>\\S*)\\)\\s+)??" + FORTRAN_FORMAT);

    private KnownLayouts() {}

    static Optional<Reading> findReading(TextSample text) {
        return text.lines().isEmpty()
                ? Optional.empty()
                : findVizierAscii(text).or(() -> findSimbadList(text)).or(() -> findTopcatAscii(text));
    }

    /** A line describes each column. The names between the two rules that follow are wrapped, and are not used. */
    private static Optional<Reading> findVizierAscii(TextSample text) {
        if (text.comments().stream().noneMatch(comment -> comment.text().startsWith("---Details of Columns:"))) {
            return Optional.empty();
        }
        List<Matcher> columns = text.lines().stream()
                .map(line -> VIZIER_COLUMN.matcher(line.text()))
                .takeWhile(Matcher::lookingAt)
                .toList();
        CsvRow names = new CsvRow(
                text.lines().getFirst().number(),
                columns.stream().map(column -> column.group("name")).toList(),
                new BitSet());
        List<String> units = columns.stream()
                .map(column -> Objects.toString(column.group("unit"), "").replace("\"", ""))
                .toList();
        return text.lines().stream()
                .filter(line -> !columns.isEmpty() && line.text().matches("-[- ]*"))
                .skip(1)
                .findFirst()
                .map(rule -> {
                    Delimiter delimiter = Delimiter.createFixedWidth(AlignedColumns.parseRule(rule));
                    return new Reading(new CsvSample(text, delimiter), Form.ROW, names, units, rule.number());
                });
    }

    /** The first column is named {@code #}, so the header looks like a comment. A rule with the same delimiter follows it. */
    private static Optional<Reading> findSimbadList(TextSample text) {
        return text.comments().stream()
                .flatMap(comment -> Stream.of(Delimiter.PIPE, Delimiter.TAB, Delimiter.SEMICOLON)
                        .filter(delimiter -> comment.text().indexOf(delimiter.character()) == 0
                                && text.getLine(comment.number() + 1).matches("-[-|;\t]*-[|;\t]?"))
                        .map(delimiter -> new Reading(
                                new CsvSample(text, delimiter),
                                Form.ROW,
                                CsvRow.parseLine(comment.number(), comment.text(), delimiter),
                                List.of(),
                                comment.number() + 1)))
                .findFirst();
    }

    /** The names follow {@code "# "} and the values two spaces. But for quotes and escapes, all lines have equal lengths, and there is no other comment. */
    private static Optional<Reading> findTopcatAscii(TextSample text) {
        return text.comments().stream()
                .filter(comment ->
                        comment.number() + 1 == text.lines().getFirst().number()
                                && !comment.text().matches(".*([,;|] |\t).*")
                                && text.lines().stream()
                                        .limit(CsvSample.MAXIMUM_ROW_COUNT)
                                        .allMatch(line -> line.text().matches("  \\S.*")
                                                && line.text().length()
                                                        >= comment.text().length() + 2
                                                && line.text()
                                                                .replaceAll("[\\\\\"]", "")
                                                                .length()
                                                        <= comment.text().length() + 2))
                .map(comment -> new Reading(
                        new CsvSample(text, Delimiter.WHITESPACE),
                        Form.COMMENT,
                        CsvRow.parseLine(comment.number(), comment.text(), Delimiter.WHITESPACE),
                        List.of(),
                        comment.number()))
                .filter(reading -> reading.isRectangular()
                        && text.comments().size() == 1
                        && reading.getRows().stream()
                                .limit(1)
                                .allMatch(row -> reading.sample().countLabels(row) == 0
                                        && !HeaderRows.hasKnownName(row)
                                        && !sharesDelimiter(reading.names(), row)))
                .findFirst();
    }

    private static boolean sharesDelimiter(CsvRow names, CsvRow row) {
        return IntStream.range(0, names.fields().size())
                .anyMatch(column -> names.getField(column).matches(".*[,;|].*")
                        && row.getField(column).matches(".*[,;|].*"));
    }
}
