package org.skyshard.common.sky;

/** The axes of the celestial frames as ICRS unit vectors. Angles are in arcseconds. */
final class FrameAxes {
    static final Matrix3 FK5 = new Matrix3(
            new Vector3(0.9999999999999928, -1.1102233282139344e-07, -4.4118044877913306e-08),
            new Vector3(1.1102233723050045e-07, 0.9999999999999891, 9.647792236864428e-08),
            new Vector3(4.41180342697633e-08, -9.64779275195813e-08, 0.9999999999999943));
    static final Matrix3 GALACTIC = new Matrix3(
            new Vector3(-0.05487565771259163, -0.8734370519556159, -0.48383507361671546),
            new Vector3(0.4941094371927268, -0.4448297212232952, 0.7469821839866676),
            new Vector3(-0.8676661375596576, -0.19807633727300053, 0.4559838136873016));
    static final Matrix3 ECLIPTIC = new Matrix3(
            new Vector3(0.9999999999999942, -7.078368958079222e-08, 8.056213983565801e-08),
            new Vector3(3.2897004077419646e-08, 0.9174821299149585, 0.3977769994440478),
            new Vector3(-1.0207044725484357e-07, -0.39777699944404304, 0.9174821299149556));
    /** The pole is at the galactic position (47.37, 6.32) degrees, and the origin at (137.37, 0). */
    static final Matrix3 SUPERGALACTIC = GALACTIC.rotateAroundZ(137.37 * 3600).rotateAroundX((90 - 6.32) * 3600);

    /** The axes of FK4 at the equinox and epoch B1950, in FK5 (Murray 1989, A&amp;A 218, 325, equation 28). */
    private static final Matrix3 FK4_IN_FK5 = new Matrix3(
            new Vector3(0.9999256794956877, 0.0111814832391717, 0.0048590037723143),
            new Vector3(-0.0111814832204662, 0.9999374848933135, -0.0000271702937440),
            new Vector3(-0.0048590038153592, -0.0000271625947142, 0.9999881946023742));
    /** The change of {@link #FK4_IN_FK5} in a century, because FK4 is not inertial (equation 29). */
    private static final Matrix3 FK4_DRIFT = new Matrix3(
            new Vector3(-0.0026455262e-6, 1.1540628161e-6, -2.1112979048e-6),
            new Vector3(-1.1539918689e-6, -0.0129042997e-6, -0.0056024448e-6),
            new Vector3(2.1111346190e-6, 0.0236021478e-6, 0.0102587734e-6));

    private FrameAxes() {}

    static Matrix3 computeFk5(double julianEquinox) {
        return julianEquinox == 2000 ? FK5 : precessFromJ2000(FK5, julianEquinox);
    }

    static Matrix3 computeEcliptic(double julianEquinox) {
        return julianEquinox == 2000
                ? ECLIPTIC
                : precessFromJ2000(ECLIPTIC.rotateAroundX(-computeObliquity(2000)), julianEquinox)
                        .rotateAroundX(computeObliquity(julianEquinox));
    }

    /** Applies Newcomb's precession from B1950. Both arguments are Besselian years. */
    static Matrix3 computeFk4(double equinox, double epoch) {
        Matrix3 axes = FK4_IN_FK5.addScaled(FK4_DRIFT, (epoch - 1950) / 100);
        double millennia = (equinox - 1950) / 1000;
        return new Matrix3(FK5.applyTransposed(axes.x()), FK5.applyTransposed(axes.y()), FK5.applyTransposed(axes.z()))
                .rotateAroundZ(-evaluatePolynomial(millennia, 0, 23049.5176, 30.213, 17.995))
                .rotateAroundY(evaluatePolynomial(millennia, 0, 20042.5873, -42.687, -41.8))
                .rotateAroundZ(-evaluatePolynomial(millennia, 0, 23049.5176, 109.519, 18.325));
    }

    /** Returns the elliptic terms of aberration that an FK4 position includes, in radians along the axes of FK4. */
    static Vector3 computeEllipticAberration(double equinox) {
        double centuries = (equinox - 1950) / 100;
        double eccentricity = evaluatePolynomial(centuries, 0.01673011, -0.00004193);
        double perigeeDegrees = evaluatePolynomial(centuries, 1015489.951, 6190.67) / 3600;
        return Matrix3.IDENTITY
                .rotateAroundX(computeObliquity(equinox))
                .applyTransposed(Vector3.fromPosition(perigeeDegrees - 90, 0))
                .scale(eccentricity * Math.toRadians(20.49552 / 3600));
    }

    /** Applies the IAU 2006 precession (Capitaine et al. 2003, A&amp;A 412, 567, equation 40). */
    private static Matrix3 precessFromJ2000(Matrix3 axes, double julianEquinox) {
        double centuries = (julianEquinox - 2000) / 100;
        return axes.rotateAroundZ(-evaluatePolynomial(
                        centuries, 2.650545, 2306.083227, 0.2988499, 0.01801828, -5.971e-6, -3.173e-7))
                .rotateAroundY(
                        evaluatePolynomial(centuries, 0, 2004.191903, -0.4294934, -0.04182264, -7.089e-6, -1.274e-7))
                .rotateAroundZ(-evaluatePolynomial(
                        centuries, -2.650545, 2306.077181, 1.0927348, 0.01826837, -2.8596e-5, -2.904e-7));
    }

    private static double computeObliquity(double julianYear) {
        return evaluatePolynomial((julianYear - 2000) / 100, 84381.406, -46.836769, -0.0001831, 0.0020034);
    }

    /** {@code coefficients} starts with the constant term. */
    private static double evaluatePolynomial(double argument, double... coefficients) {
        double sum = 0;
        for (int index = coefficients.length - 1; index >= 0; index--) {
            sum = sum * argument + coefficients[index];
        }
        return sum;
    }
}
