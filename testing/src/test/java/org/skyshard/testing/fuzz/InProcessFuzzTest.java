package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A short run by default; {@link FuzzOptions} lists the system properties that lengthen it. */
@Tag("in-process")
class InProcessFuzzTest {
    @Test
    void answersGeneratedQueriesLikeOneDatabase() throws Exception {
        PlanFeatures features = new PlanFeatures();
        new Fuzzer(
                        FuzzOptions.readProperties(3, 250),
                        (catalog, _, seed) -> new InProcessEngine(catalog, seed, features),
                        System.out)
                .verifyRounds();
        System.out.println("plans by strategy: " + features.getCounts());
        assertThat(features.getCounts()).doesNotContainValue(0);
    }

    @Test
    void answersQueriesThatReadRowsSeveralTimes() throws Exception {
        new Fuzzer(
                        FuzzOptions.readProperties(3, 150),
                        (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures()),
                        System.out)
                .verifyGeneratorRounds(RepeatedReadGenerator::generateQuery, seed -> Fuzzer.createCatalog(seed, false));
    }

    @Test
    void answersStatisticsAndStoredGeometriesAndArrays() throws Exception {
        new Fuzzer(
                        FuzzOptions.readProperties(2, 160),
                        (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures()),
                        System.out)
                .verifyFunctionRounds();
    }

    @Test
    void answersLightCurveQueriesInSharedPasses() throws Exception {
        new Fuzzer(
                        FuzzOptions.readProperties(3, 108),
                        (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures()),
                        System.out)
                .verifyLightCurveRounds();
    }

    @Test
    void answersLightCurveQueriesOnColumnsWithDictionaries() throws Exception {
        new Fuzzer(
                        FuzzOptions.readProperties(3, 108),
                        (catalog, _, seed) ->
                                new InProcessEngine(catalog, seed, new PlanFeatures()).enableDictionaries(),
                        System.out)
                .verifyLightCurveRounds();
    }
}
