package org.skyshard.ingest.reader.csv;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.ingest.reader.csv.CommentedHeaders.NumberedHeader;
import org.skyshard.ingest.reader.csv.Reading.Form;
import org.skyshard.ingest.reader.input.TableFile;

/** Lists every header that is consistent with the rows of one delimiter. */
final class HeaderFinder {
    private static final int MAXIMUM_TITLE_COUNT = 50;

    private final TableFile file;
    private final TextSample text;
    private final CsvSample sample;
    private final List<CsvRow> rows;
    private final boolean isHeaderDeclared;

    HeaderFinder(TableFile file, TextSample text, Delimiter delimiter) {
        this.file = file;
        this.text = text;
        sample = new CsvSample(text, delimiter);
        rows = sample.rows;
        isHeaderDeclared = Boolean.TRUE.equals(file.options().header()) || text.isVizier();
    }

    List<Reading> listReadings() {
        if (rows.isEmpty()) {
            return listCommentReadings(
                    text.comments().isEmpty() ? 0 : text.comments().getLast().number() + 1);
        }
        if (Boolean.FALSE.equals(file.options().header())) {
            return List.of(createHeaderless(rows.getFirst()));
        }
        int index = countTitles();
        return index > 0 && hasRowNames(rows.get(index - 1))
                ? listRowReadings(rows.get(index - 1).prependEmptyField())
                : listReadingsFrom(index);
    }

    /** The names are in the row at {@code index}, in the comments above it, or later if it is a title with a field for each column. */
    private List<Reading> listReadingsFrom(int index) {
        CsvRow row = rows.get(index);
        long labelCount = sample.countLabels(row);
        List<Reading> comments = listCommentReadings(row.lineNumber()).stream()
                .filter(comment -> index == 0
                        || comment.names().lineNumber() > rows.get(index - 1).lineNumber())
                .toList();
        if (!comments.isEmpty()
                && (sample.isData(row) || labelCount == 0 && isCertainComment(comments.getFirst(), row))) {
            return comments;
        }
        List<Reading> readings = new ArrayList<>(listRowReadings(row));
        if (isHeaderDeclared) {
            return readings;
        }
        Reading first = readings.getFirst();
        if (first.isUnderlined() || sample.delimiter.columns() != null && first.isSelfIdentifying()) {
            return readings;
        }
        List<Reading> later = listLaterReadings(index);
        if (!later.isEmpty() && isCertainTitle(row, later.getFirst())) {
            return later;
        }
        if (sample.isData(row)) {
            return List.of(createHeaderless(row));
        }
        comments.stream()
                .filter(comment -> labelCount == 0
                        ? !comment.isSingleColumn()
                                || !comment.names().getField(0).contains(" ")
                                || HeaderRows.isEntityName(comment.names().getField(0))
                        : labelCount == 1 && HeaderRows.hasKnownName(comment.names()) && !HeaderRows.hasKnownName(row))
                .filter(comment -> !comment.names().fields().equals(row.fields()))
                .forEach(readings::add);
        if (!file.options().columnNames().isEmpty() && !first.isConfirmed()) {
            readings.add(createHeaderless(row));
        }
        readings.addAll(later);
        if (mayBeCaption(row)
                && first.units().isEmpty()
                && !first.getRows().isEmpty()
                && sample.delimiter.columns() == null) {
            listCommentReadings(first.getRows().getFirst().lineNumber()).stream()
                    .filter(comment -> comment.startsAfter(first) && mayBeUnderTitle(comment.names(), row))
                    .forEach(readings::add);
        }
        return readings;
    }

    /** Unlike "# first night" under "time flux", {@code comment} may have the names if {@code row} has the form of a title. */
    private boolean mayBeUnderTitle(CsvRow comment, CsvRow row) {
        return !comment.getField(0).contains(" ")
                && (HeaderRows.hasKnownName(comment)
                        || HeaderRows.hasProse(row)
                        || (sample.fieldCount == 1 ? getText(row).matches("\\p{Lu}.* .*") : isCaption(row)));
    }

