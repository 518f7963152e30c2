package org.skyshard.executor.model.onnx;

import com.google.common.primitives.Ints;

/** The types of ONNX tensors, with all integers and BOOL as one. */
public enum ElementType {
    FLOAT,
    DOUBLE,
    INTEGER,
    STRING;

    public static final int BOOL_CODE = 9;

    public static ElementType decodeType(long code) {
        return switch (Ints.saturatedCast(code)) {
            case 1 -> FLOAT;
            case 11 -> DOUBLE;
            case 6, 7, BOOL_CODE -> INTEGER;
            case 8 -> STRING;
            default ->
                throw new InvalidModelException("the tensor type " + code
                        + " is not supported; export the model with 32-bit or 64-bit numbers");
        };
    }
}
