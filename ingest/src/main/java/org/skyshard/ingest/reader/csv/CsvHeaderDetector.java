package org.skyshard.ingest.reader.csv;

import java.io.IOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.csv.CsvHeader.SkippedRows;
import org.skyshard.ingest.reader.csv.Reading.Form;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;

/** Lists the consistent readings of a text file, and accepts the file only if they give the same table. */
public final class CsvHeaderDetector {
    private static final int MAXIMUM_REPORTED_READING_COUNT = 4;

    private final TableFile file;
    private final ReadOptions options;
    private final TextSample text;

    /** The columns of a fixed-width reading that agrees with the selected one by white space, or null. */
    private @Nullable AlignedColumns alignment;

    private CsvHeaderDetector(TableFile file, TextSample text) {
        this.file = file;
        this.text = text;
        options = file.options();
    }

    public static CsvHeader detectHeader(TableFile file) throws IOException {
        TextSample text = TextSample.readSample(file);
        if (text.text().indexOf(0) >= 0) {
            throw file.createError("the file holds NUL bytes, and is not Parquet, FITS or VOTable");
        }
        if (file.options().format() == null) {
            UnsupportedTextFormats.checkSupported(file, text.text());
        }
        CsvHeaderDetector detector = new CsvHeaderDetector(file, text);
        return detector.createHeader(detector.selectReading());
    }

    private Reading selectReading() {
        return KnownLayouts.findReading(text).filter(this::matchesOptions).orElseGet(this::findAgreedReading);
    }

    private boolean matchesOptions(Reading reading) {
        Character declared = options.getDeclaredDelimiter();
        return options.header() == null
                && (declared == null || declared == reading.getDelimiter().character());
    }

    private Reading findAgreedReading() {
        List<Reading> candidates = selectByColumnNames(new Dialects(file, text).listConsistentReadings());
        ExclusionRules rules = new ExclusionRules(file, text);
        Map<List<List<String>>, Reading> tables = new LinkedHashMap<>();
        candidates.stream()
                .filter(subject ->
                        candidates.stream().noneMatch(candidate -> rules.excludesReading(candidate, subject)))
                .forEach(reading -> tables.putIfAbsent(reading.getTable(), reading));
        List<Reading> readings = tables.isEmpty() ? candidates : List.copyOf(tables.values());
        if (readings.isEmpty()) {
            throw file.createError(
                    text.lines().isEmpty()
                            ? "the file has no header with column names"
                            : "no delimiter gives line "
                                    + text.lines().getFirst().number()
                                    + " and most later lines the same number of fields; set delimiter or skip_lines");
        }
        if (readings.size() > 1
                && (allowsHeaderless() || readings.stream().anyMatch(reading -> reading.form() != Form.NONE))) {
            throw file.createError("the file is ambiguous; set the read options of the correct reading: "
                    + readings.stream()
                            .limit(MAXIMUM_REPORTED_READING_COUNT)
                            .map(Reading::formatChoice)
                            .collect(Collectors.joining("; or ")));
        }
        Reading reading = readings.getFirst();
        if (OtherTables.hasTableAbove(text, reading.names())) {
            throw file.createError(
                    "a second table starts at line " + reading.names().lineNumber()
                            + "; save each table in its own file, or set skip_lines if the lines above it are no table");
        }
        if (options.header() == null && OtherTables.hasPaddedCommentAbove(text, reading)) {
            throw file.createError(
                    "the file is ambiguous: line " + reading.names().lineNumber()
                            + " may be the header, or a row under a commented header; delete the comment above it if it is"
                            + " the header, or replace that comment's # with a space and set format=fixed_width and header=true");
        }
        long commentLineNumber = options.header() == null ? OtherTables.findSecondCommentedHeader(text, reading) : 0;
        if (commentLineNumber > 0) {
            throw OtherTables.createError(file, commentLineNumber);
        }
        if (reading.getDelimiter().kind() == Delimiter.Kind.WHITESPACE && options.getDeclaredDelimiter() == null) {
            candidates.stream()
                    .filter(other -> other.getDelimiter().kind() == Delimiter.Kind.FIXED_WIDTH
                            && other.getTable().equals(reading.getTable()))
                    .forEach(other -> alignment = other.getDelimiter().columns());
        }
        return reading;
    }