    /** Applies to a row without text in a typed column. TOPCAT indents every row by two spaces. */
    private boolean isCertainComment(Reading comment, CsvRow row) {
        boolean isIndented = comment.names().lineNumber() + 1 == row.lineNumber()
                && text.lines().stream().allMatch(line -> line.text().matches("  \\S.*"));
        return !isHeaderDeclared
                && !HeaderRows.statesBand(comment.names())
                && !HeaderRows.hasKnownName(row)
                && (comment.names().getField(0).matches(HeaderRows.FIRST_NAME)
                        || HeaderRows.hasKnownName(comment.names())
                        || isIndented
                        || !comment.names().quoted().isEmpty()
                        || sample.hasRecurringField(row)
                        || (sample.delimiter.isSpace() && sample.delimiter.columns() == null
                                        ? row.getPopulatedCount()
                                        : row.getWidth())
                                < comment.names().getWidth()
                        || HeaderRows.hasCatalogNumber(row));
    }

    /** Returns the readings in which the row at {@code index} is a title, although it has a field for each column. */
    private List<Reading> listLaterReadings(int index) {
        CsvRow row = rows.get(index);
        int nextIndex = index
                + 1
                + (int) rows.stream()
                        .skip(index + 1L)
                        .takeWhile(next -> next.fields().size() != sample.fieldCount)
                        .count();
        if (nextIndex == rows.size() || HeaderRows.countKnownNames(row) > 1 && !isProse(row)) {
            return List.of();
        }
        CsvRow next = rows.get(nextIndex);
        boolean isCaption = isCaption(row) && (!HeaderRows.hasKnownName(row) || isProse(row));
        // A header is delimited and spaced like its rows.
        boolean isDetached = isSentence(row)
                && (!HeaderRows.hasKnownName(row) || isProse(row))
                && row.quoted().isEmpty()
                && getText(row).matches("\\p{Lu}.* .*")
                && sample.fieldCount > 1
                && (isAfterEmptyRow(next) || !isSentence(next));
        if (!isCaption && !isDetached && sample.countLabels(next) == 0
                || index > MAXIMUM_TITLE_COUNT
                || nextIndex > index + 1 && isInsideTable(nextIndex)) {
            return List.of();
        }
        return listReadingsFrom(nextIndex).stream()
                .filter(later -> later.form() != Form.NONE)
                .filter(later -> later.form() == Form.ROW || !HeaderRows.hasOnlyUnits(later.names()))
                .filter(later -> isDetached
                        || (isCaption
                                ? later.isConfirmed() || isProse(row) || isAfterEmptyRow(next) || sample.fieldCount > 1
                                : sample.countLabels(later.names()) > (mayBeCaption(row) ? 0 : 1)
                                        || HeaderRows.hasKnownName(later.names())))
                .toList();
    }

    private boolean isCertainTitle(CsvRow row, Reading later) {
        if (HeaderRows.hasKnownName(row) && !isProse(row)) {
            return false;
        }
        return HeaderRows.hasKnownName(later.names())
                        && (sample.countLabels(later.names()) > 1 || isCaption(row) && later.hasTypedColumn())
                || isCaption(row)
                        && later.isConfirmed()
                        && (isProse(row)
                                || sample.countLabels(later.names()) > 0
                                        && isAfterEmptyRow(later.names())
                                        && !HeaderRows.hasOnlyUnits(later.names()));
    }

    /** A caption starts with a capitalized word, and has no other one unless it is prose. */
    private boolean isCaption(CsvRow row) {
        String line = getText(row);
        return isProse(row)
                || line.matches("\\p{Lu}\\p{Ll}{1,30}(,? [\\p{Ll}\\d][^\\p{Lu}_\"]*)?")
                        && (isSentence(row) || row.fields().size() == 1)
                        && !HeaderRows.isEntityName(line)
                        && !HeaderRows.isEntityName(row.getField(0));
    }

    /** Also accepts titles such as "SDSS quasars". That can add a reading, but is too weak to exclude one. */
    private boolean mayBeCaption(CsvRow row) {
        String line = getText(row);
        return line.matches("(?!\\p{Ll}\\S*$)[^_\"]{3,}")
                && (isSentence(row) || row.fields().size() == 1)
                && !HeaderRows.hasKnownName(row)
                && !HeaderRows.isEntityName(line);
    }

