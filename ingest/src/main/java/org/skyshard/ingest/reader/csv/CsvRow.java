package org.skyshard.ingest.reader.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CommentStrategy;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.csv.Delimiter.Kind;

/** A record of a delimited text file. Unquoted fields have no surrounding white space; lines count from 1. */
public record CsvRow(long lineNumber, List<String> fields, BitSet quoted) {
    static CsvReader<CsvRow> createReader(Reader text, Delimiter delimiter) {
        return createReader(text, delimiter, false);
    }

    /** Returns the first rows that match. It accepts stray quotes, which reading with the wrong delimiter produces. */
    static List<CsvRow> parseRows(String text, Delimiter delimiter, Predicate<CsvRow> filter, int maximumRowCount) {
        Function<Boolean, List<CsvRow>> parse =
                isLenient -> createReader(new StringReader(text), delimiter, isLenient).stream()
                        .filter(filter)
                        .limit(maximumRowCount)
                        .toList();
        try {
            return parse.apply(false);
        } catch (CsvParseException e) {
            return parse.apply(true);
        }
    }

    /** FastCSV accepts either white space around quotes or stray quotes, but not both. */
    private static CsvReader<CsvRow> createReader(Reader text, Delimiter delimiter, boolean isLenient) {
        return CsvReader.builder()
                // A fixed-width line is parsed as one unquoted field, which the handler cuts.
                .fieldSeparator(delimiter.columns() == null ? delimiter.character() : '\0')
                .quoteCharacter(delimiter.columns() == null ? '"' : DittoMarkReader.DITTO_MARK)
                .commentStrategy(delimiter.kind() == Kind.WHITESPACE ? CommentStrategy.READ : CommentStrategy.NONE)
                .skipEmptyLines(false)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .allowExtraCharsAfterClosingQuote(isLenient)
                .trimWhitespacesAroundQuotes(!isLenient)
                .build(new Handler(delimiter), correctQuotes(text, delimiter));
    }

    private static Reader correctQuotes(Reader text, Delimiter delimiter) {
        if (delimiter.kind() == Kind.WHITESPACE || delimiter.hasBackslashQuotes()) {
            return new BackslashQuoteReader(text, delimiter.hasBackslashQuotes());
        }
        return delimiter.isSpace() || delimiter.columns() != null
                ? text
                : new DittoMarkReader(text, delimiter.character());
    }

    /** Returns false if text follows a closing quote. */
    static boolean hasValidQuotes(String line, Delimiter delimiter) {
        try {
            return createReader(new StringReader(line), delimiter).stream().count() <= 1;
        } catch (CsvParseException e) {
            return false;
        }
    }

    static CsvRow parseLine(long lineNumber, String line, Delimiter delimiter) {
        return parseRows(line, delimiter, _ -> true, 1).stream()
                .findFirst()
                .map(row -> new CsvRow(lineNumber, row.fields, row.quoted))
                .orElseGet(() -> new CsvRow(lineNumber, List.of(""), new BitSet()));
    }

    /** Returns an empty string beyond the last field. */
    String getField(int index) {
        return index < fields.size() ? fields.get(index) : "";
    }

    int getPopulatedCount() {
        return (int) fields.stream().filter(field -> !field.isEmpty()).count();
    }

    /** Returns the number of fields without the trailing empty ones. */
    int getWidth() {
        return (int) fields.reversed().stream().dropWhile(String::isEmpty).count();
    }

    long getLastLineNumber() {
        return lineNumber
                + String.join("", fields)
                        .chars()
                        .filter(character -> character == '\n')
                        .count();
    }

    boolean hasUnquotedField(String pattern) {
        Predicate<String> matches = Pattern.compile(pattern).asMatchPredicate();
        return IntStream.range(0, fields.size())
                .anyMatch(column -> !quoted.get(column) && matches.test(fields.get(column)));
    }

    boolean hasNumber() {
        return fields.stream().anyMatch(field -> TextValues.isNumber(field.replace(',', '.')));
    }

    /** A column without a name, such as pandas' index, is named by its position. */
    List<String> createColumnNames(int columnCount) {
        return IntStream.range(0, columnCount)
                .mapToObj(column -> getField(column).isBlank()
                        ? "col" + (column + 1)
                        : getField(column).strip())
                .toList();
    }

    CsvRow prependEmptyField() {
        BitSet shifted = new BitSet();
        quoted.stream().forEach(column -> shifted.set(column + 1));
        return new CsvRow(
                lineNumber, Stream.concat(Stream.of(""), fields.stream()).toList(), shifted);
    }

