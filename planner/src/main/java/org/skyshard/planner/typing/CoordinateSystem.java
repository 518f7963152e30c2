package org.skyshard.planner.typing;

import java.util.List;
import java.util.stream.Stream;
import org.skyshard.common.geometry.StcText;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.sky.SkyFrame;

/** The frame of a geometry's coordinates, and how it is known. */
public record CoordinateSystem(SkyFrame frame, Origin origin) {
    public static final CoordinateSystem DEFAULT = new CoordinateSystem(SkyFrame.ICRS, Origin.DEFAULT);

    private static final String DECLARATION_HINT =
            "declare the system, as in POINT('ICRS', x, y) or POINT('GALACTIC', x, y)";

    public enum Origin {
        /** Nothing names the frame, so it is ICRS unless the context supplies one. */
        DEFAULT,
        /** The coordinates are either of this frame or, as for {@link #DEFAULT}, of an unknown one. */
        UNCERTAIN,
        /** The names of both coordinates suggest the frame, which does not suffice for a conversion. */
        INFERRED,
        /** The columns or functions that give the coordinates state the frame. */
        IMPLIED,
        DECLARED,
        /** The results of a CASE have different frames, and were converted to this one. */
        MIXED
    }

    /** Reads an STC-S coordinate system: a frame, then optionally an equinox, a reference position and a flavor. */
    public static CoordinateSystem parse(String text) {
        try {
            SkyFrame frame = StcText.parseFrame(text);
            return frame == null ? DEFAULT : new CoordinateSystem(frame, Origin.DECLARED);
        } catch (IllegalArgumentException e) {
            throw new InvalidCallException(String.valueOf(e.getMessage()));
        }
    }

    /**
     * Returns the system of a position whose coordinates have these attributes.
     *
     * @param hasConstant true if one of the coordinates is a constant
     * @param description how an error message refers to the coordinates
     */
    public static CoordinateSystem fromCoordinates(
            Coordinate longitude, Coordinate latitude, boolean hasConstant, String description) {
        List<Coordinate> coordinates = Stream.of(
                        useAsAxis(longitude, Axis.LONGITUDE), useAsAxis(latitude, Axis.LATITUDE))
                .filter(Coordinate::hasFrame)
                .toList();
        if (coordinates.isEmpty()) {
            return DEFAULT;
        }
        if (coordinates.stream().anyMatch(coordinate -> coordinate.isMixed() && coordinate.isCertain())) {
            throw new InvalidCallException(
                    description
                            + " combine rows of different coordinate systems; convert them to one system before they are combined");
        }
        // One coordinate decides if it is unchanged, or if the other confirms its frame.
        List<Coordinate> axes = coordinates.stream()
                .filter(coordinate -> coordinate.isCertain() || coordinate.axis() != Axis.UNKNOWN)
                .toList();
        boolean isUnchanged = axes.size() == 1 && axes.getFirst().evidence() != Evidence.DERIVED;
        List<FrameName> frames = (isUnchanged ? axes : coordinates)
                .stream()
                        .filter(coordinate -> !coordinate.isMixed())
                        .map(Coordinate::frame)
                        .distinct()
                        .toList();
        if (frames.size() != 1) {
            throw new InvalidCallException(
                    description + " are derived from different coordinate systems; " + DECLARATION_HINT);
        }
        SkyFrame frame = SkyFrame.findFrame(frames.getFirst());
        if (frame == null) {
            throw new InvalidCallException(description + " are in the frame " + frames.getFirst()
                    + ", which cannot be converted; use " + SkyFrame.SYSTEM_NAMES);
        }
        boolean isComplete =
                coordinates.size() == 1 ? isUnchanged && (hasConstant || longitude.isCertain()) : !axes.isEmpty();
        if (!isComplete) {
            return new CoordinateSystem(frame, Origin.UNCERTAIN);
        }
        return new CoordinateSystem(
                frame, axes.stream().anyMatch(Coordinate::isCertain) ? Origin.IMPLIED : Origin.INFERRED);
    }

    private static Coordinate useAsAxis(Coordinate coordinate, Axis axis) {
        return coordinate.axis() == axis || coordinate.axis() == Axis.UNKNOWN
                ? coordinate
                : Coordinates.markUncertain(coordinate);
    }

