package org.skyshard.ingest.reader.frame;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;
import org.skyshard.common.schema.CoordinateNames;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.FrameName;

/**
 * The frames that a file's header declares. It does not say which columns are coordinates: a proper motion can have a frame too.
 *
 * @param columnFrames by column index
 * @param tableFrame the frame of the other columns
 */
record FrameDeclarations(
        Map<Integer, FrameName> columnFrames, @Nullable FrameName tableFrame) {

    /** Catalogs in older frames often have a second position with such names. */
    private static final Pattern ICRS_NAME = Pattern.compile("(?i)2000|icrs");

    List<ColumnSchema> annotateColumns(List<ColumnSchema> fileColumns) {
        List<ColumnSchema> columns = new ArrayList<>(fileColumns);
        columnFrames.keySet().stream()
                .collect(Collectors.groupingBy(columnFrames::get))
                .forEach((frame, indexes) -> declareFrame(columns, indexes, frame));
        if (tableFrame != null && !tableFrame.isAlignedWithIcrs()) {
            List<Integer> indexes = IntStream.range(0, columns.size())
                    .filter(index -> !columnFrames.containsKey(index)
                            && columns.get(index).coordinate() == null
                            && !ICRS_NAME.matcher(columns.get(index).name()).find())
                    .boxed()
                    .toList();
            declareFrame(columns, indexes, tableFrame);
        }
        return columns;
    }

    /** Gives {@code frame} to those columns at {@code indexes} whose UCDs or names are those of its coordinates. */
    private static void declareFrame(List<ColumnSchema> columns, List<Integer> indexes, FrameName frame) {
        String frameUcd = Coordinate.getFrameUcd(frame);
        if (frameUcd.equals("pos")) {
            frameUcd = Coordinate.getFrameUcd(frame.system().startsWith("ECL") ? FrameName.ECLIPTIC : FrameName.ICRS);
        }
        boolean hasCoordinate = false;
        for (int index : indexes) {
            Coordinate coordinate = CoordinateNames.resolveCoordinate(columns.get(index), columns);
            hasCoordinate |= coordinate.axis() != Axis.UNKNOWN;
            GeometryType geometryType = columns.get(index).geometryType();
            if ((geometryType != null && geometryType.isNumeric())
                    || (coordinate.axis() != Axis.UNKNOWN
                            && Coordinate.getFrameUcd(coordinate.frame()).equals(frameUcd))) {
                columns.set(index, columns.get(index).withCoordinate(coordinate.withFrame(frame, Evidence.DECLARED)));
            }
        }
        if (!hasCoordinate && !frame.isAlignedWithIcrs()) {
            markPossibleCoordinates(columns, indexes, frame);
        }
    }

    /** Unless exactly two columns have the frame, any that can be an angle may be a coordinate, and none is converted. */
    private static void markPossibleCoordinates(List<ColumnSchema> columns, List<Integer> indexes, FrameName frame) {
        for (int index : indexes) {
            ColumnSchema column = columns.get(index);
            Coordinate coordinate = column.getCoordinate();
            if ((column.type() == DataType.DOUBLE || column.type() == DataType.REAL)
                    && AngleUnit.parse(column.unit()) != AngleUnit.UNKNOWN
                    && (column.ucd().isEmpty() || column.ucd().equals("pos") || coordinate.hasFrame())) {
                Evidence evidence = indexes.size() == 2 ? Evidence.DECLARED : Evidence.INFERRED;
                columns.set(index, column.withCoordinate(coordinate.withFrame(frame, evidence)));
            }
        }
    }
}
