package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** With lowered thresholds a sample has a few dozen rows, so its brackets both hold and miss. */
class PercentileFuzzTest {
    @Test
    void computesPercentilesFromSampledBrackets() throws Exception {
        PlanFeatures features = new PlanFeatures();

        new Fuzzer(
                        FuzzOptions.readProperties(2, 50),
                        (catalog, _, seed) -> new InProcessEngine(catalog, seed, features),
                        System.out)
                .verifyGeneratorRounds(
                        PathQueryGenerator::generatePercentileQuery, seed -> new FuzzCatalog(seed, 40, 200));

        System.out.println("plans by strategy: " + features.getCounts());
        assertThat(features.getCounts().get("percentile bracket")).isGreaterThan(10);
    }
}
