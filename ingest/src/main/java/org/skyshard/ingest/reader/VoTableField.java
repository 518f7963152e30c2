package org.skyshard.ingest.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import java.lang.reflect.Array;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.ArrayCell;
import org.skyshard.ingest.reader.column.TextValues;

/**
 * Corrects the cells that STIL decodes for one FIELD. STIL turns malformed text and astropy's {@code +InF} into NULL or
 * zero, reads astropy's {@code 011} as one bit, reads one character of a longer text if the FIELD declares one, and applies the null value only to integer scalars.
 *
 * @param datatype as the file declares it
 * @param nullText the attribute {@code null} of VALUES, or empty
 * @param isUnpaddedText whether STIL reads the FIELD's text as an array of code units, for {@link #decodeText}
 */
record VoTableField(String datatype, String nullText, boolean isArray, boolean isUnpaddedText) {
    private static final Splitter WORD_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    /** Returns a value that {@code ValueConverter.append} accepts. {@code text} is null in a binary table. */
    @Nullable
    Object correctCell(@Nullable Object cell, @Nullable String text) {
        // STIL replaces malformed bytes.
        if (text == null
                && datatype.equals("char")
                && (cell instanceof String[] strings ? String.join("", strings) : String.valueOf(cell))
                        .contains("\uFFFD")) {
            throw createEncodingError();
        }
        if (isArray && text != null && !datatype.equals("char") && !datatype.equals("unicodeChar")) {
            return parseArray(text);
        }
        if (isArray && cell != null) {
            return ArrayCell.readElements(Array.getLength(cell), index -> correctElement(Array.get(cell, index)));
        }
        if (cell instanceof Character && text != null) {
            return text;
        }
        boolean isDecoded = cell instanceof Number number ? Double.isFinite(number.doubleValue()) : cell != null;
        if (!isDecoded && text != null) {
            String word = text.strip();
            return word.equals("?") || isNullValue(word) ? null : word;
        }
        if (cell instanceof Number && !nullText.isEmpty() && isNullValue(cell.toString())) {
            return null;
        }
        return datatype.equals("bit") && cell instanceof Short bits ? Boolean.valueOf(bits != 0) : cell;
    }

    /** As {@link #correctCell}, for unpadded text. A binary table without null flags has no empty strings and no trailing spaces. */
    @Nullable
    Object decodeText(@Nullable Object cell, @Nullable String text, boolean hasNullFlags) {
        if (text != null) {
            return text;
        }
        if (!(cell instanceof short[] codeUnits)) {
            return null;
        }
        StringBuilder value = new StringBuilder(codeUnits.length);
        for (int index = 0; index < codeUnits.length && codeUnits[index] != 0; index++) {
            value.append((char) codeUnits[index]);
        }
        String decoded = value.toString();
        if (datatype.equals("char")) {
            byte[] bytes = decoded.getBytes(ISO_8859_1);
            if (!Utf8.isWellFormed(bytes)) {
                throw createEncodingError();
            }
            decoded = new String(bytes, UTF_8);
        }
        if (!hasNullFlags) {
            return CharMatcher.is(' ').trimTrailingFrom(decoded);
        }
        return decoded.isEmpty() ? StilFormat.EMPTY_TEXT : decoded;
    }

    private static IllegalArgumentException createEncodingError() {
        return new IllegalArgumentException(
                "a binary char cell is neither ASCII nor UTF-8; use TABLEDATA or unicodeChar");
    }

    private @Nullable ArrayCell parseArray(String text) {
        List<String> words = datatype.equals("bit")
                ? Splitter.fixedLength(1).trimResults().omitEmptyStrings().splitToList(text)
                : WORD_SPLITTER.splitToList(text);
        return words.isEmpty() ? null : ArrayCell.readElements(words.size(), index -> parseElement(words.get(index)));
    }

    /** A malformed element stays as it is written. */
    private @Nullable Object parseElement(String word) {
        if (word.equals("?") || isNullValue(word)) {
            return null;
        }
        Object value = switch (datatype) {
            case "bit", "boolean" -> TextValues.parseBoolean(word);
            case "unsignedByte", "short", "int", "long" -> parseInteger(word);
            default -> parseFloatingPoint(word);
        };
        return Objects.requireNonNullElse(value, word);
    }

    private @Nullable Object parseFloatingPoint(String word) {
        if (TextValues.isInfinity(word)) {
            return word.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        if (!TextValues.isNumber(word)) {
            return null;
        }
        boolean isFloat = datatype.startsWith("float");
        double value = TextValues.parseNumber(word, isFloat ? DataType.REAL : DataType.DOUBLE);
        return Double.isInfinite(value) ? null : isFloat ? (Object) (float) value : (Object) value;
    }

    private static @Nullable Long parseInteger(String word) {
        return word.startsWith("0x")
                ? Longs.tryParse(word.substring(2), 16)
                : Longs.tryParse(word.startsWith("+") ? word.substring(1) : word);
    }

    private @Nullable Object correctElement(@Nullable Object element) {
        if (datatype.equals("boolean") && element instanceof Short code) {
            return "TtFf10".indexOf(code) < 0 ? null : "Tt1".indexOf(code) >= 0;
        }
        return element == null || (!nullText.isEmpty() || element instanceof String) && isNullValue(element.toString())
                ? null
                : element;
    }

    private boolean isNullValue(String word) {
        boolean isFloatingPoint = datatype.startsWith("float") || datatype.startsWith("double");
        Object nullValue = isFloatingPoint ? parseFloatingPoint(nullText) : parseInteger(nullText);
        return nullValue == null
                ? word.equals(nullText)
                : nullValue.equals(isFloatingPoint ? parseFloatingPoint(word) : parseInteger(word));
    }
}
