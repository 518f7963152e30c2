package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.skyshard.planner.FaultInjectingRunner.Fault;

/** The fuzzer's queries with read failures, refusals of memory and cancellations at random points of their scans (WRONG41). */
@Tag("in-process")
class FaultFuzzTest {
    private final Map<Fault, Integer> faultCounts = new ConcurrentSkipListMap<>();

    @AfterEach
    void verifyFaultCounts() {
        System.out.println("injected faults: " + faultCounts);
        assertThat(faultCounts).containsOnlyKeys(Fault.values());
    }

    @Test
    void answersGeneratedQueriesDespiteFaults() throws Exception {
        createFuzzer(FuzzOptions.readProperties(1, 200)).verifyRounds();
    }

    @Test
    void answersLightCurveQueriesInSharedPassesDespiteFaults() throws Exception {
        createFuzzer(FuzzOptions.readProperties(2, 60)).verifyLightCurveRounds();
    }

    @Test
    void answersQueriesThatReadRowsSeveralTimesDespiteFaults() throws Exception {
        createFuzzer(FuzzOptions.readProperties(1, 100))
                .verifyGeneratorRounds(RepeatedReadGenerator::generateQuery, seed -> Fuzzer.createCatalog(seed, false));
    }

    @Test
    void answersLightCurveQueriesOnColumnsWithDictionariesDespiteFaults() throws Exception {
        new Fuzzer(
                        FuzzOptions.readProperties(2, 60),
                        (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures(), faultCounts)
                                .enableDictionaries(),
                        System.out)
                .verifyLightCurveRounds();
    }

    private Fuzzer createFuzzer(FuzzOptions options) {
        return new Fuzzer(
                options,
                (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures(), faultCounts),
                System.out);
    }
}
