package org.skyshard.ingest.reader.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.csv.TextSample.Line;
import org.skyshard.ingest.reader.input.TableFile;

/** Finds another table above a reading's header or among its rows. It can only refuse a reading. */
public final class OtherTables {
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.anyOf(" \t,;|\"")).omitEmptyStrings();

    /** Words and punctuation of a remark that column names do not have. */
    private static final Predicate<String> REMARK = Pattern.compile(
                    "(?i)^(after|second|third|fourth|next|more|another|bad) |\\p{L}{5}[.!?]$|(?<!\\S)(below|above|here|there|follows?|following"
                            + "|these|those|this|that|was|were|has|have|been|not|but|only|until|during|again|now|then|onwards?"
                            + "|(start|begin|end|resume|continue)s|continued|resumed|removed|omitted|skipped|added|changed)(?!\\S)")
            .asPredicate();

    private static final Predicate<String> RULE_LINE =
            Pattern.compile("[-=+|,;\\s]*").asMatchPredicate();

    private OtherTables() {}

    /** Reads a padded table to its end, so it is not part of the detection that each split repeats. */
    public static void checkAlignment(TableFile file, CsvHeader header) throws IOException {
        long lineNumber = findRealignedHeader(file, header);
        if (lineNumber > 0) {
            throw createError(file, lineNumber);
        }
    }

    /**
     * Programs pad the lines of an aligned table to one length. Returns the first line of other words that starts lines of another
     * length, or that follows a closing and an opening border, or else 0. Reading ends at the first line that is not padded.
     */
    private static long findRealignedHeader(TableFile file, CsvHeader header) throws IOException {
        try (BufferedReader reader = new BufferedReader(file.openText())) {
            CsvRow names = null;
            String namesLine = "";
            boolean hasIndex = false;
            int ruleCount = 0;
            int rowCount = 0;
            int topBorderLength = 0;
            BitSet indents = new BitSet();
            String previousLine = "";
            String line;
            for (long number = 1; header.form() == Reading.Form.ROW && (line = reader.readLine()) != null; number++) {
                // Under a top border, a first table of words may have been taken for titles.
                if (number == file.options().skipLines() + 1 && line.startsWith("=")) {
                    topBorderLength = line.length();
                }
                if (number < header.names().lineNumber() && topBorderLength == 0
                        || line.isBlank()
                        || line.startsWith("#")) {
                    continue;
                }
                if (RULE_LINE.test(line)) {
                    ruleCount += line.contains("=") || line.startsWith("+") ? 1 : 0;
                    continue;
                }
                indents.set(getIndent(line));
                if (names == null
                        || line.length() != namesLine.length()
                        || ruleCount > 1
                        || hasIndex
                                && !line.equals(namesLine)
                                && line.startsWith(" ")
                                && splitWords(line).equals(names)) {
                    CsvRow words = splitWords(line);
                    if (names != null
                            && !words.equals(names)
                            && number > header.names().lineNumber()) {
                        String next = Objects.toString(reader.readLine(), "");
                        indents.set(getIndent(next));
                        boolean isHeader = ruleCount > 1
                                || next.length() == line.length()
                                        && (RULE_LINE.test(next)
                                                || indents.cardinality() > 1
                                                        && !mayBeUnpaddedRow(names, previousLine, words, next));
                        return isHeader && rowCount > 0 && !words.hasNumber() ? number : 0;
                    }
                    if (hasIndex && header.delimiter().kind() == Delimiter.Kind.WHITESPACE) {
                        return number;
                    }
                    names = words;
                    namesLine = line;
                } else if (number == header.names().lineNumber()
                        && (rowCount > 0 || line.length() == topBorderLength)) {
                    return number;
                } else {
                    rowCount++;
                    // White space gives the first name to a column that is left of it, such as pandas' index.
                    hasIndex = !line.startsWith(" ") && line.indexOf(' ') < getIndent(namesLine) - 1;
                }
                ruleCount = 0;
                previousLine = line;
            }
            return 0;
        }
    }

    /** Returns whether {@code words} have a date or a coordinate, or may have blank cells between two rows without numbers. */
    private static boolean mayBeUnpaddedRow(CsvRow names, String previousLine, CsvRow words, String nextLine) {
        return words.hasUnquotedField("[-+]?\\d+[-:/]\\d.*")
                || words.getWidth() < names.getWidth()
                        && !splitWords(previousLine + " " + nextLine).hasNumber();
    }

    static SkyshardException createError(TableFile file, long lineNumber) {
        return file.createError(
                "a second table starts at line " + lineNumber
                        + "; save each table in its own file or, if that line is no header, delete it or set header=false, skip_lines and column_names");
    }

    static int getIndent(String line) {
        return Math.max(0, CharMatcher.noneOf("| ").indexIn(line));
    }

    /** Returns the line of a comment that may be a second header, if the row of names may be data under a first one, or else 0. */
    static long findSecondCommentedHeader(TextSample text, Reading reading) {
        CsvRow names = reading.names();
        boolean mayBeData = reading.form() == Reading.Form.ROW
                && !HeaderRows.hasKnownName(names)
                && text.comments().stream()
                        .filter(comment ->
                                comment.number() + 1 == names.lineNumber() && mayBeNames(splitWords(comment.text())))
                        .anyMatch(comment -> splitWords(text.getLine(names.lineNumber()))
                                        .hasNumber()
                                || comment.text().matches(reading.isSingleColumn() ? "\\p{Ll}\\S*" : "\\S+,\\S+"));
        return text.comments().stream()
                .filter(comment -> mayBeData && comment.number() > names.lineNumber() && !REMARK.test(comment.text()))
                .filter(comment -> {
                    CsvRow words = splitWords(comment.text());
                    return (words.getWidth() == names.getWidth() || reading.isSingleColumn())
                            && mayBeNames(words)
                            && !HeaderRows.hasOnlyUnits(words);
                })
                .mapToLong(Line::number)
                .findFirst()
                .orElse(0);
    }

    /** Returns whether the row of names of a fixed-width reading may be data under a comment that is padded like it. */
    static boolean hasPaddedCommentAbove(TextSample text, Reading reading) {
        CsvRow names = reading.names();
        return reading.form() == Reading.Form.ROW
                && reading.getDelimiter().kind() == Delimiter.Kind.FIXED_WIDTH
                && !reading.isUnderlined()
                && !HeaderRows.hasKnownName(names)
                && text.getLine(names.lineNumber()).startsWith(" ")
                && text.comments().stream()
                        .filter(comment -> comment.number() + 1 == names.lineNumber())
                        .filter(comment -> comment.text().contains("  "))
                        .map(comment -> splitWords(comment.text()))
                        .anyMatch(words -> words.getWidth() == names.getWidth() && mayBeNames(words));
    }

    /** Returns whether the lines above {@code names} have a possible header and a row under it, or a row of numbers. */
    static boolean hasTableAbove(TextSample text, CsvRow names) {
        List<Line> lines = Stream.concat(text.comments().stream(), text.lines().stream())
                .filter(line -> line.number() < names.lineNumber() && !RULE_LINE.test(line.text()))
                .sorted(Comparator.comparingLong(Line::number))
                .toList();
        return IntStream.range(0, lines.size())
                .filter(index -> !text.getLine(lines.get(index).number()).isEmpty())
                .anyMatch(index -> mayBeRow(
                        index == 0 ? "" : lines.get(index - 1).text(),
                        lines.get(index).text()));
    }

    private static boolean mayBeRow(String previousLine, String line) {
        CsvRow names = splitWords(previousLine);
        CsvRow row = splitWords(line.replaceAll("\"[^\"]* [^\"]*\"", "text"));
        boolean isCaption =
                previousLine.matches("\\p{Lu}[^\\s,;|]*(,? [^\\s,;|]+)+") && names.getWidth() != row.getWidth()
                        || previousLine.matches("[^,;\t]*[,;\t]+");
        return row.fields().stream().filter(TextValues::isNumber).count() > Math.max(1, row.getWidth() / 2)
                || names.getWidth() > 0 && !isCaption && mayBeNames(names) && !HeaderRows.hasProse(row);
    }

    /** Returns whether a row that is no comment has words in the typed columns, and another sign of a header. */
    static boolean isHeaderRow(CsvHeader header, CsvRow previousRow, CsvRow row) {
        List<String> names = header.names().fields();
        BitSet typedColumns = header.typedColumns();
        if (row.getField(0).equals(names.getFirst()) && isWord(names.getFirst()) && row.hasNumber()) {
            // Names may be numbers, such as years.
            return !row.fields().equals(names)
                    && (typedColumns.get(0) || header.names().hasNumber());
        }
        boolean isIndexName = row.getField(0).isEmpty() && names.getFirst().isEmpty() && row.getWidth() > 1;
        if (header.form() == Reading.Form.NONE
                || typedColumns.isEmpty() && !names.contains(row.getField(0))
                || !typedColumns.stream().allMatch(column -> isWord(row.getField(column)) || column == 0 && isIndexName)
                || row.hasNumber()) {
            return false;
        }
        if (row.fields().equals(names)) {
            return names.size() == 1 && typedColumns.isEmpty();
        }
        // R quotes its names and strings, but no number.
        boolean hasHeaderSyntax = isIndexName
                || row.quoted().cardinality() == names.size()
                        && row.quoted().equals(header.names().quoted())
                        && !row.quoted().equals(previousRow.quoted())
                        && previousRow.hasNumber();
        return typedColumns.isEmpty()
                ? countSharedNames(names, row) > 1
                : row.hasDistinctFields()
                        && (typedColumns.cardinality() > 1
                                        && typedColumns.stream()
                                                .anyMatch(column ->
                                                        row.getField(column).matches("\\D+"))
                                || hasHeaderSyntax
                                || countSharedNames(names, row) > 0
                                || HeaderRows.hasKnownName(row));
    }

    /** Before the first row, legends are usual. So only the header's names in another order show that its table was empty. */
    static boolean reordersNames(CsvHeader header, CsvRow row) {
        List<String> names = header.columnNames();
        CsvRow other = row.startsWithHash() ? parseComment(header, row) : row;
        return header.form() == Reading.Form.ROW
                && other.fields().size() == names.size()
                && other.hasDistinctFields()
                && mayBeNames(other)
                && IntStream.range(0, names.size())
                                .filter(column -> isWord(other.getField(column))
                                        && names.contains(other.getField(column))
                                        && !names.get(column).equals(other.getField(column)))
                                .count()
                        > 1;
    }

    /** Returns whether a comment may hold other names or units than {@code header}. With {@code followsHeader}, it is directly under a repeated header. */
    static boolean isHeaderComment(CsvHeader header, CsvRow comment, boolean followsHeader) {
        List<String> names = header.columnNames();
        boolean hasNames = header.form() != Reading.Form.NONE;
        Matcher column = CommentedHeaders.NUMBERED_COLUMN.matcher(getText(comment));
        if (column.matches()) {
            int offset = Integer.parseInt(column.group(1)) - names.indexOf(column.group(2));
            return names.contains(column.group(2))
                    ? offset != 0 && offset != 1 && !column.group(3).matches("( \\p{Ll}+)+")
                    : hasNames && column.group(2).matches("[A-Z]+_[A-Z_\\d]+");
        }
        CsvRow other = parseComment(header, comment);
        if (other.fields().size() != names.size() || !mayBeNames(other) || HeaderRows.isRule(other, 0)) {
            return false;
        }
        if (isUnitComment(header, comment)) {
            return hasNames && !HeaderRows.parseUnits(other).equals(header.units());
        }
        long sharedCount = countSharedNames(names, other);
        // Under a row of names, a comment needs their delimiter. "# faint, too" in a column of text is prose.
        boolean isDelimited = !header.delimiter().isSpace()
                && names.size() > 1
                && comment.fields().size() == names.size()
                && (sharedCount > 0 || header.typedColumns().get(0));
        boolean isSpaced = header.delimiter().isSpace() && names.size() > 1;
        return sharedCount > 1
                || hasNames && (isDelimited || HeaderRows.countKnownNames(other) > 1)
                || (header.form() == Reading.Form.COMMENT || hasNames && (followsHeader || isSpaced))
                        && !REMARK.test(getText(comment));
    }

    /** A table without rows puts the next table's header directly under its own, where only some files have comments. */
    static boolean mayReplaceRepeatedHeader(CsvHeader header, CsvRow comment) {
        CsvRow other = parseComment(header, comment);
        return !header.hasCommentBelow()
                || countSharedNames(header.columnNames(), other) > 1
                || HeaderRows.countKnownNames(other) > 1;
    }

    static boolean isUnitComment(CsvHeader header, CsvRow comment) {
        CsvRow row = parseComment(header, comment);
        return HeaderRows.hasOnlyUnits(row)
                || 2 * HeaderRows.countUnits(row) > Math.max(2, row.fields().size());
    }

    static boolean repeatsHeader(CsvHeader header, CsvRow row) {
        return row.startsWithHash()
                ? parseComment(header, row).fields().equals(header.columnNames())
                        || getText(row)
                                .matches("1 +"
                                        + Pattern.quote(header.columnNames().getFirst()) + "( .*)?")
                : row.fields().equals(header.names().fields()) && row.getPopulatedCount() > 0;
    }

    /** Splits at white space and commas if that gives a field for each column, and otherwise at the delimiter. */
    private static CsvRow parseComment(CsvHeader header, CsvRow comment) {
        CsvRow words = CsvRow.parseLine(0, getText(comment).replace(',', ' '), Delimiter.WHITESPACE);
        return words.fields().size() == header.columnNames().size()
                ? words
                : new CsvRow(
                        0,
                        comment.fields().stream()
                                .map(field -> field.replaceFirst("^#+ *", ""))
                                .toList(),
                        comment.quoted());
    }

    private static String getText(CsvRow comment) {
        return String.join(" ", comment.fields()).replaceFirst("(?i)^#+ *(units? *[:=] *)?", "");
    }

    private static long countSharedNames(List<String> names, CsvRow row) {
        return row.fields().stream()
                .distinct()
                .filter(field -> isWord(field) && names.stream().anyMatch(field::equalsIgnoreCase))
                .count();
    }

    private static boolean isWord(String field) {
        return !field.isEmpty()
                && (Character.isLetter(field.charAt(0)) || field.startsWith("_"))
                && TextValues.inferType(field) == DataType.VARCHAR
                && !TextValues.isNullValue(field);
    }

    private static boolean mayBeNames(CsvRow row) {
        return !row.hasNumber() && !HeaderRows.hasProse(row);
    }

    /** Splits at every delimiter, since that of another table may differ. */
    private static CsvRow splitWords(String line) {
        return new CsvRow(0, WORD_SPLITTER.splitToList(line), new BitSet());
    }
}
