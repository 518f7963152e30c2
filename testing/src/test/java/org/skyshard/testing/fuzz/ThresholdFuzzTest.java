package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the fuzzer in processes whose size thresholds are so low that small catalogs cross them, and requires that they do. */
class ThresholdFuzzTest {
    private static final String IN_PROCESS = "in-process";
    private static final String CLUSTER = "cluster";

    @TempDir
    Path directory;

    /** The system property fuzz.lowered is a regular expression for the names of the thresholds to lower. */
    @ParameterizedTest
    @ValueSource(strings = {IN_PROCESS, CLUSTER})
    void answersOnBothSidesOfEachThreshold(String workload) throws IOException, InterruptedException {
        String loweredNames = System.getProperty("fuzz.lowered", ".*");
        List<Threshold> thresholds = Threshold.readThresholds().stream()
                .map(threshold -> threshold.getName().matches(loweredNames) ? threshold : threshold.withOriginalValue())
                .toList();
        ThresholdBuild build = new ThresholdBuild(thresholds, directory);

        int exitStatus = runFuzzerProcess(build.getClassPath(), workload);

        List<Threshold> uncrossed = thresholds.stream()
                .filter(threshold -> !build.hasReachedBothSides(threshold))
                .toList();
        System.out.println("not crossed: " + uncrossed.stream().map(Threshold::getName).toList());
        assertThat(exitStatus).as("the exit status; the output has the minimized queries").isZero();
        assertThat(uncrossed)
                .as("thresholds of which the run reached at most one side")
                .noneMatch(threshold -> threshold.workload().equals(workload));
    }

    private int runFuzzerProcess(String classPath, String workload) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("fuzz."))
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        command.addAll(List.of("-ea", "-cp", classPath, FuzzerProcess.class.getName(), workload, directory.toString()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            process.getInputStream().transferTo(System.out);
            return process.waitFor();
        } finally {
            process.destroy();
        }
    }

    static final class FuzzerProcess {
        private FuzzerProcess() {}

        /** The arguments are the workload and a directory for clusters. */
        public static void main(String[] arguments) throws Exception {
            boolean usesCluster = arguments[0].equals(CLUSTER);
            // The cluster of seed 10 has sentinel IDs and several chunks for each worker, and neither kills nor a limit of the scan rate.
            long firstSeed = usesCluster ? 10 : 1;
            FuzzEngine.Factory factory = usesCluster
                    ? ClusterEngine.createFactory(Path.of(arguments[1]), false, 1)
                    : (catalog, _, seed) -> new InProcessEngine(catalog, seed, new PlanFeatures());
            new Fuzzer(FuzzOptions.readProperties(firstSeed, usesCluster ? 1 : 4, 200), factory, System.out).verifyRounds();
            new Fuzzer(FuzzOptions.readProperties(firstSeed, usesCluster ? 1 : 2, 108), factory, System.out).verifyLightCurveRounds();
            new Fuzzer(FuzzOptions.readProperties(firstSeed, 1, 160), factory, System.out).verifyFunctionRounds();
        }
    }
}
