package org.skyshard.ingest.reader.csv;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.csv.TextSample.Line;

/** The columns of a fixed-width table: the segments of its rule, or else the runs of character offsets at which some line has text. */
record AlignedColumns(long firstLineNumber, List<Span> spans, boolean hasRule) {
    record Span(int start, int end) {
        String getCell(String line) {
            return line.substring(Math.min(start, line.length()), Math.min(end, line.length()));
        }

        List<String> getWords(String line) {
            return WORD_SPLITTER.splitToList(getCell(line));
        }
    }

    private static final Splitter WORD_SPLITTER = Splitter.on(' ').omitEmptyStrings();

    static AlignedColumns parseRule(Line rule) {
        return new AlignedColumns(rule.number(), findSpans(List.of(rule.text())), true);
    }

    /** Returns the cells between the pipes of {@code header}. */
    static AlignedColumns parseBorders(Line header) {
        return parseRule(new Line(
                header.number(), header.text().strip().replace(' ', '-').replace('|', ' ')));
    }

    /** Returns null unless {@code lines} are aligned under the first of them. */
    static @Nullable AlignedColumns findColumns(List<Line> lines) {
        List<String> texts = lines.stream().map(Line::text).toList();
        if (texts.stream().anyMatch(line -> line.contains("\t")) || isRule(texts.getFirst())) {
            return null;
        }
        long lineNumber = lines.getFirst().number();
        if (texts.stream().skip(1).limit(2).anyMatch(line -> underlinesColumns(line, texts))) {
            return new AlignedColumns(lineNumber, findSpans(texts), true);
        }
        // A repetition of the header would count as values under each word of a name.
        List<String> rows = Stream.concat(
                        Stream.of(texts.getFirst()),
                        texts.stream().filter(line -> !isRule(line) && !line.equals(texts.getFirst())))
                .toList();
        List<Span> spans = findRightAlignedSpans(rows);
        int wordCount = WORD_SPLITTER.splitToList(rows.getFirst()).size();
        // Without a wide gap or equal word counts, the words of one column may end at the same offset by chance.
        boolean hasPhrases = spans.size() > 1
                && spans.size() < wordCount
                && (rows.stream().anyMatch(row -> row.strip().contains("  "))
                        || rows.stream()
                                .allMatch(row -> WORD_SPLITTER.splitToList(row).size() == wordCount));
        AlignedColumns padded = findPaddedColumns(lineNumber, rows);
        return hasPhrases && (padded == null || padded.spans.size() >= spans.size())
                ? new AlignedColumns(lineNumber, spans, false)
                : padded;
    }

    /**
     * Cuts padded rows of equal lengths at the offsets where a word ends in every row. Returns no span for other rows, or if
     * a cell would have a wide gap, a quote, or a fractional number beside another word.
     */
    static List<Span> findRightAlignedSpans(List<String> rows) {
        String names = rows.getFirst();
        if (rows.stream().noneMatch(row -> row.startsWith(" ") || row.contains("  "))
                || rows.stream().anyMatch(row -> row.length() != names.length() || row.endsWith(" "))) {
            return List.of();
        }
        List<Span> spans = new ArrayList<>();
        IntStream.rangeClosed(1, names.length())
                .filter(end -> end == names.length()
                        || rows.stream().allMatch(row -> row.charAt(end - 1) != ' ' && row.charAt(end) == ' '))
                .forEach(end ->
                        spans.add(new Span(spans.isEmpty() ? 0 : spans.getLast().end() + 1, end)));
        boolean joinsColumns = spans.stream()
                .flatMap(span -> rows.stream().map(row -> span.getCell(row).strip()))
                .anyMatch(cell -> cell.contains(" ") && cell.matches(".*(  |\"|\\d\\.\\d).*"));
        return joinsColumns ? List.of() : spans;
    }

