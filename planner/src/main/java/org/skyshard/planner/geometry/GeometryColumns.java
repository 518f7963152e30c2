package org.skyshard.planner.geometry;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.geometry.BoundsColumns;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.ColumnStatistics;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.CoordinateSystem;

/** Gives the geometries that columns of tables hold. */
public final class GeometryColumns {
    public static final CoordinateSystem ICRS = new CoordinateSystem(SkyFrame.ICRS, CoordinateSystem.Origin.IMPLIED);

    private GeometryColumns() {}

    /** Returns null if {@code schema} has no geometry type, or a frame that cannot be converted. */
    public static @Nullable Geometry findGeometry(ColumnSchema schema, Column column) {
        GeometryType type = schema.geometryType();
        if (type == null) {
            return null;
        }
        Coordinate coordinate = schema.getCoordinate();
        SkyFrame frame = SkyFrame.findFrame(coordinate.getEffectiveFrame());
        if (frame == null) {
            return null;
        }
        CoordinateSystem.Origin origin = CoordinateSystem.Origin.IMPLIED;
        if (type.isNumeric() && !coordinate.isCertain()) {
            origin = coordinate.hasFrame() ? CoordinateSystem.Origin.INFERRED : CoordinateSystem.Origin.DEFAULT;
        }
        return Geometry.fromText(type, new CoordinateSystem(frame, origin), column);
    }

    /** Returns the geometry of a release's column, with its stored enclosing circle. {@code columns} are all those of {@code table}. */
    public static Geometry createStoredGeometry(TableSchema table, BoundsColumns bounds, List<Column> columns) {
        Geometry parsed = Objects.requireNonNull(
                findGeometry(table.columns().get(bounds.geometry()), columns.get(bounds.geometry())));
        Geometry geometry =
                parsed.withSystem(new CoordinateSystem(parsed.system().frame(), CoordinateSystem.Origin.IMPLIED));
        boolean isCenteredOnPosition = IntStream.of(table.raColumn(), table.decColumn())
                .allMatch(index -> index != TableSchema.NO_COLUMN
                        && table.statistics().get(index).nullCount() == 0);
        List<Scalar> circle = IntStream.of(
                        isCenteredOnPosition ? table.raColumn() : bounds.ra(),
                        isCenteredOnPosition ? table.decColumn() : bounds.dec(),
                        bounds.radius())
                .mapToObj(index -> Scalars.cast(columns.get(index), ValueType.DOUBLE))
                .toList();
        ColumnStatistics radius = table.statistics().get(bounds.radius());
        boolean equalsCenter = radius.maximum() == 0 && (!isCenteredOnPosition || radius.nullCount() == 0);
        return geometry.withEnclosingCircle(
                equalsCenter
                        ? new Geometry(GeometryType.POINT, ICRS, circle.subList(0, 2))
                        : new Geometry(GeometryType.CIRCLE, ICRS, circle));
    }

    /** Returns the geometry of a column that has the values of all {@code sources}; null unless they have one shape and frame. */
    public static @Nullable Geometry mergeGeometries(List<@Nullable Geometry> sources, Column column) {
        Geometry merged = sources.getFirst();
        for (Geometry source : sources) {
            if (merged == null
                    || source == null
                    || source.shape() != merged.shape()
                    || source.system().origin() == CoordinateSystem.Origin.MIXED
                    || !source.system().frame().equals(merged.system().frame())) {
                return null;
            }
            merged = source.system().origin().compareTo(merged.system().origin()) > 0 ? source : merged;
        }
        return merged == null ? null : Geometry.fromText(merged.shape(), merged.system(), column);
    }
}
