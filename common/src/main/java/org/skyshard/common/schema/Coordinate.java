package org.skyshard.common.schema;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.FrameName;

/** What is known about a column or an expression as a celestial coordinate. */
public record Coordinate(FrameName frame, Axis axis, AngleUnit unit, Evidence evidence) {
    public static final Coordinate NONE = new Coordinate(FrameName.ICRS, Axis.UNKNOWN, AngleUnit.DEGREE, Evidence.NONE);
    /** The frame of a value whose rows or operands have different frames. */
    public static final FrameName MIXED_FRAME = new FrameName("MIXED", 0, 0);

    /** Starts the utype of a result's FIELD whose UCD does not give its frame. astropy keeps a utype, but drops COOSYS. */
    public static final String FRAME_UTYPE_PREFIX = "skyshard:frame:";

    /** Starts the text of a frame whose evidence is {@link Evidence#INFERRED}, in a utype or a manifest. */
    public static final String INFERRED_PREFIX = "POSSIBLY ";

    private static final String MIXED_UCD = "pos;pos.frame";
    /** Matches UCD1+ and UCD1. */
    private static final Pattern POSITION_UCD = Pattern.compile(
            "(?:meta\\.main;)?pos[._](eq|gal|galactic|supergalactic|sg|ec|ecliptic)(?:[._](ra|lon|dec|lat)(?:_main)?)?(;.*)?");

    public enum Axis {
        LONGITUDE,
        LATITUDE,
        UNKNOWN
    }

    /** How the frame is known, in ascending order of certainty. */
    public enum Evidence {
        NONE,
        /** A name such as {@code b} suggests the frame. That can cause an error, but never a conversion. */
        INFERRED,
        /** The result of arithmetic on a coordinate whose frame is certain. */
        DERIVED,
        /** The names state the frame, as {@code glon, glat} do, or the coordinate is equatorial and therefore ICRS by default. */
        NAMED,
        /** Metadata or a conversion function gives the frame. */
        DECLARED,
        /** Declared, and the table's ICRS position columns were computed from this column. */
        POSITION_SOURCE
    }

    /** Returns the coordinate that a column's {@code ucd} and {@code unit} describe. */
    public static Coordinate fromAnnotations(String ucd, String unit) {
        AngleUnit angleUnit = AngleUnit.parseForGeometry(unit);
        if (ucd.equals(MIXED_UCD) || ucd.equals("pos;arith")) {
            return new Coordinate(
                    MIXED_FRAME,
                    Axis.UNKNOWN,
                    angleUnit,
                    ucd.equals(MIXED_UCD) ? Evidence.DECLARED : Evidence.INFERRED);
        }
        Matcher matcher = POSITION_UCD.matcher(ucd.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            return NONE.withUnit(angleUnit);
        }
        FrameName frame = switch (matcher.group(1)) {
            case "eq" -> FrameName.ICRS;
            case "gal", "galactic" -> FrameName.GALACTIC;
            case "ec", "ecliptic" -> FrameName.ECLIPTIC;
            default -> FrameName.SUPERGALACTIC;
        };
        String axis = matcher.group(2);
        if (axis == null) {
            return new Coordinate(frame, Axis.UNKNOWN, angleUnit, Evidence.INFERRED);
        }
        return new Coordinate(
                frame,
                axis.equals("ra") || axis.equals("lon") ? Axis.LONGITUDE : Axis.LATITUDE,
                angleUnit,
                ucd.contains(";arith") ? Evidence.DERIVED : frame.isEquatorial() ? Evidence.NAMED : Evidence.DECLARED);
    }

    /** Returns the stored form, which is empty for null. */
    public static String encode(@Nullable Coordinate coordinate) {
        return coordinate == null
                ? ""
                : coordinate.axis + " " + coordinate.unit + " " + coordinate.evidence + " " + coordinate.frame;
    }

    public static @Nullable Coordinate decode(String text) {
        if (text.isEmpty()) {
            return null;
        }
        List<String> words = List.of(text.split(" ", 4));
        return new Coordinate(
                FrameName.parse(words.get(3)),
                Axis.valueOf(words.get(0)),
                AngleUnit.valueOf(words.get(1)),
                Evidence.valueOf(words.get(2)));
    }

    /** Returns the UCD word of {@code frame}, which all equinoxes and all equatorial frames share. */
    public static String getFrameUcd(FrameName frame) {
        return switch (frame.system()) {
            case "GALACTIC", "SUPERGALACTIC", "ECLIPTIC" ->
                "pos." + frame.system().toLowerCase(Locale.ROOT);
            default -> frame.isEquatorial() ? "pos.eq" : "pos";
        };
    }

    /** The UCD of an inferred coordinate has no axis, so that it declares nothing to a reader of the result. */
    public String formatUcd() {
        if (!hasFrame()) {
            return "";
        }
        if (isMixed()) {
            return isCertain() ? MIXED_UCD : "pos;arith";
        }
        String ucd = getFrameUcd(frame);
        if (!isCertain() || axis == Axis.UNKNOWN || ucd.equals("pos")) {
            return ucd;
        }
        List<String> axisNames = frame.isEquatorial() ? List.of(".ra", ".dec") : List.of(".lon", ".lat");
        return ucd + axisNames.get(axis == Axis.LONGITUDE ? 0 : 1) + (evidence == Evidence.DERIVED ? ";arith" : "");
    }

    /** A column in FK5 at J2000 is used as ICRS, so that the many catalogs that declare it need no conversion. */
    public FrameName getEffectiveFrame() {
        return frame.isAlignedWithIcrs() ? FrameName.ICRS : frame;
    }

    public boolean hasFrame() {
        return evidence != Evidence.NONE;
    }

    /** Returns true if the frame is known well enough for a conversion. */
    public boolean isCertain() {
        return evidence.compareTo(Evidence.INFERRED) > 0;
    }

    public boolean isDeclared() {
        return evidence.compareTo(Evidence.DECLARED) >= 0;
    }

    public boolean isMixed() {
        return frame.equals(MIXED_FRAME);
    }

    public Coordinate withUnit(AngleUnit newUnit) {
        return new Coordinate(frame, axis, newUnit, evidence);
    }

    public Coordinate withAxis(Axis newAxis) {
        return new Coordinate(frame, newAxis, unit, evidence);
    }

    public Coordinate withFrame(FrameName newFrame, Evidence newEvidence) {
        return new Coordinate(newFrame, axis, unit, newEvidence);
    }

    public Coordinate limitEvidence(Evidence maximum) {
        return evidence.compareTo(maximum) > 0 ? withFrame(frame, maximum) : this;
    }
}
