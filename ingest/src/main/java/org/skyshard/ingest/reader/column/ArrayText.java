package org.skyshard.ingest.reader.column;

import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The text that an array cell becomes, such as {@code [1.0, null]}. A string is quoted only if it would be ambiguous. */
public record ArrayText(String text) {
    private static final Pattern ELEMENT = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|[^\\[\\],\\s][^\\[\\],]*");
    private static final Pattern AMBIGUOUS_STRING = Pattern.compile("^(null)?$|^\\s|\\s$|[\\[\\],\"]");

    public static ArrayText formatArray(int length, IntFunction<@Nullable Object> getElement) {
        return new ArrayText(IntStream.range(0, length)
                .mapToObj(index -> formatElement(getElement.apply(index)))
                .collect(Collectors.joining(", ", "[", "]")));
    }

    /** Replaces each element by null whose element in the array {@code mask} is true. */
    static String applyMask(String array, String mask) {
        Matcher flags = ELEMENT.matcher(mask);
        return ELEMENT.matcher(array)
                .replaceAll(_ -> flags.find() && flags.group().equals("true") ? "null" : "$0");
    }

    private static String formatElement(@Nullable Object element) {
        return element instanceof String string
                        && AMBIGUOUS_STRING.matcher(string).find()
                ? '"' + string.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                : String.valueOf(element);
    }

    @Override
    public String toString() {
        return text;
    }
}
