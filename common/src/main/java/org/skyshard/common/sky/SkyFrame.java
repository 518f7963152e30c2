package org.skyshard.common.sky;

/** A celestial coordinate frame. Its axes are ICRS unit vectors, and equal those of the astropy frame that is named. */
@SuppressWarnings("ImmutableEnumChecker") // Vector3 is a record of doubles.
public enum SkyFrame {
    ICRS(new Vector3(1, 0, 0), new Vector3(0, 1, 0), new Vector3(0, 0, 1)),
    /** {@code FK5} at the equinox J2000, which is within 32 milliarcseconds of ICRS. */
    FK5(
            new Vector3(0.9999999999999928, -1.1102233282139344e-07, -4.4118044877913306e-08),
            new Vector3(1.1102233723050045e-07, 0.9999999999999891, 9.647792236864428e-08),
            new Vector3(4.41180342697633e-08, -9.64779275195813e-08, 0.9999999999999943)),
    /** {@code Galactic}. */
    GALACTIC(
            new Vector3(-0.05487565771259163, -0.8734370519556159, -0.48383507361671546),
            new Vector3(0.4941094371927268, -0.4448297212232952, 0.7469821839866676),
            new Vector3(-0.8676661375596576, -0.19807633727300053, 0.4559838136873016)),
    /** {@code BarycentricMeanEcliptic} at the equinox J2000. */
    ECLIPTIC(
            new Vector3(0.9999999999999942, -7.078368958079222e-08, 8.056213983565801e-08),
            new Vector3(3.2897004077419646e-08, 0.9174821299149585, 0.3977769994440478),
            new Vector3(-1.0207044725484357e-07, -0.39777699944404304, 0.9174821299149556));

    private final Vector3 xAxis;
    private final Vector3 yAxis;
    private final Vector3 zAxis;

    SkyFrame(Vector3 xAxis, Vector3 yAxis, Vector3 zAxis) {
        this.xAxis = xAxis;
        this.yAxis = yAxis;
        this.zAxis = zAxis;
    }

    /** Returns this frame's longitude, in [0, 360), of a position in {@code source}; NaN if it is not finite. */
    public double getLongitude(SkyFrame source, double longitude, double latitude) {
        return rotateFrom(source, longitude, latitude).getLongitude();
    }

    /** Returns this frame's latitude, in [-90, 90], of a position in {@code source}; NaN if it is not finite. */
    public double getLatitude(SkyFrame source, double longitude, double latitude) {
        return rotateFrom(source, longitude, latitude).getLatitude();
    }

    private Vector3 rotateFrom(SkyFrame source, double longitude, double latitude) {
        Vector3 position = Vector3.fromPosition(longitude, latitude);
        Vector3 icrs = source.xAxis
                .scale(position.x())
                .add(source.yAxis.scale(position.y()))
                .add(source.zAxis.scale(position.z()));
        return new Vector3(xAxis.dot(icrs), yAxis.dot(icrs), zAxis.dot(icrs));
    }
}