    private boolean isProse(CsvRow row) {
        return isSentence(row) && HeaderRows.isProse(getText(row));
    }

    private String getText(CsvRow row) {
        return row.getWidth() == 1
                ? row.getField(0)
                : text.getLine(row.lineNumber()).strip();
    }

    /** A title has another number of fields than the rows or, as a spreadsheet pads it, fills at most half of them. */
    private int countTitles() {
        int width = rows.stream()
                .filter(row -> row.fields().size() == sample.fieldCount)
                .mapToInt(CsvRow::getWidth)
                .max()
                .orElseThrow();
        int firstIndex = (int) rows.stream()
                .takeWhile(row -> row.fields().size() < width
                        || row.getWidth() > width
                        || HeaderRows.isLongRule(row, sample.fieldCount))
                .count();
        int index = firstIndex
                + (int) rows.stream()
                        .skip(firstIndex)
                        .takeWhile(row -> row.getWidth() < width && row.getPopulatedCount() <= width / 2)
                        .count();
        if (index == 0 || index == rows.size()) {
            return 0;
        }
        CsvRow row = rows.get(index);
        if (sample.isData(row)) {
            return isTitle(rows.getFirst()) || firstIndex > 0 && hasRowNames(rows.get(firstIndex - 1)) ? firstIndex : 0;
        }
        boolean hasOnlyTitles = rows.subList(0, index).stream().allMatch(this::isTitle)
                && (index == firstIndex
                        || listCommentReadings(rows.get(firstIndex).lineNumber())
                                        .isEmpty()
                                && (index == 1
                                        || isAfterEmptyRow(row)
                                        || rows.get(index - 1).getField(0).contains(" "))
                                && !HeaderRows.isEntityName(rows.getFirst().getField(0)));
        boolean isConfirmed = sample.countLabels(row) > 0
                || HeaderRows.hasKnownName(row)
                        && (isAfterEmptyRow(row) || rows.stream().limit(index).allMatch(this::isTitle));
        return (isConfirmed || hasOnlyTitles) && (!isInsideTable(index) || hasRowNames(rows.get(index - 1)))
                ? index
                : 0;
    }

    /** Padded lines above an uncertain header are more likely rows whose cells have spaces. */
    private boolean isInsideTable(int index) {
        CsvRow row = rows.get(index);
        long labelCount = sample.countLabels(row);
        return sample.delimiter.isSpace()
                && !HeaderRows.hasKnownName(row)
                && !(labelCount > 0 && isAfterEmptyRow(row))
                && (row.hasNumber()
                        || labelCount < 2
                                && rows.stream()
                                        .limit(index)
                                        .anyMatch(title ->
                                                text.getLine(title.lineNumber()).contains("  ")));
    }

    private boolean isTitle(CsvRow row) {
        return row.getPopulatedCount() <= 1 || row.getField(0).endsWith(":") || isSentence(row);
    }

    /** Returns whether a space follows each delimiter between the row's fields, as in prose. */
    private boolean isSentence(CsvRow row) {
        String line = text.getLine(row.lineNumber());
        return sample.delimiter.isSpace()
                || line.contains(" ") && !line.matches(".*D[^ D].*".replace("D", "\\" + sample.delimiter.character()));
    }

    private boolean isAfterEmptyRow(CsvRow row) {
        return rows.stream().noneMatch(other -> other.getLastLineNumber() == row.lineNumber() - 1);
    }

    /** R's write.table gives no name to its first column, which holds quoted row names or the row numbers. */
    private boolean hasRowNames(CsvRow names) {
        List<CsvRow> data = sample.getRowsAfter(names.lineNumber());
        boolean isNumbered = IntStream.range(0, data.size())
                .allMatch(index -> data.get(index).getField(0).equals(Integer.toString(index + 1)));
        // The numbers may instead be the first named column, and two tabs or a value with a space may add the field.
        boolean mayLackOtherName = (HeaderRows.isEntityName(names.getField(0))
                                || names.getField(0).matches("(?i)\\w*id|seq|n[or]?|num(ber)?|index|row|recno"))
                        && data.stream().anyMatch(row -> !row.getField(1).matches("\\d+|(\\d+\\p{Lu}|\\p{L}).*"))
                || sample.delimiter.equals(Delimiter.TAB)
                        && IntStream.range(1, sample.fieldCount)
                                .anyMatch(column -> data.stream()
                                        .allMatch(row -> row.getField(column).isEmpty()))
                || sample.delimiter.isSpace() && sample.typedColumns.cardinality() < sample.fieldCount;
        return names.fields().size() == sample.fieldCount - 1
                && (names.quoted().cardinality() == names.fields().size()
                        ? data.stream().allMatch(row -> row.quoted().get(0))
                                && (isNumbered || sample.isData(data.getFirst()))
                        : isNumbered && names.fields().size() > 1 && !isCaption(names) && !mayLackOtherName);
    }

