package org.skyshard.planner.logical;

import org.skyshard.planner.scalar.Column;

/** One sort key. */
public record Ordering(Column column, boolean descending, boolean nullsFirst) {
    public static Ordering createAscending(Column column) {
        return new Ordering(column, false, false);
    }
}
