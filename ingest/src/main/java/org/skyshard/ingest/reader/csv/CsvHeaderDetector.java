package org.skyshard.ingest.reader.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.csv.CsvHeader.SkippedRows;
import org.skyshard.ingest.reader.input.TableFile;

/** Finds the header of a text file with each delimiter, and selects the delimiter that explains the most rows. */
public final class CsvHeaderDetector {
    /**
     * @param matchingRowCount the sampled rows with as many fields as the header
     * @param typedFraction the fraction of the columns that hold numbers, dates, angles or Booleans
     * @param isCommented whether a comment has the names
     * @param hasLabels whether a name is text although its column is typed
     * @param isColumnCountAmbiguous whether two columns of words may also be a single column
     * @param problem why the file cannot be read with this header
     */
    private record Candidate(
            CsvHeader header,
            long matchingRowCount,
            double typedFraction,
            boolean isCommented,
            boolean hasLabels,
            boolean isColumnCountAmbiguous,
            @Nullable String problem) {
        int getFieldCount() {
            return header.names().fields().size();
        }

        /** White space ranks last, unless it alone gives typed columns and a comment names them. */
        int getDelimiterRank() {
            if (header.delimiter().isSpace()) {
                return isCommented && typedFraction > 0 ? 2 : 0;
            }
            return typedFraction > 0 ? 3 : 1;
        }

        /** Returns whether this header shows that {@code other} splits values, whatever its rank. */
        boolean excludesCandidate(Candidate other) {
            if (header.delimiter().isSpace()) {
                return isColumnCountAmbiguous
                        && !other.header.delimiter().isSpace()
                        && other.header.names().lineNumber() > header.names().lineNumber()
                        && !other.hasLabels
                        && !HeaderRows.hasDefiniteName(other.header.names());
            }
            if (!other.header.delimiter().isSpace() || problem != null || getFieldCount() < 2) {
                return false;
            }
            return isCommented
                    && other.isCommented
                    && matchingRowCount >= other.matchingRowCount
                    && (header.delimiter() == Delimiter.TAB
                            || header.names().lineNumber()
                                    >= other.header.names().lineNumber());
        }
    }

    private static final int SAMPLE_CHARACTERS = 1 << 20;
    /** A delimiter that splits only the values, such as a decimal comma, has a problem and so ranks low. */
    private static final Comparator<Candidate> RANKING = Comparator.<Candidate, Boolean>comparing(
                    candidate -> candidate.getFieldCount() > 1)
            .thenComparing(candidate -> candidate.problem() == null)
            .thenComparingLong(Candidate::matchingRowCount)
            .thenComparingInt(Candidate::getDelimiterRank)
            .thenComparingDouble(candidate -> candidate.header().delimiter().isSpace() ? 0 : candidate.typedFraction())
            .thenComparingInt(Candidate::getFieldCount);

    private static final Pattern OTHER_DELIMITER = Pattern.compile("[,;|]");
    private final Delimiter delimiter;
    private final String text;
    private final CsvSample sample;
    private final List<CsvRow> rows;
    /** The number of lines before the sample. */
    private final long lineOffset;
    /** Whether the first row is neither indented nor followed by a comment. */
    private final boolean hasPlainFirstRow;

    private final boolean hasCsvExtension;
    private final boolean hasRdbExtension;

    private CsvHeaderDetector(TableFile file, String text, long lineOffset, Delimiter delimiter) {
        hasCsvExtension = file.hasExtension("[ct]sv");
        hasRdbExtension = file.hasExtension("rdb");
        this.delimiter = delimiter;
        this.text = text;
        this.lineOffset = lineOffset;
        sample = new CsvSample(text, delimiter);
        rows = sample.getRows();
        hasPlainFirstRow =
                !text.startsWith(" ") && text.lines().skip(1).limit(2).noneMatch(line -> line.startsWith("#"));
    }

