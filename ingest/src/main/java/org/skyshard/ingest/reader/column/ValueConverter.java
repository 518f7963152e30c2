package org.skyshard.ingest.reader.column;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.vector.ArrayEncoder;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.ingest.reader.input.DateOrder;
import org.skyshard.ingest.reader.input.TableFile;

/** Appends a file's values to one column. A value that the column's type cannot hold is an error, never a NULL. */
public final class ValueConverter {
    static final String MISSING_DIGITS =
            " lacks its last digits, as when a spreadsheet saves a long integer; save the column with all digits";

    private static final BigDecimal DECIMAL_LIMIT = BigDecimal.TEN.pow(38);
    private static final double EXACT_DOUBLE_LIMIT = 1e15;
    private static final int MAXIMUM_INTEGER_TEXT_LENGTH = 100;
    private static final int MAXIMUM_QUOTED_LENGTH = 60;

    /** The notations of C's %g, and of a spreadsheet for 12 digits or more. */
    private static final Pattern ROUNDED_NUMBER =
            Pattern.compile("-?\\d(\\.\\d{4,}[eE]\\+\\d\\d|(\\.\\d+)?E\\+(1[1-9]|[23]\\d))");

    private final TableFile file;
    private final ColumnSchema column;
    private final ColumnBuilder builder;
    private @Nullable ArrayEncoder arrayEncoder;

    public ValueConverter(TableFile file, ColumnSchema column, ColumnBuilder builder) {
        this.file = file;
        this.column = column;
        this.builder = builder;
    }

    /** Appends null, a Boolean, Number, LocalDateTime, String or ArrayCell; a VARCHAR column takes any object as its text. */
    public void append(@Nullable Object value, long row) {
        if (value == null
                || (value instanceof Double || value instanceof Float)
                        && Double.isNaN(((Number) value).doubleValue())) {
            builder.appendNull();
        } else if (column.type() == DataType.VARCHAR) {
            builder.appendObject(value.toString());
        } else if (!(column.type().isArray() ? tryAppendArray(value, row) : tryAppend(value))) {
            throw file.createError(row, column.name(), quoteValue(value.toString()) + describeProblem(value));
        }
    }

    private boolean tryAppendArray(Object value, long row) {
        DataType elementType = column.type().getElementType();
        if (value instanceof String text && TextValues.isNullValue(TextValues.normalizeText(text))) {
            builder.appendNull();
            return true;
        }
        List<? extends @Nullable Object> values = value instanceof ArrayCell array
                ? array.elements()
                : ListText.parseElements(value.toString(), elementType);
        if (values == null) {
            return false;
        }
        ColumnBuilder elements = ColumnBuilder.create(elementType);
        elements.reserve(values.size());
        ValueConverter converter = new ValueConverter(file, column.withType(elementType), elements);
        values.forEach(element -> converter.append(element, row));
        appendArray(elements.getVector(), 0, values.size(), row);
        return true;
    }

    /** Appends the rows {@code [from, to)} of a vector of the column's element type, as one array. */
    public void appendArray(ColumnVector elements, int from, int to, long row) {
        if (arrayEncoder == null) {
            arrayEncoder = new ArrayEncoder(column.type());
        }
        try {
            arrayEncoder.appendElements(elements, from, to);
        } catch (SkyshardException e) {
            throw file.createError(row, column.name(), e.getMessage());
        }
        arrayEncoder.finishArray(builder);
    }

    private String describeProblem(Object value) {
        String text = TextValues.normalizeText(value.toString());
        if (ColumnTypes.isInteger(column.type()) && isRoundedInteger(value instanceof Number ? value : text)) {
            return " is a floating-point number that is too large to identify one " + column.type()
                    + "; save the column as integers, in pandas with the type Int64";
        }
        if (ColumnTypes.isInteger(column.type()) && isAbbreviatedInteger(text)) {
            return MISSING_DIGITS;
        }
        if (column.type() == DataType.DOUBLE && TextValues.isNumber(text) && TextValues.losesDigitsAsDouble(text)) {
            return " would lose digits in a DOUBLE column; declare the column as BIGINT, DECIMAL or VARCHAR";
        }
        if (column.type() == DataType.TIMESTAMP && TextValues.isNumber(text)) {
            return " is not a valid TIMESTAMP, because a number may be an MJD or a spreadsheet's serial date;"
                    + " write dates as YYYY-MM-DD, or load the column as DOUBLE";
        }
        return column.type() == DataType.TIMESTAMP && DateOrder.isNumericDate(text)
                ? DateOrderInference.UNKNOWN_ORDER
                : " is not a valid " + column.type();
    }

