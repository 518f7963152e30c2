package org.skyshard.ingest.reader.column;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;
import org.skyshard.ingest.reader.input.DateOrder;

/** The type of one column of a text file, both if its numbers have a decimal point and if they have a decimal comma. */
public final class TypeInference {
    /** A number whose comma could be a decimal mark or a thousands separator. */
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[-+]?[1-9][0-9]{0,2},[0-9]{3}");

    private static final Pattern GROUPED_NUMBER = Pattern.compile(
            "[-+]?[1-9][0-9]{0,2}(,[0-9]{3})+(\\.[0-9]+)?|[-+]?[1-9][0-9]{0,2}([. \u00a0\u202f][0-9]{3})+,[0-9]+");
    private static final Pattern WHOLE_NUMBER = Pattern.compile("[-+]?[0-9]{1,19}(\\.0*)?");
    /** A whole number with more digits may not fit in a DOUBLE. */
    private static final int EXACT_DOUBLE_DIGITS = 15;

    private final MalformedValueDetector detector = new MalformedValueDetector();
    private final MixedNotationDetector notations = new MixedNotationDetector();
    private final IntegerListDetector lists = new IntegerListDetector();
    private final RoundedIntegerDetector roundedIntegers = new RoundedIntegerDetector();
    private final DateOrderInference dates = new DateOrderInference();
    private @Nullable DataType pointType;
    private @Nullable DataType commaType;
    private @Nullable MalformedValue groupedNumber;
    private @Nullable MalformedValue paddedInteger;
    private @Nullable MalformedValue longNumber;
    private boolean hasDecimalPoint;
    private boolean hasDecimalComma;
    private boolean hasNullWord;
    private boolean hasText;
    private boolean isWhole = true;
    private boolean exceedsDouble;
    private boolean hasQuotedIdentifier;
    private boolean hasQuotedDate;
    private boolean hasUnquotedValue;
    private boolean hasNegativeZero;

    public void add(long row, String field, boolean isQuoted) {
        hasUnquotedValue |= !isQuoted && !field.isEmpty();
        if (hasText && detector.isText()) {
            return;
        }
        if (TextValues.isNullValue(field)) {
            hasNullWord |= isQuoted ? !field.isEmpty() : !TextValues.isNullText(field);
            return;
        }
        DataType type = TextValues.inferType(field);
        if (type == DataType.VARCHAR && dates.addField(row, field)) {
            type = DataType.TIMESTAMP;
            hasQuotedDate |= isQuoted;
        }
        if (type == DataType.DOUBLE && isWhole) {
            isWhole = WHOLE_NUMBER.matcher(field).matches()
                    && new BigDecimal(field).toBigInteger().bitLength() < Long.SIZE;
            exceedsDouble |= field.indexOf('.') > EXACT_DOUBLE_DIGITS;
            roundedIntegers.addValue(row, field);
        }
        hasDecimalPoint |= type == DataType.DOUBLE && field.indexOf('.') >= 0;
        isWhole &= type != DataType.DECIMAL;
        hasNegativeZero |= field.equals("-0");
        pointType = widen(pointType, type);
        if (type == DataType.VARCHAR) {
            boolean isGrouped = GROUPED_NUMBER.matcher(field).matches();
            boolean isCommaNumber = TextValues.isNumber(field.replace(',', '.'));
            if (isGrouped && groupedNumber == null) {
                groupedNumber = new MalformedValue(
                        row,
                        "'" + field
                                + "' may have a thousands separator; write numbers without one, and with a decimal point");
            }
            hasDecimalComma |= isCommaNumber && !AMBIGUOUS_NUMBER.matcher(field).matches();
            hasText |= !isGrouped && !isCommaNumber;
            type = isCommaNumber ? DataType.DOUBLE : type;
        }
        commaType = widen(commaType, type);
        if (type == DataType.BIGINT || type == DataType.DOUBLE && field.indexOf(',') >= 0) {
            lists.addNumber(row, field);
        }
        if (type == DataType.BIGINT || type == DataType.DOUBLE || type == DataType.DECIMAL) {
            checkDigits(row, field, type, isQuoted);
        }
        if (type != DataType.VARCHAR) {
            notations.addValue(row, field, type, isQuoted);
        }
        if (!detector.isText()) {
            detector.addValue(row, field, type, isQuoted);
        }
    }

