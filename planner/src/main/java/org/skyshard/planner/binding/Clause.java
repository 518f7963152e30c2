package org.skyshard.planner.binding;
/** The part of a query that an expression is in, which decides whether it may call aggregate and window functions. */
enum Clause {
    WHERE("WHERE", false, false),
    JOIN("a join condition", false, false),
    VALUES("VALUES", false, false),
    GROUP_BY("GROUP BY", false, false),
    AGGREGATE_ARGUMENT("an argument of an aggregate function", false, false),
    HAVING("HAVING", true, false),
    WINDOW_ARGUMENT("a window function", true, false),
    SELECT("SELECT", true, true),
    QUALIFY("QUALIFY", true, true),
    ORDER_BY("ORDER BY", true, true),
    SET_ORDER_BY("the ORDER BY of a set operation or parenthesized query", false, false);

    final String description;
    final boolean allowsAggregates;
    final boolean allowsWindows;

    Clause(String description, boolean allowsAggregates, boolean allowsWindows) {
        this.description = description;
        this.allowsAggregates = allowsAggregates;
        this.allowsWindows = allowsWindows;
    }
}
