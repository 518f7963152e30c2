package org.skyshard.ingest.reader.column;

import java.time.LocalDateTime;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.column.MalformedValueDetector.MalformedValue;
import org.skyshard.ingest.reader.input.DateOrder;

/** The orders of day and month in which all numeric dates of one column are valid. */
final class DateOrderInference {
    static final String UNKNOWN_ORDER = " does not show the order of day and month; write dates as YYYY-MM-DD";

    private boolean allowsDayFirst = true;
    private boolean allowsMonthFirst = true;
    private @Nullable MalformedValue orderDependentDate;

    /** Returns the only order that all the columns of a file allow, else UNKNOWN. */
    static DateOrder findOrder(List<DateOrderInference> columns) {
        boolean isDayFirst = columns.stream().allMatch(column -> column.allowsDayFirst);
        boolean isMonthFirst = columns.stream().allMatch(column -> column.allowsMonthFirst);
        return isDayFirst == isMonthFirst
                ? DateOrder.UNKNOWN
                : isDayFirst ? DateOrder.DAY_FIRST : DateOrder.MONTH_FIRST;
    }

    /** Returns whether the field is a numeric date in at least one order. */
    boolean addField(long row, String field) {
        if (!DateOrder.isNumericDate(field)) {
            return false;
        }
        LocalDateTime dayFirst = TextValues.parseTimestamp(DateOrder.DAY_FIRST.moveYearFirst(field));
        LocalDateTime monthFirst = TextValues.parseTimestamp(DateOrder.MONTH_FIRST.moveYearFirst(field));
        if (Objects.equals(dayFirst, monthFirst)) {
            return dayFirst != null;
        }
        boolean wasConsistent = allowsDayFirst || allowsMonthFirst;
        allowsDayFirst &= dayFirst != null;
        allowsMonthFirst &= monthFirst != null;
        if (orderDependentDate == null || wasConsistent && !allowsDayFirst && !allowsMonthFirst) {
            String problem = dayFirst != null && monthFirst != null
                    ? UNKNOWN_ORDER
                    : " and other dates differ in the order of day and month; write dates as YYYY-MM-DD";
            orderDependentDate = new MalformedValue(row, ValueConverter.quoteValue(field) + problem);
        }
        return true;
    }

    /** Returns a date that cannot be read if the order is UNKNOWN, or null. */
    @Nullable
    MalformedValue getOrderDependentDate() {
        return orderDependentDate;
    }
}
