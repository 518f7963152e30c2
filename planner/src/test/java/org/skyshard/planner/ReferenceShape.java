package org.skyshard.planner;

import java.awt.geom.Area;
import java.awt.geom.Line2D;
import java.awt.geom.Path2D;
import java.awt.geom.Point2D;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.sky.SkyPosition;

/**
 * A circle or polygon of a few degrees, with predicates that share no code with the product. They use plane geometry in the gnomonic
 * projection, which maps great circles to lines, and a circle around the tangent point to a circle.
 *
 * @param vertices empty for a circle
 */
record ReferenceShape(double ra, double dec, double radius, List<SkyPosition> vertices) {
    /** A polygon is star-shaped, usually concave, and has either winding. */
    static ReferenceShape createRandom(Random random, SkyPosition center, double radius, boolean isCircle) {
        int vertexCount = isCircle ? 0 : random.nextInt(3, 20);
        double winding = random.nextBoolean() ? 360 : -360;
        return new ReferenceShape(
                center.ra(),
                center.dec(),
                radius,
                IntStream.range(0, vertexCount)
                        .mapToObj(index -> movePosition(
                                center,
                                winding * (index + random.nextDouble(0.4)) / vertexCount,
                                radius * random.nextDouble(0.2, 1)))
                        .toList());
    }

    static SkyPosition movePosition(SkyPosition start, double bearing, double distance) {
        double east = Math.sin(Math.toRadians(bearing)) * Math.tan(Math.toRadians(distance));
        double north = Math.cos(Math.toRadians(bearing)) * Math.tan(Math.toRadians(distance));
        double x = Math.cos(Math.toRadians(start.dec())) - north * Math.sin(Math.toRadians(start.dec()));
        double z = Math.sin(Math.toRadians(start.dec())) + north * Math.cos(Math.toRadians(start.dec()));
        return new SkyPosition(
                (start.ra() + Math.toDegrees(Math.atan2(east, x)) + 360) % 360,
                Math.toDegrees(Math.atan2(z, Math.hypot(x, east))));
    }

    String formatText() {
        return vertices.isEmpty()
                ? "Circle ICRS " + ra + " " + dec + " " + radius
                : vertices.stream()
                        .map(vertex -> vertex.ra() + " " + vertex.dec())
                        .collect(Collectors.joining(" ", "POLYGON ", ""));
    }

    boolean contains(SkyPosition position) {
        Point2D point = projectPosition(position);
        return point != null
                && (vertices.isEmpty()
                        ? point.distance(0, 0) <= getProjectedRadius()
                        : projectPolygon(this).contains(point));
    }

    boolean intersects(ReferenceShape other) {
        if (projectPosition(other.getCenter()) == null) {
            return false;
        }
        if (vertices.isEmpty()) {
            return other.vertices.isEmpty()
                    ? new ReferenceShape(ra, dec, radius + other.radius, vertices).contains(other.getCenter())
                    : other.contains(getCenter()) || getEdgeDistance(other) <= getProjectedRadius();
        }
        if (other.vertices.isEmpty()) {
            return other.intersects(this);
        }
        Area area = projectPolygon(this);
        area.intersect(projectPolygon(other));
        return !area.isEmpty();
    }

    boolean isWithin(ReferenceShape outer) {
        if (!intersects(outer)) {
            return false;
        }
        if (outer.vertices.isEmpty()) {
            return vertices.isEmpty()
                    ? new ReferenceShape(ra, dec, outer.radius - radius, vertices).contains(outer.getCenter())
                    : vertices.stream().allMatch(outer::contains);
        }
        if (vertices.isEmpty()) {
            return outer.contains(getCenter()) && getEdgeDistance(outer) >= getProjectedRadius();
        }
        Area area = projectPolygon(this);
        area.subtract(projectPolygon(outer));
        return area.isEmpty();
    }

    SkyPosition getCenter() {
        return new SkyPosition(ra, dec);
    }

    private double getProjectedRadius() {
        return Math.tan(Math.toRadians(radius));
    }

    private double getEdgeDistance(ReferenceShape polygon) {
        List<Point2D> points =
                polygon.vertices.stream().map(this::projectPosition).toList();
        return IntStream.range(0, points.size())
                .mapToDouble(index ->
                        new Line2D.Double(points.get(index), points.get((index + 1) % points.size())).ptSegDist(0, 0))
                .min()
                .orElseThrow();
    }

    private Area projectPolygon(ReferenceShape polygon) {
        Path2D path = new Path2D.Double();
        polygon.vertices.stream()
                .map(this::projectPosition)
                .forEach(point -> path.append(new Line2D.Double(point, point), true));
        return new Area(path);
    }

    /** Returns null beyond 60 degrees from the center. */
    private Point2D projectPosition(SkyPosition position) {
        double longitude = Math.toRadians(position.ra() - ra);
        double latitude = Math.toRadians(position.dec());
        double sine = Math.sin(Math.toRadians(dec));
        double cosine = Math.cos(Math.toRadians(dec));
        double depth = sine * Math.sin(latitude) + cosine * Math.cos(latitude) * Math.cos(longitude);
        return depth < 0.5
                ? null
                : new Point2D.Double(
                        Math.cos(latitude) * Math.sin(longitude) / depth,
                        (cosine * Math.sin(latitude) - sine * Math.cos(latitude) * Math.cos(longitude)) / depth);
    }
}
