package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createAlternatives;
import static org.skyshard.testing.fuzz.RegionGenerator.formatPosition;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.sky.SkyPosition;

/** A coordinate frame, defined by two positions that astropy 8.0.1 converted, so that it shares nothing with the engine's. */
final class ReferenceFrame {
    static final List<ReferenceFrame> FRAMES = List.of(
            new ReferenceFrame(
                    "GALACTIC",
                    new SkyPosition(176.961291255641, -48.902644338462),
                    new SkyPosition(49.886026185000, -10.318991989819)),
            new ReferenceFrame(
                    "ECLIPTIC",
                    new SkyPosition(42.535828697314, -16.336069793631),
                    new SkyPosition(304.613578949991, 29.905472347236)));

    final String name;
    private final List<double[]> icrsBasis = createBasis(new SkyPosition(45, 0), new SkyPosition(300, 10));
    private final List<double[]> basis;

    /** {@code first} and {@code second} are the ICRS positions (45, 0) and (300, 10) in this frame. */
    private ReferenceFrame(String name, SkyPosition first, SkyPosition second) {
        this.name = name;
        basis = createBasis(first, second);
    }

    SkyPosition convertFromIcrs(SkyPosition position) {
        return rotatePosition(position, icrsBasis, basis);
    }

    /** Returns the longitude of an ICRS "ra, dec" pair. */
    String formatLongitude(String position) {
        return createAlternatives(
                name + "_LONGITUDE(" + position + ")",
                "ref_longitude(ref_distance(%1$s, %2$s), ref_distance(%1$s, %3$s))"
                        .formatted(position, formatAxis(0, 0), formatAxis(90, 0)));
    }

    String formatLatitude(String position) {
        return createAlternatives(
                name + "_LATITUDE(" + position + ")",
                "(90 - ref_distance(" + position + ", " + formatAxis(0, 90) + "))");
    }

    private String formatAxis(double longitude, double latitude) {
        return formatPosition(rotatePosition(new SkyPosition(longitude, latitude), basis, icrsBasis));
    }

    private static SkyPosition rotatePosition(SkyPosition position, List<double[]> source, List<double[]> target) {
        double[] vector = createVector(position);
        double[] rotated = new double[3];
        for (int axis = 0; axis < 3; axis++) {
            double length = computeDotProduct(vector, source.get(axis));
            for (int index = 0; index < 3; index++) {
                rotated[index] += length * target.get(axis)[index];
            }
        }
        return new SkyPosition(
                (Math.toDegrees(Math.atan2(rotated[1], rotated[0])) + 360) % 360,
                Math.toDegrees(Math.atan2(rotated[2], Math.hypot(rotated[0], rotated[1]))));
    }

    private static List<double[]> createBasis(SkyPosition first, SkyPosition second) {
        double[] normal = computeNormal(createVector(first), createVector(second));
        return List.of(createVector(first), normal, computeNormal(createVector(first), normal));
    }

    private static double[] createVector(SkyPosition position) {
        double longitude = Math.toRadians(position.ra());
        double latitude = Math.toRadians(position.dec());
        return new double[] {
            Math.cos(latitude) * Math.cos(longitude), Math.cos(latitude) * Math.sin(longitude), Math.sin(latitude)
        };
    }

    private static double[] computeNormal(double[] first, double[] second) {
        double[] product = IntStream.range(0, 3)
                .mapToDouble(index -> first[(index + 1) % 3] * second[(index + 2) % 3]
                        - first[(index + 2) % 3] * second[(index + 1) % 3])
                .toArray();
        double length = Math.sqrt(computeDotProduct(product, product));
        return Arrays.stream(product).map(value -> value / length).toArray();
    }

    private static double computeDotProduct(double[] first, double[] second) {
        return first[0] * second[0] + first[1] * second[1] + first[2] * second[2];
    }
}
