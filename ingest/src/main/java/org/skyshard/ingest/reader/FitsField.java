package org.skyshard.ingest.reader;

import com.google.common.base.Utf8;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.column.ArrayCell;
import uk.ac.starlink.fits.BintableStarTable;
import uk.ac.starlink.table.ColumnInfo;

/**
 * One column of a FITS binary table (FITS 4.0, section 7.3). STIL's cell readers are not used: they scale in single
 * precision, ignore TNULL in arrays, and return half of a variable-length complex array. A complex number
 * becomes two elements of an array.
 */
final class FitsField {
    private static final Pattern FORM = Pattern.compile("([0-9]*)([PQ]?)([LXBIJKAEDCM])");

    /** Astropy's default TNULL, before it is truncated to the column's width. */
    private static final long ASTROPY_NULL = 999_999;

    private final ColumnSchema schema;
    private final int rowOffset;
    private final int repeatCount;

    /** The size of an array descriptor, or 0 if the values are in the row. */
    private final int descriptorBytes;

    /** The TFORM letter, with E and D for the two parts of C and M. */
    private final char elementType;

    private final boolean isComplex;

    /** The length of each string of an array of strings, else 0. */
    private final int stringLength;

    private final double scale;
    private final double zero;

    /** TZERO if the physical values are integers, else null. */
    private final @Nullable BigInteger integerZero;

    private final @Nullable Long storedNull;

    /** The stored value that is NULL if astropy wrote the column, where that is unknown and differs from storedNull. */
    private final @Nullable Long alternativeNull;

    FitsField(ColumnInfo column, int index, int rowOffset) throws IOException {
        this.rowOffset = rowOffset;
        String formText = column.getAuxDatumValue(BintableStarTable.TFORM_INFO, String.class);
        Matcher form = FORM.matcher(formText);
        if (!form.lookingAt()) {
            throw new IOException("invalid TFORM" + (index + 1) + " '" + formText + "'");
        }
        repeatCount = form.group(1).isEmpty() ? 1 : Integer.parseInt(form.group(1));
        descriptorBytes = form.group(2).isEmpty() ? 0 : form.group(2).equals("P") ? 8 : 16;
        isComplex = "CM".contains(form.group(3));
        elementType = form.group(3).replace('C', 'E').replace('M', 'D').charAt(0);
        stringLength = elementType == 'A' && column.isArray() ? column.getElementSize() : 0;
        scale = Objects.requireNonNullElse(column.getAuxDatumValue(BintableStarTable.TSCAL_INFO, Double.class), 1.0);
        BigDecimal exactZero = parseZero(column.getAuxDatumValue(BintableStarTable.TZERO_INFO, Number.class));
        zero = exactZero.doubleValue();
        integerZero = "BIJK".indexOf(elementType) >= 0 && scale == 1 && zero == Math.rint(zero)
                ? exactZero.toBigInteger()
                : null;
        Long declaredNull = column.getAuxDatumValue(BintableStarTable.TNULL_INFO, Long.class);
        long signBit = 1L << (Byte.SIZE * getElementBytes() - 1);
        if (declaredNull != null && BigInteger.valueOf(signBit).abs().equals(integerZero)) {
            // TNULL is a stored value, usually an extreme one. For an unsigned column astropy writes the physical
            // value instead, which shows if it is astropy's default or cannot be a stored value.
            boolean isPhysical = declaredNull > signBit - 1 || declaredNull == (ASTROPY_NULL & (2 * signBit - 1));
            boolean isAmbiguous = !isPhysical && declaredNull >= 0 && declaredNull < signBit - 1;
            storedNull = isPhysical ? declaredNull - signBit : declaredNull;
            alternativeNull = isAmbiguous ? declaredNull - signBit : null;
        } else {
            storedNull = declaredNull;
            alternativeNull = null;
        }
        ColumnSchema described = StilFormat.describeColumn(column, index);
        schema = new ColumnSchema(
                described.name(),
                findType(described.type()),
                described.unit(),
                described.ucd(),
                described.description());
    }

    ColumnSchema getSchema() {
        return schema;
    }

    /** Returns the bytes that the column takes in each row. */
    int getWidth() {
        return descriptorBytes > 0 ? repeatCount * descriptorBytes : Math.toIntExact(getByteCount(repeatCount));
    }

    /** Returns a value that {@code ValueConverter.append} accepts. */
    @Nullable
    Object readCell(ByteBuffer row, FitsHeap heap) throws IOException {
        if (descriptorBytes == 0 || repeatCount == 0) {
            return decodeCell(row, rowOffset, repeatCount);
        }
        long count = readDescriptor(row, 0);
        return decodeCell(heap.readArray(schema.name(), readDescriptor(row, 1), getByteCount(count)), 0, (int) count);
    }

    private static BigDecimal parseZero(@Nullable Number zero) {
        return zero instanceof Double real ? new BigDecimal(real) : new BigDecimal(Objects.toString(zero, "0"));
    }

    private DataType findType(DataType describedType) {
        if (elementType == 'A') {
            return stringLength > 0 ? DataType.VARCHAR_ARRAY : describedType.getElementType();
        }
        return isScalar() ? findElementType() : findElementType().getArrayType();
    }