    public static CsvHeader detectHeader(TableFile file) throws IOException {
        LeadingComments comments = new LeadingComments();
        StringBuilder lines = new StringBuilder();
        long lineOffset = readSample(file, comments, lines);
        String text = lines.toString();
        if (text.indexOf(0) >= 0) {
            throw file.createError("the file holds NUL bytes, and is not Parquet, FITS or VOTable");
        }
        UnsupportedTextFormats.checkSupported(file, text);
        List<Candidate> candidates =
                EnumSet.complementOf(EnumSet.of(Delimiter.SPACES, Delimiter.BORDERED_PIPE)).stream()
                        .map(delimiter ->
                                new CsvHeaderDetector(file, text, lineOffset, delimiter).findCandidate(comments))
                        .filter(Objects::nonNull)
                        .toList();
        Candidate best = candidates.stream()
                .filter(candidate -> candidates.stream().noneMatch(other -> other.excludesCandidate(candidate)))
                .max(RANKING)
                .orElseThrow(() -> file.createError("the file has no header with column names"));
        if (best.header().delimiter() == Delimiter.PIPE
                && best.header().names().getField(0).isEmpty()
                && hasBorders(text)) {
            best = Objects.requireNonNullElse(
                    new CsvHeaderDetector(file, text, lineOffset, Delimiter.BORDERED_PIPE).findCandidate(comments),
                    best);
        }
        if (file.hasExtension("[ct]sv") && best.getFieldCount() > 1) {
            Delimiter declared = file.hasExtension("csv") ? Delimiter.COMMA : Delimiter.TAB;
            best = new CsvHeaderDetector(file, text, lineOffset, declared).preferSingleColumn(best, comments);
        }
        if (best.problem() != null) {
            throw file.createError(best.problem());
        }
        checkAlignment(file, text, lineOffset, best);
        return best.header();
    }

    /** Returns this delimiter's single column if {@code other} splits only its values, and takes its name for a title. */
    private Candidate preferSingleColumn(Candidate other, LeadingComments comments) {
        CsvRow names = other.header().names();
        if (rows.isEmpty()
                || sample.countRows(1) < rows.size()
                || names.lineNumber() <= lineOffset + rows.getFirst().lineNumber()) {
            return other;
        }
        CsvSample otherSample = new CsvSample(text, other.header().delimiter());
        boolean isValue = other.problem() != null || otherSample.countEqualRows(names) > 1;
        boolean isHeader = otherSample.countLabels(names) > 0 || HeaderRows.hasDefiniteName(names);
        String firstLine = rows.getFirst().getField(0);
        String untrimmedLine =
                text.lines().skip(rows.getFirst().lineNumber() - 1).findFirst().orElse("");
        return !isHeader
                        && (other.header().delimiter() != Delimiter.TAB || !untrimmedLine.contains("\t"))
                        && firstLine.indexOf(other.header().delimiter().getCharacter()) < 0
                        && (isValue || !firstLine.contains(" "))
                ? Objects.requireNonNullElse(findCandidate(comments), other)
                : other;
    }

    private static boolean hasBorders(String text) {
        return text.lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .allMatch(line -> line.startsWith("|") && line.endsWith("|"));
    }

    private static void checkAlignment(TableFile file, String text, long lineOffset, Candidate candidate) {
        Delimiter delimiter = candidate.header().delimiter();
        long lineNumber = candidate.header().names().lineNumber();
        boolean mayBeAligned = candidate.getFieldCount() == 1
                ? delimiter != Delimiter.BORDERED_PIPE && !file.hasExtension("[ct]sv")
                : delimiter == Delimiter.WHITESPACE;
        if (mayBeAligned
                && lineNumber > lineOffset
                && new AlignedColumns(text, lineOffset, candidate.header())
                        .contradictsFields(candidate.getFieldCount())) {
            throw file.createError("the columns from line " + lineNumber
                    + " are aligned by spaces, but a name or value has a space or is blank; save the table as CSV"
                    + (candidate.getFieldCount() == 1 ? ", or name the file .csv if it has one column" : ""));
        }
    }

    /** Fills {@code comments} and {@code lines}, and returns the number of lines that precede the latter. */
    private static long readSample(TableFile file, LeadingComments comments, StringBuilder lines) throws IOException {
        long lineOffset = 0;
        try (BufferedReader text = new BufferedReader(file.openText())) {
            for (String line; lines.length() < SAMPLE_CHARACTERS && (line = text.readLine()) != null; ) {
                if (lines.isEmpty() && line.stripLeading().startsWith("#")) {
                    comments.addLine(++lineOffset, line);
                } else if (lines.isEmpty() && (line.isBlank() || line.matches("\"?sep=.\"?"))) {
                    lineOffset++;
                } else {
                    lines.append(line).append('\n');
                }
            }
        }
        return lineOffset;
    }

