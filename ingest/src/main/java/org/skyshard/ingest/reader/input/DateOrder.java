package org.skyshard.ingest.reader.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The order of day and month in a text file's dates such as {@code 03/02/2024}. Messages hold the ordinal. */
public enum DateOrder {
    UNKNOWN,
    DAY_FIRST,
    MONTH_FIRST;

    private static final Pattern NUMERIC_DATE = Pattern.compile("(\\d\\d?)([/-])(\\d\\d?)\\2(\\d{4})(,? .*|)");

    public static boolean isNumericDate(String text) {
        return !text.isEmpty()
                && Character.isDigit(text.charAt(0))
                && NUMERIC_DATE.matcher(text).matches();
    }

    /** Returns the text unchanged unless it is a numeric date that this order determines. */
    public String moveYearFirst(String text) {
        Matcher date = NUMERIC_DATE.matcher(text);
        if (!date.matches() || this == UNKNOWN && Integer.parseInt(date.group(1)) != Integer.parseInt(date.group(3))) {
            return text;
        }
        return date.replaceFirst(this == MONTH_FIRST ? "$4-$1-$3$5" : "$4-$3-$1$5");
    }
}
