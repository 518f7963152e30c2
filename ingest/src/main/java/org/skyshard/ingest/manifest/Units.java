package org.skyshard.ingest.manifest;

import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;

/** Compares the units that files declare, whose spelling depends on the writer. */
final class Units {
    private Units() {}

    static boolean isSameUnit(String left, String right) {
        return normalizeUnit(left).equals(normalizeUnit(right));
    }

    static ColumnSchema replaceUnit(ColumnSchema column, String unit) {
        Coordinate coordinate = column.coordinate();
        return column.withAnnotations(unit, column.ucd(), column.description())
                .withCoordinate(
                        coordinate == null
                                ? null
                                : coordinate.withUnit(
                                        Coordinate.fromAnnotations("", unit).unit()));
    }

    /** Gives {@code mas / yr}, {@code mas.yr**-1} and {@code mas yr-1} one spelling. */
    private static String normalizeUnit(String unit) {
        AngleUnit angleUnit = AngleUnit.parse(unit);
        return angleUnit != AngleUnit.UNKNOWN
                ? angleUnit.name()
                : unit.replaceAll("[\\s.*^()']", "")
                        .replaceAll("/(\\p{L}++)(?!\\d)", "$1-1")
                        .replaceAll("/(\\p{L}+)", "$1-");
    }
}
