package org.skyshard.ingest.reader.column;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;

/** Finds the column whose numbers with a decimal comma could all be lists of references, such as {@code 1,2}. */
final class IntegerListDetector {
    private static final Pattern INTEGER_PAIR = Pattern.compile("([1-9]\\d?),([1-9]\\d?)");
    private static final Pattern ROUND_FRACTION = Pattern.compile("[27]?5|50");

    private @Nullable MalformedValue firstPair;
    private boolean hasDecimalNumber;
    private boolean hasOnlyRoundFractions = true;
    private boolean hasOnlySingleDigits = true;
    private boolean hasInteger;

    /** Adds an integer, or a number with a comma. */
    void addNumber(long row, String number) {
        if (hasDecimalNumber) {
            return;
        }
        if (number.indexOf(',') < 0) {
            hasInteger = true;
            return;
        }
        Matcher pair = INTEGER_PAIR.matcher(number);
        if (!pair.matches() || Integer.parseInt(pair.group(1)) >= Integer.parseInt(pair.group(2))) {
            hasDecimalNumber = true;
            return;
        }
        hasOnlyRoundFractions &= ROUND_FRACTION.matcher(pair.group(2)).matches();
        hasOnlySingleDigits &= pair.group(2).length() == 1;
        if (firstPair == null) {
            firstPair = new MalformedValue(
                    row,
                    ValueConverter.quoteValue(number)
                            + " may be a list or a number with a decimal comma; write a list with a space after each comma,"
                            + " or a number with a decimal point");
        }
    }

    /** Returns whether a number of the column is evidence of a decimal comma. */
    boolean hasDecimalNumber() {
        return hasDecimalNumber || firstPair != null && (hasOnlyRoundFractions || !hasInteger && !hasOnlySingleDigits);
    }

    @Nullable
    MalformedValue getFirstPair() {
        return firstPair;
    }
}
