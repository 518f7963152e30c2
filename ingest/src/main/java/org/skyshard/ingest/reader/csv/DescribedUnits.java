package org.skyshard.ingest.reader.csv;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The hours and radians that a column's name, or prose before the data, suggests for a coordinate. Such a unit ends in a question mark, so
 * that nothing converts by it and its use as a position is an error. A value outside the unit's range refutes it.
 */
public final class DescribedUnits {
    private record Suggestion(String unit, double limit) {}

    private static final Suggestion HOURS = new Suggestion("h?", 24);
    private static final Suggestion RADIANS = new Suggestion("rad?", 6.3);
    private static final Suggestion DECLINATION_RADIANS = new Suggestion("rad?", 1.6);
    private static final String RIGHT_ASCENSION = "ra|r\\.a|alpha|right.?ascensions?";
    private static final String DECLINATION = "dec?|decl|delta|declinations?";
    private static final String POSITIONS = "(?:position|coord(?:inate)?)s?(?! angle| error)|angles|(?<=; )units?";
    private static final String HOURS_OR_RADIANS = "h|(?i:hrs?|hours?|hourangle|rad(ians?)?)";
    private static final String NAME_SUFFIX = "([jb]?\\d{4}|[^\\p{L}\\d].*)?";
    private static final Pattern RIGHT_ASCENSION_NAME =
            Pattern.compile("(?i)_?(" + RIGHT_ASCENSION + ")" + NAME_SUFFIX);
    private static final Pattern DECLINATION_NAME = Pattern.compile("(?i)_?(" + DECLINATION + ")" + NAME_SUFFIX);

    /** The symbols h and rad also name variables, as in "h = 0.7", so they must end a clause. The suffix _h is a band. */
    private static final String UNIT =
            "(?<unit>deg(?:rees?)?\\b|radians?\\b|(?:hours?|hrs?|hourangle)\\b(?! angle)|(?:(?<!_)(?-i:h)|rad)(?= *+(?:[()\\],;.]|and\\b|$)))";

    private static final int MAXIMUM_PROSE_CHARACTERS = 1 << 16;
    private static final Pattern SENTENCE_END = Pattern.compile(" ; ");
    private static final Pattern UNIT_WORD = Pattern.compile("(?i)\\b" + UNIT);
    private static final Pattern NAMED_UNIT = Pattern.compile("(?i)[^\\p{L}]" + UNIT + "\\W*$");

    /** The rest of a sentence, up to another quantity. */
    private static final String CLAUSE =
            "(?:(?!\\. |\\b(?:time|exposure|period|duration|phase|angle|t)\\b)[^;]){0,200}?";

    private final Map<Integer, Suggestion> suggestions = new HashMap<>();
    /** The columns whose own names state a unit. */
    private final BitSet namedColumns = new BitSet();

    public DescribedUnits(TableFile file, CsvHeader header) throws IOException {
        // Only sentences with a unit matter, and each column may search them.
        String prose = Ascii.truncate(
                SENTENCE_END
                        .splitAsStream(readProse(file, header))
                        .filter(UNIT_WORD.asPredicate())
                        .collect(Collectors.joining(" ; ", " ; ", "")),
                MAXIMUM_PROSE_CHARACTERS,
                "");
        List<String> names = header.columnNames();
        boolean mayHaveOtherNames = names.stream().noneMatch(RIGHT_ASCENSION_NAME.asMatchPredicate())
                && UNIT_WORD
                        .matcher(prose)
                        .results()
                        .anyMatch(unit -> !unit.group().matches("(?i)d.*"));
        for (int column = 0; column < names.size(); column++) {
            String name = names.get(column);
            boolean isDeclination = DECLINATION_NAME.matcher(name).matches();
            String unit = null;
            if (isDeclination || RIGHT_ASCENSION_NAME.matcher(name).matches()) {
                Matcher suffix = NAMED_UNIT.matcher(name);
                if (suffix.find()) {
                    unit = suffix.group("unit");
                    namedColumns.set(column);
                } else if (!name.matches("(?i).*(err|sig|unc).*")) {
                    unit = findUnit(prose, isDeclination ? DECLINATION : RIGHT_ASCENSION);
                    unit = unit == null ? findUnit(prose, POSITIONS) : unit;
                }
            } else if (mayHaveOtherNames && prose.contains(name)) {
                unit = findUnit(prose, Pattern.quote(name));
            }
            if (unit != null && unit.matches("(?i)r.*")) {
                suggestions.put(column, isDeclination ? DECLINATION_RADIANS : RADIANS);
            } else if (unit != null && unit.matches("(?i)h.*") && !isDeclination) {
                suggestions.put(column, HOURS);
            }
        }
    }

