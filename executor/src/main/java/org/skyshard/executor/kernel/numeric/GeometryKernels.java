package org.skyshard.executor.kernel.numeric;

import static org.skyshard.executor.kernel.Operation.CALL_NANOS;

import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.geometry.ShapeText;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.CoordinateRange;
import org.skyshard.common.sky.DistanceKernel;
import org.skyshard.common.sky.Healpix;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.common.sky.SkyPolygon;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.common.vector.DoubleColumn;
import org.skyshard.common.vector.LongColumn;
import org.skyshard.executor.kernel.Nulls;
import org.skyshard.executor.kernel.Operation;
import org.skyshard.executor.kernel.RowKernels;
import org.skyshard.executor.kernel.VectorBuffer;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.plan.ValueType;

/** Functions of sky positions, in degrees. */
public final class GeometryKernels {
    private GeometryKernels() {}

    /** Returns the function for arguments that may all vary by row. */
    public static Operation create(Function function) {
        return createKernel(function).withCanFail(FunctionRegistry.canFail(function, ValueType.DOUBLE));
    }

    private static Operation createKernel(Function function) {
        return switch (function) {
            case DISTANCE -> new Operation(GeometryKernels::computeDistances, DataType.DOUBLE, CALL_NANOS / 4);
            case HEALPIX_INDEX -> new Operation(GeometryKernels::computeCells, DataType.BIGINT, CALL_NANOS / 2);
            case FORMAT_GEOMETRY_NUMBER ->
                RowKernels.createFunction(DataType.VARCHAR, values -> ShapeText.formatNumber((Double) values[0]));

            case POLYGON_CONTAINS ->
                RowKernels.createFunction(
                        DataType.BOOLEAN,
                        values -> createPolygon(values, 2, values.length)
                                .contains((Double) values[0], (Double) values[1]));
            case POLYGON_EDGE_DISTANCE ->
                RowKernels.createFunction(
                        DataType.DOUBLE,
                        values -> createPolygon(values, 2, values.length)
                                .getEdgeDistance((Double) values[0], (Double) values[1]));
            case POLYGON_AREA ->
                RowKernels.createFunction(
                        DataType.DOUBLE,
                        values -> createPolygon(values, 0, values.length).getArea());
            case POLYGONS_INTERSECT, POLYGON_WITHIN_POLYGON ->
                RowKernels.createFunction(DataType.BOOLEAN, values -> {
                    int boundary = 1 + 2 * ((Number) values[0]).intValue();
                    SkyPolygon first = createPolygon(values, 1, boundary);
                    SkyPolygon second = createPolygon(values, boundary, values.length);
                    return function == Function.POLYGONS_INTERSECT ? first.intersects(second) : first.isWithin(second);
                });
            default -> throw new IllegalArgumentException("function " + function + " is not a geometry function");
        };
    }

    /**
     * Returns POLYGON_CONTAINS, which is FALSE for a NULL position, or POLYGON_EDGE_DISTANCE as a function of (ra, dec);
     * or null for an invalid polygon.
     */
    public static @Nullable Operation createWithPolygon(Function function, Object[] coordinates) {
        SkyPolygon polygon;
        try {
            polygon = createPolygon(coordinates, 0, coordinates.length);
        } catch (SkyshardException _) {
            return null;
        }
        if (function == Function.POLYGON_EDGE_DISTANCE) {
            return createPositionFunction(polygon::getEdgeDistance);
        }
        CoordinateRange bounds = polygon.getBounds();
        return RowKernels.createPredicate(
                CALL_NANOS / 4,
                (arguments, row) -> mayContain(bounds, arguments, row)
                        && polygon.contains(getDouble(arguments[0], row), getDouble(arguments[1], row)));
    }

    /** Returns FRAME_LONGITUDE or FRAME_LATITUDE as a function of a position in {@code source}. */
    public static Operation createFrameConversion(Function function, SkyFrame source, SkyFrame target) {
        return createPositionFunction(
                function == Function.FRAME_LONGITUDE
                        ? (longitude, latitude) -> target.getLongitude(source, longitude, latitude)
                        : (longitude, latitude) -> target.getLatitude(source, longitude, latitude));
    }

    /** Returns a cheap test of (ra, dec) that is FALSE only if the distance to the cone's center exceeds its radius. */
    public static Operation createConeBounds(Cone cone) {
        CoordinateRange bounds = cone.getBounds();
        return RowKernels.createPredicate(
                2 * Operation.SCALAR_NANOS, (arguments, row) -> mayContain(bounds, arguments, row));
    }

    public static boolean isValidOrder(long order) {
        return order >= 0 && order <= Healpix.MAX_ORDER;
    }

    /** The bounds say nothing about a {@code dec} beyond a pole, which denotes a position on its other side. */
    private static boolean mayContain(CoordinateRange bounds, ColumnVector[] position, int row) {
        double dec = getDouble(position[1], row);
        return Math.abs(dec) > 90 || bounds.mayContain(getDouble(position[0], row), dec);
    }

    private static double getDouble(ColumnVector column, int row) {
        return ((DoubleColumn) column).values()[row];
    }

    private static SkyPolygon createPolygon(Object[] values, int firstIndex, int endIndex) {
        return new SkyPolygon(Arrays.stream(values, firstIndex, endIndex)
                .mapToDouble(Double.class::cast)
                .toArray());
    }

    private static Operation createPositionFunction(DoubleBinaryOperator function) {
        return DoubleKernels.createBinaryCall(CALL_NANOS, function);
    }

    private static ColumnVector computeDistances(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        double[] firstRa = ((DoubleColumn) arguments[0]).values();
        double[] firstDec = ((DoubleColumn) arguments[1]).values();
        double[] secondRa = ((DoubleColumn) arguments[2]).values();
        double[] secondDec = ((DoubleColumn) arguments[3]).values();
        double[] results = output.getDoubles(rowCount);
        VectorBuffer scratch = output.createScratch();
        DistanceKernel.computeDistances(
                firstRa, firstDec, secondRa, secondDec, rowCount, scratch.getDoubles(rowCount), results);
        scratch.release();
        return new DoubleColumn(results);
    }

    /** A position that is not on the sphere has no cell. */
    private static ColumnVector computeCells(ColumnVector[] arguments, int rowCount, VectorBuffer output) {
        LongColumn orders = (LongColumn) arguments[0];
        double[] ra = ((DoubleColumn) arguments[1]).values();
        double[] dec = ((DoubleColumn) arguments[2]).values();
        long[] results = output.getLongs(rowCount);
        long[] nulls = null;
        for (int row = 0; row < rowCount; row++) {
            long order = orders.values()[row];
            if (orders.isNull(row) || !HealpixKernel.isOnSphere(ra[row], dec[row])) {
                nulls = Nulls.setRow(nulls, row, rowCount);
            } else if (isValidOrder(order)) {
                results[row] = Healpix.getIndex((int) order, ra[row], dec[row]);
            } else {
                throw new SkyshardException(
                        ErrorCode.INVALID_QUERY,
                        "the HEALPix order must be from 0 to " + Healpix.MAX_ORDER + ", but is " + order);
            }
        }
        return new LongColumn(results, nulls);
    }
}
