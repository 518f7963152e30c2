package org.skyshard.tap.format;

import java.util.List;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.sky.FrameName;

/** Writes the frames of a result's columns, unless their UCDs imply all of them. */
final class ResultFrames {
    private final List<FrameName> frames;

    ResultFrames(List<ColumnSchema> columns) {
        List<ColumnSchema> coordinates =
                columns.stream().filter(ResultFrames::hasFrame).toList();
        boolean isImplied = coordinates.stream().allMatch(ResultFrames::isImpliedByUcd);
        frames = isImplied
                ? List.of()
                : coordinates.stream()
                        .map(column -> column.getCoordinate().frame())
                        .distinct()
                        .toList();
    }

    /** Returns true if {@code column} is a coordinate that would be misread without its frame and unit. */
    static boolean differsFromIcrsDegrees(ColumnSchema column) {
        Coordinate coordinate = column.getCoordinate();
        return coordinate.hasFrame()
                && (!coordinate.frame().isAlignedWithIcrs() || coordinate.unit() != AngleUnit.DEGREE);
    }

    void addCoordinateSystems(XmlText xml) {
        for (FrameName frame : frames) {
            String system = switch (frame.system()) {
                case "FK4", "FK5" -> "eq_" + frame.system();
                case "ECLIPTIC" -> "ecl_FK5";
                case "GALACTIC" -> "galactic";
                case "SUPERGALACTIC" -> "supergalactic";
                default -> frame.system();
            };
            xml.addElement(
                    "COOSYS",
                    "",
                    "ID",
                    getId(frame),
                    "system",
                    system,
                    "equinox",
                    frame.formatYear(frame.equinox()),
                    "epoch",
                    frame.formatYear(frame.epoch()));
        }
    }

    /** Returns the ID of the COOSYS of {@code column}, or an empty string. */
    String getReference(ColumnSchema column) {
        return !frames.isEmpty() && hasFrame(column)
                ? getId(column.getCoordinate().frame())
                : "";
    }

    /** Returns {@code defaultUtype} if the UCD of {@code column} gives its frame. */
    static String formatUtype(ColumnSchema column, String defaultUtype) {
        Coordinate coordinate = column.getCoordinate();
        return column.hasFrameBeyondUcd()
                ? Coordinate.FRAME_UTYPE_PREFIX
                        + ((coordinate.isCertain() ? "" : Coordinate.INFERRED_PREFIX) + coordinate.frame())
                                .replace(' ', ':')
                : defaultUtype;
    }

    /** Adds the keywords of FITS 4.0, table 22, for the column that has {@code number}. */
    void addKeywords(FitsHeader header, ColumnSchema column, int number) {
        if (getReference(column).isEmpty()) {
            header.addString("TUTYP" + number, formatUtype(column, ""));
            return;
        }
        FrameName frame = column.getCoordinate().frame();
        header.addString("RADE" + number, frame.system());
        if (frame.equinox() != 0) {
            header.addValue("EQUI" + number, frame.equinox());
        }
        if (frame.epoch() != 0) {
            header.addValue("MJDOB" + number, frame.getEpochDate());
        }
    }

    private String getId(FrameName frame) {
        return "coordinate_system_" + (frames.indexOf(frame) + 1);
    }

    /** A UCD without an axis only suggests its frame. */
    private static boolean isImpliedByUcd(ColumnSchema column) {
        Coordinate implied = Coordinate.fromAnnotations(column.ucd(), "");
        return column.getCoordinate().frame().equals(implied.frame())
                && (implied.isCertain() || implied.frame().equals(FrameName.ICRS));
    }

    private static boolean hasFrame(ColumnSchema column) {
        Coordinate coordinate = column.coordinate();
        return coordinate != null && coordinate.isCertain() && !coordinate.isMixed();
    }
}
