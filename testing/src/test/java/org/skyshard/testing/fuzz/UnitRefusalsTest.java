package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.skyshard.testing.fuzz.Term.Kind;

/** Combines each pair of the angles of {@link GeometryGenerator}, which a random query rarely does. */
@Tag("in-process")
class UnitRefusalsTest {
    private record Operand(String sql, boolean isDistance, boolean isInDegrees, boolean isInOtherUnit) {}

    private static final String DISTANCE = "{DISTANCE@ref_distance}(ra, dec, 12.3, 45.6)";
    private static final String LATITUDE = ReferenceFrame.FRAMES.getFirst().formatLatitude("ra, dec");
    private static final List<Operand> OPERANDS = List.of(
            new Operand(DISTANCE, true, true, false),
            new Operand(LATITUDE, false, true, false),
            new Operand("{IN_UNIT@}(" + DISTANCE + "{, 'arcmin'@ * 60})", true, false, true),
            new Operand("{IN_UNIT@radians}(" + LATITUDE + "{, 'rad'@})", false, false, true),
            new Operand("color", false, false, false));
    private static final List<String> OPERATIONS =
            List.of("%s + %s", "%s - %s", "%s * %s", "CAST(%s < %s + 0.3 AS INTEGER) + 0.5");

    @Test
    void refusesOnlyADistanceThatIsComparedInAnotherUnit() {
        FuzzEngine engine = new InProcessEngine(new FuzzCatalog(1, 40), 1, new PlanFeatures());
        for (String operation : OPERATIONS) {
            for (List<Operand> pair : Lists.cartesianProduct(OPERANDS, OPERANDS)) {
                String sql =
                        createQuery(operation, pair.getFirst(), pair.getLast()).sql();
                boolean mixesUnits = operation.matches(".*[-<].*")
                        && pair.stream().anyMatch(Operand::isDistance)
                        && pair.stream().anyMatch(Operand::isInDegrees)
                        && pair.stream().anyMatch(Operand::isInOtherUnit);
                Throwable failure = catchThrowable(() -> engine.executeQuery(sql));
                if (mixesUnits) {
                    assertThat(failure).as(sql).matches(error -> UnitRefusals.findCorrection(sql, error) != null);
                } else {
                    assertThat(failure).as(sql).isNull();
                }
            }
        }
    }

    @Test
    void answersEachQueryOrItsCorrection() throws Exception {
        Fuzzer fuzzer = new Fuzzer(
                FuzzOptions.readProperties(1, 200),
                (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures()),
                System.out);
        fuzzer.verifyGeneratorRounds(
                (_, choices) -> createQuery(
                        choices.pickElement(OPERATIONS), choices.pickElement(OPERANDS), choices.pickElement(OPERANDS)),
                seed -> new FuzzCatalog(seed, 40));
        assertThat(fuzzer.getOutcomeCount(Fuzzer.Outcome.PASSED_AFTER_UNIT_REFUSAL))
                .isPositive();
    }

    private static GeneratedQuery createQuery(String operation, Operand left, Operand right) {
        String sql = "SELECT healpix, " + operation.formatted(left.sql(), right.sql()) + " FROM object";
        return new GeneratedQuery(
                DualSql.renderForEngine(sql),
                DualSql.renderForReference(sql),
                List.of(new Term(Kind.INTEGER, ""), new Term(Kind.DOUBLE, "", 1e8, false)),
                List.of(),
                0,
                Long.MAX_VALUE);
    }
}
