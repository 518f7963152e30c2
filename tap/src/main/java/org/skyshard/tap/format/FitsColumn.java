package org.skyshard.tap.format;

import java.util.OptionalLong;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.vector.ArrayView;
import org.skyshard.common.vector.BytesColumn;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.IntColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.coordinator.protocol.OutputColumn;

/** The layout of one FITS column or VOTable array, which depends on its values: their length, and an unused integer for NULL. */
final class FitsColumn {
    private final String name;
    private final DataType columnType;

    /** For an array, the type of its elements. */
    private final DataType type;

    private final long minimum;
    private int maxLength = 1;
    private long elementCount;
    private boolean hasNullIntegers;

    /** Bit i is set if the value {@code minimum + i} occurs. */
    private long lowestValues;

    FitsColumn(String name, DataType columnType) {
        this.name = name;
        this.columnType = columnType;
        type = BinaryValues.isBinaryArray(columnType) ? columnType.getElementType() : columnType;
        minimum = -1L << (8 * BinaryValues.getWidth(type) - 1);
    }

    void addValues(ColumnVector vector, int rowCount) {
        if (type == columnType) {
            addScalars(vector, rowCount);
            return;
        }
        ArrayView array = new ArrayView(columnType);
        for (int row = 0; row < rowCount; row++) {
            array.selectRow(vector, row);
            elementCount += array.getElementCount();
            maxLength = Math.max(maxLength, array.getElementCount());
            for (int index = 0; isIntegerArray(columnType) && index < array.getElementCount(); index++) {
                addInteger(array.isNull(index), array.getLong(index));
            }
        }
    }

    static boolean isIntegerArray(DataType type) {
        return type == DataType.SMALLINT_ARRAY || type == DataType.INTEGER_ARRAY || type == DataType.BIGINT_ARRAY;
    }

    private void addScalars(ColumnVector vector, int rowCount) {
        if (vector instanceof BytesColumn strings) {
            for (int row = 0; row < rowCount; row++) {
                if (!strings.isNull(row)) {
                    maxLength = Math.max(maxLength, strings.dictionary().getLength(strings.codes()[row]));
                }
            }
        } else if (vector instanceof IntColumn integers) {
            for (int row = 0; row < rowCount; row++) {
                addInteger(integers.isNull(row), integers.values()[row]);
            }
        } else if (vector instanceof LongColumn integers) {
            for (int row = 0; row < rowCount; row++) {
                addInteger(integers.isNull(row), integers.values()[row]);
            }
        }
    }

    private void addInteger(boolean isNull, long value) {
        hasNullIntegers |= isNull;
        if (!isNull && value < minimum + Long.SIZE) {
            lowestValues |= 1L << (value - minimum);
        }
    }

    OutputColumn describeColumn() {
        OutputColumn.Builder column = OutputColumn.newBuilder()
                .setType(columnType.name())
                .setWidth(getWidth())
                .setForm(getForm());
        if (type != columnType) {
            column.setElementWidth(getWidth())
                    .setHeapBytes(elementCount * getWidth())
                    .setWidth(2 * Long.BYTES)
                    .setForm("1Q" + getForm() + "(" + maxLength + ")");
        }
        getNullValue().ifPresent(column::setNullValue);
        return column.build();
    }

    private int getWidth() {
        int width = BinaryValues.getWidth(type);
        return width == 0 ? maxLength : needsWidening() ? 2 * width : width;
    }

    /** Returns the value of TFORM. */
    private String getForm() {
        return switch (type) {
            case BOOLEAN -> "L";
            case SMALLINT, INTEGER, BIGINT -> getWidth() == 2 ? "I" : getWidth() == 4 ? "J" : "K";
            case REAL -> "E";
            case DOUBLE -> "D";
            default -> maxLength + "A";
        };
    }

    /** Returns the value of TNULL, if the column has NULL integers. */
    private OptionalLong getNullValue() {
        if (needsWidening() && type == DataType.BIGINT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "column " + name
                            + " has NULLs and all of the 64 lowest BIGINT values, so this format cannot mark its NULLs;"
                            + " use another format");
        }
        return hasNullIntegers
                ? OptionalLong.of(needsWidening() ? minimum - 1 : minimum + Long.numberOfTrailingZeros(~lowestValues))
                : OptionalLong.empty();
    }

    private boolean needsWidening() {
        return hasNullIntegers && lowestValues == -1;
    }
}