    private @Nullable Candidate findCandidate(LeadingComments comments) {
        LeadingComments.Header comment = comments.findHeader(sample, delimiter);
        Candidate candidate = comment == null ? null : findCommentedHeader(comment);
        if (candidate == null && !rows.isEmpty()) {
            candidate = findUncommentedHeader();
        }
        return candidate == null || delimiter.isSpace() && !isSpaceDelimited(candidate) ? null : candidate;
    }

    /** Returns null if a row names the columns better than the comment. */
    private @Nullable Candidate findCommentedHeader(LeadingComments.Header comment) {
        CsvRow names = comment.names();
        String problem = null;
        CsvRow row = rows.isEmpty() ? null : rows.get(findNamesIndex());
        if (row != null && sample.countValues(row) < Math.max(1, sample.countLabels(row))) {
            if (sample.countLabels(row) > 0
                    || rows.getFirst().fields().size() != names.fields().size()) {
                return null;
            }
            long rowNameCount = HeaderRows.countCommonNames(row);
            if (HeaderRows.countCommonNames(names) <= rowNameCount && !hasQuotedNull(row)) {
                if (rowNameCount > 0 && !mayBeData(row, names)
                        || IntStream.range(0, names.fields().size())
                                .anyMatch(column -> !names.quoted().get(column)
                                        && names.getField(column).contains(" "))) {
                    return null;
                }
                problem = "the column names may be in the comment at line " + names.lineNumber() + " or at line "
                        + (lineOffset + row.lineNumber()) + "; remove the comment, or its #";
            }
        }
        return createCandidate(names, comment.units(), lineOffset, problem);
    }

    /** Astropy and STILTS write a NULL as two quotes. In a header, only R's first name is empty. */
    private boolean hasQuotedNull(CsvRow row) {
        return delimiter.isSpace()
                && row.quoted().stream()
                        .anyMatch(column -> column > 0 && row.getField(column).isEmpty());
    }

    /** Returns whether {@code row} may be data under the comment {@code names}, although it has a common name. */
    private boolean mayBeData(CsvRow row, CsvRow names) {
        return !HeaderRows.hasDefiniteName(row)
                && (HeaderRows.hasDefiniteName(names)
                        || delimiter.isSpace() && !row.quoted().isEmpty());
    }

    /** Also skips a row of units and a rule under the names, as VizieR writes them. */
    private Candidate findUncommentedHeader() {
        int index = findNamesIndex();
        CsvRow row = rows.get(index);
        CsvRow names = new CsvRow(lineOffset + row.lineNumber(), row.fields(), row.quoted());
        CsvRow lastRow = row;
        List<String> units = List.of();
        if (hasRuleAt(index + 2, row) && mayBeUnitRow(rows.get(index + 1), rows.get(index + 2))) {
            units = HeaderRows.parseUnits(rows.get(index + 1));
            lastRow = rows.get(index + 2);
        } else if (index + 1 < rows.size() && isDecoration(rows.get(index + 1))) {
            lastRow = rows.get(index + 1);
        } else if (hasRuleAt(index + 1, row)
                || index + 1 < rows.size() && HeaderRows.isUnitRow(rows.get(index + 1), sample)) {
            lastRow = rows.get(index + 1);
            units = HeaderRows.parseUnits(lastRow);
        }
        if (units.isEmpty()) {
            List<String> comments = text.lines()
                    .skip(row.lineNumber())
                    .filter(line -> !line.isBlank())
                    .takeWhile(line -> line.stripLeading().startsWith("#"))
                    .toList();
            String namesLine =
                    text.lines().skip(row.lineNumber() - 1).findFirst().orElse("");
            units = UnitComments.parseUnits(names, namesLine, comments, sample, delimiter);
        }
        long lineBreakCount = String.join("", lastRow.fields())
                .chars()
                .filter(character -> character == '\n')
                .count();
        String problem = isData(row)
                ? "line " + names.lineNumber() + " holds values, but must be a header with a name for each of its "
                        + row.fields().size() + " fields; add one, or quote names that are numbers"
                : null;
        return createCandidate(names, units, lineOffset + lastRow.lineNumber() + lineBreakCount, problem);
    }

