package org.skyshard.ingest.reader.input;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * What the user declares about a file. A null component is not declared. An invalid value is INVALID_INPUT.
 *
 * @param delimiter a comma, tab, semicolon or pipe, or a space for runs of whitespace
 * @param header whether the file has a line of column names
 * @param skipLines the number of lines to ignore at the start of the file
 * @param columnNames names that replace those of the file, or an empty list
 * @param emptyLines what an empty line is in a table of one column
 */
public record ReadOptions(
        @Nullable Format format,
        @Nullable Character delimiter,
        @Nullable Boolean header,
        int skipLines,
        List<String> columnNames,
        @Nullable EmptyLines emptyLines) {
    /** The values of the option {@code format}. ASCII has columns that whitespace separates. */
    public enum Format {
        CSV,
        TSV,
        ASCII,
        FIXED_WIDTH,
        ECSV,
        IPAC,
        MRT,
        VOTABLE,
        FITS,
        PARQUET;

        public String getOptionValue() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The values of the option {@code empty_lines}. A kept line is a row whose value is NULL. */
    public enum EmptyLines {
        KEEP,
        SKIP
    }

    public static final List<String> KEYS =
            List.of("format", "delimiter", "header", "skip_lines", "column_names", "empty_lines");

    private static final ImmutableBiMap<String, Character> DELIMITERS =
            ImmutableBiMap.of("comma", ',', "tab", '\t', "semicolon", ';', "pipe", '|', "space", ' ');

    public static final ReadOptions NONE = new ReadOptions(null, null, null, 0, List.of(), null);

    public ReadOptions {
        columnNames = List.copyOf(columnNames);
        if (delimiter != null && !DELIMITERS.containsValue(delimiter)) {
            throw createDelimiterError(delimiter.toString());
        }
        if (skipLines < 0) {
            throw createSkipLinesError(Integer.toString(skipLines));
        }
        Set<String> distinctNames = new HashSet<>();
        for (String name : columnNames) {
            if (name.isBlank() || !distinctNames.add(name)) {
                throw createError("column_names", "distinct names that are not empty", String.join(",", columnNames));
            }
        }
    }

    /** Sets the option {@code key} from its text. Commas separate the names of {@code column_names}. */
    public ReadOptions withOption(String key, String value) {
        return switch (key) {
            case "format" -> new ReadOptions(parseFormat(value), delimiter, header, skipLines, columnNames, emptyLines);
            case "delimiter" ->
                new ReadOptions(format, parseDelimiter(value), header, skipLines, columnNames, emptyLines);
            case "header" -> new ReadOptions(format, delimiter, parseHeader(value), skipLines, columnNames, emptyLines);
            case "skip_lines" ->
                new ReadOptions(format, delimiter, header, parseSkipLines(value), columnNames, emptyLines);
            case "empty_lines" ->
                new ReadOptions(format, delimiter, header, skipLines, columnNames, parseEmptyLines(value));
            case "column_names" ->
                withColumnNames(Splitter.on(',').trimResults().splitToList(value));
            default -> throw createError("the name of a read option", "one of " + String.join(", ", KEYS), key);
        };
    }

    /** Returns {@code delimiter}, else that of {@code format}, which must be one of delimited text, else null. */
    public @Nullable Character getDeclaredDelimiter() {
        if (delimiter != null || format == null) {
            return delimiter;
        }
        return format == Format.CSV ? ',' : format == Format.TSV ? '\t' : ' ';
    }

    public ReadOptions withColumnNames(List<String> names) {
        return new ReadOptions(format, delimiter, header, skipLines, names, emptyLines);
    }

    /** Returns the text that {@link #withOption} accepts for each declared option other than {@code column_names}. */
    public Map<String, String> formatScalarOptions() {
        Map<String, String> values = new LinkedHashMap<>();
        if (format != null) {
            values.put("format", format.getOptionValue());
        }
        if (delimiter != null) {
            values.put("delimiter", DELIMITERS.inverse().get(delimiter));
        }
        if (header != null) {
            values.put("header", header.toString());
        }
        if (skipLines > 0) {
            values.put("skip_lines", Integer.toString(skipLines));
        }
        if (emptyLines != null) {
            values.put("empty_lines", emptyLines.name().toLowerCase(Locale.ROOT));
        }
        return values;
    }

    private static Format parseFormat(String value) {
        return Arrays.stream(Format.values())
                .filter(format -> format.name().equalsIgnoreCase(value.strip()))
                .findFirst()
                .orElseThrow(() -> createError(
                        "format",
                        Arrays.stream(Format.values())
                                .map(Format::getOptionValue)
                                .collect(Collectors.joining(", ", "one of ", "")),
                        value));
    }

    private static char parseDelimiter(String value) {
        if (value.length() == 1) {
            return value.charAt(0);
        }
        String name = value.strip().toLowerCase(Locale.ROOT);
        Character delimiter = DELIMITERS.get(
                switch (name) {
                    case "\\t" -> "tab";
                    case "whitespace" -> "space";
                    default -> name;
                });
        if (delimiter == null) {
            throw createDelimiterError(value);
        }
        return delimiter;
    }

    private static boolean parseHeader(String value) {
        return switch (value.strip().toLowerCase(Locale.ROOT)) {
            case "true", "yes" -> true;
            case "false", "no" -> false;
            default -> throw createError("header", "true or false", value);
        };
    }

    private static EmptyLines parseEmptyLines(String value) {
        return switch (value.strip().toLowerCase(Locale.ROOT)) {
            case "keep" -> EmptyLines.KEEP;
            case "skip" -> EmptyLines.SKIP;
            default -> throw createError("empty_lines", "keep or skip", value);
        };
    }

    private static int parseSkipLines(String value) {
        Integer lineCount = Ints.tryParse(value.strip());
        if (lineCount == null) {
            throw createSkipLinesError(value);
        }
        return lineCount;
    }

    private static SkyshardException createDelimiterError(String value) {
        return createError(
                "delimiter", "one of " + String.join(", ", DELIMITERS.keySet()) + ", or that character", value);
    }

    private static SkyshardException createSkipLinesError(String value) {
        return createError("skip_lines", "an integer from 0 to " + Integer.MAX_VALUE, value);
    }

    private static SkyshardException createError(String subject, String expected, String value) {
        return new SkyshardException(
                ErrorCode.INVALID_INPUT, subject + " must be " + expected + ", but is '" + value + "'");
    }
}
