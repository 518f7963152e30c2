package org.skyshard.planner.binding;

import static org.skyshard.planner.scalar.Scalars.apply;

import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.skyshard.common.schema.GeometryType;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.Function;
import org.skyshard.planner.geometry.Geometry;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.DisplacedPosition;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.CoordinateSystem;
import org.skyshard.planner.typing.InvalidCallException;

/** Propagates a position to another epoch under uniform space motion, without light-time effects. */
final class EpochPropagation {
    private static final Constant RADIANS_PER_MILLIARCSECOND = Constant.of(Math.PI / (180 * 3_600_000.0));
    /** One astronomical unit per Julian year, in km/s. */
    private static final Constant UNIT_VELOCITY = Constant.of(149_597_870.7 / (365.25 * 86_400));

    private static final Constant ZERO = Constant.of(0.0);

    private EpochPropagation() {}

    /** Binds (ra, dec, parallax, pm_ra, pm_dec, radial_velocity, epoch, target_epoch), or these without the third and sixth. */
    static Geometry bindPosition(String name, ExpressionBinder expressions, List<SqlNode> arguments) {
        List<Scalar> values = expressions.bindAll(arguments.stream().skip(2).toList());
        if (arguments.size() == 6) {
            values.add(0, ZERO);
            values.add(3, ZERO);
        } else if (arguments.size() != 8) {
            throw new InvalidCallException(name + " takes (ra, dec, pm_ra, pm_dec, epoch, target_epoch) or"
                    + " (ra, dec, parallax, pm_ra, pm_dec, radial_velocity, epoch, target_epoch), not "
                    + arguments.size()
                    + " argument(s)");
        }
        Geometry start = new PositionBinder(expressions).bindPosition(name, arguments);
        values.addAll(0, start.components());
        values.replaceAll(value -> Coercions.toDouble(name, value));
        new UnitBinder(expressions).checkArguments(name, arguments);
        if (name.startsWith("IVO_")) {
            requirePositionAndEpochs(name, values);
        }
        Scalar scale = apply(
                Function.MULTIPLY, apply(Function.SUBTRACT, values.get(7), values.get(6)), RADIANS_PER_MILLIARCSECOND);
        Scalar radialMotion =
                apply(Function.DIVIDE, apply(Function.MULTIPLY, values.get(2), values.get(5)), UNIT_VELOCITY);
        List<Scalar> position = new DisplacedPosition(
                        values.get(0),
                        values.get(1),
                        apply(Function.ADD, computeDisplacement(radialMotion, scale), Constant.of(1.0)),
                        computeDisplacement(values.get(3), scale),
                        computeDisplacement(values.get(4), scale))
                .computeCoordinates();
        return new Geometry(
                GeometryType.POINT,
                start.system().frame().equals(SkyFrame.ICRS) ? CoordinateSystem.parse("ICRS") : start.system(),
                position);
    }

    /** A NULL {@code motion} counts as zero. */
    private static Scalar computeDisplacement(Scalar motion, Scalar scale) {
        return apply(Function.MULTIPLY, apply(Function.COALESCE, motion, ZERO), scale);
    }

    /** The IVOA defines a NULL position or epoch as an error. The check wraps all four, so that folding a NULL literal cannot remove it. */
    private static void requirePositionAndEpochs(String name, List<Scalar> values) {
        List<Integer> indexes = List.of(0, 1, 6, 7);
        Scalar hasNull = Scalars.combine(
                Function.OR,
                indexes.stream()
                        .map(index -> Scalars.createPredicate(Function.IS_NULL, values.get(index)))
                        .toList());
        String message = name
                + " needs ra, dec, epoch and target_epoch, but one is NULL; use EPOCH_PROP_POS to get NULL instead";
        for (int index : indexes) {
            values.set(index, Scalars.createFailure(hasNull, message, values.get(index)));
        }
    }
}
