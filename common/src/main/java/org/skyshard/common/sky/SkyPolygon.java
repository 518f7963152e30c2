package org.skyshard.common.sky;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.Preemption;
import org.skyshard.common.SkyshardException;

/**
 * A spherical polygon with great-circle edges, convex or not. Its interior is the smaller of the two areas that the
 * edges bound, so either winding gives the same polygon, and it includes its boundary. Immutable.
 */
public final class SkyPolygon implements SkyRegion {
    /** The convexity test is quadratic in the vertex count. */
    private static final int MAX_CONVEX_VERTEX_COUNT = 32;

    /** See {@link Preemption#countSteps}. An edge needs a trigonometric function. */
    private static final long STEPS_PER_EDGE = 16;

    private final Arc[] edges;
    private final Vector3 firstVertex;
    private final Cone boundingCone;
    private final Vector3 center;
    private final double maximumSquaredChord;
    /** 1 if the polygon is convex and left of its edges, -1 if convex and right of them, otherwise 0. */
    private final int convexSide;

    /**
     * @param coordinates ra, dec, ra, dec, ... of at least three vertices; a repeated vertex is ignored
     * @throws SkyshardException INVALID_QUERY if a coordinate is not finite or an edge joins antipodes
     */
    public SkyPolygon(double[] coordinates) {
        List<Vector3> vertices = convertVertices(coordinates);
        firstVertex = vertices.getFirst();
        edges = connectVertices(vertices);
        Vector3 sum = vertices.stream().reduce(Vector3::add).orElseThrow();
        center = sum.getLength() < 1e-6 ? firstVertex : sum.scale(1 / sum.getLength());
        double radius = vertices.stream().mapToDouble(center::getAngle).max().orElseThrow() + Sphere.TOLERANCE;
        // Only a cone smaller than a hemisphere is convex, and so includes the edges between its points.
        boundingCone = new Cone(center.getLongitude(), center.getLatitude(), radius < 89 ? radius : 180);
        double chord = radius < 89 ? 2 * DegreeMath.sin(radius / 2) : 3;
        maximumSquaredChord = chord * chord;
        convexSide = radius < 89 ? findConvexSide(edges) : 0;
    }

    /** Returns false if the position is not finite. */
    public boolean contains(double ra, double dec) {
        return contains(Vector3.fromPosition(ra, dec));
    }

    /** Returns the area in square degrees. */
    public double getArea() {
        return Math.toDegrees(Math.toDegrees(Math.abs(getSignedArea())));
    }

    /** Returns the steradians of the interior, negated if it is right of the edges. */
    private double getSignedArea() {
        double sum = 0;
        for (Arc edge : edges) {
            double volume =
                    center.dot(edge.start().subtract(center).cross(edge.end().subtract(center)));
            sum += 2
                    * StrictMath.atan2(
                            volume, edge.start().add(center).dot(edge.end().add(center)));
        }
        return Math.IEEEremainder(sum, 4 * Math.PI);
    }

    /** Returns the center of mass: the direction of the sum of the edges' normals, weighted by their lengths. */
    public SkyPosition getCentroid() {
        Vector3 moment = new Vector3(0, 0, 0);
        for (Arc edge : edges) {
            // Differences from the center keep the precision of a small polygon: the terms that they omit cancel.
            double length = Math.toRadians(edge.start().getAngle(edge.end()));
            moment = moment.add(edge.start().subtract(center).cross(edge.end().subtract(center)))
                    .add(edge.normal().scale(length - StrictMath.sin(length)));
        }
        Vector3 centroid = moment.scale(Math.signum(getSignedArea()));
        centroid = centroid.getLength() == 0 ? center : centroid;
        return new SkyPosition(centroid.getLongitude(), centroid.getLatitude());
    }

    public Cone getBoundingCone() {
        return boundingCone;
    }

    /** Returns an upper bound, at most 180, of the degrees from the position to any point of the polygon. */
    public double getMaximumDistance(double ra, double dec) {
        Vector3 point = Vector3.fromPosition(ra, dec);
        double distance = firstVertex.getAngle(point);
        for (Arc edge : edges) {
            distance = Math.max(distance, edge.end().getAngle(point));
        }
        return distance < 89 ? distance : 180;
    }

    /** Returns the distance in degrees to the nearest point of the boundary, from inside or outside. */
    public double getEdgeDistance(double ra, double dec) {
        Vector3 point = Vector3.fromPosition(ra, dec);
        Preemption.countSteps(STEPS_PER_EDGE * edges.length);
        double distance = firstVertex.getAngle(point);
        for (Arc edge : edges) {
            distance = Math.min(distance, edge.getDistance(point));
        }
        return distance;
    }

    /** Returns true if the polygons have a point in common. */
    public boolean intersects(SkyPolygon other) {
        return containsAnyVertex(other) || other.containsAnyVertex(this) || crossesBoundary(other);
    }

