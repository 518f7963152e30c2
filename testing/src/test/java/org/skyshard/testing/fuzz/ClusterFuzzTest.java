package org.skyshard.testing.fuzz;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run by default; {@link FuzzOptions} lists the system properties that lengthen it. */
class ClusterFuzzTest {
    @TempDir
    Path directory;

    @Test
    void answersGeneratedQueriesLikeOneDatabase() throws Exception {
        createFuzzer(FuzzOptions.readProperties(1, 200)).verifyRounds();
    }

    @Test
    void answersLightCurveQueriesInSharedPasses() throws Exception {
        createFuzzer(FuzzOptions.readProperties(1, 160)).verifyLightCurveRounds();
    }

    @Test
    void answersQueriesThatReadRowsSeveralTimes() throws Exception {
        createFuzzer(FuzzOptions.readProperties(1, 80))
                .verifyGeneratorRounds(RepeatedReadGenerator::generateQuery, seed -> Fuzzer.createCatalog(seed, false));
    }

    private Fuzzer createFuzzer(FuzzOptions options) {
        return new Fuzzer(
                options,
                ClusterEngine.createFactory(
                        directory, options.queriesPerRound() > 500, Integer.getInteger("fuzz.coordinators", 1)),
                System.out);
    }
}
