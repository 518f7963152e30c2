package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createAlternatives;
import static org.skyshard.testing.fuzz.DualSql.createLiteral;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.testing.fuzz.Scope.Position;

/** Generates ADQL geometry, and its equivalent in plain trigonometry for the reference. */
final class RegionGenerator {
    private final FuzzCatalog catalog;

    RegionGenerator(FuzzCatalog catalog) {
        this.catalog = catalog;
    }

    /** Returns a cone from a milliarcsecond to 180 degrees, a convex polygon or a coordinate range. */
    String generateRegion(Choices choices, Position position) {
        SkyPosition center = choices.pickElement(catalog.getPositions());
        double radius = Math.min(
                181,
                Math.pow(
                        10,
                        choices.pickChance(70) ? 2.3 - 3.5 * choices.pickFraction() : -6.6 * choices.pickFraction()));
        return switch (choices.pickIndex(8)) {
            case 7 -> generateSciSqlTest(choices, position, center, Math.min(radius, 170));
            case 0, 1, 2 -> generateWithin(choices, position.toString(), formatPosition(center), createLiteral(radius));
            case 3 ->
                generateDistance(choices, position, List.of())
                        + choices.pickText(" > ", " >= ")
                        + createLiteral(radius);
            case 4 ->
                position.ra() + " BETWEEN " + createLiteral(center.ra() - radius) + " AND "
                        + createLiteral(center.ra() + radius) + " AND " + position.dec() + " BETWEEN "
                        + createLiteral(center.dec() - radius) + " AND " + createLiteral(center.dec() + radius);
            default -> generatePolygon(choices, position, center, Math.clamp(radius, 1e-3, 60));
        };
    }

    /** Returns the distance to one of the other positions, or to a constant. */
    String generateDistance(Choices choices, Position position, List<Position> others) {
        String other = others.size() > 1
                ? choices.pickElement(others).toString()
                : formatPosition(choices.pickElement(catalog.getPositions()));
        return createAlternatives(
                choices.pickText("DISTANCE(%s, %s)", "DISTANCE(POINT(%s), POINT(%s))")
                        .formatted(position, other),
                "ref_distance(" + position + ", " + other + ")");
    }

    /** Returns a condition, in one of ADQL's spellings, that two "ra, dec" pairs are within a radius. */
    String generateWithin(Choices choices, String first, String second, String radius) {
        String spelling = choices.pickText(
                "DISTANCE(%s, %s) < %s",
                "DISTANCE(POINT(%s), POINT(%s)) <= %s",
                "%3$s > DISTANCE(%2$s, %1$s)",
                "1 = CONTAINS(POINT(%s), CIRCLE(%s, %s))",
                "CONTAINS(POINT('ICRS', %s), CIRCLE('ICRS', %s, %s)) = 1",
                "INTERSECTS(CIRCLE(POINT(%2$s), %3$s), POINT(%1$s)) = 1",
                "scisql_angSep(%s, %s) <= %s",
                "DISTANCE(%s, %s) * 3600 < %s * 3600");
        return createAlternatives(
                spelling.formatted(first, second, radius), "ref_within(" + first + ", " + second + ", " + radius + ")");
    }

    /** Returns the "ra, dec" pairs of a convex polygon around {@code center}. */
    static List<String> generateVertices(Choices choices, SkyPosition center, double radius) {
        int vertexCount = 3 + choices.pickIndex(4);
        int direction = choices.pickChance(50) ? -1 : 1;
        return IntStream.range(0, vertexCount)
                .mapToObj(index -> formatPosition(FuzzCatalog.movePosition(
                        center, radius, direction * (index + choices.pickFraction() * 0.4) * 360 / vertexCount)))
                .toList();
    }

    /** Returns a circle, or a box that may wrap at ra = 0. A NULL position is outside both. */
    private static String generateSciSqlTest(Choices choices, Position position, SkyPosition center, double radius) {
        String arguments = position + ", " + formatPosition(center) + ", " + createLiteral(radius);
        String call = "scisql_s2PtInCircle(" + arguments + ")";
        String reference = "ref_within(" + arguments + ")";
        if (choices.pickChance(50)) {
            String minimumDec = createLiteral(Math.max(-90, center.dec() - radius));
            String maximumDec = createLiteral(Math.min(90, center.dec() + radius));
            call = "scisql_s2PtInBox(%s, %s, %s, %s, %s)"
                    .formatted(
                            position,
                            createLiteral(center.ra() - radius),
                            minimumDec,
                            createLiteral(center.ra() + radius),
                            maximumDec);
            reference = "%s BETWEEN %s AND %s AND 180 - abs(180 - abs(%s - %s)) <= %s"
                    .formatted(
                            position.dec(),
                            minimumDec,
                            maximumDec,
                            position.ra(),
                            createLiteral(center.ra()),
                            createLiteral(radius));
        }
        return createAlternatives(call + " = 1", "COALESCE(" + reference + ", FALSE)");
    }

    private static String generatePolygon(Choices choices, Position position, SkyPosition center, double radius) {
        List<String> vertices = generateVertices(choices, center, radius);
        int vertexCount = vertices.size();
        String polygon = String.join(", ", vertices);
        // The interior is on the center's side of every edge.
        String sides = IntStream.range(0, vertexCount)
                .mapToObj(index -> {
                    String edge = vertices.get(index) + ", " + vertices.get((index + 1) % vertexCount);
                    return "ref_side(" + edge + ", " + position + ") * ref_side(" + edge + ", " + formatPosition(center)
                            + ") > 0";
                })
                .collect(Collectors.joining(" AND "));
        boolean inside = !choices.pickChance(20);
        return createAlternatives(
                "CONTAINS(POINT(" + position + "), POLYGON(" + polygon + ")) = " + (inside ? 1 : 0),
                (inside ? "(" : "NOT (") + sides + ")");
    }

    static String formatPosition(SkyPosition position) {
        return createLiteral(position.ra()) + ", " + createLiteral(position.dec());
    }
}
