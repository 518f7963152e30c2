package org.skyshard.planner.binding;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.CoordinateNames;
import org.skyshard.planner.scalar.Types;
import org.skyshard.planner.typing.AngleFacts;
import org.skyshard.planner.typing.Coordinates;
import org.skyshard.planner.typing.DecimalScale;

/** Derives the unit and the coordinate system of a column that is renamed, computed, or merged from several others. */
public final class FieldAnnotations {
    private FieldAnnotations() {}

    /** Returns {@code field} with {@code name}, and with the attribute that its old name implied among {@code tableFields}. */
    public static Field renameField(Field field, String name, List<Field> tableFields) {
        Coordinate coordinate = resolveCoordinate(field, tableFields);
        Field renamed = name.equals(field.getName())
                ? field
                : field.withOrigin(field.getOrigin()).withName(name);
        if (!coordinate.hasFrame()) {
            return renamed;
        }
        return name.equalsIgnoreCase(field.getName()) || !field.schema().ucd().isEmpty()
                ? renamed.withCoordinate(coordinate)
                : renamed.withComputedCoordinate(coordinate);
    }

    /**
     * Returns {@code result} with only the annotations that hold for all its sources.
     *
     * @param tables for each source, the fields of its table
     */
    static Field mergeFields(Field result, List<Field> sources, List<List<Field>> tables) {
        List<Field> typed = new ArrayList<>();
        List<Coordinate> coordinates = new ArrayList<>();
        for (int index = 0; index < sources.size(); index++) {
            if (sources.get(index).column().type() != Types.NULL) {
                typed.add(sources.get(index));
                coordinates.add(
                        sources.get(index).geometry() != null
                                ? sources.get(index).getTextCoordinate()
                                : findCoordinate(sources.get(index), tables.get(index)));
            }
        }
        boolean hasGeometryText =
                typed.stream().anyMatch(source -> source.getTextCoordinate().hasFrame());
        Coordinate coordinate =
                hasGeometryText ? CoordinateBinder.mergeTexts(coordinates) : Coordinates.mergeAlternatives(coordinates);
        String ucd = findCommonText(typed, ColumnSchema::ucd);
        boolean keepsName = typed.stream()
                .allMatch(source -> source.getName().equalsIgnoreCase(result.getName())
                        && source.schema().ucd().isEmpty());
        boolean hasGeometry = typed.stream().anyMatch(source -> source.geometry() != null);
        if ((ucd.isEmpty() && !keepsName && !hasGeometry) || coordinate.isMixed()) {
            // Coordinates without a system adopt the implied one, as the arguments of a function do.
            ucd = coordinate.formatUcd();
        }
        return result.withAnnotations(
                        findCommonText(typed, ColumnSchema::unit),
                        ucd,
                        findCommonText(typed, ColumnSchema::description))
                .withCoordinate(coordinate)
                .withAngleFacts(typed.stream()
                        .map(source -> source.angleFacts().withOrigin(source.getOrigin()))
                        .reduce(AngleFacts.NONE, AngleFacts::mergeWith))
                .withDecimalScale(typed.stream()
                        .map(Field::getDecimalScale)
                        .reduce(DecimalScale.INTEGER, DecimalScale::mergeWith));
    }

    private static String findCommonText(List<Field> fields, Function<ColumnSchema, String> annotation) {
        List<String> texts =
                fields.stream().map(Field::schema).map(annotation).distinct().toList();
        return texts.size() == 1 ? texts.getFirst() : "";
    }

    /** Returns the attribute of {@code field} among {@code tableFields}, with its effective frame. */
    static Coordinate findCoordinate(Field field, List<Field> tableFields) {
        Coordinate coordinate = resolveCoordinate(field, tableFields);
        return coordinate.withFrame(coordinate.getEffectiveFrame(), coordinate.evidence());
    }

    private static Coordinate resolveCoordinate(Field field, List<Field> tableFields) {
        // The names l and b also denote other quantities, such as a semi-minor axis.
        Iterable<Field> candidates = Iterables.filter(
                tableFields, other -> field.getName().length() > 1 || isInSameTable(field, other, tableFields));
        return CoordinateNames.resolveCoordinate(field.schema(), Iterables.transform(candidates, Field::schema));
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
