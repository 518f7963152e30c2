package org.skyshard.planner.binding;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Types;

/** Derives the unit and the coordinate system of a column that is renamed, computed, or merged from several others. */
public final class FieldAnnotations {
    /** Matches every name that can imply a coordinate system, so that few columns search for their other coordinate. */
    private static final Pattern COORDINATE_NAME =
            Pattern.compile("(?i)(ra|de)\\w*|\\w*(lon|lat)\\w*|(gal\\w*)?[lb](ii|_gal)?");
    /** Matches the names of a coordinate's uncertainty or offset, such as {@code ra_err}. */
    private static final Pattern DEVIATION_NAME = Pattern.compile(
            "(?i)\\w*(err(or)?|sig(ma)?|std(dev)?|_unc|uncertainty|rms|_i?var|offset|diff|resid(ual)?)(_\\w*|\\d*)|\\w*_e");
    /** Matches the UCDs that do not contradict a coordinate's name: none, or that of a position, also in UCD1. */
    private static final Pattern COMPATIBLE_UCD = Pattern.compile("(?i)|(meta\\.main;)?pos([._](eq|gal|ec).*|;.*)?");

    private FieldAnnotations() {}

    /** Returns {@code field} with a new name, and with the UCD that its old name implied among {@code tableFields}. */
    public static Field renameField(Field field, String name, List<Field> tableFields) {
        Field renamed = field.withName(name);
        String ucd = field.schema().ucd();
        if (name.equalsIgnoreCase(field.getName())
                || !(ucd.isEmpty()
                        || CoordinateUcds.isUncertain(ucd)
                        || ucd.endsWith(CoordinateUcds.ARITHMETIC_SUFFIX))) {
            return renamed;
        }
        String coordinateUcd = findCoordinateUcd(field, tableFields);
        return renamed.withAnnotations(
                field.schema().unit(),
                coordinateUcd.isEmpty() ? ucd : coordinateUcd,
                field.schema().description(),
                field.position());
    }

    /** As {@link #renameField}, for a select list, where a name implies no system unless {@code outputNames} has the other coordinate. */
    static Field selectField(Field field, String name, List<Field> tableFields, Stream<String> outputNames) {
        String ucd = findCoordinateUcd(field, tableFields);
        // Coordinates are equatorial by default.
        boolean keepsSystem = ucd.isEmpty()
                || ucd.startsWith("pos.eq.")
                || outputNames.anyMatch(other -> CoordinateSystem.findFrameByNames(name, other) != null
                        || CoordinateSystem.findFrameByNames(other, name) != null);
        return keepsSystem
                ? renameField(field, name, tableFields)
                : renameField(field, "", tableFields).withName(name);
    }

    /** Returns a field for a computed longitude or latitude in {@code frame}. */
    static Field createCoordinate(SkyFrame frame, boolean isLongitude) {
        return Field.create("", new Column(ValueType.DOUBLE))
                .withAnnotations("deg", CoordinateUcds.getUcd(frame, isLongitude), "", Field.Position.OTHER);
    }

    /** Returns a field for a conversion of {@code source} to another type or unit; null unless that is a coordinate. */
    static @Nullable Field convertCoordinate(Field source, List<Field> tableFields) {
        String ucd = findCoordinateUcd(source, tableFields);
        return ucd.isEmpty() ? null : source.withAnnotations(source.schema().unit(), ucd, "", Field.Position.OTHER);
    }

