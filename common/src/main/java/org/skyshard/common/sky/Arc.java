package org.skyshard.common.sky;

/** The shorter great-circle arc between two distinct unit vectors. {@code normal} is the unit vector to its left. */
record Arc(Vector3 start, Vector3 end, Vector3 normal) {
    /** The rounding error of a unit vector's distance from a great circle, in radians. */
    static final double EPSILON = 4e-15;

    static Arc connect(Vector3 start, Vector3 end) {
        // Crossing the sum and the difference keeps the relative precision for short arcs.
        Vector3 normal = start.add(end).cross(end.subtract(start));
        return new Arc(start, end, normal.scale(1 / normal.getLength()));
    }

    /** Returns the sine of the point's signed distance from the great circle, positive on the left. */
    double getOffset(Vector3 point) {
        return normal.dot(point);
    }

    boolean contains(Vector3 point) {
        return Math.abs(getOffset(point)) <= EPSILON && isAlongside(point);
    }

    /** Returns the distance in degrees to the nearest point of the arc. */
    double getDistance(Vector3 point) {
        if (isAlongside(point)) {
            return Math.toDegrees(StrictMath.atan2(
                    Math.abs(getOffset(point)), normal.cross(point).getLength()));
        }
        return Math.min(start.getAngle(point), end.getAngle(point));
    }

    /** Returns true if the arcs cross at a point that is interior to both. */
    boolean crosses(Arc other) {
        int side = getSide(other.end);
        return side != 0
                && getSide(other.start) == -side
                && other.getSide(start) == side
                && other.getSide(end) == -side;
    }

    private int getSide(Vector3 point) {
        double offset = getOffset(point);
        return Math.abs(offset) <= EPSILON ? 0 : (int) Math.signum(offset);
    }

    private boolean isAlongside(Vector3 point) {
        return normal.cross(start).dot(point) >= -EPSILON && end.cross(normal).dot(point) >= -EPSILON;
    }
}
