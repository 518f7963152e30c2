package org.skyshard.ingest.reader;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/**
 * Finds the column of a text file that is VARCHAR only because of malformed numbers or dates. It would otherwise load
 * without an error, and then compare and sort as text.
 */
final class MalformedValueDetector {
    /** {@code row} is zero-based. */
    record MalformedValue(long row, String problem) {}

    private static final Pattern NUMERIC_DATE =
            Pattern.compile("\\d\\d?([/-])\\d\\d?\\1\\d{4}( .*)?|\\d\\d?/\\d\\d?/\\d\\d");
    /** Text that is no evidence of a text column: a marked number, or the label of a row of totals. */
    private static final Pattern ANNOTATED_NUMBER =
            Pattern.compile("(?i)totals?|\\([\\d.]+\\)|[\\d.]+[-:?*]|[<>~] ?-?[\\d.]+");
    /** Designations such as 61A occur among integers, so a column of integers needs a larger majority. */
    private static final int INTEGERS_PER_TEXT_VALUE = 9;

    private static final int CONCLUSIVE_TEXT_COUNT = 1000;

    private long integerCount;
    private long otherTypedCount;
    private long annotatedCount;
    private long numericDateCount;
    private long textCount;
    private long firstRow;
    private @Nullable String firstValue;
    private boolean isText;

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
            if (NUMERIC_DATE.matcher(value).matches()) {
                numericDateCount++;
            } else if (ANNOTATED_NUMBER.matcher(value).matches()) {
                annotatedCount++;
            } else {
                textCount++;
            }
            isText = isQuoted || textCount > Math.max(CONCLUSIVE_TEXT_COUNT, integerCount + otherTypedCount);
        }
    }

    @Nullable
    MalformedValue findMalformedValue() {
        if (isText || firstValue == null) {
            return null;
        }
        String value = ValueConverter.quoteValue(firstValue);
        if (numericDateCount > textCount && NUMERIC_DATE.matcher(firstValue).matches()) {
            return new MalformedValue(
                    firstRow, value + " does not show the order of day and month; write dates as YYYY-MM-DD");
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
