package org.skyshard.ingest.reader.csv;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes a table whose columns are aligned by padding, and that splitting at white space would misread because a name or value
 * has a space or is blank. A column is a run of character offsets at which some line has text.
 */
final class AlignedColumns {
    private static final int MAXIMUM_LINE_COUNT = 100;
    private static final Pattern RULE = Pattern.compile("-+|=+");
    private static final Pattern WORD = Pattern.compile("[^ ]+");

    private final List<String> lines;

    /** The cells of each line, with their padding. */
    private final List<List<String>> rows = new ArrayList<>();

    /** Counts the names, units and rule. */
    private final int headerRowCount;

    /** {@code text} starts after line {@code lineOffset} of the file, and contains the names of {@code header}. */
    AlignedColumns(String text, long lineOffset, CsvHeader header) {
        long skippedLineCount = header.names().lineNumber() - lineOffset - 1;
        lines = selectRows(text.lines().skip(skippedLineCount));
        headerRowCount = selectRows(
                        text.lines().limit(header.lastLineNumber() - lineOffset).skip(skippedLineCount))
                .size();
        BitSet offsets = new BitSet();
        lines.stream()
                // One rule under the whole header would join the columns.
                .filter(line -> !RULE.matcher(line.strip()).matches() || !hasWideGap(lines.getFirst()))
                .flatMap(line -> WORD.matcher(line).results())
                .forEach(word -> offsets.set(word.start(), word.end()));
        for (String line : lines) {
            String padded = line + " ".repeat(Math.max(0, offsets.length() - line.length()));
            List<String> cells = new ArrayList<>();
            for (int start = offsets.nextSetBit(0), end; start >= 0; start = offsets.nextSetBit(end)) {
                end = offsets.nextClearBit(start);
                cells.add(padded.substring(start, end));
            }
            rows.add(cells);
        }
    }

    /** Returns whether reading the lines as {@code fieldCount} fields, between white space if there are several, contradicts the columns. */
    boolean contradictsFields(int fieldCount) {
        if (rows.size() < 2
                || rows.getFirst().size() < 2
                || String.join("", lines).contains("\t")) {
            return false;
        }
        if (fieldCount == 1) {
            return hasWideGap(lines.getFirst())
                    || rows.stream().skip(1).anyMatch(row -> countPopulatedCells(row) > 1) && hasAlignedNames();
        }
        // Two unaligned lines often have the same length.
        boolean hasEnoughRows = rows.size() > 2 || rows.getFirst().getFirst().isBlank();
        return (hasRule() || hasEnoughRows && hasPaddedNames() && isRightAligned())
                && rows.getFirst().stream().noneMatch(AlignedColumns::hasWideGap)
                && rows.getFirst().stream().skip(1).noneMatch(String::isBlank)
                && lines.stream().noneMatch(line -> line.contains("\""))
                && IntStream.range(headerRowCount, rows.size())
                        .filter(index -> mayBePadded(lines.get(index)))
                        .anyMatch(index -> !countWords(rows.get(index)).equals(countWords(rows.getFirst())));
    }

    /** Short words with one space between them may all stand under the first name. */
    private boolean mayBePadded(String line) {
        return line.startsWith(" ")
                || line.contains("  ")
                || line.length() == lines.getFirst().length();
    }

    /** Returns whether two words are several spaces apart, unlike those of one column name. */
    static boolean hasWideGap(String text) {
        return text.strip().contains("  ");
    }

    private static List<String> selectRows(Stream<String> lines) {
        return lines.filter(line -> !line.isBlank() && !line.stripLeading().startsWith("#"))
                .limit(MAXIMUM_LINE_COUNT)
                .toList();
    }

    /** Excludes a single column of designations such as NGC 224, whose spaces are also aligned. */
    private boolean hasAlignedNames() {
        if (countPopulatedCells(rows.getFirst()) == 1) {
            return hasPandasIndex();
        }
        return hasRule()
                || isRightAligned() && lines.stream().anyMatch(line -> line.startsWith(" ") || line.contains("  "));
    }

    private boolean hasPandasIndex() {
        return lines.getFirst().startsWith("  ")
                && isRightAligned()
                && lines.stream().skip(1).allMatch(line -> line.matches("\\d+  .*"));
    }

    private boolean hasRule() {
        return IntStream.range(1, Math.min(3, rows.size()))
                .anyMatch(index -> lines.get(index).strip().contains(" ")
                        && rows.get(index).stream().allMatch(RULE.asMatchPredicate()));
    }

    private boolean hasPaddedNames() {
        return lines.getFirst().startsWith(" ") || lines.getFirst().contains("  ");
    }

    /** The first column is exempt, because pandas aligns its index to the left. */
    private boolean isRightAligned() {
        return lines.stream().map(String::length).distinct().count() == 1
                && rows.stream()
                        .flatMap(row -> row.stream().skip(1))
                        .allMatch(cell -> cell.isBlank() || !cell.endsWith(" "));
    }

    private static long countPopulatedCells(List<String> row) {
        return row.stream().filter(cell -> !cell.isBlank()).count();
    }

    private static List<Long> countWords(List<String> row) {
        return row.stream().map(cell -> WORD.matcher(cell).results().count()).toList();
    }
}
