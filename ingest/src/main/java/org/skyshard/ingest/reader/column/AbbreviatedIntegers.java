package org.skyshard.ingest.reader.column;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;

/**
 * The integers of one text column that have an exponent instead of their last digits, such as 1.2345e+10. R writes an exact integer so
 * where that is shorter, but C's %g rounds every integer of that length. Another one with all its digits shows that the writer was R.
 */
public final class AbbreviatedIntegers {
    private static final Pattern SHORTEST_NOTATION = Pattern.compile("-?[1-9]\\.\\d{3,}[1-9]e\\+\\d\\d");

    private @Nullable MalformedValue longestValue;
    private int abbreviatedDigitCount;
    private int completeDigitCount;

    /** Returns {@code field}, with all its digits if R may have abbreviated it. */
    public String expandValue(long row, String field) {
        int signLength = field.startsWith("-") ? 1 : 0;
        int length = field.length() - signLength;
        if (field.indexOf('e') < 0) {
            if (length > completeDigitCount
                    && field.chars().skip(signLength).allMatch(character -> character >= '0' && character <= '9')) {
                completeDigitCount = length;
            }
            return field;
        }
        if (!SHORTEST_NOTATION.matcher(field).matches() || ValueConverter.isRoundedInteger(field)) {
            return field;
        }
        BigDecimal value = new BigDecimal(field);
        int digitCount = value.precision() - value.scale();
        if (digitCount <= length) {
            return field;
        }
        if (digitCount > abbreviatedDigitCount) {
            abbreviatedDigitCount = digitCount;
            longestValue = new MalformedValue(row, ValueConverter.quoteValue(field) + ValueConverter.MISSING_DIGITS);
        }
        return value.toPlainString();
    }

    /** Returns a value that was expanded but may have been rounded, or null. */
    public @Nullable MalformedValue findRoundedValue() {
        return abbreviatedDigitCount > completeDigitCount ? longestValue : null;
    }
}
