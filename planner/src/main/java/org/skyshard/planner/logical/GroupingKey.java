package org.skyshard.planner.logical;

import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;

/**
 * One key of a GROUP BY. Two keys can have equal values.
 *
 * @param ordinal identifies the key in the grouping sets
 * @param value the expression over the FROM clause
 * @param column the output column of an aggregation with several grouping sets; NULL in the sets that omit the key
 */
public record GroupingKey(int ordinal, Scalar value, Column column) {}
