package org.skyshard.benchmark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.benchmark.ObjectSample.SampledObject;
import org.skyshard.common.sky.Cone;
import org.skyshard.common.sky.DegreeMath;

/** Draws interactive queries in the proportions of their groups. For one thread. */
final class InteractiveGenerator {
    /** The largest radius over the smallest. Radii are log-uniform. */
    private static final double RADIUS_RATIO = 72;

    private static final int MAX_LIST_LENGTH = 50;
    private static final int DECIMAL_COUNT = 7;

    private final ObjectSample sample;
    private final double maximumRadius;
    private final Random random;
    /** Equally likely lists of templates. On a wide release, a third of those by ID select all columns. */
    private final List<List<QueryTemplate>> choices = new ArrayList<>();

    InteractiveGenerator(
            List<QueryGroup> groups, ObjectSample sample, ColumnVariants variants, double maximumRadius, long seed) {
        this.maximumRadius = maximumRadius;
        this.sample = sample;
        random = new Random(seed);
        for (QueryGroup group : groups) {
            List<QueryTemplate> templates = QueryTemplate.getTemplates(group, variants);
            if (variants.isWide() && group.hasIds()) {
                templates.stream()
                        .collect(Collectors.partitioningBy(QueryTemplate::selectsAllColumns))
                        .forEach((selectsAll, part) ->
                                choices.addAll(Collections.nCopies((selectsAll ? 1 : 2) * group.getWeight(), part)));
            } else {
                choices.addAll(Collections.nCopies(3 * group.getWeight(), templates));
            }
        }
    }

    /** Returns the time to the next arrival of a Poisson process. */
    long drawIntervalNanos(double rate) {
        return (long) (random.nextExponential() / rate * 1e9);
    }

    InteractiveQuery generateQuery() {
        List<QueryTemplate> templates = choices.get(random.nextInt(choices.size()));
        QueryTemplate template = templates.get(random.nextInt(templates.size()));
        int count = template.group() == QueryGroup.ID_LIST ? random.nextInt(2, MAX_LIST_LENGTH + 1) : 1;
        List<SampledObject> objects = Stream.generate(() -> sample.drawObject(random))
                .limit(count)
                .distinct()
                .toList();
        Map<String, String> variables = new HashMap<>();
        variables.put("id", Long.toString(objects.getFirst().id()));
        variables.put(
                "ids", objects.stream().map(each -> Long.toString(each.id())).collect(Collectors.joining(", ")));
        Cone region = template.group().hasRegion() ? drawRegion(objects.getFirst(), variables) : null;
        return new InteractiveQuery(
                template, TemplateRenderer.renderSql(template.sql(), variables, random), objects, region);
    }

    private Cone drawRegion(SampledObject center, Map<String, String> variables) {
        double radius = maximumRadius / Math.pow(RADIUS_RATIO, random.nextDouble());
        Map.of(
                        "ra",
                        center.ra(),
                        "dec",
                        center.dec(),
                        "radius",
                        radius,
                        "minimum_ra",
                        center.ra() - radius / 2,
                        "maximum_ra",
                        center.ra() + radius / 2,
                        "minimum_dec",
                        center.dec() - radius / 2,
                        "maximum_dec",
                        center.dec() + radius / 2)
                .forEach((name, value) -> variables.put(name, formatAngle(value)));
        variables.put("polygon", drawPolygon(center, radius));
        return new Cone(center.ra(), center.dec(), radius + 1e-6);
    }

    /** Returns the vertices of a regular polygon, by the destination formula, which also holds across the poles. */
    private String drawPolygon(SampledObject center, double radius) {
        StringJoiner vertices = new StringJoiner(", ");
        int vertexCount = random.nextInt(3, 7);
        double rotation = random.nextDouble(360);
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            double bearing = rotation + 360.0 * vertex / vertexCount;
            double north = DegreeMath.sin(radius) * DegreeMath.cos(bearing);
            double east = DegreeMath.sin(radius) * DegreeMath.sin(bearing);
            double outward =
                    DegreeMath.cos(radius) * DegreeMath.cos(center.dec()) - north * DegreeMath.sin(center.dec());
            double up = DegreeMath.cos(radius) * DegreeMath.sin(center.dec()) + north * DegreeMath.cos(center.dec());
            vertices.add(formatAngle(
                    DegreeMath.normalizeLongitude(center.ra() + Math.toDegrees(Math.atan2(east, outward)))));
            vertices.add(formatAngle(Math.toDegrees(Math.atan2(up, Math.hypot(east, outward)))));
        }
        return vertices.toString();
    }

    private static String formatAngle(double degrees) {
        return TemplateRenderer.formatNumber(degrees, DECIMAL_COUNT);
    }
}