    /** Returns the first unit that follows {@code subject} in its sentence, or that precedes it as in "hours for the RA". */
    private static @Nullable String findUnit(String prose, String subject) {
        String word = "\\b(?:" + subject + ")(?:[jb]?\\d{4})?\\b";
        // After other words, as in "two hours" or "from hours", the word is not the unit of the values.
        String prefix =
                "(?:" + CLAUSE + "(?:\\b(?:in|as|is|are|decimal|fractional)\\b|[:=(\\[]|,(?! *(?:h|rad)\\b)))?? *";
        return Stream.of(word + prefix + "\\b" + UNIT, "\\b" + UNIT + " for (?:the )?" + word)
                .map(pattern -> Pattern.compile("(?i)" + pattern).matcher(prose))
                .filter(Matcher::find)
                .map(matcher -> matcher.group("unit"))
                .findFirst()
                .orElse(null);
    }

    /** Removes the suggestions that a data row refutes. Radians hold for both coordinates or for neither. */
    public void addRow(CsvRow row) {
        if (!suggestions.isEmpty()) {
            Map.copyOf(suggestions).forEach((column, refuted) -> {
                String field = row.getField(column).replace(',', '.');
                if (TextValues.isNumber(field)
                        && Math.abs(TextValues.parseNumber(field, DataType.DOUBLE)) > refuted.limit()) {
                    suggestions.remove(column);
                    suggestions
                            .keySet()
                            .removeIf(other -> !refuted.equals(HOURS)
                                    && !namedColumns.get(other)
                                    && !HOURS.equals(suggestions.get(other)));
                }
            });
        }
    }

    /** Returns an empty string for a column without a suggested unit. */
    public String getUnit(int column) {
        Suggestion suggestion = suggestions.get(column);
        return suggestion == null ? "" : suggestion.unit();
    }

    /** A comment of units that cannot be assigned to the columns may be about the right ascension, unless it has degrees twice. */
    private static TextSample.Line describeUnitComment(TextSample.Line comment, List<String> names) {
        CsvRow words = new CsvRow(0, List.of(comment.text().strip().split("[\\s,;|]+", -1)), new BitSet());
        List<String> units = HeaderRows.parseUnits(words);
        boolean hasPositionalUnit = units.size() == names.size()
                && IntStream.range(0, names.size())
                        .anyMatch(column ->
                                RIGHT_ASCENSION_NAME.matcher(names.get(column)).matches()
                                        && units.get(column).matches(HOURS_OR_RADIANS));
        boolean isUnitComment = (2 * HeaderRows.countUnits(words) > units.size() || hasPositionalUnit)
                && !HeaderRows.hasProse(words)
                && units.stream().filter(unit -> unit.startsWith("deg")).count() < 2;
        return units.stream()
                .filter(unit -> isUnitComment && unit.matches(HOURS_OR_RADIANS))
                .map(unit -> new TextSample.Line(comment.number(), "RA in " + unit))
                .findFirst()
                .orElse(comment);
    }

    /** Returns the titles and comments before the data. Only a line that starts with a lowercase word continues a sentence. */
    private static String readProse(TableFile file, CsvHeader header) throws IOException {
        TextSample text = TextSample.readSample(file);
        long namesLineNumber = header.names().lineNumber();
        long dataLineNumber = text.lines().stream()
                .mapToLong(TextSample.Line::number)
                .filter(number -> number > header.lastLineNumber())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return Stream.concat(
                        text.lines().stream().filter(line -> line.number() < namesLineNumber),
                        text.comments().stream()
                                .filter(line -> line.number() < dataLineNumber && line.number() != namesLineNumber)
                                .map(comment -> describeUnitComment(comment, header.columnNames())))
                .map(line -> (line.text().matches("\\p{Ll}+( .*)?") ? " and " : " ; ") + line.text())
                .collect(Collectors.joining())
                .replaceAll("(?i)\\b(r\\.a|dec)\\.", "$1");
    }
}
