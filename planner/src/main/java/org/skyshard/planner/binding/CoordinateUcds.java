package org.skyshard.planner.binding;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.SkyFrame;

/**
 * The UCDs that record what is known about a value as a coordinate, so that subqueries and personal tables keep it:
 *
 * <ul>
 *   <li>{@code pos.galactic.lat}: a coordinate, or with {@code ;arith} the result of arithmetic on it;
 *   <li>{@code pos.galactic}: an uncertain value, which is a coordinate of either that system or an unknown one;
 *   <li>{@link #ANY_SYSTEM} and {@link #MIXED};
 *   <li>the empty string: nothing is known.
 * </ul>
 */
final class CoordinateUcds {
    /** The UCD of a column whose rows come from different coordinate systems. */
    static final String MIXED = "pos;pos.frame";
    /** The UCD of arithmetic on coordinates of different systems. */
    static final String ANY_SYSTEM = "pos;arith";

    static final String ARITHMETIC_SUFFIX = ";arith";

    private CoordinateUcds() {}

    static String getUcd(SkyFrame frame, boolean isLongitude) {
        return switch (frame) {
            case ICRS, FK5 -> isLongitude ? "pos.eq.ra" : "pos.eq.dec";
            case GALACTIC, ECLIPTIC -> getUncertainUcd(frame) + (isLongitude ? ".lon" : ".lat");
        };
    }

    static String getUncertainUcd(SkyFrame frame) {
        return switch (frame) {
            case ICRS, FK5 -> "pos.eq";
            case GALACTIC -> "pos.galactic";
            case ECLIPTIC -> "pos.ecliptic";
        };
    }

    /** Returns the frame that the lower-case {@code ucd} starts with, or null. */
    static @Nullable SkyFrame findFrame(String ucd) {
        return Stream.of(SkyFrame.ICRS, SkyFrame.GALACTIC, SkyFrame.ECLIPTIC)
                .filter(frame -> ucd.startsWith(getUncertainUcd(frame)))
                .findFirst()
                .orElse(null);
    }

    /** Returns true if {@code ucd} is that of a longitude or latitude, with or without arithmetic. */
    static boolean isAxis(String ucd, boolean isLongitude) {
        SkyFrame frame = findFrame(ucd);
        return frame != null && ucd.startsWith(getUcd(frame, isLongitude));
    }

    private static boolean isAxis(String ucd) {
        return isAxis(ucd, true) || isAxis(ucd, false);
    }

    static boolean isUncertain(String ucd) {
        SkyFrame frame = findFrame(ucd);
        return ucd.equals(frame == null ? ANY_SYSTEM : getUncertainUcd(frame));
    }

    static String markUncertain(String ucd) {
        SkyFrame frame = findFrame(ucd);
        return frame == null ? ucd : getUncertainUcd(frame);
    }

    /** Returns the UCD of a value that is one of several. Unknown and uncertain values adopt the system of the others. */
    static String mergeAlternatives(Collection<String> alternatives) {
        List<String> ucds = removeUnknown(alternatives);
        if (ucds.size() <= 1) {
            return ucds.isEmpty() ? "" : ucds.getFirst();
        }
        if (ucds.stream().map(CoordinateUcds::markUncertain).distinct().count() > 1) {
            return MIXED;
        }
        List<String> axes = ucds.stream().filter(CoordinateUcds::isAxis).toList();
        return combineOperands(axes);
    }

    /** Returns the UCD of arithmetic on {@code operands}, of which unknown ones are ignored. */
    static String combineOperands(Collection<String> operands) {
        List<String> ucds = removeUnknown(operands.stream()
                .map(ucd -> isAxis(ucd) && !ucd.endsWith(ARITHMETIC_SUFFIX) ? ucd + ARITHMETIC_SUFFIX : ucd)
                .toList());
        if (ucds.size() <= 1) {
            return ucds.isEmpty() ? "" : ucds.getFirst();
        }
        if (ucds.contains(MIXED)) {
            return MIXED;
        }
        return ucds.stream().map(CoordinateUcds::markUncertain).distinct().count() > 1
                ? ANY_SYSTEM
                : markUncertain(ucds.getFirst());
    }

    private static List<String> removeUnknown(Collection<String> ucds) {
        return ucds.stream().filter(ucd -> !ucd.isEmpty()).distinct().toList();
    }
}
