package org.skyshard.ingest.reader.csv;

import java.util.stream.IntStream;
import org.skyshard.ingest.reader.csv.Reading.Form;
import org.skyshard.ingest.reader.csv.SingleColumnRules.Result;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;

/** Compares two readings with different delimiters. If neither excludes the other, the file is ambiguous. */
final class ExclusionRules {
    private final TableFile file;
    private final ReadOptions options;
    private final TextSample text;

    ExclusionRules(TableFile file, TextSample text) {
        this.file = file;
        this.text = text;
        options = file.options();
    }

    /** Returns whether {@code reading} shows that the delimiter of {@code other} is only part of the values. */
    boolean excludesReading(Reading reading, Reading other) {
        Delimiter delimiter = reading.getDelimiter();
        Delimiter otherDelimiter = other.getDelimiter();
        if (delimiter.equals(otherDelimiter) || maySplitUnits(reading) || mayBeAlignedByTabs(reading, other)) {
            return false;
        }
        if (reading.isSelfIdentifying() || other.isSelfIdentifying()) {
            return !other.isSelfIdentifying();
        }
        if (isOnlyLastLine(other, reading) || isOnlyLastLine(reading, other)) {
            return other.getRows().isEmpty();
        }
        if (takesPrecedence(reading, other) || takesPrecedence(other, reading)) {
            return !takesPrecedence(other, reading);
        }
        if (reading.isSingleColumn() || other.isSingleColumn()) {
            boolean isDeclared = file.hasExtension("[ct]sv|rdb");
            return reading.isSingleColumn()
                    ? new SingleColumnRules(text, isDeclared, reading, other).compareReadings() == Result.SINGLE_COLUMN
                    : new SingleColumnRules(text, isDeclared, other, reading).compareReadings() == Result.TABLE;
        }
        boolean hasStrongerDelimiter = !delimiter.isSpace() && otherDelimiter.isSpace();
        if (!reading.isRectangular()) {
            return !other.isRectangular() && hasStrongerDelimiter;
        }
        boolean mayDiscardRows = reading.startsAfter(other) && !reading.isConfirmed();
        if (!other.isRectangular()) {
            return !mayDiscardRows || otherDelimiter.isSpace() && !other.isConfirmed();
        }
        boolean splitsSameNames = delimiter.isSpace()
                && otherDelimiter.isSpace()
                && reading.names().lineNumber() == other.names().lineNumber();
        if (!splitsSameNames && reading.isConfirmed() != other.isConfirmed()) {
            if (delimiter.isSpace()
                    && otherDelimiter.columns() != null
                    && reading.startsAfter(other)
                    && !HeaderRows.hasKnownName(reading.names())) {
                // The title is aligned with every row.
                return false;
            }
            return reading.isConfirmed();
        }
        if (other.startsAfter(reading)) {
            // The title of the other reading is a complete row of this one.
            return otherDelimiter.isSpace()
                    && !(reading.form() == Form.COMMENT && delimiter.isSpace())
                    && !(other.form() == Form.COMMENT && reading.form() != Form.ROW && reading.form() != Form.NONE)
                    && (!other.isConfirmed() || reading.isConfirmed() && !HeaderRows.hasKnownName(other.names()));
        }
        // Spaces, and commas that a space or a fraction follows, also occur inside fields.
        return !mayDiscardRows
                && (otherDelimiter.isSpace()
                        ? hasStrongerDelimiter && !reading.names().hasUnquotedField(".*  .*")
                                || (options.delimiter() != null
                                        ? delimiter.equals(Delimiter.WHITESPACE)
                                        : delimiter.columns() != null
                                                && reading.names().getField(0).isEmpty())
                        : otherDelimiter.equals(Delimiter.COMMA)
                                && !delimiter.isSpace()
                                && !reading.names().hasUnquotedField(".*,\\S.*"));
    }

    /** Two tabs between names may align them, so that the values under the empty name belong to another one. */
    private static boolean mayBeAlignedByTabs(Reading reading, Reading other) {
        CsvRow names = reading.names();
        return reading.getDelimiter().equals(Delimiter.TAB)
                && other.getDelimiter().isSpace()
                && other.isRectangular()
                && IntStream.range(1, names.getWidth())
                        .filter(column -> names.getField(column).isEmpty()
                                && !names.getField(column - 1).isEmpty())
                        .anyMatch(column -> reading.getRows().stream()
                                .anyMatch(row -> !row.getField(column).isEmpty()));
    }

    /** "RA, deg" above "155,1" may be one column with a decimal comma. */
    private boolean maySplitUnits(Reading reading) {
        return reading.getDelimiter().equals(Delimiter.COMMA)
                && !reading.isSingleColumn()
                && HeaderRows.hasOnlyUnitCommas(text.getLine(reading.names().lineNumber()))
                && reading.getRows().stream()
                        .noneMatch(row -> text.getLine(row.lineNumber()).matches(".*(\\.\\d+,|,\\d+\\.|\\D,|,\\D).*"));
    }

    /** Returns whether {@code reading} has no data, and its header is a row of {@code other}. */
    private static boolean isOnlyLastLine(Reading reading, Reading other) {
        return reading.getRows().isEmpty() && !reading.isConfirmed() && reading.startsAfter(other);
    }

    /**
     * A line with a delimiter that no space follows is no title. It is not split at spaces or, if the extension declares it, at other delimiters.
     * In a .csv file, a capitalized line above it is a title.
     */
    private boolean takesPrecedence(Reading reading, Reading other) {
        char character = reading.getDelimiter().character();
        boolean isDelimited = character != ' '
                && !reading.isSingleColumn()
                && reading.form() == Form.ROW
                && reading.isRectangular()
                && !text.getLine(reading.names().lineNumber()).contains(character + " ");
        boolean isCsv = character == ',' && file.hasExtension("csv");
        // Spreadsheets also write semicolons and tabs to .csv files.
        boolean isDeclared =
                isCsv && other.getDelimiter().character() == '|' || character == '\t' && file.hasExtension("tsv");
        return isDelimited
                && (other.startsAfter(reading)
                        || (other.getDelimiter().isSpace() || isDeclared) && !reading.startsAfter(other)
                        || isCsv
                                && other.isSingleColumn()
                                && !other.names().getField(0).matches("\\p{Ll}.*"));
    }
}