    private Reading createHeaderless(CsvRow row) {
        CsvRow names = new CsvRow(row.lineNumber(), Collections.nCopies(sample.fieldCount, ""), new BitSet());
        return new Reading(sample, Form.NONE, names, List.of(), row.lineNumber() - 1);
    }

    private List<Reading> listCommentReadings(long dataLineNumber) {
        CommentedHeaders comments = new CommentedHeaders(text, sample, dataLineNumber);
        NumberedHeader numbered = comments.findNumberedHeader();
        return Stream.concat(
                        Stream.ofNullable(numbered)
                                .map(header -> new Reading(
                                        sample,
                                        Form.NUMBERED_COMMENTS,
                                        header.names(),
                                        header.units(),
                                        dataLineNumber - 1)),
                        comments.listNames().stream()
                                .map(names -> new Reading(
                                        sample, Form.COMMENT, names, comments.findUnits(names), dataLineNumber - 1)))
                .toList();
    }

    /** Units, a rule, both, or RDB's types may follow the names. Where those rows may be data too, there are two readings. */
    private List<Reading> listRowReadings(CsvRow names) {
        List<CsvRow> next = sample.getRowsAfter(names.lineNumber());
        Reading plain = createRowReading(names, List.of(), names);
        if (next.isEmpty()) {
            return List.of(plain);
        }
        CsvRow row = next.getFirst();
        Reading decorated;
        boolean isCertain;
        boolean isHeaderPart = isHeaderDeclared || sample.countLabels(row) > 0;
        if (mayBeRule(row, names)) {
            decorated = createRowReading(
                    names,
                    List.of(),
                    next.size() > 1 && HeaderRows.isLongRule(next.get(1), sample.fieldCount) ? next.get(1) : row);
            isCertain = isHeaderPart || isCertainRule(row);
        } else if (next.size() > 1
                && !row.hasNumber()
                && mayBeRule(next.get(1), names)
                && (isHeaderPart || isCertainRule(next.get(1)))) {
            decorated = createRowReading(names, HeaderRows.parseUnits(row), next.get(1));
            // A program makes the rule as long as the line of names.
            boolean isUnaligned = getLineLength(names) != getLineLength(next.get(1));
            boolean mayBeTitle = sample.fieldCount == 1
                    ? (isCaption(names) || mayBeCaption(names) || isUnaligned && !HeaderRows.hasKnownName(names))
                            && !HeaderRows.hasKnownUnit(row)
                    : (isCaption(names) || mayBeCaption(names) && isUnaligned && HeaderRows.countUnits(row) < 2)
                            && !HeaderRows.hasOnlyUnits(row);
            if (!isHeaderDeclared && mayBeTitle) {
                Reading titled = createRowReading(row, List.of(), next.get(1));
                return HeaderRows.hasKnownName(row) || isProse(names) || isAfterEmptyRow(row)
                        ? List.of(titled)
                        : List.of(titled, decorated, plain);
            }
            isCertain = text.isVizier()
                    || sample.countLabels(row) > 0
                    || HeaderRows.hasOnlyUnits(row) && isCertainRule(next.get(1));
        } else if (HeaderRows.isRdbTypeRow(row)
                && sample.delimiter.equals(Delimiter.TAB)
                && (sample.fieldCount > 1
                        || !file.hasExtension("tsv")
                                && (row.getField(0).endsWith("S") || sample.countLabels(row) > 0))) {
            decorated = createRowReading(names, List.of(), row);
            isCertain = sample.countLabels(row) > 0 && !isCaption(names) || file.hasExtension("rdb");
        } else if (mayBeIndexName(row, names)) {
            decorated = createRowReading(names, List.of(), row);
            isCertain = false;
        } else {
            boolean hasUnits = HeaderRows.isUnitRow(row, sample)
                    && !HeaderRows.hasKnownName(row)
                    && !(isCaption(names) && (isAfterEmptyRow(row) || isProse(names) || !HeaderRows.hasOnlyUnits(row)));
            // A row such as "star mag" is a header if the line above it is a title.
            boolean mayBeNames = 2 * HeaderRows.countUnits(row) <= row.fields().size()
                    && row.fields().contains("mag")
                    && HeaderRows.countKnownNames(names) < 2;
            if (hasUnits
                    && !isHeaderDeclared
                    && !HeaderRows.hasOnlyUnits(row)
                    && (sample.fieldCount == 1 ? mayBeCaption(names) : mayBeNames && HeaderRows.hasKnownName(names))) {
                return List.of(
                        createRowReading(names, HeaderRows.parseUnits(row), row),
                        createRowReading(row, List.of(), row));
            }
            return List.of(
                    hasUnits && (!mayBeNames || HeaderRows.hasKnownName(names))
                            ? createRowReading(names, HeaderRows.parseUnits(row), row)
                            : plain);
        }
        return isCertain ? List.of(decorated) : List.of(decorated, plain);
    }

