package org.skyshard.ingest.reader.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The hours and radians that a text file states in prose before its data, or in a column's name. A unit belongs to the nearest
 * subject before it in its sentence, or else to a position that follows. A value beyond the unit's full circle refutes the statement.
 */
public final class DescribedUnits {
    private enum AngleUnit {
        HOURS("h", 24),
        RADIANS("rad", 6.3);

        final String symbol;
        final double maximumValue;

        AngleUnit(String symbol, double maximumValue) {
            this.symbol = symbol;
            this.maximumValue = maximumValue;
        }
    }

    private static final int MAXIMUM_PROSE_CHARACTERS = 1 << 20;
    private static final int NO_COLUMN = -1;
    private static final Pattern TOKEN = Pattern.compile(
            "(?i)right.ascensions?|r\\.a\\b\\.?|dec\\.|(hour|position) angles?|[\\p{L}\\d_]+|\\.(?=\\s)|[;,:=(\\[]");
    private static final Pattern SENTENCE_END = Pattern.compile("[.;]");
    private static final Pattern RIGHT_ASCENSION =
            Pattern.compile("(?i)_?(ra|r\\.a\\.?|alpha|right.?ascensions?)([jb]?\\d{4}|[^\\p{L}\\d].*)?");
    private static final Pattern DECLINATION =
            Pattern.compile("(?i)_?(dec?|decl|delta|declinations?)([jb]?\\d{4}|[^\\p{L}\\d].*)?");
    private static final Pattern POSITION = Pattern.compile("(?i)(position|coord(inate)?|angle)s?");

    /** Other quantities that are measured in hours or radians. */
    private static final Pattern OTHER_SUBJECT =
            Pattern.compile("(?i)(time|exposure|period|duration|phase|(hour|position) angle)s?");

    private static final Pattern DEGREES = Pattern.compile("(?i)deg(rees?)?");

    /** After other words, as in "two hours" or "from hours", the word is not the unit of the values. */
    private static final Pattern UNIT_PREFIX = Pattern.compile("(?i)in|as|is|are|uses?|decimal|fractional|[,:=(\\[]");

    private final List<String> names;
    private final Map<String, Integer> columnsByName = new HashMap<>();
    private final int raColumn;
    private final int decColumn;
    private final Map<Integer, AngleUnit> units = new HashMap<>();

    public DescribedUnits(TableFile file, CsvHeader header) throws IOException {
        names = header.getColumnNames();
        raColumn = findColumn(RIGHT_ASCENSION);
        decColumn = findColumn(DECLINATION);
        for (int column = 0; column < names.size(); column++) {
            String name = names.get(column);
            columnsByName.put(name.toLowerCase(Locale.ROOT), column);
            String[] words = name.split("[^\\p{L}]+");
            // The suffix _h is more often a photometric band.
            if (words.length > 1
                    && !name.endsWith("_h")
                    && (RIGHT_ASCENSION.matcher(name).matches()
                            || DECLINATION.matcher(name).matches())) {
                assignUnit(List.of(column), words[words.length - 1]);
            }
        }
        parseProse(readProse(file, header));
    }

    /** Removes the units that a data row refutes. */
    public void addRow(CsvRow row) {
        units.entrySet().removeIf(unit -> {
            String field = row.getField(unit.getKey()).replace(',', '.');
            return TextValues.isNumber(field)
                    && Math.abs(TextValues.parseNumber(field, DataType.DOUBLE)) > unit.getValue().maximumValue;
        });
    }

    /** Returns an empty string for a column without a described unit. */
    public String getUnit(int column) {
        AngleUnit unit = units.get(column);
        return unit == null ? "" : unit.symbol;
    }