    /** If no reading has a column for each of {@code column_names}, all remain, so that the error can give the counts. */
    private List<Reading> selectByColumnNames(List<Reading> readings) {
        List<Reading> matches = readings.stream()
                .filter(reading -> !options.columnNames().isEmpty()
                        && reading.getColumnNames().size()
                                == options.columnNames().size())
                .toList();
        return matches.isEmpty() ? readings : matches;
    }

    private boolean allowsHeaderless() {
        return Boolean.FALSE.equals(options.header()) || !options.columnNames().isEmpty();
    }

    private CsvHeader createHeader(Reading reading) {
        CsvRow names = reading.names();
        if (reading.isSingleColumn()
                && reading.sample().rows.stream()
                        .allMatch(row -> row.getField(0).contains("\u00a0"))
                && options.getDeclaredDelimiter() == null
                && !reading.getRows().isEmpty()) {
            throw file.createError(
                    "no-break spaces (U+00A0) separate the fields; replace them by spaces, or set delimiter=tab if the file has one column");
        }
        if (reading.form() == Form.NONE && !allowsHeaderless()) {
            throw file.createError(
                    "line " + names.lineNumber() + " holds values, but must be a header with a name for each column;"
                            + " add one, or set header=false if it is a row or header=true if it has the names");
        }
        List<String> columnNames = options.columnNames().isEmpty() ? reading.getColumnNames() : options.columnNames();
        if (columnNames.size() != reading.getColumnNames().size()) {
            throw file.createError("column_names has " + columnNames.size() + " names, but line " + names.lineNumber()
                    + " has " + reading.getColumnNames().size() + " fields");
        }
        SkippedRows skippedRows = reading.getDelimiter().isSpace()
                        || reading.sample().typedColumns.get(0)
                ? SkippedRows.COMMENTED
                : reading.getRows().isEmpty() ? SkippedRows.EMPTY : SkippedRows.AMBIGUOUS;
        boolean hasEscapes = reading.getDelimiter().equals(Delimiter.TAB)
                && (!reading.isSingleColumn() || file.hasExtension("tsv"))
                // A writer that quotes every name also quotes every string, and so does not mark escapes by quotes.
                && names.quoted().cardinality() < Math.max(1, names.getPopulatedCount())
                && !TsvEscapes.hasOtherQuoting(reading.sample().rows);
        boolean isSingleSpaced = reading.getDelimiter().kind() == Delimiter.Kind.WHITESPACE
                && text.lines().size() > CsvSample.MAXIMUM_ROW_COUNT
                && reading.getRows().stream()
                        .noneMatch(row -> text.getLine(row.lineNumber()).matches(" .*|.*(  |\t).*|.* "));
        boolean hasRule =
                reading.isUnderlined() && text.getLine(reading.lastLineNumber()).matches("[-=+|,;\\s]+");
        boolean hasPaddedNulls = reading.isSingleColumn()
                && (hasRule || reading.getDelimiter().kind() == Delimiter.Kind.FIXED_WIDTH)
                && text.isPaddedAfter(names.lineNumber());
        // Without a header, the empty lines above the first value may be rows.
        boolean startsWithData = reading.form() == Form.NONE
                && names.lineNumber() == text.lines().getFirst().number();
        // In a single column, numbers may follow words, one of which may equal its name.
        BitSet typedColumns = reading.isSingleColumn()
                ? new BitSet()
                : (BitSet) reading.sample().typedColumns.clone();
        reading.getRows().stream()
                .limit(1)
                .forEach(row -> IntStream.range(0, columnNames.size())
                        .filter(column ->
                                TextValues.isNumber(row.getField(column).replace(',', '.')))
                        .forEach(typedColumns::set));
        long firstRowLineNumber =
                reading.getRows().isEmpty() ? 0 : reading.getRows().getFirst().lineNumber();
        boolean hasCommentBelow = text.comments().stream()
                .anyMatch(comment -> comment.number() > names.lineNumber() && comment.number() < firstRowLineNumber);
        return new CsvHeader(
                isSingleSpaced || hasPaddedNulls
                        ? reading.getDelimiter().withFieldCount(columnNames.size())
                        : reading.getDelimiter().withAlignment(alignment),
                reading.form(),
                names,
                columnNames,
                typedColumns,
                reading.units(),
                reading.lastLineNumber() - (startsWithData ? text.leadingBlankLineCount() : 0),
                skippedRows,
                hasRule,
                hasCommentBelow,
                hasEscapes);
    }
}
