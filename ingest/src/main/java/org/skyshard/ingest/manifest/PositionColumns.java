package org.skyshard.ingest.manifest;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.schema.CoordinateNames;
import org.skyshard.common.sky.FrameName;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.TableFile;

/** The indexes of the columns, in ICRS degrees, by which a table's rows are placed. */
record PositionColumns(int raColumn, int decColumn) {
    /** Distinguishes a frame that cannot be converted from a misspelled one. */
    private static final String UNCONVERTIBLE_PREFIX = "UNCONVERTIBLE ";

    /**
     * Returns the given indexes if those columns are in ICRS degrees. Otherwise marks them as the sources of two columns that it appends to
     * {@code columns}.
     *
     * @param location where errors are reported
     */
    static PositionColumns resolvePosition(
            List<ColumnSchema> columns, int longitudeIndex, int latitudeIndex, ManifestValue location) {
        List<ColumnSchema> pair = List.of(columns.get(longitudeIndex), columns.get(latitudeIndex));
        Coordinate longitude = CoordinateNames.resolvePairedCoordinate(pair.getFirst(), pair.getLast());
        Coordinate latitude = CoordinateNames.resolvePairedCoordinate(pair.getLast(), pair.getFirst());
        String subject = "the coordinates '" + pair.getFirst().name() + "' and '"
                + pair.getLast().name() + "' ";
        List<FrameName> frames = Stream.of(longitude, latitude)
                .filter(Coordinate::hasFrame)
                .map(Coordinate::getEffectiveFrame)
                .distinct()
                .toList();
        FrameName frame = frames.isEmpty() ? FrameName.ICRS : frames.getFirst();
        if (frames.size() > 1 || !(frame.equals(FrameName.ICRS) || longitude.isCertain() || latitude.isCertain())) {
            throw location.createError(subject
                    + (frames.size() > 1 ? "have the frames " + frames : "may be in the frame " + frame)
                    + "; declare the frame of both columns in the manifest, such as frame: " + frame);
        }
        if (SkyFrame.findFrame(frame) == null) {
            throw location.createError(subject + "are in the frame " + frame
                    + ", which cannot be converted; convert them to " + SkyFrame.SYSTEM_NAMES
                    + " or, if the file is mistaken, declare their frame in the manifest");
        }
        if (frame.equals(FrameName.ICRS)
                && longitude.unit() == AngleUnit.DEGREE
                && latitude.unit() == AngleUnit.DEGREE) {
            return new PositionColumns(longitudeIndex, latitudeIndex);
        }
        columns.set(longitudeIndex, markSource(pair.getFirst(), frame, Axis.LONGITUDE));
        columns.set(latitudeIndex, markSource(pair.getLast(), frame, Axis.LATITUDE));
        String origin = " in ICRS, computed from " + String.join(" and ", ColumnNames.getNames(pair));
        return new PositionColumns(
                appendColumn(columns, "icrs_ra", "Right ascension" + origin),
                appendColumn(columns, "icrs_dec", "Declination" + origin));
    }

    /** Returns {@code column}, which has the annotations of {@code override}, with the coordinate attribute that follows from them. */
    static ColumnSchema overrideCoordinate(ColumnSchema column, LoadManifest.Column override) {
        Coordinate annotated = column.withCoordinate(null).getCoordinate();
        Coordinate fromFile = column.coordinate();
        if (override.frame() != null) {
            return column.withCoordinate(Objects.requireNonNullElse(fromFile, annotated)
                    .withUnit(annotated.unit())
                    .withFrame(override.frame(), Evidence.DECLARED));
        }
        if (override.inferredFrame() != null && (fromFile == null || !fromFile.isDeclared())) {
            return column.withCoordinate(annotated.withFrame(override.inferredFrame(), Evidence.INFERRED));
        }
        boolean isContradicted = fromFile != null
                && annotated.hasFrame()
                && override.ucd() != null
                && !Coordinate.getFrameUcd(annotated.frame()).equals(Coordinate.getFrameUcd(fromFile.frame()));
        return column.withCoordinate(fromFile == null || isContradicted ? null : fromFile.withUnit(annotated.unit()));
    }

