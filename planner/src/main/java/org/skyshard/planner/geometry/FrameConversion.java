package org.skyshard.planner.geometry;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.sky.SkyFrame;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Call;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;

/** Builds the expressions that convert a position, which is a longitude and a latitude, between frames. */
public final class FrameConversion {
    private FrameConversion() {}

    /** A position that is itself a conversion is converted from its source, so a round trip leaves stored columns. */
    public static List<Scalar> convertPosition(List<Scalar> position, SkyFrame source, SkyFrame target) {
        if (source.equals(target)) {
            return position;
        }
        if (source.equals(findTargetFrame(position))) {
            Call conversion = (Call) position.getFirst();
            return convertPosition(conversion.arguments().subList(0, 2), getFrame(conversion, 2), target);
        }
        List<Scalar> arguments = List.of(
                position.get(0), position.get(1), Constant.of(source.toString()), Constant.of(target.toString()));
        return List.of(
                new Call(Function.FRAME_LONGITUDE, ValueType.DOUBLE, arguments),
                new Call(Function.FRAME_LATITUDE, ValueType.DOUBLE, arguments));
    }

    /** Returns the target frame if the position is the result of one conversion, and otherwise null. */
    public static @Nullable SkyFrame findTargetFrame(List<Scalar> position) {
        Call longitude = Scalars.matchCall(position.get(0), Function.FRAME_LONGITUDE);
        Call latitude = Scalars.matchCall(position.get(1), Function.FRAME_LATITUDE);
        return longitude != null && latitude != null && longitude.arguments().equals(latitude.arguments())
                ? getFrame(longitude, 3)
                : null;
    }

    /**
     * Returns the frame in which two geometries need the fewest conversions for each row. Rotations preserve distances
     * and great circles, so every frame gives the same answer; only unconverted columns allow pruning.
     */
    public static SkyFrame chooseCommonFrame(Geometry first, Geometry second) {
        if (requiresIcrs(first) || requiresIcrs(second)) {
            return SkyFrame.ICRS;
        }
        SkyFrame firstFrame = first.system().frame();
        SkyFrame secondFrame = second.system().frame();
        return Collections.min(
                List.of(
                        firstFrame.equals(secondFrame) ? firstFrame : SkyFrame.ICRS,
                        SkyFrame.ICRS,
                        firstFrame,
                        secondFrame),
                Comparator.comparingInt(
                        frame -> countRowConversions(first, frame) + countRowConversions(second, frame)));
    }

    private static boolean requiresIcrs(Geometry geometry) {
        Geometry circle = geometry.enclosingCircle();
        return geometry.isText()
                || (circle != null
                        && !circle.system().frame().equals(geometry.system().frame()));
    }

    private static int countRowConversions(Geometry geometry, SkyFrame target) {
        List<Scalar> position =
                convertPosition(geometry.getCenter(), geometry.system().frame(), target);
        return findTargetFrame(position) == null
                        || Scalars.getColumns(position.getFirst()).isEmpty()
                ? 0
                : 1;
    }

    public static SkyFrame getFrame(Call conversion, int argumentIndex) {
        return SkyFrame.valueOf(String.valueOf(((Constant) conversion.getArgument(argumentIndex)).value()));
    }
}
