package org.skyshard.planner.syntax;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;

/** The documented limits on the size of a statement. */
public enum QueryLimits {
    LENGTH("characters", 4_000_000),
    NESTING("nested parentheses and CASE expressions", 100),
    EXPRESSION_DEPTH("nested operators in one expression", 400),
    EXPRESSION_SIZE("terms in one expression, with aliases expanded", 1_000_000),
    OPERATORS("operators", 50_000),
    IN_LIST("values in one IN list", 100_000),
    SERIES_ROWS("rows of one generate_series", 100_000),
    FUNCTION_LENGTH("characters in one CREATE FUNCTION", 65_536),
    FUNCTION_TOKENS("tokens in the definitions of its functions, once for each call", 50_000),
    GROUPING_SETS("grouping sets", 256),
    PLAN_DEPTH("nested relational operators, with WITH queries expanded", 400),
    PLAN_SIZE("relational operators, with WITH queries expanded", 5_000);

    private final String unit;
    private final int maximum;

    QueryLimits(String unit, int maximum) {
        this.unit = unit;
        this.maximum = maximum;
    }

    /** Throws LIMIT_EXCEEDED, naming this limit, if the count is above it. Every phase of planning calls this, so it also ends a cancelled one. */
    public void check(long count) {
        Preemption.checkInterrupt();
        if (count > maximum) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, "the query exceeds the limit of " + maximum + " " + unit);
        }
    }
}
