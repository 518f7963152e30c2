package org.skyshard.testrunner;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** The JVM of one {@link Shard}. Its report file has the numbers of passed and of skipped tests, and then a line for each failure. */
final class ShardProcess {
    private static final int MAX_MESSAGE_LENGTH = 300;

    private ShardProcess() {}

    /** The arguments are the class name, the shard's index and count, a tag expression and the report file. */
    static void main(String[] arguments) throws Exception {
        TestExecutionSummary summary = runTests(
                Class.forName(arguments[0], false, ClassLoader.getSystemClassLoader()),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                arguments[3]);
        summary.printFailuresTo(new PrintWriter(System.out, true, StandardCharsets.UTF_8), 25);
        writeReport(summary, Path.of(arguments[4]));
        // Tests may leave threads that are not daemons.
        System.exit(0);
    }

    private static TestExecutionSummary runTests(Class<?> testClass, int index, int count, String tagExpression) {
        Launcher launcher = LauncherFactory.create();
        LauncherDiscoveryRequestBuilder request =
                LauncherDiscoveryRequestBuilder.request().selectors(selectClass(testClass));
        List<String> methodNames = listMethodNames(launcher.discover(request.build()));
        if (methodNames.isEmpty()) {
            throw new IllegalStateException(testClass.getName() + " has no test method");
        }
        // Ordered methods depend on each other, so the first shard runs them all.
        boolean isOrdered = Arrays.stream(testClass.getAnnotations())
                .anyMatch(annotation ->
                        annotation.annotationType().getSimpleName().equals("TestMethodOrder"));
        PostDiscoveryFilter shardFilter = test -> FilterResult.includedIf(findMethodName(test.getSource())
                .map(name -> (isOrdered ? 0 : methodNames.indexOf(name) % count) == index)
                .orElse(true));
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        launcher.execute(
                request.filters(shardFilter, TagFilter.includeTags(tagExpression))
                        .build(),
                listener,
                new ProgressListener());
        return listener.getSummary();
    }

    private static List<String> listMethodNames(TestPlan plan) {
        return plan.getRoots().stream()
                .flatMap(root -> plan.getDescendants(root).stream())
                .flatMap(test -> findMethodName(test.getSource()).stream())
                .distinct()
                .sorted()
                .toList();
    }

    private static Optional<String> findMethodName(Optional<TestSource> source) {
        return source.filter(MethodSource.class::isInstance).map(method -> ((MethodSource) method).getMethodName());
    }

    private static void writeReport(TestExecutionSummary summary, Path reportFile) throws IOException {
        List<String> lines = new ArrayList<>();
        lines.add(String.valueOf(summary.getTestsSucceededCount()));
        lines.add(String.valueOf(summary.getTestsSkippedCount() + summary.getTestsAbortedCount()));
        for (TestExecutionSummary.Failure failure : summary.getFailures()) {
            String line = (failure.getTestIdentifier().getLegacyReportingName() + ": " + failure.getException())
                    .replaceAll("\\s+", " ");
            lines.add(line.substring(0, Math.min(line.length(), MAX_MESSAGE_LENGTH)));
        }
        Files.write(reportFile, String.join("\n", lines).getBytes(StandardCharsets.UTF_8));
    }

    /** Attributes the log's lines to tests. */
    private static final class ProgressListener implements TestExecutionListener {
        private final long startNanos = System.nanoTime();

        @Override
        public void executionStarted(TestIdentifier test) {
            printEvent("STARTED", test);
        }

        @Override
        public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            printEvent(result.getStatus().name(), test);
        }

        private void printEvent(String event, TestIdentifier test) {
            System.out.printf(
                    "[%.1f s] %s %s%n", (System.nanoTime() - startNanos) / 1e9, event, test.getLegacyReportingName());
        }
    }
}
