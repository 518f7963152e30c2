package org.skyshard.ingest.manifest;

import java.util.List;
import java.util.Set;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ObsCore;
import org.skyshard.common.sky.SkyFrame;

/** Resolves the geometry columns of a table that is loaded, and the columns of ObsCore. */
final class GeometrySchemas {
    private GeometrySchemas() {}

    /** A column whose files disagree on its geometry type is text. {@code isUntyped} is true if the earlier files have no value in it. */
    static ColumnSchema mergeGeometryType(ColumnSchema column, boolean isUntyped, ColumnSchema fileColumn) {
        return column.withGeometryType(
                isUntyped || column.geometryType() == fileColumn.geometryType() ? fileColumn.geometryType() : null);
    }

    /** Appends the {@link BoundsColumns} of each geometry to {@code columns}. Errors are reported at {@code location}. */
    static void appendBounds(List<ColumnSchema> columns, ManifestValue location) {
        int visibleCount = columns.size();
        for (int index = 0; index < visibleCount; index++) {
            ColumnSchema column = columns.get(index);
            if (BoundsColumns.isHidden(column)) {
                throw location.createError("the column name '" + column.name() + "' is reserved");
            }
            if (column.geometryType() == null) {
                continue;
            }
            if (AngleUnit.parse(column.unit()) != AngleUnit.DEGREE) {
                throw location.createError("the geometry '" + column.name() + "' has the unit " + column.unit()
                        + ", but must be in degrees");
            }
            if (SkyFrame.findFrame(column.getCoordinate().frame()) == null) {
                throw location.createError("the geometry '" + column.name() + "' is in the frame "
                        + column.getCoordinate().frame() + ", but must be in " + SkyFrame.SYSTEM_NAMES);
            }
            if (column.geometryType().isNumeric()) {
                columns.set(index, column.withAnnotations("deg", column.ucd(), column.description()));
            }
            columns.addAll(BoundsColumns.createColumns(index));
        }
    }

    /** Gives the standard's columns the units and UCDs that they lack, and those at {@code untypedIndexes} their types. */
    static void applyObsCoreDefaults(List<ColumnSchema> columns, Set<Integer> untypedIndexes) {
        for (int index = 0; index < columns.size(); index++) {
            ColumnSchema column = columns.get(index);
            ObsCore.Definition definition = ObsCore.findDefinition(column.name());
            if (definition != null) {
                columns.set(
                        index,
                        column.withType(untypedIndexes.contains(index) ? definition.type() : column.type())
                                .withAnnotations(
                                        column.unit().isEmpty() ? definition.unit() : column.unit(),
                                        column.ucd().isEmpty() ? definition.ucd() : column.ucd(),
                                        column.description()));
            }
        }
    }
}