    /** pandas writes the names of an index alone on the second line. */
    private boolean mayBeIndexName(CsvRow row, CsvRow names) {
        return sample.delimiter.kind() == Delimiter.Kind.FIXED_WIDTH
                && row.getWidth() < names.getWidth()
                && !row.hasNumber()
                && (names.getField(row.getWidth() - 1).isEmpty() || row.getWidth() == 1 && sample.countLabels(row) > 0);
    }

    private Reading createRowReading(CsvRow names, List<String> units, CsvRow lastRow) {
        long dataLineNumber = sample.getRowsAfter(lastRow.lineNumber()).stream()
                .mapToLong(CsvRow::lineNumber)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return new Reading(
                sample,
                Form.ROW,
                names,
                units.isEmpty() ? new CommentedHeaders(text, sample, dataLineNumber).findUnits(names) : units,
                lastRow.getLastLineNumber());
    }

    /** One or two hyphens are a NULL, unless they differ in length or underline the whole table. */
    private boolean mayBeRule(CsvRow row, CsvRow names) {
        return HeaderRows.isRule(row, sample.fieldCount)
                && (row.getPopulatedCount() >= names.getPopulatedCount()
                        || row.fields().size() < sample.fieldCount)
                && (isCertainRule(row)
                        || (row.getField(0).length() > 2 || hasEqualLineLengths(row))
                                && sample.getRowsAfter(row.lineNumber()).stream()
                                        .noneMatch(other -> other.fields().equals(row.fields())));
    }

    private boolean isCertainRule(CsvRow row) {
        return HeaderRows.isLongRule(row, sample.fieldCount)
                || text.isVizier()
                || sample.delimiter.kind() == Delimiter.Kind.BORDERED
                        && !text.getLine(row.lineNumber()).matches("\\| *-\\s*\\||(\\| +--? +)+\\|")
                || hasEqualLineLengths(row)
                        && (!sample.typedColumns.isEmpty()
                                || rows.stream()
                                        .anyMatch(other ->
                                                text.getLine(other.lineNumber()).matches(" .*|.*  .*")));
    }

    /** A hyphen that is indented more than another line is a right-aligned value. */
    private boolean hasEqualLineLengths(CsvRow rule) {
        int indent = OtherTables.getIndent(text.getLine(rule.lineNumber()));
        return (sample.delimiter.isSpace() || sample.fieldCount == 1)
                && sample.getRowsAfter(rule.lineNumber() - 2).stream()
                        .allMatch(row -> getLineLength(row) == getLineLength(rule))
                && text.lines().stream()
                        .filter(line -> line.text().length() == getLineLength(rule))
                        .allMatch(line -> OtherTables.getIndent(line.text()) >= indent);
    }

    private int getLineLength(CsvRow row) {
        return text.getLine(row.lineNumber()).length();
    }
}