    /** Formats a value for a one-line error message. */
    static String quoteValue(String text) {
        return "'" + Ascii.truncate(text, MAXIMUM_QUOTED_LENGTH, "...").replaceAll("\\s", " ") + "'";
    }

    private boolean tryAppend(Object value) {
        return switch (value) {
            case Number number -> tryAppendNumber(number);
            case Boolean flag -> tryAppendNumber(flag ? 1 : 0);
            case LocalDateTime time ->
                column.type() == DataType.TIMESTAMP && tryAppendObject(TextValues.toEpochMicroseconds(time));
            default -> tryAppendText(TextValues.normalizeText(value.toString()));
        };
    }

    private boolean tryAppendText(String text) {
        if (TextValues.isNullValue(text)) {
            builder.appendNull();
            return true;
        }
        return switch (column.type()) {
            case BOOLEAN -> tryAppendObject(TextValues.parseBoolean(text));
            case TIMESTAMP -> {
                LocalDateTime time = TextValues.parseTimestamp(text);
                yield time != null && tryAppend(time);
            }
            case REAL, DOUBLE -> tryAppendFloatingPoint(text);
            default ->
                TextValues.inferType(text) == DataType.BIGINT
                        ? tryAppendInteger(Long.parseLong(text))
                        : text.length() <= MAXIMUM_INTEGER_TEXT_LENGTH
                                && TextValues.isNumber(text)
                                && !isRoundedInteger(text)
                                && !isAbbreviatedInteger(text)
                                && tryAppendExact(new BigDecimal(TextValues.normalizeExponent(text)));
        };
    }

    private boolean tryAppendFloatingPoint(String text) {
        if (TextValues.isNumber(text)) {
            double value = TextValues.parseNumber(text, column.type());
            builder.appendDouble(value);
            return Double.isFinite(value) && (column.type() == DataType.REAL || !TextValues.losesDigitsAsDouble(text));
        }
        return TextValues.isInfinity(text)
                && tryAppendObject(text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY);
    }

    private boolean tryAppendNumber(Number number) {
        double value = number.doubleValue();
        return switch (column.type()) {
            case DOUBLE -> {
                builder.appendDouble(value);
                yield Math.abs(value) < EXACT_DOUBLE_LIMIT || !TextValues.losesDigitsAsDouble(number.toString());
            }
            case REAL -> {
                builder.appendDouble(number.floatValue());
                yield Float.isFinite(number.floatValue()) || Double.isInfinite(value);
            }
            case BOOLEAN -> (value == 0 || value == 1) && tryAppendObject(value == 1);
            case TIMESTAMP -> false;
            default ->
                switch (number) {
                    case BigInteger integer -> tryAppendExact(new BigDecimal(integer));
                    case BigDecimal decimal -> tryAppendExact(decimal);
                    case Double _, Float _ ->
                        Double.isFinite(value) && !isRoundedInteger(number) && tryAppendExact(new BigDecimal(value));
                    default -> tryAppendInteger(number.longValue());
                };
        };
    }

    /** Returns whether the value is a floating-point number, or its text, to which several integers round. */
    static boolean isRoundedInteger(Object value) {
        return switch (value) {
            case Float number -> Math.ulp(number) > 1;
            case Double number -> Math.ulp(number) > 1;
            case String text ->
                TextValues.isNumber(text)
                        && text.chars().anyMatch(Character::isLetter)
                        && isRoundedInteger(TextValues.parseNumber(text, DataType.DOUBLE));
            default -> false;
        };
    }

    /** Returns whether the text omits the last digits of an integer. R's 1e+05 and Java's 1.234567E7 are exact. */
    private static boolean isAbbreviatedInteger(String text) {
        return ROUNDED_NUMBER.matcher(text).matches() && new BigDecimal(text).scale() < 0;
    }

    private boolean tryAppendExact(BigDecimal value) {
        if (value.abs().compareTo(DECIMAL_LIMIT) >= 0
                || value.stripTrailingZeros().scale() > 0) {
            return false;
        }
        BigInteger integer = value.toBigInteger();
        return integer.bitLength() < Long.SIZE
                ? tryAppendInteger(integer.longValue())
                : column.type() == DataType.DECIMAL && tryAppendObject(integer);
    }

    private boolean tryAppendInteger(long value) {
        if (column.type() == DataType.SMALLINT && value != (short) value
                || column.type() == DataType.INTEGER && value != (int) value) {
            return false;
        }
        builder.appendLong(value);
        return true;
    }

    private boolean tryAppendObject(@Nullable Object value) {
        builder.appendObject(value);
        return value != null;
    }
}
