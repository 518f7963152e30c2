package org.skyshard.common.vector;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/** The text of an array, such as {@code [1.0, null]}. A string is quoted only if it would be ambiguous. */
public final class ArrayText {
    private static final Pattern ELEMENT = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|[^\\[\\],\\s][^\\[\\],]*+");
    /** Includes the NULLs and string literals of SQL and Python, which the loader also accepts in a list. */
    private static final Pattern AMBIGUOUS_STRING = Pattern.compile(
            "^(null|NULL)?$|^(None|nan)(\\s|$)|^\\s|\\s$|[\\[\\],\"]|^'|^\\.\\.\\.\\s|(?s:^[\\w.]*+\\(?'.*'\\)?$)");

    private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\\"])");
    private static final Pattern SEPARATORS = Pattern.compile("\\s*+x(\\s*+,\\s*+x)*+\\s*+");
    private static final Set<String> BRACKETS = Set.of("[]", "()", "{}");

    private static final int PIECE_ELEMENT_COUNT = 4096;

    private ArrayText() {}

    public static String formatElements(List<? extends @Nullable Object> elements) {
        StringBuilder text = new StringBuilder("[");
        for (Object element : elements) {
            text.append(text.length() == 1 ? "" : ", ");
            if (element instanceof String string
                    && AMBIGUOUS_STRING.matcher(string).find()) {
                text.append('"')
                        .append(string.replace("\\", "\\\\").replace("\"", "\\\""))
                        .append('"');
            } else {
                text.append(element);
            }
        }
        return text.append(']').toString();
    }

    /** Returns a VARCHAR vector. */
    public static ColumnVector formatArrays(ColumnVector arrays, DataType type, int rowCount) {
        ArrayView array = new ArrayView(type);
        ColumnBuilder texts = ColumnBuilder.create(DataType.VARCHAR);
        for (int row = 0; row < rowCount; row++) {
            texts.appendObject(array.selectRow(arrays, row) ? formatArray(array, type) : null);
        }
        return texts.build();
    }

    public static String formatArray(ArrayView array, DataType type) {
        return formatRange(array, type, 0, array.getElementCount());
    }

    /** Returns at least 1. */
    public static int countPieces(ArrayView array) {
        return Math.max(1, Math.ceilDiv(array.getElementCount(), PIECE_ELEMENT_COUNT));
    }

    /** Returns a substring of {@link #formatArray}, which is the concatenation of all pieces. */
    public static String formatPiece(ArrayView array, DataType type, int pieceIndex) {
        int from = pieceIndex * PIECE_ELEMENT_COUNT;
        int to = Math.min(array.getElementCount(), from + PIECE_ELEMENT_COUNT);
        String text = formatRange(array, type, from, to);
        String piece = to == array.getElementCount() ? text : text.substring(0, text.length() - 1);
        return from == 0 ? piece : ", " + piece.substring(1);
    }

    private static String formatRange(ArrayView array, DataType type, int from, int to) {
        List<@Nullable Object> elements = array.toList(from, to);
        if (type == DataType.TIMESTAMP_ARRAY) {
            elements.replaceAll(element -> element instanceof Long micros
                    ? LocalDate.EPOCH.atStartOfDay().plus(micros, ChronoUnit.MICROS)
                    : null);
        }
        return formatElements(elements);
    }

    /**
     * Returns the elements' texts, or null if {@code text} is no array. Numbers and Booleans may also be separated by spaces alone,
     * as numpy prints them.
     */
    public static @Nullable List<@Nullable String> parseElements(String text, DataType elementType) {
        String array = text.strip();
        if (array.length() < 2 || !BRACKETS.contains(array.charAt(0) + array.substring(array.length() - 1))) {
            return null;
        }
        String contents = array.substring(1, array.length() - 1).strip();
        List<@Nullable String> elements = new ArrayList<>();
        if (contents.isEmpty()) {
            return elements;
        }
        if (elementType != DataType.VARCHAR && elementType != DataType.TIMESTAMP) {
            Splitter splitter = contents.contains(",")
                    ? Splitter.on(',')
                    : Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
            splitter.split(contents).forEach(element -> elements.add(parseElement(element.strip())));
            return elements;
        }
        String separators = ELEMENT.matcher(contents).replaceAll(element -> {
            elements.add(parseElement(element.group().strip()));
            return "x";
        });
        return SEPARATORS.matcher(separators).matches() ? elements : null;
    }

    /** Replaces each element by null whose element in the array {@code mask} is true. */
    public static String applyMask(String array, String mask) {
        Matcher flags = ELEMENT.matcher(mask);
        return ELEMENT.matcher(array)
                .replaceAll(_ -> flags.find() && flags.group().equals("true") ? "null" : "$0");
    }

    private static @Nullable String parseElement(String element) {
        if (element.length() >= 2 && element.startsWith("\"") && element.endsWith("\"")) {
            return ESCAPE.matcher(element.substring(1, element.length() - 1)).replaceAll("$1");
        }
        return element.equals("null") ? null : element;
    }
}