    private Candidate createCandidate(CsvRow names, List<String> units, long lastLineNumber, @Nullable String problem) {
        boolean hasUnmarkedRow = rows.stream().anyMatch(row -> lineOffset + row.lineNumber() > lastLineNumber);
        SkippedRows skippedRows = delimiter.isSpace() || sample.isTyped(0)
                ? SkippedRows.COMMENTED
                : hasUnmarkedRow ? SkippedRows.AMBIGUOUS : SkippedRows.EMPTY;
        return new Candidate(
                new CsvHeader(delimiter, names, units, lastLineNumber, skippedRows, TsvEscapes.hasOtherQuoting(rows)),
                sample.countRows(names.fields().size()),
                (double) sample.getTypedColumnCount() / Math.max(1, sample.getFieldCount()),
                names.lineNumber() <= lineOffset,
                sample.countLabels(names) > 0,
                mayHaveOneColumn(names),
                problem == null ? findDesignationProblem(names) : problem);
    }

    private @Nullable String findDesignationProblem(CsvRow names) {
        long designationCount =
                rows.stream().filter(HeaderRows::isSplitDesignation).count();
        boolean isAmbiguous = delimiter.isSpace()
                && names.quoted().isEmpty()
                && 2 * designationCount >= rows.size()
                && designationCount > 0
                && !names.getField(0).matches("(?i)cat.*|prefix|survey|type|class|sex|band|filter");
        if (!isAmbiguous && mayHaveOneColumn(names)) {
            return "the file may have one column named '" + String.join(" ", names.fields())
                    + "', or two columns; name it .csv if it has one, or quote the names at line " + names.lineNumber()
                    + " if it has two";
        }
        return isAmbiguous
                ? "the file may have one column of designations such as NGC 224, or two columns; name it .csv if it has"
                        + " one, or quote the names at line " + names.lineNumber() + " if it has two"
                : null;
    }

    /** Returns whether two columns of words, with one space between them, may be one whose name has two words. */
    private boolean mayHaveOneColumn(CsvRow names) {
        return delimiter.isSpace()
                && HeaderRows.isSplitName(names)
                && names.lineNumber() > lineOffset
                && !sample.isTyped(0)
                && text.lines()
                        .skip(names.lineNumber() - lineOffset - 1)
                        .filter(line -> !line.isBlank() && !line.startsWith("#"))
                        .allMatch(line -> line.matches("[^\\s\"]+ [^\\s\"]+ *"));
    }

    /** Skips titles: rows that name at most half of the columns, or that a better header follows before the data. */
    private int findNamesIndex() {
        int[] widths = rows.stream()
                .filter(row -> row.fields().size() == sample.getFieldCount())
                .mapToInt(CsvRow::getPopulatedCount)
                .sorted()
                .toArray();
        int width = widths[widths.length - 1];
        int namesIndex = countTitles(width);
        if (isRowWithRemarks(namesIndex, width)) {
            namesIndex = countTitles(widths[(widths.length - 1) / 2]);
        }
        for (int index = namesIndex + 1; index < rows.size(); index++) {
            CsvRow row = rows.get(index);
            if (HeaderRows.isRule(row)
                    || sample.countValues(row) > 0 && row.fields().size() == sample.getFieldCount()) {
                break;
            }
            if (isBetterHeader(row, rows.get(namesIndex))) {
                namesIndex = index;
            }
        }
        return namesIndex;
    }

    private int countTitles(int width) {
        return (int)
                rows.stream().takeWhile(row -> countNames(row) <= width / 2).count();
    }

    /** Returns whether the first wide row is data with remarks in unnamed columns, because most rows around it are narrow. */
    private boolean isRowWithRemarks(int index, int width) {
        List<CsvRow> laterRows = rows.subList(index + 1, rows.size());
        long wideRowCount =
                laterRows.stream().filter(row -> countNames(row) > width / 2).count();
        return index > 0
                && rows.get(index - 1).fields().size() == sample.getFieldCount()
                && sample.countLabels(rows.get(index)) == 0
                && !HeaderRows.hasDefiniteName(rows.get(index))
                && (2 * wideRowCount < laterRows.size() || laterRows.isEmpty() && index > 1);
    }

