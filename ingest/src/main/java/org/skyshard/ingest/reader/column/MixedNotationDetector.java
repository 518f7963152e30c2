package org.skyshard.ingest.reader.column;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;

/** Finds the column of a text file that holds no text, and is VARCHAR only because its values have several notations. */
final class MixedNotationDetector {
    private enum Notation {
        NUMBER("a number"),
        COMMA_NUMBER("a number with a decimal comma"),
        BOOLEAN("a Boolean"),
        TIMESTAMP("a date");

        private final String description;

        Notation(String description) {
            this.description = description;
        }
    }

    /** The values of one notation. */
    private static final class Values {
        private final Notation notation;
        private final long firstRow;
        private final String firstValue;
        private long count;
        private boolean isQuoted = true;
        private boolean hasOnlyYears = true;

        Values(Notation notation, long firstRow, String firstValue) {
            this.notation = notation;
            this.firstRow = firstRow;
            this.firstValue = firstValue;
        }

        MalformedValue describeFirstValue(String conflict) {
            return new MalformedValue(
                    firstRow,
                    ValueConverter.quoteValue(firstValue) + " is " + notation.description + ", but " + conflict
                            + "; correct it");
        }
    }

    /** Among dates, a year is a date of lower precision, which only text can hold. */
    private static final Pattern YEAR = Pattern.compile("(1[5-9]|2[01])\\d\\d");

    private final Map<Notation, Values> valuesByNotation = new EnumMap<>(Notation.class);
    private boolean hasFraction;

    /** Adds a value that is not text. {@code type} is DOUBLE also for a number with a decimal comma. */
    void addValue(long row, String value, DataType type, boolean isQuoted) {
        Notation notation = switch (type) {
            case BOOLEAN -> Notation.BOOLEAN;
            case TIMESTAMP -> Notation.TIMESTAMP;
            default -> value.indexOf(',') >= 0 ? Notation.COMMA_NUMBER : Notation.NUMBER;
        };
        hasFraction |= notation == Notation.NUMBER && type == DataType.DOUBLE;
        Values values = valuesByNotation.computeIfAbsent(notation, _ -> new Values(notation, row, value));
        values.count++;
        values.isQuoted &= isQuoted;
        values.hasOnlyYears = values.hasOnlyYears && YEAR.matcher(value).matches();
    }

    /** @param quotesMarkText whether the file has unquoted values, so that a quoted one is meant as text */
    @Nullable
    MalformedValue findMalformedValue(boolean decimalComma, boolean quotesMarkText) {
        Values majority = valuesByNotation.values().stream()
                .max(Comparator.comparingLong(values -> values.count))
                .orElse(null);
        if (majority == null) {
            return null;
        }
        boolean isNumeric = majority.notation == Notation.NUMBER || majority.notation == Notation.COMMA_NUMBER;
        Values commaNumbers = valuesByNotation.get(Notation.COMMA_NUMBER);
        if (commaNumbers != null
                && !decimalComma
                && (hasFraction || majority == commaNumbers && !(quotesMarkText && commaNumbers.isQuoted))) {
            return commaNumbers.describeFirstValue("other numbers of the file have a decimal point");
        }
        List<Values> others = valuesByNotation.values().stream()
                .filter(values -> values != majority)
                .filter(values -> !(decimalComma && isNumeric && values.notation.compareTo(Notation.COMMA_NUMBER) <= 0))
                .sorted(Comparator.comparingLong(values -> values.firstRow))
                .toList();
        boolean isIntegers = isNumeric && !hasFraction && !(decimalComma && commaNumbers != null);
        long otherCount = others.stream().mapToLong(values -> values.count).sum();
        if (others.stream().allMatch(values -> quotesMarkText && values.isQuoted)
                || valuesByNotation.values().stream()
                        .allMatch(values -> values.notation == Notation.TIMESTAMP || values.hasOnlyYears)
                || isIntegers && majority.count < MalformedValueDetector.INTEGERS_PER_TEXT_VALUE * otherCount) {
            return null;
        }
        return others.getFirst().describeFirstValue(majority.count + " other values of the column are not");
    }
}