    /** Records the first number whose zeros every numeric type drops, and the first that a DOUBLE rounds. */
    private void checkDigits(long row, String field, DataType type, boolean isQuoted) {
        if (paddedInteger == null && type != DataType.DOUBLE && TextValues.hasSignificantZeros(field)) {
            paddedInteger = describeIdentifier(row, field, "its leading zeros");
            hasQuotedIdentifier |= isQuoted;
        }
        if (longNumber == null && TextValues.losesDigitsAsDouble(field.replace(',', '.'))) {
            longNumber = describeIdentifier(row, field, "digits");
            hasQuotedIdentifier |= isQuoted;
        }
    }

    private static MalformedValue describeIdentifier(long row, String field, String loss) {
        return new MalformedValue(
                row,
                ValueConverter.quoteValue(field) + " would lose " + loss
                        + " in a DOUBLE column; quote it to make the column text");
    }

    /** Returns whether the columns of a file show a decimal comma, and no decimal point. */
    public static boolean usesDecimalComma(List<TypeInference> columns) {
        return columns.stream().anyMatch(column -> column.hasDecimalComma && !column.hasText)
                && columns.stream().noneMatch(column -> column.hasDecimalPoint && !column.hasText);
    }

    /** Returns whether a number with a comma cannot be a list, which then holds for the whole file. */
    public static boolean hasUnambiguousDecimalComma(List<TypeInference> columns) {
        return columns.stream().anyMatch(column -> !column.hasText && column.lists.hasDecimalNumber());
    }

    /** Returns the first value that may be a list such as 1,2, or null. */
    public @Nullable MalformedValue findPossibleList() {
        return commaType == DataType.DOUBLE ? lists.getFirstPair() : null;
    }

    /** Returns false for a file that quotes every field, in which quotes say nothing about a value's type. */
    public static boolean hasUnquotedValue(List<TypeInference> columns) {
        return columns.stream().anyMatch(column -> column.hasUnquotedValue);
    }

    public static DateOrder findDateOrder(List<TypeInference> columns) {
        return DateOrderInference.findOrder(columns.stream()
                .filter(column -> column.pointType == DataType.TIMESTAMP)
                .map(column -> column.dates)
                .toList());
    }

    /** Returns whether a value is no number, date or Boolean. */
    public boolean hasText() {
        return hasText;
    }

    /** Returns the type of a column without values: a word such as None stays text unless it is among other values. */
    public DataType getFallbackType() {
        return hasNullWord ? DataType.VARCHAR : DataType.DOUBLE;
    }

    /** Returns null if the column has only NULLs. */
    public @Nullable DataType getType(boolean decimalComma, DateOrder dateOrder) {
        if (dateOrder == DateOrder.UNKNOWN && dates.getOrderDependentDate() != null) {
            return DataType.VARCHAR;
        }
        DataType type = getValueType(decimalComma);
        if (type == DataType.BIGINT && hasNegativeZero && paddedInteger == null && longNumber == null) {
            // Only a DOUBLE keeps the sign of the degrees of a declination between 0 and -1.
            return DataType.DOUBLE;
        }
        return paddedInteger != null || longNumber != null && type == DataType.DOUBLE ? DataType.VARCHAR : type;
    }

    /** Returns the type without regard to the digits that it would drop. */
    private @Nullable DataType getValueType(boolean decimalComma) {
        if (pointType == DataType.DOUBLE
                && isWhole
                && (exceedsDouble && roundedIntegers.findRoundedValue() == null || longNumber != null)) {
            return DataType.BIGINT;
        }
        return decimalComma ? commaType : pointType;
    }

    /** Returns the value that makes a column of measurements or dates VARCHAR, or null. */
    public @Nullable MalformedValue findMalformedValue(
            boolean decimalComma, DateOrder dateOrder, boolean quotesMarkText) {
        DataType type = getValueType(decimalComma);
        if (type == DataType.DOUBLE && !hasQuotedIdentifier) {
            return paddedInteger != null ? paddedInteger : longNumber;
        }
        if (type == DataType.TIMESTAMP && dateOrder == DateOrder.UNKNOWN && !hasQuotedDate) {
            return dates.getOrderDependentDate();
        }
        if (type != DataType.VARCHAR) {
            return null;
        }
        if (hasText) {
            return detector.findMalformedValue(quotesMarkText);
        }
        return groupedNumber != null ? groupedNumber : notations.findMalformedValue(decimalComma, quotesMarkText);
    }

    private static DataType widen(@Nullable DataType previous, DataType type) {
        return previous == null ? type : ColumnTypes.widen(previous, type);
    }
}
