package org.skyshard.testing.fuzz;

import static org.skyshard.testing.fuzz.DualSql.createAlternatives;
import static org.skyshard.testing.fuzz.DualSql.createLiteral;
import static org.skyshard.testing.fuzz.RegionGenerator.formatPosition;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.skyshard.common.sky.SkyPosition;
import org.skyshard.testing.fuzz.Scope.Position;
import org.skyshard.testing.fuzz.Term.Kind;

/** Generates the geometry that {@link RegionGenerator} omits: other frames, boxes, areas, units, and tests of two regions. */
final class GeometryGenerator {
    private final QueryGenerator generator;

    GeometryGenerator(QueryGenerator generator) {
        this.generator = generator;
    }

    String generateCondition(Choices choices, Position position) {
        SkyPosition center = choices.pickElement(generator.catalog.getPositions());
        ReferenceFrame frame = choices.pickElement(ReferenceFrame.FRAMES);
        double size = Math.pow(10, 2.2 - 5 * choices.pickFraction() * choices.pickFraction());
        String radius = createLiteral(size);
        String sides = radius + ", " + createLiteral(size * choices.pickFraction());
        String icrsCenter = formatPosition(center);
        String frameCenter = formatPosition(frame.convertFromIcrs(center));
        String point = "POINT('ICRS', " + position + ")";
        String framePosition = convertPosition(frame, position.toString());
        String system = "'" + frame.name + "', ";
        return switch (choices.pickIndex(9)) {
            case 0 ->
                createTest(
                        choices.pickChance(50)
                                ? "CONTAINS(" + point + ", CIRCLE(" + system + frameCenter + ", " + radius + "))"
                                : "CONTAINS(POINT(" + framePosition + "), CIRCLE(" + frameCenter + ", " + radius + "))",
                        "ref_within(" + position + ", " + icrsCenter + ", " + radius + ")");
            case 1 ->
                createTest(
                        "CONTAINS(" + point + ", BOX(" + icrsCenter + ", " + sides + "))",
                        "ref_in_box(" + position + ", " + icrsCenter + ", " + sides + ")");
            case 2 ->
                createTest(
                        "INTERSECTS(BOX(" + system + frameCenter + ", " + sides + "), " + point + ")",
                        "ref_in_box(" + framePosition + ", " + frameCenter + ", " + sides + ")");
            case 3 ->
                createTest(
                        "CONTAINS(POINT(" + system + frameCenter + "), BOX(" + point + ", " + sides + "))",
                        "ref_in_box(" + icrsCenter + ", " + position + ", " + sides + ")");
            case 4 -> {
                String innerRadius = createLiteral(size * choices.pickFraction() / 8);
                boolean testsContainment = choices.pickChance(50);
                yield createTest(
                        (testsContainment ? "CONTAINS" : "INTERSECTS") + "(CIRCLE(" + point + ", " + innerRadius
                                + "), CIRCLE(" + system + frameCenter + ", " + radius + "))",
                        "ref_within(" + position + ", " + icrsCenter + ", " + radius
                                + (testsContainment ? " - " : " + ") + innerRadius + ")");
            }
            case 5 ->
                frame.formatLatitude(position.toString()) + " BETWEEN "
                        + createLiteral(frame.convertFromIcrs(center).dec() - size) + " AND "
                        + createLiteral(frame.convertFromIcrs(center).dec() + size / 2);
            default -> generateTriangleTest(choices, position, center);
        };
    }

    /** Returns a join condition on two "ra, dec" pairs. No pair is on the boundary, because the size is positive. */
    String generateJoinCondition(Choices choices, String first, String second, String radius) {
        String size = "(ABS(" + radius + ") / 2 + " + createLiteral(1e-5 * (1 + choices.pickFraction())) + ")";
        String converted = convertPosition(choices.pickElement(ReferenceFrame.FRAMES), second);
        String point = "POINT('ICRS', " + first + ")";
        String within = "ref_within(" + first + ", " + second + ", " + size + ")";
        return switch (choices.pickIndex(4)) {
            case 0 -> createTest("CONTAINS(" + point + ", CIRCLE(" + converted + ", " + size + "))", within);
            case 1 ->
                createAlternatives(
                        "IN_UNIT(DISTANCE(" + point + ", POINT(" + second + ")), 'arcsec') < " + size + " * 3600",
                        within);
            case 2 ->
                createTest(
                        "INTERSECTS(CIRCLE(" + point + ", " + size + " / 2), CIRCLE(" + second + ", " + size + " / 2))",
                        within);
            default ->
                createTest(
                        "CONTAINS(" + point + ", BOX(" + second + ", " + size + ", " + size + " / 2))",
                        "ref_in_box(" + first + ", " + second + ", " + size + ", " + size + " / 2)");
        };
    }