    /** Returns true if every point of this polygon is in {@code outer}. */
    public boolean isWithin(SkyPolygon outer) {
        if (!outer.contains(firstVertex) || crossesBoundary(outer)) {
            return false;
        }
        for (Arc edge : edges) {
            Preemption.checkInterrupt();
            // Without a crossing, an edge can leave the outer polygon only at one of its ends or at an outer vertex.
            List<Vector3> points = new ArrayList<>(List.of(edge.start(), edge.end()));
            for (Arc outerEdge : outer.edges) {
                if (edge.contains(outerEdge.start())) {
                    points.add(outerEdge.start());
                }
            }
            points.sort(Comparator.comparingDouble(edge.start()::getAngle));
            for (int i = 1; i < points.size(); i++) {
                Vector3 middle = points.get(i - 1).add(points.get(i));
                if (!outer.contains(middle.scale(1 / middle.getLength()))) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public Relation relateCircle(double ra, double dec, double radius) {
        if (!boundingCone.mayIntersect(ra, dec, radius)) {
            return Relation.DISJOINT;
        }
        if (!(getEdgeDistance(ra, dec) > radius + Sphere.TOLERANCE)) {
            return Relation.UNDECIDED;
        }
        return contains(ra, dec) ? Relation.CONTAINED : Relation.DISJOINT;
    }

    @Override
    public CoordinateRange getBounds() {
        return boundingCone.getBounds();
    }

    private boolean contains(Vector3 point) {
        Vector3 chord = point.subtract(center);
        if (!(chord.dot(chord) <= maximumSquaredChord)) {
            return false;
        }
        if (convexSide != 0) {
            for (Arc edge : edges) {
                if (convexSide * edge.getOffset(point) < -Arc.EPSILON) {
                    return false;
                }
            }
            return true;
        }
        Preemption.countSteps(STEPS_PER_EDGE * edges.length);
        // The signed triangles from the point's antipode sum to the area on the side of the boundary that excludes
        // the point. That exceeds a hemisphere exactly if the point is on the smaller side.
        double halfArea = 0;
        for (Arc edge : edges) {
            if (edge.contains(point)) {
                return true;
            }
            Vector3 toStart = edge.start().subtract(point);
            Vector3 toEnd = edge.end().subtract(point);
            halfArea += StrictMath.atan2(point.dot(toStart.cross(toEnd)), toStart.dot(toEnd));
        }
        return Math.abs(halfArea) > Math.PI || firstVertex.equals(point);
    }

    private boolean containsAnyVertex(SkyPolygon other) {
        for (Arc edge : other.edges) {
            Preemption.checkInterrupt();
            if (contains(edge.end())) {
                return true;
            }
        }
        return contains(other.firstVertex);
    }

    private boolean crossesBoundary(SkyPolygon other) {
        for (Arc edge : edges) {
            Preemption.checkInterrupt();
            Preemption.countSteps(other.edges.length);
            for (Arc otherEdge : other.edges) {
                if (edge.crosses(otherEdge)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static List<Vector3> convertVertices(double[] coordinates) {
        if (coordinates.length < 6 || coordinates.length % 2 != 0) {
            throw new SkyshardException(
                    ErrorCode.INVALID_QUERY,
                    "a polygon needs at least 3 (ra, dec) pairs, but has " + coordinates.length + " coordinates");
        }
        List<Vector3> vertices = new ArrayList<>();
        for (int i = 0; i < coordinates.length; i += 2) {
            if (!Double.isFinite(coordinates[i]) || !Double.isFinite(coordinates[i + 1])) {
                throw new SkyshardException(
                        ErrorCode.INVALID_QUERY,
                        "polygon vertex (" + coordinates[i] + ", " + coordinates[i + 1] + ") is not finite");
            }
            vertices.add(Vector3.fromPosition(coordinates[i], coordinates[i + 1]));
        }
        return vertices;
    }

    private static Arc[] connectVertices(List<Vector3> vertices) {
        List<Arc> edges = new ArrayList<>();
        for (int i = 0; i < vertices.size(); i++) {
            Vector3 start = vertices.get(i);
            Vector3 end = vertices.get((i + 1) % vertices.size());
            if (start.add(end).getLength() <= Arc.EPSILON) {
                throw new SkyshardException(
                        ErrorCode.INVALID_QUERY,
                        "polygon vertex " + (i + 1) + " and the next one are antipodal, so their edge is undefined");
            }
            if (start.subtract(end).getLength() > Arc.EPSILON) {
                edges.add(Arc.connect(start, end));
            }
        }
        return edges.toArray(Arc[]::new);
    }

    private static int findConvexSide(Arc[] edges) {
        if (edges.length > MAX_CONVEX_VERTEX_COUNT) {
            return 0;
        }
        boolean anyLeft = false;
        boolean anyRight = false;
        for (Arc edge : edges) {
            for (Arc other : edges) {
                double offset = edge.getOffset(other.start());
                anyLeft |= offset > Arc.EPSILON;
                anyRight |= offset < -Arc.EPSILON;
            }
        }
        return Boolean.compare(anyLeft, anyRight);
    }
}
