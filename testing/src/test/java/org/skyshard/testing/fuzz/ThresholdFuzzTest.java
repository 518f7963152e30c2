package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the fuzzer in processes whose size thresholds are so low that small catalogs cross them, and requires that they do. */
class ThresholdFuzzTest {
    private static final String IN_PROCESS = "in-process";
    private static final String CLUSTER = "cluster";
    private static final String APPENDS = "appends";

    @TempDir
    Path directory;

    static List<String> listWorkloads() {
        return List.of(
                System.getProperty("fuzz.workloads", IN_PROCESS + "," + CLUSTER).split(","));
    }

    /** The system property fuzz.lowered is a regular expression for the names of the thresholds to lower. */
    @ParameterizedTest
    @MethodSource("listWorkloads")
    void answersOnBothSidesOfEachThreshold(String workload) throws IOException, InterruptedException {
        String loweredNames = System.getProperty("fuzz.lowered", ".*");
        List<Threshold> thresholds = Threshold.readThresholds().stream()
                .map(threshold -> threshold.getName().matches(loweredNames) ? threshold : threshold.withOriginalValue())
                .toList();
        ThresholdBuild build = new ThresholdBuild(thresholds, directory);

        Process process = build.startProcess(FuzzerProcess.class, workload, directory.toString());
        int exitStatus;
        try {
            exitStatus = process.waitFor();
        } finally {
            process.destroy();
        }

        List<String> uncrossed = build.listUncrossed(workload);
        System.out.println("not crossed: " + uncrossed);
        assertThat(thresholds)
                .flatExtracting(Threshold::workloads)
                .allMatch(name ->
                        List.of(IN_PROCESS, CLUSTER, RecoveryFuzzTest.WORKLOAD).contains(name)
                                || name.endsWith("Test"));
        assertThat(exitStatus)
                .as("the exit status; the output has the minimized queries")
                .isZero();
        assertThat(uncrossed)
                .as("thresholds of which the run reached at most one side, with the outcomes of each comparison")
                .isEmpty();
    }

    static final class FuzzerProcess {
        private FuzzerProcess() {}

        /** The arguments are the workload and a directory for clusters. */
        public static void main(String[] arguments) throws Exception {
            Path directory = Path.of(arguments[1]);
            switch (arguments[0]) {
                case IN_PROCESS -> {
                    FuzzEngine.Factory factory =
                            (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures());
                    verifyRounds(factory);
                    verifyPathRounds(factory, 1);
                    new Fuzzer(readOptions(24), factory, System.out)
                            .verifySharedRounds(
                                    PathQueryGenerator::generateNeighborJoin, seed -> new FuzzCatalog(seed, 500));
                }
                case CLUSTER -> verifyClusterRounds(directory);
                case APPENDS -> new AppendFuzzTest().verifyVersions(directory);
                default -> throw new IllegalArgumentException("unknown workload " + arguments[0]);
            }
        }

        /** One cluster serves all rounds, each as a release. */
        private static void verifyClusterRounds(Path directory) throws Exception {
            long firstSeed = readOptions(0).firstSeed();
            ClusterShape shape = ClusterShape.pick(firstSeed, Fuzzer.createCatalog(firstSeed, false));
            try (ClusterEngine cluster = new ClusterEngine(
                    directory,
                    new ClusterShape(shape.workerCount(), 0, shape.exchangeBytes(), shape.scanMemoryBytes(), false, 0),
                    false)) {
                verifyRounds((catalog, reference, seed) -> {
                    cluster.loadCatalog(
                            catalog, reference, ClusterShape.pick(seed, catalog).chunkBytes());
                    // The round closes its engine, which must not stop the cluster.
                    return sql -> cluster.executeQuery(sql);
                });
                FuzzEngine.Factory appendingFactory = (catalog, reference, seed) -> {
                    cluster.loadWithAppend(
                            catalog, reference, ClusterShape.pick(seed, catalog).chunkBytes());
                    return sql -> cluster.executeQuery(sql);
                };
                verifyPathRounds(appendingFactory, 2);
                new Fuzzer(readOptions(120), appendingFactory, System.out)
                        .verifyGeneratorRounds(
                                PathQueryGenerator::generateSelectiveQuery, seed -> new FuzzCatalog(seed, 40, 200));
            }
        }

        private static void verifyRounds(FuzzEngine.Factory factory) throws Exception {
            new Fuzzer(readOptions(100), factory, System.out).verifyRounds();
            new Fuzzer(readOptions(48), factory, System.out).verifyLightCurveRounds();
            new Fuzzer(readOptions(80), factory, System.out).verifyFunctionRounds();
            new Fuzzer(readOptions(200), factory, System.out)
                    .verifyGeneratorRounds(
                            ThresholdQueryGenerator::generateQuery, seed -> Fuzzer.createCatalog(seed, false));
            new Fuzzer(readOptions(80), factory, System.out)
                    .verifyGeneratorRounds(
                            ThresholdQueryGenerator::generateQuery, seed -> new FuzzCatalog(seed, 20, 1000));
            new Fuzzer(readOptions(60), factory, System.out)
                    .verifyGeneratorRounds(
                            RepeatedReadGenerator::generateQuery, seed -> Fuzzer.createCatalog(seed, false));
        }

        private static void verifyPathRounds(FuzzEngine.Factory factory, int queryDivisor) throws Exception {
            new Fuzzer(readOptions(200 / queryDivisor), factory, System.out)
                    .verifyGeneratorRounds(PathQueryGenerator::generateQuery, seed -> {
                        FuzzCatalog catalog = new FuzzCatalog(seed, 200);
                        catalog.addFootprints();
                        return catalog;
                    });
            new Fuzzer(readOptions(120 / queryDivisor), factory, System.out)
                    .verifyGeneratorRounds(
                            PathQueryGenerator::generateCurveQuery, seed -> new FuzzCatalog(seed, 20, 1000));
        }

        /** Seed 10 has sentinel IDs, and several chunks for each of three workers. */
        private static FuzzOptions readOptions(int defaultQueryCount) {
            return FuzzOptions.readProperties(10, 1, defaultQueryCount);
        }
    }
}
