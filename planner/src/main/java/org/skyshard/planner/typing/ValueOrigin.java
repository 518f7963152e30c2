package org.skyshard.planner.typing;

import java.util.List;
import java.util.stream.Stream;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;

/**
 * What a number is computed from.
 *
 * @param columns the first columns that the number adds, scales or selects, also under their earlier names
 * @param elements the elements of an array that a constructor gives; otherwise empty
 */
public record ValueOrigin(AngleScale scale, List<ColumnSchema> columns, List<Element> elements) {
    public record Element(ValueOrigin origin, Coordinate coordinate, String unit) {}

    public static final ValueOrigin NONE = new ValueOrigin(AngleScale.NONE, List.of());

    private static final int MAXIMUM_COLUMN_COUNT = 8;

    public ValueOrigin(AngleScale scale, List<ColumnSchema> columns) {
        this(scale, columns, List.of());
    }

    public ValueOrigin withElements(List<Element> newElements) {
        return new ValueOrigin(scale, columns, newElements);
    }

    /** Returns the origin of a sum or a selection of this value and {@code other}. */
    public ValueOrigin mergeWith(ValueOrigin other) {
        return new ValueOrigin(
                scale.mergeWith(other.scale),
                Stream.concat(columns.stream(), other.columns.stream())
                        .distinct()
                        .limit(MAXIMUM_COLUMN_COUNT)
                        .toList());
    }

    public ValueOrigin withScale(AngleScale newScale) {
        return new ValueOrigin(newScale, columns);
    }
}
