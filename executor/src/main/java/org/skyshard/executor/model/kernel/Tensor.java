package org.skyshard.executor.model.kernel;

import java.util.List;
import org.skyshard.executor.model.onnx.ElementType;

/**
 * A value with {@code width} numbers for each row.
 *
 * @param index of its array in a {@link Workspace}
 * @param shape how ONNX sees it
 * @param strings for the type STRING, whose values are indexes into this list
 */
public record Tensor(int index, ElementType type, int width, Shape shape, List<String> strings) {
    public enum Shape {
        /** [rows] */
        VECTOR,
        /** [rows, width] */
        MATRIX,
        /** Any other with the same order of the elements, which only operators without an axis may read. */
        OTHER
    }

    public boolean isFloat() {
        return type == ElementType.FLOAT;
    }

    public Tensor withShape(Shape newShape) {
        return new Tensor(index, type, width, newShape, strings);
    }
}