    /** Returns the attribute of a coordinate of a geometry in this system. */
    public Coordinate toCoordinate(Axis axis) {
        Coordinate coordinate = new Coordinate(frame.getName(), axis, AngleUnit.DEGREE, Evidence.DECLARED);
        return switch (origin) {
            case DEFAULT -> Coordinate.NONE;
            case UNCERTAIN -> Coordinates.markUncertain(coordinate);
            case INFERRED -> coordinate.limitEvidence(Evidence.INFERRED);
            case IMPLIED -> coordinate.limitEvidence(Evidence.NAMED);
            case DECLARED, MIXED -> coordinate;
        };
    }

    /** Returns the attribute of the text of a geometry in this system. Unlike a geometry, text adopts no other system. */
    public Coordinate toTextCoordinate() {
        return switch (origin) {
            case DEFAULT -> Coordinate.NONE.withFrame(FrameName.ICRS, Evidence.NAMED);
            case MIXED -> Coordinate.NONE.withFrame(Coordinate.MIXED_FRAME, Evidence.DECLARED);
            default -> toCoordinate(Axis.UNKNOWN);
        };
    }

    /** Returns the system of geometry text that has the attribute {@code coordinate}. */
    public static CoordinateSystem fromTextCoordinate(Coordinate coordinate) {
        if (coordinate.unit() != AngleUnit.DEGREE) {
            throw new InvalidCallException(
                    "the text of a geometry must be in degrees, but is built from angles in another unit;"
                            + " convert each column first, with IN_UNIT(column, 'deg') or by multiplying it by its unit in degrees");
        }
        if (!coordinate.hasFrame()) {
            return DEFAULT;
        }
        if (coordinate.isMixed()) {
            throw new InvalidCallException(
                    "the text combines geometries of different coordinate systems;"
                            + " apply the geometry function to each before they are combined, or name the system in concatenated text");
        }
        SkyFrame frame = SkyFrame.findFrame(coordinate.getEffectiveFrame());
        if (frame == null) {
            throw new InvalidCallException("the geometry is in the frame " + coordinate.frame()
                    + ", which cannot be converted; use " + SkyFrame.SYSTEM_NAMES);
        }
        return new CoordinateSystem(frame, coordinate.isCertain() ? Origin.IMPLIED : Origin.INFERRED);
    }

    /** Returns true if the query's text names the frame. */
    public boolean isExplicit() {
        return origin == Origin.DECLARED || origin == Origin.MIXED;
    }

    /**
     * Returns this system in a function that also has a geometry in {@code other}: a default adopts an implied frame.
     *
     * @throws InvalidCallException if the result depends on a frame that is not certain
     */
    public CoordinateSystem resolveAgainst(CoordinateSystem other) {
        if (other.origin == Origin.DEFAULT) {
            return this;
        }
        if (origin != Origin.INFERRED || !frame.equals(other.frame)) {
            checkConversion(other.isExplicit() ? SkyFrame.ICRS : other.frame);
        }
        return origin == Origin.DEFAULT && !other.isExplicit() ? other : this;
    }

    /** Rejects a comparison with a geometry in {@code other} unless equal coordinates are equal positions. A conversion would round them. */
    public void checkComparable(CoordinateSystem other) {
        String correction = "; use DISTANCE or CONTAINS, which convert between the systems";
        if (origin == Origin.MIXED || other.origin == Origin.MIXED) {
            throw new InvalidCallException(
                    "cannot compare a CASE whose results have several coordinate systems" + correction);
        }
        boolean isAligned =
                frame.getName().isAlignedWithIcrs() && other.frame.getName().isAlignedWithIcrs();
        if (!isAligned
                && !frame.equals(other.frame)
                && !resolveAgainst(other).frame.equals(other.resolveAgainst(this).frame)) {
            throw new InvalidCallException("cannot compare geometries in the coordinate systems " + frame + " and "
                    + other.frame + correction);
        }
    }

    /** Rejects an uncertain or inferred system unless its frame is {@code target}. */
    public void checkConversion(SkyFrame target) {
        if ((origin == Origin.UNCERTAIN || origin == Origin.INFERRED) && !frame.equals(target)) {
            SkyFrame example = frame.equals(SkyFrame.ICRS) ? target : frame;
            throw new InvalidCallException("the coordinate system of a position is ambiguous: its columns suggest "
                    + frame + " but do not declare it, and it could be " + target
                    + "; declare the system, as in POINT('ICRS', x, y) or POINT('" + example + "', x, y)");
        }
    }
}
