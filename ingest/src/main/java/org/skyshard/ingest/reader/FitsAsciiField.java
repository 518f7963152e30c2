package org.skyshard.ingest.reader;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import uk.ac.starlink.fits.FitsHeader;
import uk.ac.starlink.table.TableFormatException;

/**
 * One column of a FITS ASCII table (FITS 4.0, section 7.2.5).
 *
 * @param code the letter of TFORM
 * @param fractionDigitCount the digits after the implicit decimal point of a number that has no explicit one
 * @param nullText TNULL without surrounding spaces, or null if the header has none
 */
record FitsAsciiField(
        char code,
        int offset,
        int width,
        int fractionDigitCount,
        @Nullable String nullText,
        double scale,
        BigDecimal zero) {
    private static final Pattern FORM = Pattern.compile(" *([AIFED])(\\d{1,8})(?:\\.(\\d{1,8}))? *");
    private static final Pattern INTEGER = Pattern.compile("[+-]?\\d{1,100}");

    /** As in Fortran, an exponent with a sign needs no letter. */
    private static final Pattern REAL =
            Pattern.compile("([+-]?(?:\\d++\\.?+\\d*+|\\.\\d++))(?:(?:[EeDd]|(?=[+-]))([+-]?\\d{1,9}))?");

    private static final int MAXIMUM_INTEGER_WIDTH = 9;

    /** {@code number} counts the columns from 1. */
    static FitsAsciiField parseField(FitsHeader header, int number, int rowBytes) throws IOException {
        String formText = header.getRequiredStringValue("TFORM" + number);
        Matcher form = FORM.matcher(formText);
        if (!form.matches()) {
            throw new TableFormatException("invalid TFORM" + number + " '" + formText + "'");
        }
        int offset = header.getRequiredIntValue("TBCOL" + number) - 1;
        int width = Integer.parseInt(form.group(2));
        if (offset < 0 || offset > rowBytes - width) {
            throw new TableFormatException("TBCOL%d = %d and TFORM%1$d = '%s' lie outside the row of NAXIS1 = %d bytes"
                    .formatted(number, offset + 1, formText, rowBytes));
        }
        // The standard requires a string, but astropy also writes and reads a number.
        String nullText = header.getStringValue("TNULL" + number);
        Number nullNumber = header.getNumberValue("TNULL" + number);
        return new FitsAsciiField(
                form.group(1).charAt(0),
                offset,
                width,
                Integer.parseInt(Objects.requireNonNullElse(form.group(3), "0")),
                nullText != null ? nullText.strip() : nullNumber != null ? nullNumber.toString() : null,
                Objects.requireNonNullElse(header.getDoubleValue("TSCAL" + number), 1.0),
                new BigDecimal(Objects.toString(header.getNumberValue("TZERO" + number), "0")));
    }

    /** The width of a field limits neither the exponent of a real number nor its binary digits. */
    Class<?> getContentClass() {
        if (code == 'A') {
            return String.class;
        }
        if (!isInteger()) {
            return Double.class;
        }
        return width <= MAXIMUM_INTEGER_WIDTH && zero.signum() == 0 ? Integer.class : Long.class;
    }

    /** Returns the text of a malformed number, whose conversion then fails with its row and column. */
    @Nullable
    Object parseCell(byte[] row) {
        if (!Utf8.isWellFormed(row, offset, width)) {
            throw new IllegalArgumentException(
                    "the field at byte " + (offset + 1) + " of a row is neither ASCII nor UTF-8");
        }
        String text = new String(row, offset, width, StandardCharsets.UTF_8)
                .replace('\0', ' ')
                .strip();
        if (text.equals(nullText) || text.isEmpty() && code != 'I') {
            return null;
        }
        return switch (code) {
            case 'A' -> text;
            case 'I' -> parseInteger(text.isEmpty() ? "0" : text);
            default -> parseReal(text);
        };
    }

    private boolean isInteger() {
        return code == 'I' && scale == 1 && zero.stripTrailingZeros().scale() <= 0;
    }

    private Object parseInteger(String text) {
        if (!INTEGER.matcher(text).matches()) {
            return text;
        }
        BigInteger value = new BigInteger(text);
        return isInteger() ? value.add(zero.toBigInteger()) : (Object) scaleValue(value.doubleValue());
    }

    private Object parseReal(String text) {
        Matcher number = REAL.matcher(text);
        if (!number.matches()) {
            return text;
        }
        int exponent = Integer.parseInt(Objects.requireNonNullElse(number.group(2), "0"))
                - (number.group(1).contains(".") ? 0 : fractionDigitCount);
        double value = Double.parseDouble(number.group(1) + "E" + exponent);
        return Double.isFinite(value) ? (Object) scaleValue(value) : text;
    }

    private double scaleValue(double value) {
        return zero.signum() == 0 ? scale * value : zero.doubleValue() + scale * value;
    }
}
