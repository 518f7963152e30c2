package org.skyshard.planner;

import static org.skyshard.common.schema.TableSchema.NO_COLUMN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;

/** A small seeded catalog that is dense at the poles, at ra = 0 and at chunk corners. */
final class TestCatalog {
    static final long FIRST_ID = (1L << 60) + 1;
    static final double OVERLAP_DEGREES = 0.05;
    private static final int OBJECT_COUNT = 400;
    private static final int VISIT_COUNT = 30;
    private static final double[][] CLUSTER_CENTERS = {{0, 90}, {0, -90}, {0, 0}, {45, 0}, {90, 41.8103149}, {200, -30}
    };

    /** With or without children that have a NULL or unknown parent. */
    static final InMemoryRelease WITH_ORPHANS = new TestCatalog().createRelease(true);

    static final InMemoryRelease WITHOUT_ORPHANS = new TestCatalog().createRelease(false);

    private final SplittableRandom random = new SplittableRandom(7);

    private InMemoryRelease createRelease(boolean hasOrphans) {
        List<List<Object>> objects = new ArrayList<>();
        List<List<Object>> detections = new ArrayList<>();
        List<List<Object>> externals = new ArrayList<>();
        List<List<Object>> visits = new ArrayList<>();
        List<List<Object>> targets = new ArrayList<>();
        for (int index = 0; index < OBJECT_COUNT; index++) {
            double[] center = CLUSTER_CENTERS[index % CLUSTER_CENTERS.length];
            double[] position = scatter(center, index % 5 == 0 ? 60 : 0.08);
            objects.add(Arrays.asList(
                    FIRST_ID + index,
                    position[0],
                    position[1],
                    orNull((float) random.nextGaussian(100, 80)),
                    (float) random.nextDouble(0.001, 0.04),
                    orNull(choose("star", "galaxy", "qso")),
                    random.nextInt(8),
                    random.nextInt(10) > 0,
                    orNull(random.nextInt(12))));
            for (int count = random.nextInt(6); count > 0; count--) {
                detections.add(createDetection(detections.size(), FIRST_ID + index, scatter(position, 0.02)));
            }
            if (index % 3 == 0) {
                double[] other = scatter(position, 0.01);
                externals.add(Arrays.asList(index, other[0], other[1], orNull(random.nextDouble(10, 20))));
            }
            if (index % 40 == 1) {
                targets.add(Arrays.asList(
                        "t" + index, orNull(FIRST_ID + index * 2L), position[0], position[1], random.nextDouble(0.1)));
            }
        }
        targets.add(Arrays.asList("no_position", null, null, null, 0.1));
        targets.add(Arrays.asList("isolated", 5L, 300.0, 10.0, 0.001));
        for (int index = 0; hasOrphans && index < 40; index++) {
            detections.add(createDetection(
                    detections.size(),
                    index % 2 == 0 ? null : Long.valueOf(index % 7),
                    scatter(CLUSTER_CENTERS[2], 5)));
        }
        for (int index = 0; index < VISIT_COUNT; index++) {
            double[] position = scatter(CLUSTER_CENTERS[index % CLUSTER_CENTERS.length], 0.3);
            visits.add(Arrays.asList(
                    index, choose("g", "r", "i"), position[0], position[1], orNull((float) random.nextDouble(1, 2))));
        }
        return new InMemoryRelease(
                "dr1",
                List.of(
                        createTable(
                                "object",
                                TableKind.PARTITIONED,
                                objects,
                                "object_id BIGINT, ra DOUBLE, dec DOUBLE, flux REAL,"
                                        + " radius REAL, class VARCHAR, flags INTEGER, is_primary BOOLEAN, tract SMALLINT"),
                        createTable(
                                "detection",
                                TableKind.CHILD,
                                detections,
                                "object_id BIGINT, ra DOUBLE, dec DOUBLE,"
                                        + " detection_id BIGINT, visit_id INTEGER, band VARCHAR, mjd DOUBLE, flux REAL"),
                        createTable(
                                "external",
                                TableKind.PARTITIONED,
                                externals,
                                "source_id INTEGER, ra DOUBLE, dec DOUBLE, magnitude DOUBLE"),
                        createTable(
                                "visit",
                                TableKind.REPLICATED,
                                visits,
                                "visit_id INTEGER, band VARCHAR, ra DOUBLE, dec DOUBLE, airmass REAL"),
                        createTable(
                                "TAP_UPLOAD.targets",
                                TableKind.ATTACHED,
                                targets,
                                "name VARCHAR, object_id BIGINT, ra DOUBLE, dec DOUBLE, radius DOUBLE")),
                OVERLAP_DEGREES,
                1);
    }

    private List<Object> createDetection(long detectionId, Long objectId, double[] position) {
        return Arrays.asList(
                objectId,
                position[0],
                position[1],
                detectionId,
                orNull(random.nextInt(VISIT_COUNT - 3)),
                choose("g", "r", "i"),
                random.nextDouble(60_000, 61_000),
                orNull((float) random.nextGaussian(100, 80)));
    }

    static InMemoryRelease.Table createTable(String name, TableKind kind, List<List<Object>> rows, String definition) {
        List<ColumnSchema> columns = Arrays.stream(definition.split(", "))
                .map(column -> column.split(" "))
                .map(parts -> new ColumnSchema(
                        parts[0], DataType.valueOf(parts[1]), parts[0].equals("ra") ? "deg" : "", "", ""))
                .toList();
        boolean chunked = kind == TableKind.PARTITIONED || kind == TableKind.CHILD;
        return new InMemoryRelease.Table(
                new TableSchema(
                        name,
                        kind,
                        "",
                        columns,
                        chunked ? 0 : NO_COLUMN,
                        chunked ? 1 : NO_COLUMN,
                        chunked ? 2 : NO_COLUMN,
                        kind == TableKind.CHILD ? "object" : "",
                        0,
                        List.of()),
                rows);
    }

    private double[] scatter(double[] center, double sigmaDegrees) {
        double ra = Math.toRadians(center[0]);
        double dec = Math.toRadians(center[1]);
        double sigma = Math.toRadians(sigmaDegrees);
        double x = random.nextGaussian(Math.cos(dec) * Math.cos(ra), sigma);
        double y = random.nextGaussian(Math.cos(dec) * Math.sin(ra), sigma);
        double z = random.nextGaussian(Math.sin(dec), sigma);
        return new double[] {
            (Math.toDegrees(Math.atan2(y, x)) + 360) % 360, Math.toDegrees(Math.atan2(z, Math.hypot(x, y)))
        };
    }

    private Object orNull(Object value) {
        return random.nextInt(12) == 0 ? null : value;
    }

    private String choose(String... values) {
        return values[random.nextInt(values.length)];
    }
}
