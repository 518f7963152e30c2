package org.skyshard.ingest.reader.column;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ArrayText;

/** A list in a text file, in the notation of Skyshard, JSON, Python, NumPy, DuckDB or PostgreSQL. */
public final class ListText {
    /** An element and its separator. NumPy puts only white space between quoted elements and missing values. */
    private static final Pattern ELEMENT = Pattern.compile(
            "\\G(?:(?<quoted>\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+')(?:\\s*+,\\s*+|\\s++|$)"
                    + "|(?<missing>None|nan)\\s++(?=['\"]|None|nan)"
                    + "|(?<bare>[^\\[\\],\\s][^\\[\\],]*+)(?:,\\s*+|$))");

    /** Matches NumPy's ellipsis, and literals such as {@code b'g'} and {@code np.str_('g')}. */
    private static final Pattern UNSUPPORTED_ELEMENT = Pattern.compile("\\.\\.\\.\\s+['\"].*|(?s:[\\w.]*\\(?'.*'\\)?)");

    private static final Pattern ESCAPE = Pattern.compile(
            "\\\\(x\\p{XDigit}{2}|u\\p{XDigit}{4}|U00(?:0\\p{XDigit}|10)\\p{XDigit}{4}|[\\\\\"'/bfnrt])");

    private ListText() {}

    /** Returns whether a REAL would round {@code text}, which may have a decimal comma, or one of its elements if it is a list. */
    public static boolean losesDigitsAsReal(String text) {
        List<@Nullable String> elements = parseElements(text, DataType.REAL);
        return elements == null
                ? TextValues.losesDigitsAsReal(text.replace(',', '.'))
                : elements.stream()
                        .anyMatch(element ->
                                element != null && TextValues.losesDigitsAsReal(TextValues.normalizeText(element)));
    }

    /** Returns the elements' texts, or null if {@code text} is no list. */
    static @Nullable List<@Nullable String> parseElements(String text, DataType elementType) {
        String list = text.strip();
        if (list.startsWith("(") && list.endsWith(",)")) {
            list = list.substring(0, list.length() - 2) + ")";
        }
        if (elementType != DataType.VARCHAR && elementType != DataType.TIMESTAMP) {
            return ArrayText.parseElements(list, elementType);
        }
        if (!list.matches("(?s)\\[.*]|\\(.*\\)|\\{.*}")) {
            return null;
        }
        String contents = list.substring(1, list.length() - 1).strip();
        List<@Nullable String> elements = new ArrayList<>();
        BitSet missingIndexes = new BitSet();
        boolean isPython = true;
        int end = 0;
        for (Matcher element = ELEMENT.matcher(contents); element.find(); end = element.end()) {
            String quoted = element.group("quoted");
            if (quoted != null) {
                elements.add(ESCAPE.matcher(quoted.substring(1, quoted.length() - 1))
                        .replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape.group(1)))));
                continue;
            }
            String word = Objects.requireNonNullElse(element.group("bare"), element.group())
                    .strip();
            if (UNSUPPORTED_ELEMENT.matcher(word).matches()) {
                return null;
            }
            missingIndexes.set(elements.size(), word.equals("None") || word.equals("nan"));
            isPython &= missingIndexes.get(elements.size());
            elements.add(word.equals("null") || word.equals("NULL") ? null : word);
        }
        // Python quotes every string, so beside another unquoted word, None is a string.
        if (isPython) {
            missingIndexes.stream().forEach(index -> elements.set(index, null));
        }
        return end == contents.length() && !contents.endsWith(",") ? elements : null;
    }

    private static String decodeEscape(String escape) {
        int control = "bfnrt".indexOf(escape.charAt(0));
        return escape.length() > 1
                ? Character.toString(Integer.parseInt(escape.substring(1), 16))
                : control >= 0 ? "\b\f\n\r\t".substring(control, control + 1) : escape;
    }
}