    /**
     * Returns {@code result} with only the annotations that hold for all its sources.
     *
     * @param tables for each source, the fields of its table
     */
    static Field mergeFields(Field result, List<Field> sources, List<List<Field>> tables) {
        List<Field> typed = new ArrayList<>();
        Set<String> coordinateUcds = new HashSet<>();
        for (int index = 0; index < sources.size(); index++) {
            if (sources.get(index).column().type() != Types.NULL) {
                typed.add(sources.get(index));
                coordinateUcds.add(findCoordinateUcd(sources.get(index), tables.get(index)));
            }
        }
        String coordinateUcd = CoordinateUcds.mergeAlternatives(coordinateUcds);
        String ucd = findCommonText(typed, ColumnSchema::ucd);
        boolean keepsName = typed.stream()
                .allMatch(source -> source.getName().equalsIgnoreCase(result.getName())
                        && source.schema().ucd().isEmpty());
        if ((ucd.isEmpty() && !keepsName) || coordinateUcd.equals(CoordinateUcds.MIXED)) {
            // Coordinates without a system adopt the implied one, as the arguments of a function do.
            ucd = coordinateUcd;
        }
        Field.Position position = typed.stream().map(Field::position).distinct().count() == 1
                ? typed.getFirst().position()
                : Field.Position.OTHER;

        return result.withAnnotations(
                findCommonText(typed, ColumnSchema::unit),
                ucd,
                findCommonText(typed, ColumnSchema::description),
                position);
    }

    private static String findCommonText(List<Field> fields, Function<ColumnSchema, String> annotation) {
        List<String> texts =
                fields.stream().map(Field::schema).map(annotation).distinct().toList();
        return texts.size() == 1 ? texts.getFirst() : "";
    }

    /** Returns the UCD of the coordinate that {@code field} is, alone or with another of {@code tableFields}; empty if it is none. */
    static String findCoordinateUcd(Field field, List<Field> tableFields) {
        if (field.storedPosition()) {
            return CoordinateUcds.getUcd(SkyFrame.ICRS, field.position() == Field.Position.STORED_RA);
        }
        String ucd = field.schema().ucd().toLowerCase(Locale.ROOT);
        SkyFrame frame = CoordinateUcds.findFrame(ucd);
        for (boolean isLongitude : List.of(true, false)) {
            if (frame != null && CoordinateUcds.isAxis(ucd, isLongitude)) {
                String axisUcd = CoordinateUcds.getUcd(frame, isLongitude);
                // Arithmetic can be a conversion to the system that the result's name implies.
                return ucd.contains(CoordinateUcds.ARITHMETIC_SUFFIX)
                        ? CoordinateUcds.combineOperands(List.of(axisUcd, findUcdByName(field, tableFields)))
                        : axisUcd;
            }
        }
        if (ucd.equals(CoordinateUcds.MIXED)) {
            return ucd;
        }
        String namedUcd = findUcdByName(field, tableFields);
        return namedUcd.isEmpty() && CoordinateUcds.isUncertain(ucd) ? ucd : namedUcd;
    }

    /** Returns true if the name or the UCD of {@code field} is that of an uncertainty or an offset. */
    static boolean isDeviation(Field field) {
        return field.schema().ucd().isEmpty()
                ? DEVIATION_NAME.matcher(field.getName()).matches()
                : field.schema().ucd().startsWith("stat.error");
    }

    private static String findUcdByName(Field field, List<Field> tableFields) {
        if (!hasCoordinateName(field)) {
            return "";
        }
        for (Field other : tableFields) {
            SkyFrame asLongitude = CoordinateSystem.findFrameByNames(field.getName(), other.getName());
            SkyFrame frame = asLongitude != null
                    ? asLongitude
                    : CoordinateSystem.findFrameByNames(other.getName(), field.getName());
            // The names l and b also denote other quantities, such as a semi-minor axis.
            if (frame != null
                    && hasCoordinateName(other)
                    && (field.getName().length() > 1 || isInSameTable(field, other, tableFields))) {
                return CoordinateUcds.getUcd(frame, asLongitude != null);
            }
        }
        return "";
    }

    private static boolean hasCoordinateName(Field field) {
        return COORDINATE_NAME.matcher(field.getName()).matches()
                && !DEVIATION_NAME.matcher(field.getName()).matches()
                && COMPATIBLE_UCD.matcher(field.schema().ucd()).matches();
    }

    /** A column that USING merged has no qualifier, and belongs to the tables of both its inputs. */
    private static boolean isInSameTable(Field field, Field other, List<Field> tableFields) {
        return field.qualifier().equals(other.qualifier())
                || (field.qualifier().isEmpty()
                        && tableFields.stream()
                                .anyMatch(input -> input.qualifiedOnly()
                                        && input.getName().equalsIgnoreCase(field.getName())
                                        && input.qualifier().equals(other.qualifier())));
    }
}
