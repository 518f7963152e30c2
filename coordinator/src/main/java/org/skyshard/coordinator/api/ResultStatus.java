package org.skyshard.coordinator.api;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The metadata by which each format says whether a result is complete. */
public final class ResultStatus {
    /** Rounding down gives 1 only for all rows. */
    private static final MathContext FRACTION_PRECISION = new MathContext(6, RoundingMode.DOWN);

    private ResultStatus() {}

    public static String formatStatus(QueryResult result) {
        return result.getCompletedFraction().isPresent() ? "PARTIAL" : result.isOverflow() ? "OVERFLOW" : "OK";
    }

    /** Returns an empty string unless the result is a preview. */
    public static String formatCompletedFraction(QueryResult result) {
        return result.getCompletedFraction().isEmpty()
                ? ""
                : BigDecimal.valueOf(result.getCompletedFraction().getAsDouble())
                        .round(FRACTION_PRECISION)
                        .toPlainString();
    }
}