    private static @Nullable AlignedColumns findPaddedColumns(long lineNumber, List<String> rows) {
        if (!rows.getFirst().contains("  ")
                && rows.stream()
                        .skip(1)
                        .noneMatch(line -> line.startsWith(" ") || line.strip().contains("  "))) {
            return null;
        }
        boolean hasEqualLengths = rows.stream()
                .allMatch(row -> row.stripTrailing().length() == rows.getFirst().length());
        return Stream.of(hasEqualLengths, false)
                .map(isRightAligned -> joinWords(findSpans(rows), rows, isRightAligned))
                .filter(spans -> spans.size() > 1
                        && spans.stream().allMatch(span -> isColumn(span, rows))
                        && spans.stream()
                                .skip(1)
                                .noneMatch(
                                        span -> span.getWords(rows.getFirst()).isEmpty()))
                .map(spans -> new AlignedColumns(lineNumber, spans, false))
                .findFirst()
                .orElse(null);
    }

    /** Short words with one space between them may all stand under the first segment, so the rows must be padded. */
    private static boolean underlinesColumns(String rule, List<String> lines) {
        List<Span> spans = findSpans(List.of(rule));
        // The first of the three borders of reStructuredText is above the names.
        return isRule(rule)
                && !(rule.startsWith("=") && lines.size() > 4 && rule.equals(lines.get(1)) && rule.equals(lines.get(3)))
                && (spans.size() > 1 || rule.startsWith("="))
                && spans.equals(findSpans(lines))
                && spans.stream()
                        .skip(1)
                        .noneMatch(span -> span.getWords(lines.getFirst()).isEmpty())
                && lines.stream()
                        .skip(2)
                        .anyMatch(line -> line.contains("  ")
                                || line.length() > spans.getLast().start());
    }

    private static boolean isRule(String line) {
        return line.matches("[-= ]+");
    }

    private static List<Span> findSpans(List<String> lines) {
        BitSet offsets = new BitSet();
        lines.forEach(line -> IntStream.range(0, line.length())
                .filter(offset -> line.charAt(offset) != ' ')
                .forEach(offsets::set));
        List<Span> spans = new ArrayList<>();
        for (int start = offsets.nextSetBit(0);
                start >= 0;
                start = offsets.nextSetBit(spans.getLast().end())) {
            spans.add(new Span(start, offsets.nextClearBit(start)));
        }
        return spans;
    }

    /** Joins spans that are one space apart if one lacks a name or values, or if their names form a phrase above text. */
    private static List<Span> joinWords(List<Span> spans, List<String> rows, boolean isRightAligned) {
        String names = rows.getFirst();
        List<String> data = rows.subList(1, rows.size());

        List<Span> joined = new ArrayList<>(spans.subList(0, 1));
        for (Span right : spans.subList(1, spans.size())) {
            Span left = joined.getLast();
            Span both = new Span(left.start(), right.end());
            boolean isNumeric = data.stream()
                            .allMatch(
                                    row -> TextValues.isNumber(left.getCell(row).strip()))
                    && !data.stream()
                            .allMatch(row -> row.substring(left.start()).matches(HeaderRows.SEXAGESIMAL + "( .*)?"));
            boolean isPartial = (right.getWords(names).isEmpty()
                                    || data.stream()
                                            .allMatch(row -> right.getWords(row).isEmpty()))
                            && !(isRightAligned && spans.stream().anyMatch(span -> span.start() == right.end() + 1))
                    || data.stream().allMatch(row -> left.getWords(row).isEmpty());
            boolean isIsolated = (both.start() == 0 || spans.stream().noneMatch(span -> span.end() == both.start() - 1))
                    && spans.stream().noneMatch(span -> span.start() == both.end() + 1);
            if (right.start() == left.end() + 1
                    && !data.isEmpty()
                    && rows.stream().noneMatch(row -> both.getCell(row).strip().contains("  "))
                    && (isPartial && !(isNumeric && left.getWords(names).isEmpty() && joined.size() == 1)
                            || !isNumeric
                                    && (left.getWords(names).isEmpty()
                                            || isIsolated && HeaderRows.isNounPhrase(both.getWords(names))))) {
                joined.set(joined.size() - 1, both);
            } else {
                joined.add(right);
            }
        }
        return joined;
    }

