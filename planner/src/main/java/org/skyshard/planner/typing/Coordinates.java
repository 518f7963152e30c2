package org.skyshard.planner.typing;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.skyshard.common.schema.AngleUnit;
import org.skyshard.common.schema.Coordinate;
import org.skyshard.common.schema.Coordinate.Axis;
import org.skyshard.common.schema.Coordinate.Evidence;

/** Combines the coordinate attributes of several values into that of one. */
public final class Coordinates {
    private Coordinates() {}

    /** Returns the attribute of a value that is one of {@code alternatives}. Those without a frame adopt that of the others. */
    public static Coordinate mergeAlternatives(Collection<Coordinate> alternatives) {
        return mergeFrames(alternatives, Evidence.DECLARED).withUnit(findCommonUnit(alternatives));
    }

    /** Returns the attribute of arithmetic on {@code operands}. Beside a declared coordinate, an inferred one is ignored. */
    public static Coordinate combineOperands(Collection<Coordinate> operands) {
        boolean hasDeclaredOperand = operands.stream().anyMatch(Coordinate::isDeclared);
        List<Coordinate> coordinates = operands.stream()
                .filter(hasDeclaredOperand ? Coordinate::isCertain : Coordinate::hasFrame)
                .toList();
        return mergeFrames(coordinates, Evidence.INFERRED)
                .limitEvidence(Evidence.DERIVED)
                .withUnit(findCommonUnit(coordinates.isEmpty() ? operands : coordinates));
    }

    /** Returns the attribute of a value that depends on {@code coordinate}, but need not be one. */
    public static Coordinate markUncertain(Coordinate coordinate) {
        return coordinate.isMixed()
                ? coordinate
                : coordinate.withAxis(Axis.UNKNOWN).limitEvidence(Evidence.INFERRED);
    }

    private static Coordinate mergeFrames(Collection<Coordinate> values, Evidence conflictEvidence) {
        List<Coordinate> coordinates =
                values.stream().filter(Coordinate::hasFrame).toList();
        if (coordinates.isEmpty()) {
            return Coordinate.NONE;
        }
        Coordinate strongest = Collections.max(
                coordinates,
                Comparator.comparing((Coordinate value) -> value.isMixed() && value.isCertain())
                        .thenComparing(Coordinate::evidence));
        if (strongest.isMixed() && strongest.isCertain()) {
            return strongest;
        }
        if (coordinates.stream().anyMatch(value -> !value.frame().equals(strongest.frame()))) {
            return Coordinate.NONE.withFrame(Coordinate.MIXED_FRAME, conflictEvidence);
        }
        return coordinates.stream().allMatch(value -> value.axis() == strongest.axis() || value.axis() == Axis.UNKNOWN)
                ? strongest
                : markUncertain(strongest);
    }

    private static AngleUnit findCommonUnit(Collection<Coordinate> values) {
        return values.stream()
                .map(Coordinate::unit)
                .reduce((first, second) -> first == second ? first : AngleUnit.UNKNOWN)
                .orElse(AngleUnit.DEGREE);
    }
}
