package org.skyshard.common.sky;

/** A matrix, by rows. The rotations turn the coordinate axes by an angle in arcseconds. */
record Matrix3(Vector3 x, Vector3 y, Vector3 z) {
    static final Matrix3 IDENTITY = new Matrix3(new Vector3(1, 0, 0), new Vector3(0, 1, 0), new Vector3(0, 0, 1));

    Vector3 apply(Vector3 vector) {
        return new Vector3(x.dot(vector), y.dot(vector), z.dot(vector));
    }

    Vector3 applyTransposed(Vector3 vector) {
        return x.scale(vector.x()).add(y.scale(vector.y())).add(z.scale(vector.z()));
    }

    Matrix3 addScaled(Matrix3 other, double factor) {
        return new Matrix3(x.add(other.x.scale(factor)), y.add(other.y.scale(factor)), z.add(other.z.scale(factor)));
    }

    Matrix3 rotateAroundX(double arcseconds) {
        return new Matrix3(x, rotateToward(y, z, arcseconds), rotateToward(z, y, -arcseconds));
    }

    Matrix3 rotateAroundY(double arcseconds) {
        return new Matrix3(rotateToward(x, z, -arcseconds), y, rotateToward(z, x, arcseconds));
    }

    Matrix3 rotateAroundZ(double arcseconds) {
        return new Matrix3(rotateToward(x, y, arcseconds), rotateToward(y, x, -arcseconds), z);
    }

    private static Vector3 rotateToward(Vector3 axis, Vector3 target, double arcseconds) {
        double degrees = arcseconds / 3600;
        return axis.scale(DegreeMath.cos(degrees)).add(target.scale(DegreeMath.sin(degrees)));
    }
}
