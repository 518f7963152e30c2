package org.skyshard.common.schema;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.sky.FrameName;

/** The conventional names of a longitude and a latitude. A name counts only beside that of the other coordinate. */
public final class CoordinateNames {
    /** {@code names} matches the longitude's name, a space and the latitude's name. */
    private record Convention(Pattern names, FrameName frame, Evidence evidence) {
        Convention(String names, FrameName frame, Evidence evidence) {
            this(Pattern.compile(names, Pattern.CASE_INSENSITIVE), frame, evidence);
        }
    }

    /** The first match applies. */
    private static final List<Convention> CONVENTIONS = List.of(
            new Convention("(_?)ra(|_?j?2000|_?icrs|_?deg) \\1dec?\\2", FrameName.ICRS, Evidence.NAMED),
            new Convention("(_?)ra(\\w*) \\1de(c|cl)?\\2", FrameName.ICRS, Evidence.INFERRED),
            new Convention("alpha(\\w*(?:2000|icrs)) delta\\1", FrameName.ICRS, Evidence.NAMED),
            new Convention("alpha(\\w*1[89]\\d\\d) delta\\1", FrameName.ICRS, Evidence.INFERRED),
            new Convention("right_?ascension declination", FrameName.ICRS, Evidence.NAMED),
            new Convention("(_?g|gal_?|galactic_)lon(g|gitude)? \\1lat(itude)?", FrameName.GALACTIC, Evidence.NAMED),
            new Convention("(gal_?|galactic_)l \\1b|l_gal b_gal", FrameName.GALACTIC, Evidence.NAMED),
            new Convention(
                    "(gal_?|galactic_|)l(ii|(?:ii)?_?(?:deg|rad|gal)\\w*|) \\1b\\2|(_?g|gal_?|galactic_)lon\\w* \\3lat\\w*",
                    FrameName.GALACTIC,
                    Evidence.INFERRED),
            new Convention("(_?e|ecl_?|ecliptic_)lon(g|gitude)? \\1lat(itude)?", FrameName.ECLIPTIC, Evidence.NAMED),
            new Convention("(_?e|ecl_?|ecliptic_)lon\\w* \\1lat\\w*", FrameName.ECLIPTIC, Evidence.INFERRED),
            new Convention("(sg|supergalactic_)l\\w* \\1(b|lat)\\w*", FrameName.SUPERGALACTIC, Evidence.INFERRED));

    /** Outside a position, these names more often denote other quantities. */
    private static final Pattern GREEK_NAMES = Pattern.compile("(?i)(\\w*)alpha(\\w*) \\1delta\\2");

    private static final CharMatcher PUNCTUATION = CharMatcher.anyOf(" .,/()[]");

    /** Finds an equinox before 1984. A later year is more often the epoch of an ICRS position. */
    private static final Pattern OLD_EQUINOX =
            Pattern.compile("(?i)(?<!\\d|ep_?|epoch_?)([BJ]?)(18\\d\\d|19[0-7]\\d|198[0-3])(?!\\d)");

    private static final Pattern FK4_NAME = Pattern.compile("(?i)fk4");
    private static final Pattern ICRS_NAME = Pattern.compile("(?i)2000|icrs");

    /** Matches every name of a convention, so that few columns search for their other coordinate. */
    private static final Pattern COORDINATE_NAME = Pattern.compile(
            "(?i)_?(ra|de|alpha|right_?asc)\\w*|\\w*(lon|lat)\\w*|(gal\\w*|sg)?[lb](ii)?(_?(deg|rad|gal)\\w*)?");
    /** Matches the names of a coordinate's uncertainty or offset, such as {@code ra_err}. */
    private static final Pattern DEVIATION_NAME = Pattern.compile(
            "(?i)\\w*(err(or)?|sig(ma)?|std(dev)?|_unc|uncertainty|rms|_i?var|offset|diff|resid(ual)?)(_\\w*|\\d*)|\\w*_e");
    /** Matches the UCDs that do not contradict a coordinate's name: none, or that of a position, also in UCD1. */
    private static final Pattern COMPATIBLE_UCD = Pattern.compile("(?i)|(meta\\.main;)?pos([._](eq|gal|ec).*|;.*)?");

    private CoordinateNames() {}

