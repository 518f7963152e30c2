package org.skyshard.planner.typing;

import java.util.Arrays;

/** A unit of an interval, which is a whole number of either months or microseconds. */
enum CalendarUnit {
    YEAR(12, 0),
    QUARTER(3, 0),
    MONTH(1, 0),
    WEEK(0, 604_800_000_000L),
    DAY(0, 86_400_000_000L),
    HOUR(0, 3_600_000_000L),
    MINUTE(0, 60_000_000),
    SECOND(0, 1_000_000),
    MILLISECOND(0, 1_000),
    MICROSECOND(0, 1);

    final long months;
    final long micros;

    CalendarUnit(long months, long micros) {
        this.months = months;
        this.micros = micros;
    }

    /** Accepts any letter case, and the plural. */
    static CalendarUnit parse(String name) {
        return Arrays.stream(values())
                .filter(unit -> name.equalsIgnoreCase(unit.name()) || name.equalsIgnoreCase(unit.name() + "S"))
                .findFirst()
                .orElseThrow(() -> new InvalidCallException(
                        "unknown time unit '" + name + "'; the units are " + Arrays.toString(values())));
    }
}
