package org.skyshard.ingest.reader.csv;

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
        if (delimiter.equals(otherDelimiter)) {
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
            Reading single = reading.isSingleColumn() ? reading : other;
            boolean isDeclared =
                    file.hasExtension("[ct]sv|rdb") && !single.getDelimiter().equals(Delimiter.SEMICOLON);
            return reading.isSingleColumn()
                    ? new SingleColumnRules(text, isDeclared, reading, other).compareReadings() == Result.SINGLE_COLUMN
                    : new SingleColumnRules(text, isDeclared, other, reading).compareReadings() == Result.TABLE;
        }
        if (!reading.isRectangular()) {
            return !other.isRectangular() && !delimiter.isSpace() && otherDelimiter.isSpace();
        }
        if (!other.isRectangular()) {
            return !reading.startsAfter(other)
                    || reading.isConfirmed()
                    || !delimiter.isSpace() && otherDelimiter.isSpace() && !other.isConfirmed();
        }

        boolean splitsSameNames = delimiter.isSpace()
                && otherDelimiter.isSpace()
                && reading.names().lineNumber() == other.names().lineNumber();
        if (!splitsSameNames
                && reading.isConfirmed() != other.isConfirmed()
                && (reading.isConfirmed() || !other.startsAfter(reading))) {
            return reading.isConfirmed()
                    && (reading.hasTypedColumn() || !reading.startsAfter(other) || !delimiter.isSpace());
        }
        if (other.startsAfter(reading)) {
            // The title of the other reading is a complete row of this one.
            return !other.isConfirmed()
                            && (!delimiter.isSpace() || otherDelimiter.isSpace() && reading.form() != Form.NONE)
                    || reading.isConfirmed() && otherDelimiter.isSpace() && !HeaderRows.hasKnownName(other.names());
        }
        if (reading.startsAfter(other) && !reading.isConfirmed()) {
            return false;
        }
        // Spaces, and commas that a space or a fraction follows, also occur inside fields.
        return otherDelimiter.isSpace()
                ? !delimiter.isSpace() && !reading.names().hasUnquotedField(".*  .*") && !hasStrayQuote(reading)
                        || delimiter.equals(Delimiter.WHITESPACE) && options.delimiter() != null
                        || delimiter.columns() != null
                                && options.delimiter() == null
                                && reading.names().getField(0).isEmpty()
                                && reading.getRows().getFirst().getField(0).equals("0")
                : otherDelimiter.equals(Delimiter.COMMA)
                        && !delimiter.isSpace()
                        && !reading.names().hasUnquotedField(".*,\\S.*");
    }

    /** Returns whether {@code reading} has no data, and its header is a row of {@code other}. */
    private static boolean isOnlyLastLine(Reading reading, Reading other) {
        return reading.getRows().isEmpty() && !reading.isConfirmed() && reading.startsAfter(other);
    }

    /**
     * A delimiter between names that no space follows is not prose. It splits its line in preference to spaces, and that line is no title.
     * If the extension declares it, it also precedes a single column.
     */
    private boolean takesPrecedence(Reading reading, Reading other) {
        char character = reading.getDelimiter().character();
        if (character == ' '
                || reading.isSingleColumn()
                || reading.form() != Form.ROW
                || !reading.isRectangular()
                || hasStrayQuote(reading)
                || character != '\t'
                        && text.getLine(reading.names().lineNumber()).contains(character + " ")) {
            return false;
        }
        boolean isDeclared =
                character == ',' && file.hasExtension("csv") || character == '\t' && file.hasExtension("tsv");
        return other.startsAfter(reading)
                || other.getDelimiter().isSpace() && !reading.startsAfter(other)
                || isDeclared
                        && (other.isSingleColumn() && !other.names().getField(0).matches("\\p{Ll}.*")
                                || !reading.startsAfter(other));
    }

    private static boolean hasStrayQuote(Reading reading) {
        return reading.getRows().stream().anyMatch(row -> row.hasUnquotedField(".* \"[^\"]+"));
    }
}
