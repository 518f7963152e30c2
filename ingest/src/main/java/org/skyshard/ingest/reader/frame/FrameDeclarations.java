package org.skyshard.ingest.reader.frame;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.skyshard.ingest.reader.input.TableFile;

/**
 * The frames that a file's header declares. It does not say which columns are coordinates: a proper motion can have a frame too.
 *
 * @param columnFrames by column index
 * @param tableFrame the frame of the other columns
 */
public record FrameDeclarations(
        Map<Integer, FrameName> columnFrames, @Nullable FrameName tableFrame) {

    /** Catalogs in older frames often have a second position with such names. */
    private static final Pattern ICRS_NAME = Pattern.compile("(?i)2000|icrs");

    private static final Pattern ICRS_DESCRIPTION =
            Pattern.compile("(?is)(?!.*(1[89]\\d\\d|FK4|from)).*\\b(ICRS|J2000).*");

    private static final Pattern POSSIBLE_COORDINATE_NAME = Pattern.compile(
            "(?i)(.*[^a-z])?(ra|dec?|decl|alpha|delta|lon|long|lat|world)([^a-z].*)?|(ra|de).*(deg|rad)|.*(ra|dec)");

    /** Rejects the later table at {@code location} of one file unless its columns have the frames of the first table's. */
    public static void checkSameFrames(
            TableFile file, String location, List<ColumnSchema> columns, List<ColumnSchema> firstColumns) {
        for (int index = 0; index < columns.size(); index++) {
            FrameName frame = CoordinateNames.resolveCoordinate(columns.get(index), columns)
                    .getEffectiveFrame();
            FrameName firstFrame = CoordinateNames.resolveCoordinate(firstColumns.get(index), firstColumns)
                    .getEffectiveFrame();
            if (!frame.equals(firstFrame)) {
                throw file.createError("the column " + columns.get(index).name() + " has the frame " + frame + " in "
                        + location + ", but " + firstFrame + " in the first table; save each table in its own file");
            }
        }
    }

    /** Returns the frame of a table for which all of {@code frames} are declared. Several equatorial ones give one that cannot be converted. */
    static @Nullable FrameName combineFrames(Set<FrameName> frames) {
        List<FrameName> candidates = frames.stream()
                .filter(frame -> frames.size() == 1 || frame.isEquatorial())
                .map(frame -> frame.isAlignedWithIcrs() ? FrameName.ICRS : frame)
                .distinct()
                .toList();
        return candidates.size() > 1
                ? FrameName.create(Joiner.on(" or ").join(candidates), "", "")
                : Iterables.getFirst(candidates, null);
    }

    List<ColumnSchema> annotateColumns(List<ColumnSchema> fileColumns) {
        List<ColumnSchema> columns = new ArrayList<>(fileColumns);
        columnFrames.keySet().stream()
                .collect(Collectors.groupingBy(columnFrames::get))
                .forEach((frame, indexes) -> declareFrame(columns, indexes, frame));
        columnFrames.forEach((index, frame) -> columns.set(index, declareTextFrame(columns.get(index), frame)));
        if (tableFrame != null && tableFrame.isAlignedWithIcrs()) {
            columns.replaceAll(column -> confirmDefaultFrame(column, fileColumns));
        } else if (tableFrame != null) {
            List<Integer> indexes = IntStream.range(0, columns.size())
                    .filter(index -> !columnFrames.containsKey(index)
                            && (columns.get(index).coordinate() == null || isConfirmedDefault(columns.get(index)))
                            && !ICRS_NAME.matcher(columns.get(index).name()).find()
                            && !(tableFrame.system().contains("FK4")
                                    && ICRS_DESCRIPTION
                                            .matcher(columns.get(index).description())
                                            .matches()))
                    .boxed()
                    .toList();
            declareFrame(columns, indexes, tableFrame);
        }
        return columns;
    }

    /** Gives {@code column} the frame that the utype of one of Skyshard's results names. */
    static ColumnSchema applyUtype(ColumnSchema column, String utype) {
        if (!utype.startsWith(Coordinate.FRAME_UTYPE_PREFIX)) {
            return column;
        }
        String text = utype.substring(Coordinate.FRAME_UTYPE_PREFIX.length()).replace(':', ' ');
        return column.withCoordinate(column.getCoordinate()
                .withFrame(
                        FrameName.parse(text.replace(Coordinate.INFERRED_PREFIX, "")),
                        text.startsWith(Coordinate.INFERRED_PREFIX) ? Evidence.INFERRED : Evidence.DECLARED));
    }

    /** Text with a frame of its own may be a geometry, for which FITS has no type. */
    private static ColumnSchema declareTextFrame(ColumnSchema column, FrameName frame) {
        boolean canBeGeometry = column.type() == DataType.VARCHAR
                && column.coordinate() == null
                && column.getCoordinate().axis() == Axis.UNKNOWN
                && (column.ucd().isEmpty() || column.ucd().startsWith("pos"));
        return canBeGeometry && column.geometryType() == null && !frame.isAlignedWithIcrs()
                ? column.withCoordinate(column.getCoordinate().withFrame(frame, Evidence.DECLARED))
                : column;
    }

    /** Returns whether the file gives a frame to {@code column}, which is from its layout. */
    public static boolean hasStatedFrame(ColumnSchema column) {
        return column.getCoordinate().isDeclared() || isConfirmedDefault(column);
    }

    /** A table's ICRS only confirms the default. Layouts record it for the comparison with inherited frames, but schemas do not. */
    public static List<ColumnSchema> removeConfirmedDefaults(List<ColumnSchema> columns) {
        return columns.stream()
                .map(column -> isConfirmedDefault(column) ? column.withCoordinate(null) : column)
                .toList();
    }

    private static ColumnSchema confirmDefaultFrame(ColumnSchema column, List<ColumnSchema> columns) {
        ColumnSchema confirmed = column.withCoordinate(CoordinateNames.resolveCoordinate(column, columns));
        return column.coordinate() == null && isConfirmedDefault(confirmed) ? confirmed : column;
    }

    private static boolean isConfirmedDefault(ColumnSchema column) {
        Coordinate coordinate = column.coordinate();
        return coordinate != null
                && coordinate.evidence() == Evidence.NAMED
                && coordinate.frame().equals(FrameName.ICRS);
    }

    /** Gives {@code frame} to those columns at {@code indexes} whose UCDs or names are those of its coordinates. */
    private static void declareFrame(List<ColumnSchema> columns, List<Integer> indexes, FrameName frame) {
        String frameUcd = Coordinate.getFrameUcd(frame);
        if (frameUcd.equals("pos")) {
            frameUcd = Coordinate.getFrameUcd(frame.system().contains("ECL") ? FrameName.ECLIPTIC : FrameName.ICRS);
        }
        boolean hasCoordinate = false;
        List<Integer> unidentifiedIndexes = new ArrayList<>();
        for (int index : indexes) {
            Coordinate coordinate = CoordinateNames.resolveCoordinate(columns.get(index), columns);
            boolean isCoordinate = coordinate.axis() != Axis.UNKNOWN
                    && Coordinate.getFrameUcd(coordinate.frame()).equals(frameUcd);
            hasCoordinate |= isCoordinate;
            GeometryType geometryType = columns.get(index).geometryType();
            if (isCoordinate || (geometryType != null && geometryType.isNumeric())) {
                columns.set(index, columns.get(index).withCoordinate(coordinate.withFrame(frame, Evidence.DECLARED)));
            } else if (coordinate.axis() == Axis.UNKNOWN) {
                unidentifiedIndexes.add(index);
            }
        }
        if (hasCoordinate) {
            // The table may have a second position, such as OBJ_RA and OBJ_DEC beside RA_PNT and DEC_PNT.
            unidentifiedIndexes.removeIf(index ->
                    !POSSIBLE_COORDINATE_NAME.matcher(columns.get(index).name()).matches());
        }
        if (!frame.isAlignedWithIcrs()) {
            markPossibleCoordinates(
                    columns, unidentifiedIndexes, frame, indexes.size() == 2 ? Evidence.DECLARED : Evidence.INFERRED);
        }
    }

    /** Unless exactly two columns have the frame, any that can be an angle may be a coordinate, and none is converted. */
    private static void markPossibleCoordinates(
            List<ColumnSchema> columns, List<Integer> indexes, FrameName frame, Evidence evidence) {
        for (int index : indexes) {
            ColumnSchema column = columns.get(index);
            Coordinate coordinate = column.getCoordinate();
            // The elements of an array may become the rows of a child table.
            DataType type = column.type().isArray() ? column.type().getElementType() : column.type();
            if ((type == DataType.DOUBLE || type == DataType.REAL)
                    && AngleUnit.parse(column.unit()) != AngleUnit.UNKNOWN
                    && (column.ucd().isEmpty() || column.ucd().equals("pos") || coordinate.hasFrame())) {

                columns.set(index, column.withCoordinate(coordinate.withFrame(frame, evidence)));
            }
        }
    }
}