    /** The values share an edge and have no wide gap. Several names above several words are more likely several columns. */
    private static boolean isColumn(Span span, List<String> rows) {
        List<String> name = span.getWords(rows.getFirst());
        List<String> cells =
                rows.stream().map(span::getCell).filter(cell -> !cell.isBlank()).toList();
        boolean hasOneName = name.size() < 2
                || (HeaderRows.isNounPhrase(name) && cells.stream().noneMatch(cell -> cell.matches(".*\\d\\.\\d.*")))
                || rows.stream().skip(1).allMatch(row -> span.getWords(row).size() < 2);
        return hasOneName
                && cells.stream()
                        .noneMatch(cell ->
                                cell.strip().contains("  ") || cell.strip().startsWith("\""))
                && (cells.stream().noneMatch(cell -> cell.startsWith(" "))
                        || cells.stream().allMatch(cell -> cell.stripTrailing().length() == span.end() - span.start())
                        || cells.stream().skip(1).allMatch(cell -> TextValues.isNumber(cell.strip())));
    }

    /** In a padded line that is aligned with the header, a further pipe is part of a value. A line without borders stays a single field. */
    CsvRow parseBorderedLine(String line) {
        if (!spans.isEmpty()
                && line.length()
                        == spans.size()
                                + 1
                                + spans.stream()
                                        .mapToInt(span -> span.end() - span.start())
                                        .sum()
                && spans.stream()
                        .allMatch(span -> line.startsWith("| ", span.start() - 1)
                                && line.startsWith(" |", span.end() - 1)
                                && !span.getCell(line).strip().matches("\"[^\"]*\""))) {
            return new CsvRow(
                    0,
                    spans.stream()
                            .map(span -> TextValues.stripSpaces(span.getCell(line)))
                            .toList(),
                    new BitSet());
        }
        if (line.length() < 2 || !line.startsWith("|") || !line.endsWith("|")) {
            return new CsvRow(0, List.of(line), new BitSet());
        }
        String cells = line.substring(1, line.length() - 1);
        return cells.contains("\"")
                ? CsvRow.parseLine(0, cells, Delimiter.PIPE)
                : new CsvRow(
                        0,
                        Splitter.on('|')
                                .splitToStream(cells)
                                .map(TextValues::stripSpaces)
                                .toList(),
                        new BitSet());
    }

    /**
     * For a table whose first rows are the same by white space and by these columns. Returns the reading that {@code line} does not
     * contradict, or a single field if it allows two. A short line may be truncated, so it shows no blank cell.
     */
    List<String> reconcileWords(String line, List<String> words) {
        List<String> cells = splitLine(line);
        if (cells.equals(words) || cells.size() != spans.size() || line.contains("\t")) {
            return words;
        }
        if (words.size() == spans.size()) {
            return line.strip().contains("  ") ? List.of(line) : words;
        }
        return line.length() > spans.getLast().start() && line.contains("  ") ? cells : words;
    }

    /** Cuts at the longest run of spaces between two columns. A line without one such run stays a single field. */
    List<String> splitLine(String line) {
        List<String> fields = new ArrayList<>();
        int start = 0;
        for (int column = 1; column < spans.size(); column++) {
            Span gap = new Span(
                    /* start= */ spans.get(column - 1).end(),
                    /* end= */ spans.get(column).start());
            String cell = gap.getCell(line);
            int offset = cell.isBlank()
                    ? 0
                    : cell.contains("  ")
                            ? cell.indexOf("  ")
                            : cell.indexOf(' ') == cell.lastIndexOf(' ') ? cell.indexOf(' ') : -1;
            if (offset < 0) {
                return List.of(line);
            }
            fields.add(new Span(start, gap.start() + offset).getCell(line).strip());
            start = gap.start() + offset;
        }
        fields.add(new Span(start, Integer.MAX_VALUE).getCell(line).strip());
        return hasRule || fields.stream().noneMatch(field -> field.contains("  ")) ? fields : List.of(line);
    }
}