    Term generateNumber(Choices choices, Position position) {
        ReferenceFrame frame = choices.pickElement(ReferenceFrame.FRAMES);
        String size = "(ABS(" + position.dec() + ") + 1)";
        String height = createLiteral(170 * choices.pickFraction());
        String distance = generator.regions.generateDistance(choices, position, List.of());
        return switch (choices.pickIndex(6)) {
            case 0 -> createInexact(frame.formatLatitude(position.toString()), 90);
            case 1 -> createInexact(frame.formatLongitude(position.toString()), 360);
            case 2 ->
                createInexact(
                        createAlternatives(
                                "AREA(CIRCLE(" + position + ", " + size + "))",
                                "(360 * degrees(1 - cos(radians(" + size + "))) + 0 * " + position.ra() + ")"),
                        5e4);
            case 3 ->
                createInexact(
                        createAlternatives(
                                "AREA(BOX(" + position + ", " + size + ", " + height + "))",
                                "(degrees(degrees(4 * asin(sin(radians(" + size + " / 2)) * sin(radians(" + height
                                        + " / 2))))) + 0 * " + position.ra() + ")"),
                        5e4);
            case 4 -> createInexact("{IN_UNIT@}(" + distance + "{, 'arcmin'@ * 60})", 180 * 60);
            default ->
                createInexact("{IN_UNIT@radians}(" + frame.formatLatitude(position.toString()) + "{, 'rad'@})", 2);
        };
    }

    /** Compares a triangle of each row with a constant polygon or circle. The triangle avoids the poles. */
    private static String generateTriangleTest(Choices choices, Position position, SkyPosition center) {
        double size = Math.pow(10, 1.3 - 2.5 * choices.pickFraction());
        String ra = position.ra().sql();
        String dec = position.dec() + " / 2";
        List<String> triangle = List.of(
                ra + ", " + dec,
                ra + " + " + createLiteral(size * (0.1 + choices.pickFraction())) + ", " + dec,
                ra + ", " + dec + " + " + createLiteral(size * (0.1 + choices.pickFraction())));
        SkyPosition polygonCenter = new SkyPosition(center.ra() + size / 8, center.dec() / 2 + size / 8);
        double radius = Math.min(20, size * Math.pow(10, 3 * choices.pickFraction() - 2));
        List<String> polygon = RegionGenerator.generateVertices(choices, polygonCenter, radius);
        String triangleSql = "POLYGON('ICRS', " + String.join(", ", triangle) + ")";
        String polygonSql = "POLYGON(" + String.join(", ", polygon) + ")";
        String circle = formatPosition(polygonCenter) + ", " + createLiteral(radius);
        String test;
        String reference;
        switch (choices.pickIndex(4)) {
            case 0 -> {
                test = "CONTAINS(" + triangleSql + ", " + polygonSql + ")";
                reference = "NOT " + formatSideTests(polygon, triangle, " OR ");
            }
            case 1 -> {
                test = "CONTAINS(" + polygonSql + ", " + triangleSql + ")";
                reference = "NOT " + formatSideTests(triangle, polygon, " OR ");
            }
            case 2 -> {
                test = "CONTAINS(" + triangleSql + ", CIRCLE(" + circle + "))";
                reference = joinTests(triangle, vertex -> "ref_within(" + vertex + ", " + circle + ")", " AND ");
            }
            default -> {
                // Convex polygons in one hemisphere are disjoint exactly if an edge separates them.
                test = "INTERSECTS(" + triangleSql + ", " + polygonSql + ")";
                reference =
                        "ref_within(" + triangle.getFirst() + ", " + formatPosition(polygonCenter) + ", 60) AND NOT "
                                + formatSideTests(polygon, triangle, " AND ") + " AND NOT "
                                + formatSideTests(triangle, polygon, " AND ");
            }
        }
        return createTest(test, reference);
    }

    /** Tests whether, for some edge of {@code polygon}, any (OR) or all (AND) of {@code points} are on its outer side. */
    private static String formatSideTests(List<String> polygon, List<String> points, String operator) {
        List<String> tests = new ArrayList<>();
        for (int index = 0; index < polygon.size(); index++) {
            String side = "ref_side(" + polygon.get(index) + ", " + polygon.get((index + 1) % polygon.size()) + ", ";
            String innerSide = side + polygon.get((index + 2) % polygon.size()) + ")";
            tests.add(joinTests(points, point -> side + point + ") * " + innerSide + " < 0", operator));
        }
        return joinTests(tests, test -> test, " OR ");
    }

    private static String joinTests(List<String> operands, Function<String, String> createTest, String operator) {
        return operands.stream().map(createTest).collect(Collectors.joining(operator, "(", ")"));
    }

    private static String convertPosition(ReferenceFrame frame, String position) {
        return frame.formatLongitude(position) + ", " + frame.formatLatitude(position);
    }

    private static String createTest(String function, String reference) {
        return createAlternatives(function + " = 1", "(" + reference + ")");
    }

    private static Term createInexact(String sql, double magnitude) {
        return new Term(Kind.DOUBLE, sql, magnitude, false);
    }
}
