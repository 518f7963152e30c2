package org.skyshard.common.schema;

import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/**
 * A column of a table or result. Absent annotations are empty strings.
 *
 * @param uploaded true if it comes from an upload, and so need not have the datatype that TAP_SCHEMA publishes for text
 * @param geometryType the shape, if the column is the text form of a geometry
 * @param coordinate the attribute, or null if {@code ucd} and {@code unit} give it; see {@link #getCoordinate}
 */
public record ColumnSchema(
        String name,
        DataType type,
        String unit,
        String ucd,
        String description,
        boolean uploaded,
        @Nullable GeometryType geometryType,
        @Nullable Coordinate coordinate) {
    public ColumnSchema(String name, DataType type, String unit, String ucd, String description, boolean uploaded) {
        this(name, type, unit, ucd, description, uploaded, null, null);
    }

    public ColumnSchema(String name, DataType type, String unit, String ucd, String description) {
        this(name, type, unit, ucd, description, false);
    }

    public ColumnSchema(String name, DataType type) {
        this(name, type, "", "", "");
    }

    public ColumnSchema markUploaded() {
        return new ColumnSchema(name, type, unit, ucd, description, true, geometryType, coordinate);
    }

    public ColumnSchema unmarkUploaded() {
        return new ColumnSchema(name, type, unit, ucd, description, false, geometryType, coordinate);
    }

    public ColumnSchema withGeometryType(@Nullable GeometryType newType) {
        return new ColumnSchema(name, type, unit, ucd, description, uploaded, newType, coordinate);
    }

    public Coordinate getCoordinate() {
        return coordinate != null ? coordinate : Coordinate.fromAnnotations(ucd, unit);
    }

    public ColumnSchema withCoordinate(@Nullable Coordinate newCoordinate) {
        return new ColumnSchema(name, type, unit, ucd, description, uploaded, geometryType, newCoordinate);
    }

    /** Returns this column with a UCD that names its frame, unless that is equatorial. Some clients keep no other metadata. */
    public ColumnSchema withFrameInUcd() {
        Coordinate implied = Coordinate.fromAnnotations(ucd, unit);
        if (coordinate == null
                || !coordinate.hasFrame()
                || coordinate.frame().isEquatorial()
                || coordinate.formatUcd().equals("pos")
                || Coordinate.getFrameUcd(coordinate.frame()).equals(Coordinate.getFrameUcd(implied.frame()))) {
            return this;
        }
        boolean keepsUcd = !ucd.isEmpty() && !implied.hasFrame() && !coordinate.isMixed();
        return withAnnotations(unit, coordinate.formatUcd() + (keepsUcd ? ";" + ucd : ""), description);
    }

    /** Returns whether no UCD can name this column's frame, as for FK4 or an equinox other than the default. */
    public boolean hasFrameBeyondUcd() {
        return coordinate != null
                && coordinate.hasFrame()
                && !coordinate.isMixed()
                && !coordinate
                        .getEffectiveFrame()
                        .equals(Coordinate.fromAnnotations(coordinate.formatUcd(), "")
                                .frame());
    }

    public ColumnSchema withName(String newName) {
        return new ColumnSchema(newName, type, unit, ucd, description, uploaded, geometryType, coordinate);
    }

    public ColumnSchema withType(DataType newType) {
        return new ColumnSchema(name, newType, unit, ucd, description, uploaded, geometryType, coordinate);
    }

    public ColumnSchema withAnnotations(String newUnit, String newUcd, String newDescription) {
        return new ColumnSchema(name, type, newUnit, newUcd, newDescription, uploaded, geometryType, coordinate);
    }

    public boolean isPositionSource() {
        return coordinate != null && coordinate.evidence() == Coordinate.Evidence.POSITION_SOURCE;
    }
}
