package org.skyshard.planner.typing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

/**
 * The center of mass of a spherical polygon, as expressions. By Stokes' theorem, the integral of the position vector
 * over the area is proportional to the sum of the edges' unit normals, each weighted by the length of its edge.
 */
public final class PolygonCentroid {
    private static final int DIMENSIONS = 3;
    private static final Constant ZERO = Constant.of(0.0);

    /** This unit vector or its antipode, neither of which is a likely vertex, is the apex of the triangles that give the orientation. */
    private static final List<Scalar> APEX =
            List.of(Constant.of(12.0 / 25), Constant.of(15.0 / 25), Constant.of(16.0 / 25));

    private PolygonCentroid() {}

    /** Returns ra and dec, for vertices in either direction. */
    public static List<Scalar> computePosition(List<Scalar> vertices) {
        List<List<Scalar>> points = new ArrayList<>();
        for (int index = 0; index < vertices.size(); index += 2) {
            Scalar ra = apply(Function.RADIANS, Simplifier.simplify(vertices.get(index)));
            Scalar dec = apply(Function.RADIANS, Simplifier.simplify(vertices.get(index + 1)));
            Scalar cosine = apply(Function.COS, dec);
            points.add(List.of(
                    multiply(cosine, apply(Function.COS, ra)),
                    multiply(cosine, apply(Function.SIN, ra)),
                    apply(Function.SIN, dec)));
        }
        // The triangles lose their precision near the apex's antipode, so that is kept away from a small polygon.
        Scalar side = apply(Function.SIGN, computeDotProduct(APEX, points.getFirst()));
        List<Scalar> apex = scale(APEX, apply(Function.SIGN, apply(Function.ADD, side, Constant.of(0.5))));
        List<Scalar> moment = Collections.nCopies(DIMENSIONS, ZERO);
        Scalar halfArea = ZERO;
        for (int index = 0; index < points.size(); index++) {
            List<Scalar> start = points.get(index);
            List<Scalar> end = points.get((index + 1) % points.size());
            // Differences from the first vertex keep the precision of a small polygon: the terms that they omit cancel.
            List<Scalar> chord = combine(Function.SUBTRACT, end, start);
            List<Scalar> normal = computeCrossProduct(start, chord);
            Scalar sine = apply(Function.SQRT, computeDotProduct(normal, normal));
            Scalar angle = apply(Function.ATAN2, sine, computeDotProduct(start, end));
            Scalar excess = apply(
                    Function.COALESCE,
                    apply(Function.SUBTRACT, apply(Function.DIVIDE, angle, sine), Constant.of(1.0)),
                    ZERO);
            moment = combine(
                    Function.ADD,
                    moment,
                    combine(
                            Function.ADD,
                            computeCrossProduct(combine(Function.SUBTRACT, start, points.getFirst()), chord),
                            scale(normal, excess)));
            halfArea = apply(
                    Function.ADD,
                    halfArea,
                    apply(
                            Function.ATAN2,
                            computeDotProduct(apex, normal),
                            computeDotProduct(combine(Function.ADD, start, apex), combine(Function.ADD, end, apex))));
        }
        // The moment is that of the area left of the edges, which is the interior if it is less than a hemisphere.
        List<Scalar> center = scale(moment, apply(Function.SIGN, apply(Function.SIN, halfArea)));
        Scalar ra = apply(Function.DEGREES, apply(Function.ATAN2, center.get(1), center.get(0)));
        Scalar projected = apply(Function.SQRT, computeDotProduct(center.subList(0, 2), center));
        return List.of(
                apply(Function.MOD, apply(Function.ADD, ra, Constant.of(360.0)), Constant.of(360.0)),
                apply(Function.DEGREES, apply(Function.ATAN2, center.get(2), projected)));
    }

    private static List<Scalar> computeCrossProduct(List<Scalar> first, List<Scalar> second) {
        return IntStream.range(0, DIMENSIONS)
                .mapToObj(axis -> {
                    int next = (axis + 1) % DIMENSIONS;
                    int last = (axis + 2) % DIMENSIONS;
                    return apply(
                            Function.SUBTRACT,
                            multiply(first.get(next), second.get(last)),
                            multiply(first.get(last), second.get(next)));
                })
                .toList();
    }

    private static Scalar computeDotProduct(List<Scalar> first, List<Scalar> second) {
        return combine(Function.MULTIPLY, first, second).stream()
                .reduce((sum, term) -> apply(Function.ADD, sum, term))
                .orElseThrow();
    }

    private static List<Scalar> scale(List<Scalar> vector, Scalar factor) {
        return combine(Function.MULTIPLY, vector, Collections.nCopies(DIMENSIONS, factor));
    }

    private static List<Scalar> combine(Function function, List<Scalar> first, List<Scalar> second) {
        return IntStream.range(0, first.size())
                .mapToObj(axis -> apply(function, first.get(axis), second.get(axis)))
                .toList();
    }

    private static Scalar multiply(Scalar first, Scalar second) {
        return apply(Function.MULTIPLY, first, second);
    }

    /** Folds constants at once, because the terms of a polygon with many vertices would exceed the expression limits. */
    private static Scalar apply(Function function, Scalar... arguments) {
        Scalar value = Scalars.apply(function, arguments);
        return Arrays.stream(arguments).allMatch(Constant.class::isInstance) ? Simplifier.simplify(value) : value;
    }
}
