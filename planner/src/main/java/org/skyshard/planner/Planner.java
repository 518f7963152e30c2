package org.skyshard.planner;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** Turns ADQL text into a distributed plan. Thread-safe. */
public final class Planner {
    /** Plans one statement. Throws {@link SkyshardException} for invalid SQL. */
    @SuppressWarnings("DoNotCallSuggester")
    public PlannedQuery plan(String sql, PlanningContext context) {
        throw new SkyshardException(ErrorCode.INTERNAL, "the planner is not implemented");
    }

    /** Returns true if the word must be quoted to be a table or column name. */
    public static boolean isReservedWord(String upperCaseWord) {
        return upperCaseWord.equals("SELECT");
    }

    /** Loads and compiles the planning code, so that the first user query is not slow. */
    public void warmUp() {}
}