    private boolean isBetterHeader(CsvRow row, CsvRow previous) {
        if (sample.countLabels(row) == 0 || sample.countValues(row) > 0 || !row.hasDistinctFields()) {
            return false;
        }
        int widthGain = Math.abs(sample.getFieldCount() - countNames(previous))
                - Math.abs(sample.getFieldCount() - countNames(row));
        return (widthGain > 0 || widthGain == 0 && sample.hasUnambiguousLabel(row))
                        && sample.countCommonLabels(row) > sample.countCommonLabels(previous)
                || widthGain > 0
                        && (sample.countLabels(row) > 1 || previous.fields().size() != sample.getFieldCount());
    }

    /** In a row that names the last column, leading empty fields count as names: they are pandas' index levels. */
    private int countNames(CsvRow row) {
        long indexLevelCount = row.getField(sample.getFieldCount() - 1).isEmpty()
                ? 0
                : row.fields().stream().takeWhile(String::isEmpty).count();
        return row.getPopulatedCount() + (int) indexLevelCount;
    }

    private boolean isData(CsvRow row) {
        return (sample.countValues(row) > sample.countLabels(row) || sample.isDesignationRow(row))
                && !HeaderRows.isCommonName(row.getField(0))
                && !HeaderRows.isPandasRange(row);
    }

    /** Returns whether {@code row}, which follows the names, is RDB's row of types or underlines short names. */
    private boolean isDecoration(CsvRow row) {
        return HeaderRows.isRdbTypeRow(row)
                        && (hasRdbExtension || delimiter == Delimiter.TAB && sample.countLabels(row) > 0)
                || (delimiter.isSpace() || delimiter == Delimiter.BORDERED_PIPE) && HeaderRows.isShortRule(row)
                || delimiter == Delimiter.BORDERED_PIPE && HeaderRows.isMarkdownRule(row);
    }

    /** Applies to a row between the names and {@code rule}. In a single column of text, a word and {@code ---} are values. */
    private boolean mayBeUnitRow(CsvRow row, CsvRow rule) {
        return row.fields().stream().noneMatch(TextValues::isNumber)
                && (row.fields().size() > 1
                        || sample.isTyped(0)
                        || !TextValues.isNullValue(rule.getField(0))
                        || HeaderRows.hasOnlyUnits(row));
    }

    private boolean hasRuleAt(int index, CsvRow names) {
        return index < rows.size() && HeaderRows.isHeaderRule(rows.get(index), names, sample);
    }

    /** Returns false if the spaces are more likely part of the values of one column, or padding of another delimiter. */
    private boolean isSpaceDelimited(Candidate candidate) {
        CsvRow names = candidate.header().names();
        String line = String.join(" ", names.fields());
        if (names.quoted().isEmpty() && OTHER_DELIMITER.matcher(line).find() || HeaderRows.isTwoWordName(line)) {
            return false;
        }
        boolean hasMeasurements = sample.getTypedColumnCount() > 1
                || rows.stream()
                        .flatMap(row -> row.fields().stream().skip(1))
                        .anyMatch(field -> field.contains(".") && TextValues.isNumber(field));
        if (hasCsvExtension && !hasMeasurements && names.lineNumber() > lineOffset) {
            return false;
        }
        boolean isRectangular = candidate.matchingRowCount() == rows.size();
        if (delimiter == Delimiter.SINGLE_SPACE) {
            return isRectangular
                    && names.fields().lastIndexOf("") <= 0
                    && candidate.problem() == null
                    && (!names.getField(0).isEmpty()
                            || rows.size() > 1
                                    && rows.stream()
                                            .skip(1)
                                            .noneMatch(row -> row.getField(0).isEmpty()));
        }
        if (names.lineNumber() <= lineOffset) {
            return true;
        }
        return candidate.problem() == null
                ? isRectangular || hasMeasurements || isRectangularExceptForRule(candidate)
                : isRectangular && (lineOffset == 0 || mayHaveOneColumn(names))
                        || hasMeasurements && (rows.getFirst().fields().size() > 1 || !hasPlainFirstRow);
    }

    /** Returns whether padded names stand above one unbroken rule, and every other row has a field for each. */
    private boolean isRectangularExceptForRule(Candidate candidate) {
        return rows.size() > 1
                && candidate.matchingRowCount() == rows.size() - 1
                && rows.get(1).fields().size() == 1
                && HeaderRows.isRule(rows.get(1))
                && AlignedColumns.hasWideGap(text.lines().findFirst().orElse(""));
    }
}
