package org.skyshard.planner.typing;

import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.ArrayList;
import java.util.List;
import org.skyshard.plan.Function;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Moves a geometry's numbers into the ranges of DALI 1.1, sections 3.3.5 to 3.3.7. */
public final class DaliRanges {
    private static final Constant QUARTER_TURN = Constant.of(90.0);
    private static final Constant HALF_TURN = Constant.of(180.0);
    private static final Constant FULL_TURN = Constant.of(360.0);

    private DaliRanges() {}

    /** {@code components} has pairs of a longitude and a latitude, and for a circle then the radius. */
    public static List<Scalar> normalizeComponents(List<Scalar> components) {
        List<Scalar> normalized = new ArrayList<>();
        for (int index = 0; index + 1 < components.size(); index += 2) {
            normalized.addAll(normalizePosition(components.get(index), components.get(index + 1)));
        }
        if (components.size() % 2 == 1) {
            Scalar radius = components.getLast();
            normalized.add(Scalars.createCase(isGreater(radius, HALF_TURN), HALF_TURN, radius));
        }
        return normalized;
    }

    /** A latitude beyond a pole denotes a position on the pole's other side. */
    private static List<Scalar> normalizePosition(Scalar longitude, Scalar latitude) {
        if (Math.abs(Constant.getNumber(latitude)) <= 90
                || Scalars.matchCall(latitude, Function.FRAME_LATITUDE) != null) {
            return List.of(normalizeLongitude(longitude), latitude);
        }
        Scalar reduced = subtractTurns(latitude, apply(Function.ADD, latitude, QUARTER_TURN));
        Scalar isBeyondPole = isGreater(reduced, QUARTER_TURN);
        return List.of(
                normalizeLongitude(
                        apply(Function.ADD, longitude, Scalars.createCase(isBeyondPole, HALF_TURN, Constant.of(0.0)))),
                Scalars.createCase(isBeyondPole, apply(Function.SUBTRACT, HALF_TURN, reduced), reduced));
    }

    private static Scalar normalizeLongitude(Scalar longitude) {
        return Math.abs(Constant.getNumber(longitude) - 180) < 180
                ? longitude
                : apply(Function.WRAP_LONGITUDE, longitude);
    }

    /** Subtracts from {@code angle} the whole turns that {@code reference} has. */
    private static Scalar subtractTurns(Scalar angle, Scalar reference) {
        Scalar turnCount = apply(Function.FLOOR, apply(Function.DIVIDE, reference, FULL_TURN));
        return apply(Function.SUBTRACT, angle, apply(Function.MULTIPLY, turnCount, FULL_TURN));
    }

    private static Scalar isGreater(Scalar value, Scalar bound) {
        return Scalars.createPredicate(Function.GREATER, value, bound);
    }
}
