package org.skyshard.testing.fuzz;

import org.junit.jupiter.api.Test;

/** A short run by default; {@link FuzzOptions} lists the system properties that lengthen it. */
class InProcessFuzzTest {
    @Test
    void answersGeneratedQueriesLikeOneDatabase() throws Exception {
        new Fuzzer(
                        FuzzOptions.readProperties(3, 250),
                        (catalog, _, seed) -> new InProcessEngine(catalog, seed),
                        System.out)
                .verifyRounds();
    }
}
