package org.skyshard.ingest.reader.column;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;

/**
 * Finds the column whose integers of 2^53 or more, such as 9500000000000000.0, were rounded to a DOUBLE before they were written.
 * One that is no DOUBLE shows that the column has all its digits.
 */
public final class RoundedIntegerDetector {
    private static final int MINIMUM_LENGTH = 17;
    private static final Pattern LONG_WHOLE_NUMBER = Pattern.compile("[-+]?\\d{16,38}[.,]0*");

    private @Nullable MalformedValue firstRoundedValue;
    private boolean hasExactValue;

    public void addValue(long row, String field) {
        if (hasExactValue
                || field.length() < MINIMUM_LENGTH
                || field.indexOf('.') < 0 && field.indexOf(',') < 0
                || !LONG_WHOLE_NUMBER.matcher(field).matches()) {
            return;
        }
        BigDecimal value = new BigDecimal(field.replace(',', '.'));
        double rounded = value.doubleValue();
        if (value.compareTo(new BigDecimal(rounded)) != 0 && value.compareTo(BigDecimal.valueOf(rounded)) != 0) {
            hasExactValue = true;
        } else if (Math.ulp(rounded) > 1 && firstRoundedValue == null) {
            firstRoundedValue = new MalformedValue(
                    row,
                    ValueConverter.quoteValue(field)
                            + " is a floating-point number that is too large to identify one integer; save the column as"
                            + " integers, in pandas with the type Int64");
        }
    }

    public @Nullable MalformedValue findRoundedValue() {
        return hasExactValue ? null : firstRoundedValue;
    }
}
