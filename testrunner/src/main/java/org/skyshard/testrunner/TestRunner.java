package org.skyshard.testrunner;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toList;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.PrintStream;
import java.io.Reader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs the shards of all modules from one queue. {@code isFast} omits the tests that start a process. */
record TestRunner(ShardLauncher launcher, int jvmCount, boolean isFast, PrintStream output) {
    /** A test class may run a whole cluster. */
    private static final double CORES_PER_JVM = 1.5;

    private static final long MEMORY_BYTES_PER_JVM = 5L << 30;
    private static final Duration SHARD_TIMEOUT = Duration.ofMinutes(20);
    private static final int PRINTED_LOG_LINE_COUNT = 80;

    /** Runs in the project's root directory. The arguments are the options of the test JVMs. */
    static void main(String[] arguments) throws Exception {
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
        Path rootDirectory = Path.of("").toAbsolutePath();
        Path logDirectory = Files.createDirectories(rootDirectory.resolve("target/test-logs"));
        Properties durations = new Properties();
        try (Reader reader = Files.newBufferedReader(rootDirectory.resolve("testrunner/durations.properties"))) {
            durations.load(reader);
        }
        String jvmCount = System.getenv("SKYSHARD_TEST_JVMS");
        TestRunner runner = new TestRunner(
                new ShardLauncher(List.of(arguments), logDirectory, SHARD_TIMEOUT),
                jvmCount == null ? computeJvmCount() : Integer.parseInt(jvmCount),
                Boolean.getBoolean("fast"),
                System.out);
        System.exit(runner.runShards(Shard.listShards(rootDirectory, durations)) ? 0 : 1);
    }

    /** Returns whether no test failed, and one passed in every module, or in any module if {@code isFast}. */
    boolean runShards(List<Shard> shards) throws IOException, InterruptedException, ExecutionException {
        output.printf("Running %d shards in %d JVMs; logs: %s%n", shards.size(), jvmCount, launcher.logDirectory());
        List<Callable<ShardResult>> tasks = shards.stream()
                .<Callable<ShardResult>>map(shard -> () -> runShard(shard))
                .toList();
        List<ShardResult> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(jvmCount)) {
            for (Future<ShardResult> result : executor.invokeAll(tasks)) {
                results.add(result.get());
            }
        }
        writeDurations(results);
        return printSummary(results);
    }

    private static int computeJvmCount() {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp(memoryBytes / MEMORY_BYTES_PER_JVM, 1, Math.max(1, (int)
                (Runtime.getRuntime().availableProcessors() / CORES_PER_JVM)));
    }

    private ShardResult runShard(Shard shard) throws IOException, InterruptedException {
        String fastTags = shard.getModuleName().equals("testing") ? "in-process" : "!process";
        ShardResult result = launcher.runShard(shard, isFast ? fastTags : "any() | none()");
        output.printf(
                "%s %s: %d passed in %d s%n",
                result.failures().isEmpty() ? "ok    " : "FAILED",
                shard.getName(),
                result.passedCount(),
                result.seconds());
        return result;
    }

    private void writeDurations(List<ShardResult> results) throws IOException {
        List<String> lines = new ArrayList<>();
        results.stream()
                .collect(groupingBy(
                        result -> result.shard().className(), TreeMap::new, summingLong(ShardResult::seconds)))
                .forEach((className, seconds) -> lines.add(className + "=" + seconds));
        Files.write(launcher.logDirectory().resolve("durations.properties"), lines);
    }

    private boolean printSummary(List<ShardResult> results) throws IOException {
        List<String> failures = new ArrayList<>();
        for (ShardResult result : results) {
            if (!result.failures().isEmpty()) {
                printLogTail(launcher.getLogFile(result.shard()));
                result.failures().forEach(line -> failures.add(result.shard().getName() + " " + line));
            }
        }
        results.stream()
                .collect(groupingBy(result -> result.shard().getModuleName(), TreeMap::new, toList()))
                .forEach((moduleName, moduleResults) -> {
                    int passedCount = moduleResults.stream()
                            .mapToInt(ShardResult::passedCount)
                            .sum();
                    output.printf(
                            "%-12s %5d passed, %d skipped, %d JVM-seconds%n",
                            moduleName,
                            passedCount,
                            moduleResults.stream()
                                    .mapToInt(ShardResult::skippedCount)
                                    .sum(),
                            moduleResults.stream()
                                    .mapToLong(ShardResult::seconds)
                                    .sum());
                    // All tests of a module may start processes.
                    if (passedCount == 0 && !isFast) {
                        failures.add("no test passed in the module " + moduleName);
                    }
                });
        if (results.isEmpty()) {
            failures.add("no test class was found");
        } else if (isFast && results.stream().allMatch(result -> result.passedCount() == 0)) {
            failures.add("no test passed");
        }
        output.println("Failed tests: " + failures.size());
        failures.forEach(line -> output.println("  " + line));
        return failures.isEmpty();
    }

    private void printLogTail(Path logFile) throws IOException {
        List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                .lines()
                .toList();
        output.println("==== The end of " + logFile);
        lines.stream()
                .skip(Math.max(0, lines.size() - PRINTED_LOG_LINE_COUNT))
                .forEach(line -> output.printf("%.400s%n", line));
    }
}
