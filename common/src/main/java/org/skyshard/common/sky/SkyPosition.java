package org.skyshard.common.sky;

/** A position in degrees. */
public record SkyPosition(double ra, double dec) {
    public double getDistance(double otherRa, double otherDec) {
        return Sphere.getDistance(ra, dec, otherRa, otherDec);
    }
}
