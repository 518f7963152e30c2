package org.skyshard.ingest.reader.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.TextValues;
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The hours and radians that a text file states for its positions, in prose before its data or in a column's name. A unit belongs to the
 * nearest subject before it in its sentence, or else to a position that follows. A value outside the unit's range refutes the statement.
 */
public final class DescribedUnits {
    /** Of equally specific statements, the later constant wins, so that a conflict is never read as degrees. */
    private enum AngleUnit {
        DEGREES(""),
        HOURS("h"),
        RADIANS("rad");

        final String symbol;

        AngleUnit(String symbol) {
            this.symbol = symbol;
        }
    }

    /** How a statement refers to a column, from the least specific way to the most. */
    private enum Reference {
        ALL_POSITIONS,
        COLUMN,
        COLUMN_NAME
    }

    private record Subject(List<Integer> columns, Reference reference) {}

    private record Statement(Reference reference, AngleUnit unit) {}

    private static final int MAXIMUM_PROSE_CHARACTERS = 1 << 20;
    private static final int NO_COLUMN = -1;
    private static final Subject OTHER_SUBJECT = new Subject(List.of(), Reference.COLUMN);
    private static final double MAXIMUM_HOURS = 24;
    private static final double MAXIMUM_RADIANS = 6.3;
    private static final double MAXIMUM_DECLINATION_RADIANS = 1.6;
    private static final Pattern TOKEN = Pattern.compile(
            "(?i)right.ascensions?|r\\.a\\b\\.?|dec\\.|(hour|position) angles?|[\\p{L}\\d_]+|\\.(?=\\s)|[;,:=(\\[]");
    private static final Pattern SENTENCE_END = Pattern.compile("[.;]");
    private static final Pattern RIGHT_ASCENSION =
            Pattern.compile("(?i)_?(ra|r\\.a\\.?|alpha|right.?ascensions?)([jb]?\\d{4}|[^\\p{L}\\d].*)?");
    private static final Pattern DECLINATION =
            Pattern.compile("(?i)_?(dec?|decl|delta|declinations?)([jb]?\\d{4}|[^\\p{L}\\d].*)?");
    private static final Pattern POSITION = Pattern.compile("(?i)(position|coord(inate)?)s?|angles");

    /** Other quantities that are measured in hours or radians. */
    private static final Pattern OTHER_QUANTITY =
            Pattern.compile("(?i)(time|exposure|period|duration|phase|(hour|position) angle)s?|angle");

    private static final Pattern DEGREES = Pattern.compile("(?i)deg(rees?)?");

    /** After other words, as in "two hours" or "from hours", the word is not the unit of the values. */
    private static final Pattern UNIT_PREFIX = Pattern.compile("(?i)in|as|is|are|uses?|decimal|fractional|[,:=(\\[]");

    /** The symbols h and rad also name variables, as in "h = 0.7" or "h^-1 Mpc", so they must end a clause. */
    private static final Pattern CLAUSE_END = Pattern.compile("\\s*+([()\\],;#]|\\.(?!\\S)|and\\b|$)");

