package org.skyshard.ingest.reader.csv;

import java.util.List;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.csv.Reading.Form;

/**
 * Any lines are a single column of text. These rules say whether that reading, a reading of several columns, or both are consistent.
 *
 * @param isDeclared whether the extension declares the delimiter that gives the single column
 */
record SingleColumnRules(TextSample text, boolean isDeclared, Reading single, Reading table) {
    enum Result {
        SINGLE_COLUMN,
        TABLE,
        BOTH
    }

    Result compareReadings() {
        if (single.isUnderlined()
                && !table.isUnderlined()
                && !(table.isConfirmed()
                        && table.names().lineNumber() > single.lastLineNumber()
                        && (!isSpace()
                                || table.sample().hasMeasurements()
                                || HeaderRows.hasKnownName(table.names())))) {
            return Result.SINGLE_COLUMN;
        }
        if (table.startsAfter(single)) {
            return table.form() == Form.NONE ? compareWithHeaderless() : compareWithTitled();
        }
        return isSpace() ? compareSplitName() : Result.TABLE;
    }

    /** The single column's name would be a title above rows without a header. */
    private Result compareWithHeaderless() {
        String name = single.names().getField(0);
        boolean mayBeTable = table.sample().hasMeasurements()
                        && table.isRectangular()
                        && (isSpace()
                                || table.getDelimiter().equals(Delimiter.COMMA)
                                || single.getRows().stream().anyMatch(row -> row.hasUnquotedField(".*\\d\\.\\d.*")))
                || !isSpace() && !isDeclared && !HeaderRows.isEntityName(name);
        // NumPy writes any header as a comment, and commas between the values whatever separates the names.
        boolean mayBeNames = table.getDelimiter().equals(Delimiter.COMMA)
                && table.isRectangular()
                && !table.sample().typedColumns.isEmpty()
                && (single.form() == Form.COMMENT
                        || name.matches("(?!\\w mag$)\\w+( \\w+){"
                                + (table.names().fields().size() - 1) + "}"));
        return mayBeNames || mayBeTable && !hasSingleValues() ? Result.BOTH : Result.SINGLE_COLUMN;
    }

    /** The single column's name would be a title, and its first value the header. */
    private Result compareWithTitled() {
        String name = single.names().getField(0);
        boolean isName = HeaderRows.isEntityName(name) && !name.matches(".* (of|by|for|the|per) .*");
        boolean isSeparated = text.getLine(table.names().lineNumber() - 1).isEmpty()
                && !text.getLine(table.names().lineNumber() + 1).isEmpty();
        boolean isConfirmed = HeaderRows.hasKnownName(table.names())
                || table.isUnderlined()
                || table.hasTypedColumn() && (!isSpace() || table.sample().hasMeasurements());
        if (hasQuotes()) {
            return Result.TABLE;
        }

        boolean isIdentifier = name.matches("\\p{Ll}\\S*");
        if (isConfirmed) {
            return isName || isIdentifier && !isSeparated && isSpace() && !HeaderRows.hasKnownName(table.names())
                    ? Result.BOTH
                    : Result.TABLE;
        }
        if (isSeparated && !isName && !isIdentifier && table.isRectangular()) {
            return isSpace() && table.names().fields().size() == 2 ? Result.BOTH : Result.TABLE;
        }
        boolean isDelimited = single.form() == Form.COMMENT
                && !isSpace()
                && table.isRectangular()
                && !text.getLine(table.names().lineNumber())
                        .contains(table.getDelimiter().character() + " ");
        boolean isSingle = isName
                || isIdentifier
                        && (isDeclared && !isDelimited
                                || isSpace()
                                        && !table.hasTypedColumn()
                                        && table.sample().rows.indexOf(table.names()) > 1
                                || table.sample().hasRecurringField(table.names()))
                || isSpace() && (isDeclared || !table.isRectangular() && !name.contains(" "));
        return isSingle ? Result.SINGLE_COLUMN : Result.BOTH;
    }

    /** The single column's name would be split at its spaces. */
    private Result compareSplitName() {
        List<String> words = table.names().fields();
        if (hasQuotes()) {
            return Result.TABLE;
        }
        if (!single.isUnderlined() && isPadded() && !HeaderRows.isNounPhrase(words)) {
            return mayBeRightAligned() ? Result.BOTH : Result.TABLE;
        }
        boolean isHeaderless = table.form() == Form.NONE;
        boolean mayBeOneName = isHeaderless || HeaderRows.mayBeOneName(words);
        if (table.sample().hasMeasurements() && !(hasSingleValues() && mayBeOneName)) {
            return hasDesignations() && mayBeOneName ? Result.BOTH : Result.TABLE;
        }
        if (isDeclared
                || isHeaderless
                        && table.getRows().stream().anyMatch(row -> row.fields().size() == 1)) {
            return (mayBeOneName || !table.isRectangular()) && table.form() != Form.COMMENT
                    ? Result.SINGLE_COLUMN
                    : Result.BOTH;
        }
        if (words.size() == 2
                && HeaderRows.isNounPhrase(words)
                && (table.getRows().stream().anyMatch(row -> row.fields().size() == 1)
                        || words.getFirst().matches("(?i)common|main|spectral|morphological")
                        || hasDesignations() && HeaderRows.isEntityName(words.getFirst()))) {
            return Result.SINGLE_COLUMN;
        }
        boolean isText = table.sample().typedColumns.isEmpty();
        boolean mayBeSingle = mayBeRightAligned()
                || HeaderRows.isNounPhrase(words)
                || mayBeOneName
                        && (words.size() == 2 && isText && !words.getFirst().matches(HeaderRows.FIRST_NAME)
                                || hasDesignations()
                                || !table.isRectangular());
        return mayBeSingle ? Result.BOTH : Result.TABLE;
    }

    /** Returns whether the lines may be one column as pandas' to_string pads it. Numbers under an empty name are pandas' index instead. */
    private boolean mayBeRightAligned() {
        List<String> lines = Stream.concat(Stream.of(single.names()), single.getRows().stream())
                .map(row -> text.getLine(row.lineNumber()))
                .toList();
        boolean hasIndex = table.names().getField(0).isEmpty()
                && table.sample().typedColumns.get(0);
        return hasSingleValues()
                || !hasIndex && AlignedColumns.findRightAlignedSpans(lines).size() == 1;
    }

    private boolean isPadded() {
        return text.lines().stream().anyMatch(line -> line.text().startsWith(" "));
    }

    private boolean isSpace() {
        return table.getDelimiter().isSpace();
    }

    /** Returns whether a quoted field is only part of its line. */
    private boolean hasQuotes() {
        return table.isRectangular()
                && table.sample().rows.stream()
                        .anyMatch(
                                row -> row.fields().size() > 1 && !row.quoted().isEmpty());
    }

    private boolean hasDesignations() {
        return table.names().fields().size() == 2
                && table.getRows().stream().anyMatch(row -> HeaderRows.isCatalogPrefix(row.getField(0)));
    }

    /** Returns whether each line is one timestamp, number or sexagesimal angle. */
    private boolean hasSingleValues() {
        return !single.getRows().isEmpty()
                && single.getRows().stream()
                        .map(row -> row.getField(0))
                        .allMatch(value -> TextValues.isNullValue(value)
                                || TextValues.inferType(value) == DataType.TIMESTAMP
                                || TextValues.isNumber(value.replace(',', '.'))
                                || value.matches(HeaderRows.SEXAGESIMAL) && table.form() == Form.NONE);
    }
}
