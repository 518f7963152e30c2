package org.skyshard.common.sky;

/** A Cartesian vector; positions are unit vectors. */
record Vector3(double x, double y, double z) {
    static Vector3 fromPosition(double ra, double dec) {
        double cosine = DegreeMath.cos(dec);
        return new Vector3(cosine * DegreeMath.cos(ra), cosine * DegreeMath.sin(ra), DegreeMath.sin(dec));
    }

    double getLongitude() {
        return DegreeMath.normalizeLongitude(Math.toDegrees(StrictMath.atan2(y, x)));
    }

    double getLatitude() {
        return Math.toDegrees(StrictMath.atan2(z, Math.sqrt(x * x + y * y)));
    }

    double dot(Vector3 other) {
        return x * other.x + y * other.y + z * other.z;
    }

    Vector3 cross(Vector3 other) {
        return new Vector3(y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
    }

    Vector3 add(Vector3 other) {
        return new Vector3(x + other.x, y + other.y, z + other.z);
    }

    Vector3 subtract(Vector3 other) {
        return new Vector3(x - other.x, y - other.y, z - other.z);
    }

    Vector3 scale(double factor) {
        return new Vector3(x * factor, y * factor, z * factor);
    }

    double getLength() {
        return Math.sqrt(dot(this));
    }

    /** Returns the angle between two unit vectors in degrees. */
    double getAngle(Vector3 other) {
        return Math.toDegrees(
                2 * StrictMath.atan2(subtract(other).getLength(), add(other).getLength()));
    }
}