    /** Returns the text that {@link #parseFrame} reads. */
    static String formatFrame(FrameName frame) {
        return (SkyFrame.findFrame(frame) == null ? UNCONVERTIBLE_PREFIX : "") + frame;
    }

    static FrameName parseFrame(ManifestValue value) {
        if (value.text().startsWith(UNCONVERTIBLE_PREFIX)) {
            return FrameName.parse(value.text().substring(UNCONVERTIBLE_PREFIX.length()));
        }
        FrameName frame = FrameName.parse(value.text());
        if (SkyFrame.findFrame(frame) == null) {
            throw value.createError("unknown frame '" + value.text() + "'; expected " + SkyFrame.SYSTEM_NAMES
                    + ", optionally with an equinox, as in FK4 B1900");
        }
        return frame;
    }

    /** Rejects a {@code column} of {@code file} whose frame is not that of {@code firstColumn}, which is from the table's first file. */
    static void checkSameFrame(TableFile file, ColumnSchema column, ColumnSchema firstColumn) {
        if (Objects.equals(column.coordinate(), firstColumn.coordinate())
                && column.ucd().equals(firstColumn.ucd())) {
            return;
        }
        Coordinate coordinate = column.getCoordinate();
        Coordinate first = firstColumn.getCoordinate();
        // Only equatorial frames share their columns' names, so a file without metadata can be in any other frame.
        boolean isComparable = (coordinate.hasFrame() && first.hasFrame())
                || (coordinate.frame().isEquatorial() && first.frame().isEquatorial());
        if (isComparable && !coordinate.getEffectiveFrame().equals(first.getEffectiveFrame())) {
            throw file.createError("the column " + column.name() + " has the frame " + coordinate.frame() + ", but "
                    + first.frame()
                    + " in the first file; convert it or, if they are the same, declare its frame in the manifest");
        }
    }

    /** Rejects a {@code column} of {@code file} whose metadata, or name beside {@code other}, gives a position another frame than {@code tableFrame}. */
    static void checkPositionFrame(TableFile file, ColumnSchema column, ColumnSchema other, FrameName tableFrame) {
        Coordinate coordinate = CoordinateNames.resolvePairedCoordinate(column, other);
        // Only equatorial frames share their columns' names, so a file without metadata can be in any other frame.
        if ((coordinate.hasFrame() || tableFrame.isEquatorial())
                && !coordinate.getEffectiveFrame().equals(tableFrame)) {
            throw file.createError("the column " + column.name() + " has the frame " + coordinate.frame()
                    + ", but the table's earlier rows are read as " + tableFrame
                    + "; convert it, replace the table or, if they are the same, declare its frame in the manifest");
        }
    }

    private static ColumnSchema markSource(ColumnSchema column, FrameName frame, Axis axis) {
        Coordinate coordinate =
                new Coordinate(frame, axis, column.getCoordinate().unit(), Evidence.POSITION_SOURCE);
        return column.withAnnotations(
                        column.unit().isEmpty() ? "deg" : column.unit(), coordinate.formatUcd(), column.description())
                .withCoordinate(coordinate);
    }

    /** Returns the new column's index. Its name gets a number if {@code name} is taken. */
    private static int appendColumn(List<ColumnSchema> columns, String name, String description) {
        String uniqueName = name;
        for (int suffix = 2; ColumnNames.find(ColumnNames.getNames(columns), uniqueName) >= 0; suffix++) {
            uniqueName = name + "_" + suffix;
        }
        columns.add(new ColumnSchema(uniqueName, DataType.DOUBLE, "", "", description));
        return columns.size() - 1;
    }
}
