package org.skyshard.common.sky;

/** Converts ICRS positions to galactic coordinates, with the rotation that astropy applies (through FK5 J2000). */
public final class Galactic {
    private static final Vector3 X_AXIS = new Vector3(-0.05487565771259163, -0.8734370519556159, -0.48383507361671546);
    private static final Vector3 Y_AXIS = new Vector3(0.4941094371927268, -0.4448297212232952, 0.7469821839866676);
    private static final Vector3 Z_AXIS = new Vector3(-0.8676661375596576, -0.19807633727300053, 0.4559838136873016);

    private Galactic() {}

    /** Returns degrees in [0, 360), or NaN if an argument is not finite. */
    public static double getLongitude(double ra, double dec) {
        return rotate(ra, dec).getLongitude();
    }

    /** Returns degrees in [-90, 90], or NaN if an argument is not finite. */
    public static double getLatitude(double ra, double dec) {
        return rotate(ra, dec).getLatitude();
    }

    /** Returns the ICRS position of galactic coordinates. */
    public static SkyPosition convertToIcrs(double longitude, double latitude) {
        Vector3 galactic = Vector3.fromPosition(longitude, latitude);
        Vector3 icrs =
                X_AXIS.scale(galactic.x()).add(Y_AXIS.scale(galactic.y())).add(Z_AXIS.scale(galactic.z()));
        return new SkyPosition(icrs.getLongitude(), icrs.getLatitude());
    }

    private static Vector3 rotate(double ra, double dec) {
        Vector3 position = Vector3.fromPosition(ra, dec);
        return new Vector3(X_AXIS.dot(position), Y_AXIS.dot(position), Z_AXIS.dot(position));
    }
}
