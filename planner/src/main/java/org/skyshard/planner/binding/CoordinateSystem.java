package org.skyshard.planner.binding;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

    private static final String DECLARATION_HINT =
            "declare the system, as in POINT('ICRS', x, y) or POINT('GALACTIC', x, y)";

    public enum Origin {
        /** Nothing names the frame, so it is ICRS unless the context supplies one. */
        DEFAULT,
        /** The coordinates are either of this frame or, as for {@link #DEFAULT}, of an unknown one. */
        UNCERTAIN,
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

    /**
     * Returns the system that two coordinates imply by their role in the table, their UCDs or their conventional names.
     *
     * @param longitude the source of the longitude, or null if it has none; likewise {@code latitude}
     * @param hasConstant true if one of the coordinates is a constant
     */
    static CoordinateSystem inferFromColumns(
            @Nullable Field longitude, @Nullable Field latitude, boolean hasConstant, List<Field> visibleFields) {
        String longitudeUcd = findUcd(longitude, latitude, true, visibleFields);
        String latitudeUcd = findUcd(latitude, longitude, false, visibleFields);
        List<String> ucds = List.of(longitudeUcd, latitudeUcd);
        if (ucds.contains(CoordinateUcds.MIXED)) {
            throw new InvalidCallException(
                    describeColumns(longitude, latitude)
                            + " combine rows of different coordinate systems; convert them to one system before they are combined");
        }
        // One coordinate decides if it is unchanged, or if the other confirms its frame.
        List<String> axes = ucds.stream()
                .filter(ucd -> !ucd.isEmpty() && !CoordinateUcds.isUncertain(ucd))
                .toList();
        boolean isUnchanged = axes.size() == 1 && !axes.getFirst().endsWith(CoordinateUcds.ARITHMETIC_SUFFIX);
        List<SkyFrame> frames = (isUnchanged ? axes : ucds)
                .stream()
                        .map(CoordinateUcds::findFrame)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
        if (frames.size() > 1 || (frames.isEmpty() && ucds.contains(CoordinateUcds.ANY_SYSTEM))) {
            throw new InvalidCallException(describeColumns(longitude, latitude)
                    + " are derived from different coordinate systems; " + DECLARATION_HINT);
        }
        if (frames.isEmpty()) {
            return DEFAULT;
        }
        boolean hasLongitudeUcd = longitude != null
                && (longitude.storedPosition() || !longitude.schema().ucd().isEmpty())
                && !longitudeUcd.isEmpty();
        boolean isCertain = ucds.contains("") ? isUnchanged && (hasConstant || hasLongitudeUcd) : !axes.isEmpty();
        return new CoordinateSystem(frames.getFirst(), isCertain ? Origin.INFERRED : Origin.UNCERTAIN);
    }

    /** Returns the UCD of {@code field} as one axis of a position whose other axis is {@code other}. */
    private static String findUcd(
            @Nullable Field field, @Nullable Field other, boolean isLongitude, List<Field> visibleFields) {
        if (field == null) {
            return "";
        }
        if (field.storedPosition()) {
            return CoordinateUcds.getUcd(SkyFrame.ICRS, isLongitude);
        }
        if (other != null && Stream.of(field, other).allMatch(CoordinateSystem::hasNoDefiniteUcd)) {
            SkyFrame frame = isLongitude
                    ? findFrameByNames(field.getName(), other.getName())
                    : findFrameByNames(other.getName(), field.getName());
            if (frame != null) {
                return CoordinateUcds.getUcd(frame, isLongitude);
            }
        }
        String ucd = FieldAnnotations.findCoordinateUcd(field, visibleFields);
        return CoordinateUcds.isAxis(ucd, isLongitude) ? ucd : CoordinateUcds.markUncertain(ucd);
    }

    private static boolean hasNoDefiniteUcd(Field field) {
        String ucd = FieldAnnotations.findCoordinateUcd(field, List.of());
        return ucd.isEmpty() || CoordinateUcds.isUncertain(ucd);
    }

    private static String describeColumns(@Nullable Field longitude, @Nullable Field latitude) {
        return longitude == null
                        || latitude == null
                        || longitude.getName().isEmpty()
                        || latitude.getName().isEmpty()
                ? "the coordinates of a position"
                : "the columns " + longitude.getName() + " and " + latitude.getName();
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

    /**
     * Returns this system in a function that also has a geometry in {@code other}: a default adopts an implied frame.
     *
     * @throws InvalidCallException if this system is uncertain, and the result depends on whether it is the default
     */
    CoordinateSystem resolveAgainst(CoordinateSystem other) {
        if (other.origin == Origin.DEFAULT) {
            return this;
        }
        checkDefaultFrame(other.isExplicit() ? SkyFrame.ICRS : other.frame);
        return origin == Origin.DEFAULT && !other.isExplicit() ? other : this;
    }

    /** Rejects an uncertain system unless its frame is {@code defaultFrame}, which coordinates without a system would have. */
    void checkDefaultFrame(SkyFrame defaultFrame) {
        if (origin == Origin.UNCERTAIN && frame != defaultFrame) {
            throw new InvalidCallException("the coordinate system of a position is ambiguous: its columns imply "
                    + frame + " only in part, and it could be " + defaultFrame + "; " + DECLARATION_HINT);
        }
    }

    private static InvalidCallException createUnsupportedError(String text) {
        return new InvalidCallException("unsupported coordinate system '" + text.strip()
                + "'; use ICRS, GALACTIC, or FK5 or ECLIPTIC at the equinox J2000, with spherical coordinates");
    }
}