    /** Returns the coordinate of {@code column}, completed by what its name means beside one of {@code otherColumns}. */
    public static Coordinate resolveCoordinate(ColumnSchema column, Iterable<ColumnSchema> otherColumns) {
        Coordinate annotated = column.getCoordinate();
        if (annotated.isDeclared() || !hasCoordinateName(column)) {
            return annotated;
        }
        for (ColumnSchema other : otherColumns) {
            Coordinate named = hasCoordinateName(other)
                    ? matchNames(normalizeName(column), normalizeName(other))
                    : Coordinate.NONE;
            if (named.hasFrame()) {
                return reconcileCoordinates(
                        annotated, applyNamedEquinox(named, column).withUnit(annotated.unit()));
            }
        }
        return annotated;
    }

    /**
     * Like {@link #resolveCoordinate} for two columns that are used as a position. Only then do names with a common prefix suggest a
     * frame, since {@code coord_ra} is a coordinate but {@code pm_ra} is not.
     */
    public static Coordinate resolvePairedCoordinate(ColumnSchema column, ColumnSchema other) {
        Coordinate coordinate = resolveCoordinate(column, List.of(other));
        String name = normalizeName(column);
        String otherName = normalizeName(other);
        int prefixLength = Strings.commonPrefix(name, otherName).length();
        for (int start = 1; start <= prefixLength && !coordinate.hasFrame(); start++) {
            coordinate = matchNames(name.substring(start), otherName.substring(start))
                    .limitEvidence(Evidence.INFERRED)
                    .withUnit(coordinate.unit());
        }
        if (!coordinate.hasFrame()) {
            boolean isLongitude = GREEK_NAMES.matcher(name + " " + otherName).matches();
            if (isLongitude || GREEK_NAMES.matcher(otherName + " " + name).matches()) {
                coordinate = new Coordinate(
                        FrameName.ICRS,
                        isLongitude ? Axis.LONGITUDE : Axis.LATITUDE,
                        coordinate.unit(),
                        Evidence.INFERRED);
            }
        }
        return applyNamedEquinox(coordinate, column);
    }

    /** Spells {@code RA (B1950)} as {@code RA_B1950}. */
    private static String normalizeName(ColumnSchema column) {
        return PUNCTUATION.trimAndCollapseFrom(column.name(), '_');
    }

    /** Replaces the default ICRS of {@code coordinate} by the frame that a year in the name of {@code column} suggests. */
    private static Coordinate applyNamedEquinox(Coordinate coordinate, ColumnSchema column) {
        String name = normalizeName(column);
        if (coordinate.isDeclared()
                || !coordinate.frame().equals(FrameName.ICRS)
                || ICRS_NAME.matcher(name).find()) {
            return coordinate;
        }
        Matcher equinox = OLD_EQUINOX.matcher(name);
        if (equinox.find()) {
            return coordinate.withFrame(
                    FrameName.create(equinox.group(1).equalsIgnoreCase("J") ? "FK5" : "FK4", equinox.group(2), ""),
                    Evidence.INFERRED);
        }
        return FK4_NAME.matcher(name).find() ? coordinate.withFrame(FrameName.FK4, Evidence.INFERRED) : coordinate;
    }

    private static Coordinate reconcileCoordinates(Coordinate annotated, Coordinate named) {
        if (!annotated.hasFrame() || annotated.frame().equals(named.frame())) {
            return annotated.isCertain() ? annotated : named;
        }
        if (Coordinate.getFrameUcd(annotated.frame()).equals(Coordinate.getFrameUcd(named.frame()))) {
            // Neither the UCD pos.eq.ra nor the name ra distinguishes the equatorial frames.
            return annotated.frame().equals(FrameName.ICRS) ? named : annotated;
        }
        if (annotated.evidence() == Evidence.DERIVED && !annotated.isMixed()) {
            // The arithmetic can be a conversion to the frame that the result's name implies.
            return annotated.withFrame(Coordinate.MIXED_FRAME, Evidence.INFERRED);
        }
        return annotated.isCertain() || annotated.axis() != Axis.UNKNOWN ? annotated : named;
    }

    private static Coordinate matchNames(String name, String otherName) {
        for (Convention convention : CONVENTIONS) {
            boolean isLongitude =
                    convention.names.matcher(name + " " + otherName).matches();
            if (isLongitude || convention.names.matcher(otherName + " " + name).matches()) {
                return new Coordinate(
                        convention.frame,
                        isLongitude ? Axis.LONGITUDE : Axis.LATITUDE,
                        AngleUnit.DEGREE,
                        convention.evidence);
            }
        }
        return Coordinate.NONE;
    }

    private static boolean hasCoordinateName(ColumnSchema column) {
        return COORDINATE_NAME.matcher(normalizeName(column)).matches()
                && !DEVIATION_NAME.matcher(normalizeName(column)).matches()
                && COMPATIBLE_UCD.matcher(column.ucd()).matches();
    }
}
