package org.skyshard.common.sky;

import org.jspecify.annotations.Nullable;

/** A celestial frame that positions can be converted from and to. ECLIPTIC is astropy's {@code BarycentricMeanEcliptic}. */
public final class SkyFrame {
    public static final SkyFrame ICRS = valueOf("ICRS");
    public static final SkyFrame GALACTIC = valueOf("GALACTIC");
    public static final SkyFrame ECLIPTIC = valueOf("ECLIPTIC");

    public static final String SYSTEM_NAMES = "ICRS, FK5, FK4, GALACTIC, SUPERGALACTIC or ECLIPTIC";

    private final FrameName name;
    private final Matrix3 axes;
    private final @Nullable Vector3 aberration;

    private SkyFrame(FrameName name, Matrix3 axes) {
        this.name = name;
        this.axes = axes;
        aberration = name.system().equals("FK4") ? FrameAxes.computeEllipticAberration(name.equinox()) : null;
    }

    /** Returns null if the frame cannot be converted. */
    public static @Nullable SkyFrame findFrame(FrameName name) {
        Matrix3 axes = switch (name.system()) {
            case "ICRS" -> Matrix3.IDENTITY;
            case "GALACTIC" -> FrameAxes.GALACTIC;
            case "SUPERGALACTIC" -> FrameAxes.SUPERGALACTIC;
            case "FK5" -> FrameAxes.computeFk5(name.equinox());
            case "ECLIPTIC" -> FrameAxes.computeEcliptic(name.equinox());
            case "FK4", "FK4-NO-E" -> FrameAxes.computeFk4(name.equinox(), name.epoch());
            default -> null;
        };
        return axes == null ? null : new SkyFrame(name, axes);
    }

    /** Reads the result of {@link #toString}. */
    public static SkyFrame valueOf(String name) {
        SkyFrame frame = findFrame(FrameName.parse(name));
        if (frame == null) {
            throw new IllegalArgumentException("unsupported frame: " + name);
        }
        return frame;
    }

    public FrameName getName() {
        return name;
    }

    /** Returns this frame's longitude, in [0, 360), of a position in {@code source}; NaN if it is not finite. */
    public double getLongitude(SkyFrame source, double longitude, double latitude) {
        return convertVector(source, longitude, latitude).getLongitude();
    }

    /** Returns this frame's latitude, in [-90, 90], of a position in {@code source}; NaN if it is not finite. */
    public double getLatitude(SkyFrame source, double longitude, double latitude) {
        return convertVector(source, longitude, latitude).getLatitude();
    }

    /** The result is not normalized. The aberration is 1.7e-6 radians, so its second order is below a microarcsecond. */
    private Vector3 convertVector(SkyFrame source, double longitude, double latitude) {
        Vector3 position = Vector3.fromPosition(longitude, latitude);
        Vector3 converted = axes.apply(source.axes.applyTransposed(
                source.aberration == null ? position : position.subtract(source.aberration)));
        return aberration == null ? converted : converted.add(aberration);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SkyFrame frame && name.equals(frame.name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name.toString();
    }
}