    private final List<String> names;
    private final Map<String, Integer> columnsByName = new HashMap<>();
    private final int raColumn;
    private final int decColumn;
    private final Map<Integer, Statement> statements = new HashMap<>();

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
                addStatement(new Subject(List.of(column), Reference.COLUMN_NAME), parseUnit(words[words.length - 1]));
            }
        }
        parseProse(readProse(file, header));
        statements.values().removeIf(statement -> statement.unit() == AngleUnit.DEGREES);
    }

    /** Removes the statements that a data row refutes. Radians hold for both coordinates or for neither. */
    public void addRow(CsvRow row) {
        if (statements.isEmpty()) {
            return;
        }
        if (exceedsLimit(row, raColumn, MAXIMUM_RADIANS) || exceedsLimit(row, decColumn, MAXIMUM_DECLINATION_RADIANS)) {
            statements
                    .entrySet()
                    .removeIf(entry -> (entry.getKey() == raColumn || entry.getKey() == decColumn)
                            && entry.getValue().unit() == AngleUnit.RADIANS
                            && entry.getValue().reference() != Reference.COLUMN_NAME);
        }
        statements
                .entrySet()
                .removeIf(entry -> exceedsLimit(
                        row,
                        entry.getKey(),
                        entry.getValue().unit() == AngleUnit.HOURS ? MAXIMUM_HOURS : MAXIMUM_RADIANS));
    }

    /** Returns an empty string for a column without a described unit. */
    public String getUnit(int column) {
        Statement statement = statements.get(column);
        return statement == null ? "" : statement.unit().symbol;
    }

    private static boolean exceedsLimit(CsvRow row, int column, double limit) {
        String field = column == NO_COLUMN ? "" : row.getField(column).replace(',', '.');
        return TextValues.isNumber(field) && Math.abs(TextValues.parseNumber(field, DataType.DOUBLE)) > limit;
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
        Subject subject = null;
        boolean followsSubject = false;
        AngleUnit pendingUnit = null;
        String previous = ";";
        for (Matcher tokens = TOKEN.matcher(prose); tokens.find(); ) {
            String token = tokens.group();
            boolean startsSentence = SENTENCE_END.matcher(previous).matches();
            boolean isUnit = (followsSubject
                            || startsSentence
                            || UNIT_PREFIX.matcher(previous).matches())
                    && (!token.matches("(?i)h|rad")
                            || !previous.equals(",")
                                    && CLAUSE_END
                                            .matcher(prose)
                                            .region(tokens.end(), prose.length())
                                            .lookingAt());
            AngleUnit unit = isUnit ? parseUnit(token) : null;
            Subject next = findSubject(token, startsSentence, subject);
            followsSubject = next != null;
            if (next != null) {
                subject = next;
                addStatement(next, next.columns().contains(raColumn) ? pendingUnit : null);
                pendingUnit = null;
            } else if (unit != null && subject == null) {
                pendingUnit = unit;
            } else if (unit != null && subject != null) {
                addStatement(subject, unit);
                subject = OTHER_SUBJECT;
            } else if (SENTENCE_END.matcher(token).matches()) {
                subject = null;
                pendingUnit = null;
            }
            previous = token;
        }
    }

    /** Returns null if {@code token} is no subject. {@code previous} is the sentence's last subject. */
    private @Nullable Subject findSubject(String token, boolean startsSentence, @Nullable Subject previous) {
        Integer column = columnsByName.get(token.toLowerCase(Locale.ROOT));
        if (column != null && column != raColumn && column != decColumn) {
            // Any column may be a coordinate if none has such a name.
            return raColumn == NO_COLUMN ? new Subject(List.of(column), Reference.COLUMN) : OTHER_SUBJECT;
        }
        if (RIGHT_ASCENSION.matcher(token).matches()) {
            return new Subject(List.of(raColumn), Reference.COLUMN);
        }
        if (DECLINATION.matcher(token).matches()) {
            boolean endsList = previous != null && previous.columns().equals(List.of(raColumn));
            return new Subject(endsList ? List.of(raColumn, decColumn) : List.of(decColumn), Reference.COLUMN);
        }
        if (POSITION.matcher(token).matches() || startsSentence && token.matches("(?i)units?")) {
            return new Subject(List.of(raColumn, decColumn), Reference.ALL_POSITIONS);
        }
        return OTHER_QUANTITY.matcher(token).matches() ? OTHER_SUBJECT : null;
    }

    private static @Nullable AngleUnit parseUnit(String word) {
        if (word.matches(HeaderRows.HOUR_OR_RADIAN)) {
            return word.toLowerCase(Locale.ROOT).startsWith("h") ? AngleUnit.HOURS : AngleUnit.RADIANS;
        }
        return DEGREES.matcher(word).matches() ? AngleUnit.DEGREES : null;
    }

    private void addStatement(Subject subject, @Nullable AngleUnit unit) {
        for (int column : subject.columns()) {
            if (unit != null && column != NO_COLUMN && (column != decColumn || unit != AngleUnit.HOURS)) {
                statements.merge(
                        column,
                        new Statement(subject.reference(), unit),
                        BinaryOperator.maxBy(
                                Comparator.comparing(Statement::reference).thenComparing(Statement::unit)));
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
