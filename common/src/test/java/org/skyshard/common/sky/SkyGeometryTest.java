package org.skyshard.common.sky;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class SkyGeometryTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvFileSource(resources = "/sky/reference.csv")
    void matchesHealpyAndAstropy(
            double ra,
            double dec,
            int order,
            long cell,
            double centerRa,
            double centerDec,
            double longitude,
            double latitude,
            double otherRa,
            double otherDec,
            double distance) {
        assertThat(Healpix.getIndex(order, ra, dec)).isEqualTo(cell);
        assertThat(Healpix.getIndex(order, ra - 360, dec)).isEqualTo(cell);
        assertThat(Healpix.getCenter(order, cell).getDistance(centerRa, centerDec))
                .isLessThan(1e-11);
        assertThat(SkyFrame.GALACTIC.getLongitude(SkyFrame.ICRS, ra, dec)).isCloseTo(longitude, within(1e-11));
        assertThat(SkyFrame.GALACTIC.getLatitude(SkyFrame.ICRS, ra, dec)).isCloseTo(latitude, within(1e-11));
        assertThat(Sphere.getDistance(
                        SkyFrame.ICRS.getLongitude(SkyFrame.GALACTIC, longitude, latitude),
                        SkyFrame.ICRS.getLatitude(SkyFrame.GALACTIC, longitude, latitude),
                        ra,
                        dec))
                .isLessThan(1e-11);
        assertThat(Sphere.getDistance(ra, dec, otherRa, otherDec))
                .isCloseTo(distance, within(2e-13))
                .isEqualTo(Sphere.getDistance(otherRa, otherDec, ra, dec));
    }

    @Test
    void sineAndCosineAreAccurate() {
        for (int attempt = 0; attempt < 20_000; attempt++) {
            double degrees = random.nextDouble(-400, 400);
            assertThat(DegreeMath.sin(degrees)).isCloseTo(StrictMath.sin(Math.toRadians(degrees)), within(1e-15));
            assertThat(DegreeMath.cos(degrees)).isCloseTo(StrictMath.cos(Math.toRadians(degrees)), within(1e-15));
        }
        assertThat(Sphere.getDistance(10, 90, 250, 90)).isZero();
        assertThat(Sphere.getDistance(0, 0, 180, 0)).isEqualTo(180);
        assertThat(Sphere.getDistance(0, Double.NaN, 1, 1)).isNaN();
        assertThat(Sphere.getDistance(Double.POSITIVE_INFINITY, 0, 1, 1)).isNaN();
    }

    @Test
    void cellsBoundTheirPointsAndCentersRoundTrip() {
        for (int attempt = 0; attempt < 100_000; attempt++) {
            SkyPosition point = generatePosition();
            int order = random.nextInt(Healpix.MAX_ORDER + 1);
            long cell = Healpix.getIndex(order, point.ra(), point.dec());
            SkyPosition center = Healpix.getCenter(order, cell);
            assertThat(center.getDistance(point.ra(), point.dec())).isLessThan(Healpix.getCellRadius(order));
            assertThat(Healpix.getIndex(order, center.ra(), center.dec())).isEqualTo(cell);
        }
    }

    @Test
    void coversAndBoundsIncludeEveryPointOfARegion() {
        for (int attempt = 0; attempt < 1000; attempt++) {
            SkyPosition center = generatePosition();
            double scale = Math.pow(10, random.nextDouble(-6, 2));
            SkyPosition point = offsetPosition(center, scale);
            double distance = center.getDistance(point.ra(), point.dec());
            SkyPosition third = offsetPosition(center, scale);
            int order = Math.clamp((long) (Math.log(200 / scale) / Math.log(2)), 0, Healpix.MAX_ORDER);
            for (SkyRegion region : List.of(
                    new Cone(center.ra(), center.dec(), distance),
                    new CoordinateRange(center.ra(), center.ra(), center.dec(), center.dec()).pad(distance),
                    new SkyPolygon(
                            new double[] {center.ra(), center.dec(), point.ra(), point.dec(), third.ra(), third.dec()
                            }))) {
                long[] ranges = Healpix.coverRegion(region, order);
                int index = Arrays.binarySearch(ranges, Healpix.getIndex(order, point.ra(), point.dec()));
                assertThat((index >= 0 ? index : -index - 2) & 1)
                        .as("%s at %s", region, point)
                        .isZero();
                assertThat(region.getBounds().mayContain(point.ra(), point.dec()))
                        .isTrue();
            }
        }
        assertThat(Healpix.coverRegion(new Cone(1, 2, 180), 20)).containsExactly(0, Healpix.getCellCount(20));
        assertThat(Healpix.coverRegion(new Cone(45, 40, 0.01), 0)).hasSizeLessThanOrEqualTo(6);
    }

    @Test
    void polygonsOfEitherWindingMatchAPlanarReference() {
        for (int attempt = 0; attempt < 300; attempt++) {
            SkyPosition center = generatePosition();
            double scale = Math.pow(10, random.nextDouble(-6, 1));
            int count = 3 + random.nextInt(8);
            double[] plane = new double[2 * count];
            double[] sky = new double[2 * count];
            int winding = random.nextBoolean() ? 1 : -1;
            for (int vertex = 0; vertex < count; vertex++) {
                double angle = winding * 2 * Math.PI * (vertex + random.nextDouble(0.4)) / count;
                double radius = scale * random.nextDouble(0.2, 1);
                plane[2 * vertex] = radius * Math.cos(angle);
                plane[2 * vertex + 1] = radius * Math.sin(angle);
                SkyPosition position = unproject(center, plane[2 * vertex], plane[2 * vertex + 1]);
                sky[2 * vertex] = position.ra();
                sky[2 * vertex + 1] = position.dec();
            }
            SkyPolygon polygon = new SkyPolygon(sky);
            assertThat(polygon.contains(sky[2], sky[3])).isTrue();
            assertThat(polygon.isWithin(polygon)).isTrue();
            for (int sample = 0; sample < 100; sample++) {
                double x = random.nextDouble(-scale, scale);
                double y = random.nextDouble(-scale, scale);
                SkyPosition point = unproject(center, x, y);
                assertThat(polygon.contains(point.ra(), point.dec())).isEqualTo(containsPlanar(plane, x, y));
                assertThat(polygon.contains(point.ra() + 180, -point.dec())).isFalse();
            }
        }
    }

    @Test
    void measuresAndRelatesPolygons() {
        SkyPolygon octant = new SkyPolygon(new double[] {0, 0, 0, 90, 90, 0, 0, 0});
        assertThat(octant.getArea()).isCloseTo(360 * 360 / Math.PI / 8, within(1e-9));
        assertThat(createBox(10, 0, 1e-4, 1e-4).getArea()).isCloseTo(4e-8, within(1e-16));
        assertThat(octant.getEdgeDistance(45, -3)).isCloseTo(3, within(1e-12));
        assertThat(octant.getEdgeDistance(100, 0)).isCloseTo(10, within(1e-12));
        assertThat(octant.contains(Double.NaN, 10)).isFalse();
        assertThat(createBox(0, 0, 5, 1).intersects(createBox(0, 0, 1, 5))).isTrue();
        assertThat(createBox(0, 0, 5, 1).intersects(createBox(180, 0, 1, 5))).isFalse();
        assertThat(createBox(0, 0, 5, 1).intersects(createBox(0, 3, 1, 1))).isFalse();
        assertThat(createBox(40, 40, 1, 1).isWithin(octant)).isTrue();
        assertThat(octant.isWithin(createBox(40, 40, 1, 1))).isFalse();
        SkyPolygon notched = new SkyPolygon(new double[] {0, 0, 5, 3, 10, 0, 10, 10, 0, 10});
        assertThat(new SkyPolygon(new double[] {0, 0, 10, 0, 5, 8}).isWithin(notched))
                .isFalse();
        SkyPolygon band = new SkyPolygon(new double[] {0, -5, 90, -5, 180, -5, 270, -5, 270, 5, 180, 5, 90, 5, 0, 5});
        assertThat(List.of(band.contains(10, 0), band.contains(260, 0), band.contains(300, 0), band.contains(90, 60)))
                .containsExactly(true, true, false, false);
        assertThatThrownBy(() -> new SkyPolygon(new double[] {0, 0, 180, 0, 5, 8}))
                .hasMessageContaining("antipodal");
    }

    private static SkyPolygon createBox(double ra, double dec, double halfWidth, double halfHeight) {
        double west = ra - halfWidth;
        double east = ra + halfWidth;
        double south = dec - halfHeight;
        double north = dec + halfHeight;
        return new SkyPolygon(new double[] {west, south, east, south, east, north, west, north});
    }

    private SkyPosition generatePosition() {
        double ra = random.nextInt(4) == 0 ? 45 * random.nextInt(8) : random.nextDouble(360);
        double[] specialDecs = {-90, 90, 0, 41.810314895778596, -41.810314895778596, 89.99999};
        return new SkyPosition(
                ra, random.nextInt(3) == 0 ? specialDecs[random.nextInt(6)] : random.nextDouble(-90, 90));
    }

    private SkyPosition offsetPosition(SkyPosition center, double degrees) {
        double scale = Math.toRadians(degrees);
        return unproject(center, random.nextGaussian() * scale, random.nextGaussian() * scale);
    }

    /** The gnomonic projection maps straight lines to great circles. */
    private static SkyPosition unproject(SkyPosition center, double x, double y) {
        Vector3 point = Vector3.fromPosition(center.ra(), center.dec())
                .add(Vector3.fromPosition(center.ra() + 90, 0).scale(x))
                .add(Vector3.fromPosition(center.ra(), center.dec() + 90).scale(y));
        return new SkyPosition(point.getLongitude(), point.getLatitude());
    }

    private static boolean containsPlanar(double[] plane, double x, double y) {
        boolean inside = false;
        for (int i = 0, j = plane.length - 2; i < plane.length; j = i, i += 2) {
            if ((plane[i + 1] > y) != (plane[j + 1] > y)
                    && x < plane[i] + (plane[j] - plane[i]) * (y - plane[i + 1]) / (plane[j + 1] - plane[i + 1])) {
                inside = !inside;
            }
        }
        return inside;
    }
}
