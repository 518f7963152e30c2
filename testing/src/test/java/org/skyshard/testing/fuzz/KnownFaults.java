package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicTest;
import org.skyshard.testing.fuzz.Term.Kind;

/** The known faults of sharded engines, as tests of one engine and catalog. */
final class KnownFaults {
    private static final String FAULT_PREFIX = "-- fault: ";
    private static final String ORDERED_SUFFIX = ";ordered";

    private final FuzzCatalog catalog;
    private final ReferenceDatabase reference;
    private final FuzzEngine engine;

    KnownFaults(FuzzCatalog catalog, ReferenceDatabase reference, FuzzEngine engine) {
        this.catalog = catalog;
        this.reference = reference;
        this.engine = engine;
    }

    List<DynamicTest> createTests() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        String fault = "";
        for (String line : Resources.readLines(
                Resources.getResource(KnownFaults.class, "known-faults.sql"), StandardCharsets.UTF_8)) {
            if (line.startsWith(FAULT_PREFIX)) {
                fault = line.substring(FAULT_PREFIX.length());
            } else if (!line.isBlank() && !line.startsWith("--")) {
                tests.add(DynamicTest.dynamicTest(fault + ": " + line, () -> verifyQuery(line)));
            }
        }
        tests.add(DynamicTest.dynamicTest("cones from a milliarcsecond to 180 degrees", this::verifyCones));
        for (double overlapMultiple : new double[] {0.1, 0.99, 1.01, 5, 300}) {
            tests.add(DynamicTest.dynamicTest(
                    "a neighbor join of two partitioned tables at " + overlapMultiple + " times the overlap margin",
                    () -> verifyTwoTableNeighborJoins(overlapMultiple * catalog.getOverlapArcsec() / 3600)));
        }
        tests.add(DynamicTest.dynamicTest("a float sum that depends on order", this::verifyExactSum));
        tests.add(DynamicTest.dynamicTest("a negative variance", this::verifyExactVariance));
        return tests;
    }

    /** The terms span 36 orders of magnitude, and the large ones cancel. */
    void verifyExactSum() {
        String expression = "flux * CASE WHEN flags = 0 THEN 1e-15 ELSE 1e16 END";
        BigDecimal expected = BigDecimal.ZERO;
        FuzzCatalog.Table table = catalog.getTables().get(1);
        for (List<Object> row : table.rows()) {
            if (row.get(table.findColumn("flux")) instanceof Float flux
                    && row.get(table.findColumn("flags")).equals(0)) {
                expected = expected.add(new BigDecimal(flux * 1e-15));
            }
        }
        String terms = "SELECT " + expression
                + " AS x FROM detection UNION ALL SELECT -1e16 * flux FROM detection WHERE flags <> 0";
        assertThat(fetchDouble("SELECT SUM(x) FROM (" + terms + ") AS s")).isEqualTo(expected.doubleValue());
    }

    /** Rounded sums of squares lose this variance, which is 1e-22 of the squared mean. */
    void verifyExactVariance() {
        FuzzCatalog.Table table = catalog.getTables().get(1);
        List<BigDecimal> values = table.rows().stream()
                .map(row -> new BigDecimal(200 + (double) row.get(table.findColumn("dec")) * 1e-10))
                .toList();
        BigDecimal count = BigDecimal.valueOf(values.size());
        BigDecimal sum = values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal squareSum = values.stream().map(value -> value.pow(2)).reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal expected = count.multiply(squareSum).subtract(sum.pow(2)).divide(count.pow(2), new MathContext(80));
        assertThat(fetchDouble("SELECT VAR_POP(200 + dec * 1e-10) FROM detection"))
                .isEqualTo(expected.doubleValue())
                .isPositive();
        assertThat(fetchDouble("SELECT VAR_SAMP(200.1 + 0 * dec) FROM detection"))
                .isZero();
    }

    private void verifyCones() throws SQLException {
        for (String center : List.of("0, 90", "123, -89.9999", "0, 0", "359.9999, 41.8103", "45, 0")) {
            for (double radius : new double[] {1 / 3.6e6, 1.1e-4, 0.011, 1.1, 44.9, 90.1, 179.1, 180}) {
                String condition = DualSql.createAlternatives(
                        "1 = CONTAINS(POINT(ra, dec), CIRCLE(" + center + ", " + radius + "))",
                        "ref_within(ra, dec, " + center.replace(",", "::FLOAT8,") + "::FLOAT8, " + radius
                                + "::FLOAT8)");
                verifyQuery("SELECT object_id FROM object WHERE " + condition
                        + " UNION ALL SELECT detection_id FROM detection WHERE " + condition);
            }
        }
    }

    private void verifyTwoTableNeighborJoins(double radiusDegrees) throws SQLException {
        String condition =
                "{DISTANCE@ref_distance}(s.ra, s.dec, o.ra, o.dec) < " + DualSql.createLiteral(radiusDegrees);
        assertThat(fetchDouble(DualSql.renderForEngine("SELECT COUNT(*) FROM source s JOIN object o ON " + condition)))
                .isPositive();
        for (String joinType : List.of("INNER", "LEFT", "RIGHT", "FULL")) {
            verifyQuery("SELECT s.source_id, o.object_id FROM source s " + joinType + " JOIN object o ON " + condition);
        }
        for (String predicate : List.of("EXISTS", "NOT EXISTS")) {
            verifyQuery("SELECT object_id FROM object o WHERE " + predicate + " (SELECT 1 FROM source s WHERE "
                    + condition + ")");
        }
    }

    private double fetchDouble(String sql) {
        return Double.parseDouble(engine.executeQuery(sql).getFirst().getFirst().toString());
    }

    private void verifyQuery(String line) throws SQLException {
        String text = line.replace(ORDERED_SUFFIX, "");
        List<List<Object>> expected = reference.executeQuery(DualSql.renderForReference(text));
        List<Term> outputs = IntStream.range(
                        0, expected.isEmpty() ? 0 : expected.getFirst().size())
                .mapToObj(column -> inferColumn(expected, column))
                .toList();
        for (int position = 0; position < expected.size(); position++) {
            expected.get(position).add(position);
        }
        List<Term> sortKeys = line.endsWith(ORDERED_SUFFIX) ? List.of(new Term(Kind.INTEGER, "position")) : List.of();
        GeneratedQuery query =
                new GeneratedQuery(DualSql.renderForEngine(text), "", outputs, sortKeys, 0, Long.MAX_VALUE);
        assertThat(new ResultComparator(query).findDifference(engine.executeQuery(query.sql()), expected))
                .as(query.sql())
                .isEmpty();
    }

    private static Term inferColumn(List<List<Object>> rows, int column) {
        return switch (rows.stream()
                .map(row -> row.get(column))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("")) {
            case Double _ -> new Term(Kind.DOUBLE, "", 1, false);
            case Number _ -> new Term(Kind.INTEGER, "");
            case Boolean _ -> new Term(Kind.BOOLEAN, "");
            default -> new Term(Kind.STRING, "");
        };
    }
}