    /** Returns the titles and comments before the data. */
    private static String readProse(TableFile file, CsvHeader header) throws IOException {
        StringBuilder prose = new StringBuilder();
        try (BufferedReader text = new BufferedReader(file.openText())) {
            String line;
            for (long number = 1;
                    prose.length() < MAXIMUM_PROSE_CHARACTERS && (line = text.readLine()) != null;
                    number++) {
                boolean isComment = line.isBlank() || line.stripLeading().startsWith("#");
                if (number > header.lastLineNumber() && !isComment) {
                    break;
                }
                long namesLineNumber = header.names().lineNumber();
                if (number < namesLineNumber || isComment && number > namesLineNumber) {
                    // Only a line that starts with a lowercase word continues a sentence.
                    prose.append(line.matches("[\\s#]*\\p{Ll}+( .*)?") ? " " : " ; ")
                            .append(line);
                }
            }
        }
        return prose.toString();
    }

    private void parseProse(String prose) {
        List<Integer> subject = List.of();
        boolean followsSubject = false;
        String pendingUnit = "";
        String previous = ";";
        for (String token :
                TOKEN.matcher(prose).results().map(MatchResult::group).toList()) {
            boolean startsSentence = SENTENCE_END.matcher(previous).matches();
            boolean isUnit = isAngleUnit(token)
                    && (followsSubject
                            || startsSentence
                            || UNIT_PREFIX.matcher(previous).matches());
            List<Integer> columns = startsSentence && token.matches("(?i)units?")
                    ? List.of(raColumn, decColumn)
                    : findSubjectColumns(token);
            followsSubject = !columns.isEmpty();
            if (followsSubject) {
                subject = columns;
                assignUnit(subject.contains(raColumn) ? subject : List.of(), pendingUnit);
                pendingUnit = "";
            } else if (isUnit && subject.isEmpty()) {
                pendingUnit = token;
            } else if (isUnit) {
                assignUnit(subject, token);
                subject = List.of(NO_COLUMN);
            } else if (SENTENCE_END.matcher(token).matches()) {
                subject = List.of();
                pendingUnit = "";
            }
            previous = token;
        }
    }

    /** Returns the columns that {@code token} refers to, which may be {@link #NO_COLUMN}, or an empty list if it is no subject. */
    private List<Integer> findSubjectColumns(String token) {
        Integer column = columnsByName.get(token.toLowerCase(Locale.ROOT));
        // A declination ends a list such as "RA and Dec".
        if (column != null && column != decColumn) {
            return List.of(column);
        }
        if (RIGHT_ASCENSION.matcher(token).matches()) {
            return List.of(raColumn);
        }
        if (column != null
                || DECLINATION.matcher(token).matches()
                || POSITION.matcher(token).matches()) {
            return List.of(raColumn, decColumn);
        }
        return OTHER_SUBJECT.matcher(token).matches() ? List.of(NO_COLUMN) : List.of();
    }

    private static boolean isAngleUnit(String token) {
        return token.matches(HeaderRows.HOUR_OR_RADIAN)
                || DEGREES.matcher(token).matches();
    }

    /** Does nothing unless {@code word} means hours or radians. */
    private void assignUnit(List<Integer> columns, String word) {
        if (!word.matches(HeaderRows.HOUR_OR_RADIAN)) {
            return;
        }
        AngleUnit unit = word.toLowerCase(Locale.ROOT).startsWith("h") ? AngleUnit.HOURS : AngleUnit.RADIANS;
        for (int column : columns) {
            if (column != NO_COLUMN
                    && (column != decColumn || unit == AngleUnit.RADIANS)
                    && !DEGREES.matcher(names.get(column)).find()) {
                units.putIfAbsent(column, unit);
            }
        }
    }

    /** Of several matching names, such as ra and ra_err, the first without a suffix is the coordinate. */
    private int findColumn(Pattern pattern) {
        return IntStream.range(0, names.size())
                .filter(column -> pattern.matcher(names.get(column)).matches())
                .boxed()
                .min(Comparator.comparing(column -> !names.get(column).matches("_?[\\p{L}\\d]+")))
                .orElse(NO_COLUMN);
    }
}
