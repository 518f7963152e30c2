package org.skyshard.common;

import com.google.common.base.Preconditions;

/** The SQL types. Ordinals are part of the plan and batch formats: append only. */
public enum DataType {
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    REAL,
    DOUBLE,
    VARCHAR,
    /** Microseconds since 1970-01-01T00:00:00, without a time zone. */
    TIMESTAMP,
    /** DECIMAL(38,0), as a 128-bit integer. */
    DECIMAL,
    /** Serialized aggregate states; never visible to users. */
    BINARY,
    /** A one-dimensional array is one entry of a {@code BytesColumn}, in the layout that {@code ArrayView} describes. */
    BOOLEAN_ARRAY(BOOLEAN),
    SMALLINT_ARRAY(SMALLINT),
    INTEGER_ARRAY(INTEGER),
    BIGINT_ARRAY(BIGINT),
    REAL_ARRAY(REAL),
    DOUBLE_ARRAY(DOUBLE),
    VARCHAR_ARRAY(VARCHAR),
    TIMESTAMP_ARRAY(TIMESTAMP),
    DECIMAL_ARRAY(DECIMAL);

    private final DataType elementType;

    DataType() {
        elementType = this;
    }

    DataType(DataType elementType) {
        this.elementType = elementType;
    }

    public boolean isArray() {
        return elementType != this;
    }

    /** Returns whether the vectors of this type are {@code BytesColumn}s. */
    public boolean isBytes() {
        return this == VARCHAR || this == BINARY || isArray();
    }

    /** Returns the type of an array's elements, or this type if it is scalar. */
    public DataType getElementType() {
        return elementType;
    }

    /** Returns the type of arrays of this scalar type. */
    public DataType getArrayType() {
        Preconditions.checkArgument(ordinal() < BINARY.ordinal(), "%s is no element type", this);
        return values()[BOOLEAN_ARRAY.ordinal() + ordinal()];
    }

    /** Returns the name that users write, such as {@code REAL[]}. Stored formats use {@link #name}. */
    @Override
    public String toString() {
        return isArray() ? elementType + "[]" : name();
    }
}
