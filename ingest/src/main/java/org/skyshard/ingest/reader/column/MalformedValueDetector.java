package org.skyshard.ingest.reader.column;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * Finds the column of a text file that is VARCHAR only because of malformed numbers or dates. It would otherwise load
 * without an error, and then compare and sort as text.
 */
public final class MalformedValueDetector {
    /** {@code row} is zero-based. */
    public record MalformedValue(long row, String problem) {
        public String formatMessage(TableFile file, String column) {
            return String.valueOf(file.createError(row, column, problem).getMessage());
        }
    }

    private static final Pattern SHORT_YEAR_DATE = Pattern.compile(
            "(?i)\\d\\d?(/\\d\\d?/|-(jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec)-)\\d\\d( \\d\\d?:.*)?");
    /** Text that is no evidence of a text column: a marked number, or the label of a row of totals. */
    private static final Pattern ANNOTATED_NUMBER =
            Pattern.compile("(?i)totals?|\\([\\d.]+\\)|[\\d.]+[-:?*]|[<>~] ?-?[\\d.]+");
    /** Designations such as 61A occur among integers, so a column of integers needs a larger majority. */
    static final int INTEGERS_PER_TEXT_VALUE = 9;

    private static final int CONCLUSIVE_TEXT_COUNT = 1000;

    private long integerCount;
    private long otherTypedCount;
    private long annotatedCount;
    private long shortYearDateCount;
    private long textCount;
    private long firstRow;
    private @Nullable String firstValue;
    private boolean isText;
    private boolean hasQuotedText;

    /** Returns whether the column is known to hold text, so that further values need not be added. */
    boolean isText() {
        return isText;
    }

    /** Adds a value that is not NULL, with its own inferred type. */
    void addValue(long row, String value, DataType type, boolean isQuoted) {
        if (type == DataType.BIGINT || type == DataType.DECIMAL) {
            integerCount++;
        } else if (type != DataType.VARCHAR) {
            otherTypedCount++;
        } else {
            if (firstValue == null) {
                firstRow = row;
                firstValue = value;
            }
            if (SHORT_YEAR_DATE.matcher(value).matches()) {
                shortYearDateCount++;
            } else if (ANNOTATED_NUMBER.matcher(value).matches()) {
                annotatedCount++;
            } else {
                textCount++;
            }
            hasQuotedText |= isQuoted;
            isText = textCount > Math.max(CONCLUSIVE_TEXT_COUNT, integerCount + otherTypedCount);
        }
    }

    /** @param quotesMarkText whether the file has unquoted values, so that a quoted one is meant as text */
    @Nullable
    MalformedValue findMalformedValue(boolean quotesMarkText) {
        if (isText || hasQuotedText && quotesMarkText || firstValue == null) {
            return null;
        }
        String value = ValueConverter.quoteValue(firstValue);
        if (shortYearDateCount > textCount
                && SHORT_YEAR_DATE.matcher(firstValue).matches()) {
            return new MalformedValue(
                    firstRow,
                    value + " does not show the century or the order of its fields; write dates as YYYY-MM-DD");
        }
        long typedCount = integerCount + otherTypedCount;
        long requiredCount = otherTypedCount > 0 ? textCount + 1 : INTEGERS_PER_TEXT_VALUE * textCount;
        return typedCount > 0 && typedCount + annotatedCount >= requiredCount
                ? new MalformedValue(
                        firstRow,
                        value + " is text, but " + typedCount + " other values of the column are not; correct it")
                : null;
    }
}
