package org.skyshard.planner.typing;

import java.util.List;
import java.util.stream.Stream;
import org.skyshard.common.schema.ColumnSchema;

/**
 * What a number is computed from.
 *
 * @param columns the first columns that the number adds, scales or selects, also under their earlier names
 */
public record ValueOrigin(AngleScale scale, List<ColumnSchema> columns) {
    public static final ValueOrigin NONE = new ValueOrigin(AngleScale.NONE, List.of());

    private static final int MAXIMUM_COLUMN_COUNT = 8;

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