    /** Ignores empty fields. */
    boolean hasDistinctFields() {
        return fields.stream().filter(field -> !field.isEmpty()).distinct().count() == getPopulatedCount();
    }

    boolean startsWithHash() {
        return !quoted.get(0) && fields.getFirst().startsWith("#");
    }

    private static final class Handler extends AbstractBaseCsvCallbackHandler<CsvRow> {
        private static final Splitter TAB_SPLITTER =
                Splitter.on('\t').trimResults(CharMatcher.is('\u00a0')).omitEmptyStrings();
        /** TOPCAT's ASCII format indents every row. Astropy and pandas neither indent nor escape. */
        private static final Pattern TOPCAT_ESCAPE = Pattern.compile("\\\\(['#\\\\])");

        private static final Pattern HORIZONTAL_BORDER = Pattern.compile("[=\\s]*|\\s*\\+[-=][-=+]*\\+\\s*");

        private final Delimiter delimiter;
        private List<String> fields = new ArrayList<>();
        private BitSet quotedFields = new BitSet();
        private final IntList emptyIndexes = new IntArrayList();
        private final StringBuilder line = new StringBuilder();
        private boolean isIndented;

        Handler(Delimiter delimiter) {
            this.delimiter = delimiter;
        }

        @Override
        protected void handleBegin(long lineNumber) {
            fields = new ArrayList<>(fields.size());
            quotedFields = new BitSet();
            emptyIndexes.clear();
            isIndented = false;
            line.setLength(0);
        }

        @Override
        protected void handleComment(char[] buffer, int offset, int length) {
            fields.add("#" + new String(buffer, offset, length));
        }

        @Override
        protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
            String field = length == 0 ? "" : new String(buffer, offset, length);
            if (delimiter.hasPaddedNulls() && index == 0 && length > 0 && field.isBlank()) {
                quotedFields.set(0);
                fields.add("");
            } else if (delimiter.columns() != null) {
                splitLine(field, delimiter.columns());
            } else if (quoted) {
                quotedFields.set(fields.size());
                fields.add(isIndented ? TOPCAT_ESCAPE.matcher(field).replaceAll("$1") : field);
            } else if (delimiter.kind() == Kind.WHITESPACE) {
                isIndented |= index == 0 && length == 0;
                if (delimiter.alignment() != null) {
                    line.append(index == 0 ? "" : " ").append(field);
                }
                if (length == 0 && delimiter.fieldCount() > 0) {
                    emptyIndexes.add(fields.size() + emptyIndexes.size());
                }
                TAB_SPLITTER.split(field).forEach(fields::add);
            } else if (delimiter.kind() != Kind.SPACES || length > 0) {
                String value = TextValues.stripSpaces(field);
                fields.add(value.length() == 1 && value.charAt(0) == DittoMarkReader.DITTO_MARK ? "\"" : value);
            }
        }

        @Override
        protected CsvRow buildRecord() {
            if (fields.size() + emptyIndexes.size() == delimiter.fieldCount()) {
                emptyIndexes.forEach(this::insertEmptyField);
            }
            if (delimiter.alignment() != null
                    && quotedFields.isEmpty()
                    && !fields.isEmpty()
                    && !fields.getFirst().startsWith("#")) {
                fields = delimiter.alignment().reconcileWords(line.toString(), fields);
            }
            return new CsvRow(getStartingLineNumber(), fields.isEmpty() ? List.of("") : fields, quotedFields);
        }

        private void insertEmptyField(int index) {
            for (int column = fields.size(); column >= index; column--) {
                quotedFields.set(column, column > index && quotedFields.get(column - 1));
            }
            fields.add(index, "");
        }

        /** A horizontal border, as STILTS and reStructuredText draw it, is an empty row. */
        private void splitLine(String line, AlignedColumns columns) {
            if (line.stripLeading().startsWith("#")) {
                fields.add(line.strip());
            } else if (HORIZONTAL_BORDER.matcher(line).matches()) {
                fields.add("");
            } else if (delimiter.kind() == Kind.FIXED_WIDTH) {
                fields.addAll(columns.splitLine(line));
            } else {
                CsvRow row = columns.parseBorderedLine(line.strip());
                fields.addAll(row.fields);
                // As after a quote, # after the border starts no comment, and empty cells are a row.
                quotedFields.set(0, row.startsWithHash() || row.getPopulatedCount() == 0);
                quotedFields.or(row.quoted);
            }
        }
    }
}
