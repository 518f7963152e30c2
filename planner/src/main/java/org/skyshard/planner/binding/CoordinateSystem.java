package org.skyshard.planner.binding;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.planner.typing.InvalidCallException;

/** The frame of a geometry's coordinates, and how it is known. */
public record CoordinateSystem(SkyFrame frame, Origin origin) {
    static final CoordinateSystem DEFAULT = new CoordinateSystem(SkyFrame.ICRS, Origin.DEFAULT);

    /** The STC-S words that do not change a direction: the equinox J2000, reference positions and the flavor. */
    private static final Pattern NEUTRAL_WORD = Pattern.compile(
            "J2000(\\.0*)?|(GEO|BARY|HELIO|TOPO)CENTER|LSR[KD]?|RELOCATABLE|UNKNOWNREFPOS|SPHER(ICAL)?2");

    private static final Pattern EQUATORIAL_NAMES = Pattern.compile("ra(\\w*) dec?\\1");
    private static final Pattern GALACTIC_NAMES =
            Pattern.compile("(gal_?|galactic_|)l(ii|_gal|) \\1b\\2|(_?g|gal_?|galactic_)lon\\w* \\3lat\\w*");
    private static final Pattern ECLIPTIC_NAMES = Pattern.compile("(_?e|ecl_?|ecliptic_)lon\\w* \\1lat\\w*");

    public enum Origin {
        /** Nothing names the frame, so it is ICRS unless the context supplies one. */
        DEFAULT,
        /** The columns or functions that give the coordinates imply the frame. */
        INFERRED,
        DECLARED,
        /** The results of a CASE have different frames, and were converted to this one. */
        MIXED
    }

    /** Reads an STC-S coordinate system: a frame, then optionally an equinox, a reference position and a flavor. */
    static CoordinateSystem parse(String text) {
        List<String> words = List.of(text.strip().toUpperCase(Locale.ROOT).split("\\s+"));
        if (!words.stream().skip(1).allMatch(NEUTRAL_WORD.asMatchPredicate())) {
            throw createUnsupportedError(text);
        }
        return switch (words.getFirst()) {
            case "", "UNKNOWN", "UNKNOWNFRAME" -> DEFAULT;
            case "ICRS" -> new CoordinateSystem(SkyFrame.ICRS, Origin.DECLARED);
            case "FK5", "J2000" -> new CoordinateSystem(SkyFrame.FK5, Origin.DECLARED);
            case "GALACTIC", "GALACTIC_II" -> new CoordinateSystem(SkyFrame.GALACTIC, Origin.DECLARED);
            case "ECLIPTIC" -> new CoordinateSystem(SkyFrame.ECLIPTIC, Origin.DECLARED);
            default -> throw createUnsupportedError(text);
        };
    }

    /** Returns the system that two columns imply by their role in the table, their UCDs or their conventional names. */
    static CoordinateSystem inferFromColumns(Field longitude, Field latitude) {
        if (longitude.schema().ucd().equals(FieldAnnotations.MIXED_UCD)
                || latitude.schema().ucd().equals(FieldAnnotations.MIXED_UCD)) {
            throw new InvalidCallException(
                    "the columns " + longitude.getName() + " and " + latitude.getName()
                            + " combine rows of different coordinate systems; convert them to one system before they are combined");
        }
        SkyFrame frame = longitude.storedPosition() && latitude.storedPosition()
                ? SkyFrame.ICRS
                : FieldAnnotations.findFrame(longitude, true);
        frame = frame != null ? frame : FieldAnnotations.findFrame(latitude, false);
        frame = frame != null ? frame : findFrameByNames(longitude.getName(), latitude.getName());

        return frame == null ? DEFAULT : new CoordinateSystem(frame, Origin.INFERRED);
    }

    /** Returns the frame that has these conventional column names, or null. */
    static @Nullable SkyFrame findFrameByNames(String longitudeName, String latitudeName) {
        String names = Scope.normalizeName(longitudeName + " " + latitudeName);
        if (ECLIPTIC_NAMES.matcher(names).matches()) {
            return SkyFrame.ECLIPTIC;
        }
        if (GALACTIC_NAMES.matcher(names).matches()) {
            return SkyFrame.GALACTIC;
        }
        return EQUATORIAL_NAMES.matcher(names).matches() ? SkyFrame.ICRS : null;
    }

    /** Returns true if the query's text names the frame. */
    boolean isExplicit() {
        return origin == Origin.DECLARED || origin == Origin.MIXED;
    }

    /** Returns this system in a function that also has a geometry in {@code other}: a default adopts an inferred frame. */
    CoordinateSystem resolveAgainst(CoordinateSystem other) {
        return origin == Origin.DEFAULT && other.origin == Origin.INFERRED ? other : this;
    }

    private static InvalidCallException createUnsupportedError(String text) {
        return new InvalidCallException("unsupported coordinate system '" + text.strip()
                + "'; use ICRS, GALACTIC, or FK5 or ECLIPTIC at the equinox J2000, with spherical coordinates");
    }
}