    private DataType findElementType() {
        if (integerZero != null) {
            BigInteger valueCount = BigInteger.ONE.shiftLeft(Byte.SIZE * getElementBytes());
            BigInteger minimum = elementType == 'B' ? integerZero : integerZero.subtract(valueCount.shiftRight(1));
            int bitCount = Math.max(
                    minimum.bitLength(),
                    minimum.add(valueCount).subtract(BigInteger.ONE).bitLength());
            return bitCount < Short.SIZE
                    ? DataType.SMALLINT
                    : bitCount < Integer.SIZE
                            ? DataType.INTEGER
                            : bitCount < Long.SIZE ? DataType.BIGINT : DataType.DECIMAL;
        }
        return switch (elementType) {
            case 'L', 'X' -> DataType.BOOLEAN;
            case 'E' -> isScaled() ? DataType.DOUBLE : DataType.REAL;
            default -> DataType.DOUBLE;
        };
    }

    private boolean isScalar() {
        return repeatCount == 1 && descriptorBytes == 0 && !isComplex;
    }

    private boolean isScaled() {
        return scale != 1 || zero != 0;
    }

    private int getElementBytes() {
        return switch (elementType) {
            case 'I' -> Short.BYTES;
            case 'J', 'E' -> Integer.BYTES;
            case 'K', 'D' -> Long.BYTES;
            default -> 1;
        };
    }

    private long getByteCount(long count) {
        return elementType == 'X'
                ? Math.ceilDiv(count, Byte.SIZE)
                : LongMath.saturatedMultiply(count, isComplex ? 2L * getElementBytes() : getElementBytes());
    }

    private long readDescriptor(ByteBuffer row, int part) {
        int offset = rowOffset + part * descriptorBytes / 2;
        return descriptorBytes == 8 ? Integer.toUnsignedLong(row.getInt(offset)) : row.getLong(offset);
    }

    private @Nullable Object decodeCell(ByteBuffer bytes, int offset, int count) {
        if (elementType == 'A' && stringLength == 0) {
            return decodeString(bytes, offset, count);
        }
        if (isScalar()) {
            return decodeElement(bytes, offset, 0);
        }
        int elementCount = stringLength > 0 ? Math.ceilDiv(count, stringLength) : isComplex ? 2 * count : count;
        return ArrayCell.readElements(
                elementCount,
                index -> stringLength > 0
                        ? decodeString(
                                bytes,
                                offset + index * stringLength,
                                Math.min(stringLength, count - index * stringLength))
                        : decodeElement(bytes, offset, index));
    }

    private @Nullable Object decodeElement(ByteBuffer bytes, int arrayOffset, int index) {
        int offset = arrayOffset + index * getElementBytes();
        return switch (elementType) {
            case 'X' -> (bytes.get(arrayOffset + index / Byte.SIZE) << (index % Byte.SIZE) & 0x80) != 0;
            case 'L' ->
                switch (bytes.get(offset)) {
                    case 'T' -> true;
                    case 'F' -> false;
                    case 0, ' ' -> null;
                    default ->
                        throw new IllegalArgumentException("logical column " + schema.name() + " has the byte "
                                + bytes.get(offset) + ", expected T, F or 0");
                };
            case 'B' -> convertInteger(Byte.toUnsignedInt(bytes.get(offset)));
            case 'I' -> convertInteger(bytes.getShort(offset));
            case 'J' -> convertInteger(bytes.getInt(offset));
            case 'K' -> convertInteger(bytes.getLong(offset));
            case 'E' -> isScaled() ? (Object) (zero + scale * bytes.getFloat(offset)) : (Object) bytes.getFloat(offset);
            default -> isScaled() ? zero + scale * bytes.getDouble(offset) : bytes.getDouble(offset);
        };
    }

    private @Nullable Object convertInteger(long stored) {
        boolean isNull = storedNull != null && stored == storedNull;
        if (alternativeNull != null && (isNull || stored == alternativeNull)) {
            throw new IllegalArgumentException("unsigned column " + schema.name() + " has TNULL = " + storedNull
                    + ", which marks different values in the FITS standard and in astropy; save the column with a"
                    + " signed type, or with its largest value as the fill value");
        }
        if (isNull) {
            return null;
        }
        if (integerZero == null) {
            return zero + scale * stored;
        }
        return integerZero.signum() == 0 ? (Object) stored : integerZero.add(BigInteger.valueOf(stored));
    }

    /** A string ends at its first NUL, without trailing spaces. FITS does not distinguish an empty one from NULL. */
    private @Nullable String decodeString(ByteBuffer bytes, int offset, int maximumLength) {
        int length = 0;
        while (length < maximumLength && bytes.get(offset + length) != 0) {
            length++;
        }
        while (length > 0 && bytes.get(offset + length - 1) == ' ') {
            length--;
        }
        byte[] text = new byte[length];
        bytes.get(offset, text);
        if (!Utf8.isWellFormed(text)) {
            throw new IllegalArgumentException("column " + schema.name() + " has text that is neither ASCII nor UTF-8");
        }
        return length == 0 ? null : new String(text, StandardCharsets.UTF_8);
    }
}
