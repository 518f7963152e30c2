package org.skyshard.testrunner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class TestRunnerTest {
    @TempDir
    Path directory;

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    @BeforeEach
    void writeClassPath() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("target")).resolve("test-class-path.txt"), "");
    }

    @Test
    void runsEachMethodInExactlyOneShard() throws Exception {
        assertThat(runClass("Passing", 2, Duration.ofMinutes(5))).isTrue();
        assertThat(getOutput()).contains("1of2: 2 passed", "2of2: 3 passed", " 5 passed, 0 skipped");
    }

    @Test
    void runsOrderedMethodsInOneShard() throws Exception {
        assertThat(runClass("Ordered", 2, Duration.ofMinutes(5))).isTrue();
        assertThat(getOutput()).contains("1of2: 5 passed", "2of2: 0 passed");
    }

    @ParameterizedTest
    @CsvSource({
        "Failing, failAssertion(): java.lang.AssertionError: first second",
        "FailingSetUp, no cluster",
        "Exiting, 'ended abnormally, with status 0'",
        "Empty, 'ended abnormally, with status 1'",
        "Missing, 'ended abnormally, with status 1'",
        "Skipped, no test passed in the module"
    })
    void failsAndListsTheCauseLast(String className, String expectedFailure) throws Exception {
        assertThat(runClass(className, 1, Duration.ofMinutes(5))).isFalse();
        assertThat(getOutput().split("Failed tests: ")[1]).contains(expectedFailure);
    }

    @Test
    void acceptsAFastRunThatOmitsAllTestsOfOneModule() throws Exception {
        Path otherModule =
                Files.createDirectories(directory.resolve("other/target")).getParent();
        Files.writeString(otherModule.resolve("target/test-class-path.txt"), "");
        Shard omitted = new Shard(otherModule, ProcessOnly.class.getName(), 0, 1, 0);
        Shard passing = new Shard(directory, Passing.class.getName(), 0, 1, 0);
        TestRunner runner = createRunner(true, Duration.ofMinutes(5));

        assertThat(runner.runShards(List.of(omitted, passing))).isTrue();
        assertThat(runner.runShards(List.of(omitted))).isFalse();
    }

    @Test
    void killsAJvmAtTheTimeout() throws Exception {
        assertThat(runClass("Blocking", 1, Duration.ofSeconds(1))).isFalse();
        assertThat(getOutput()).contains("exceeded the timeout of 1 s");
    }

    /** The timeout doubles until the JVM has had the time to register its hook. */
    @Test
    void runsShutdownHooksAtTheTimeout() throws Exception {
        for (int seconds = 2; !Files.exists(directory.resolve("started")); seconds *= 2) {
            assertThat(runClass("Blocking", 1, Duration.ofSeconds(seconds))).isFalse();
            assertThat(getOutput()).contains("exceeded the timeout of " + seconds + " s");
        }
        assertThat(directory.resolve("stopped")).exists();
    }

    @Test
    void listsEveryTestSourceLongestFirst() throws IOException {
        for (String name : List.of("a/ShortTest", "a/LongTest", "b/NewTest", "b/Helper")) {
            Path file = directory.resolve(name.charAt(0) + "/src/test/java/" + name + ".java");
            Files.createDirectories(file.getParent());
            Files.createFile(file);
        }
        Properties durations = new Properties();
        durations.setProperty("a.ShortTest", "0");
        durations.setProperty("a.LongTest", "500");
        assertThat(Shard.listShards(directory, durations))
                .extracting(Shard::getName)
                .containsExactly("a.LongTest-1of2", "a.LongTest-2of2", "b.NewTest", "a.ShortTest");
    }

    private boolean runClass(String simpleName, int shardCount, Duration timeout) throws Exception {
        return createRunner(false, timeout)
                .runShards(IntStream.range(0, shardCount)
                        .mapToObj(index -> new Shard(
                                directory, TestRunnerTest.class.getName() + "$" + simpleName, index, shardCount, 0))
                        .toList());
    }

    private TestRunner createRunner(boolean isFast, Duration timeout) {
        return new TestRunner(
                new ShardLauncher(List.of("-Xmx128m"), directory, timeout),
                1,
                isFast,
                new PrintStream(output, true, StandardCharsets.UTF_8));
    }

    private String getOutput() {
        return output.toString(StandardCharsets.UTF_8);
    }

    static class Passing {
        @Test
        void passA() {}

        @ParameterizedTest
        @ValueSource(ints = {1, 2, 3})
        void passB(int value) {}

        @Test
        @Tag("process")
        void passC() {}
    }

    @TestMethodOrder(MethodOrderer.MethodName.class)
    static class Ordered extends Passing {}

    static class Failing extends Passing {
        @Test
        void failAssertion() {
            throw new AssertionError("first\nsecond");
        }
    }

    static class FailingSetUp extends Passing {
        @BeforeAll
        static void failSetUp() {
            throw new IllegalStateException("no cluster");
        }
    }

    static class Exiting {
        @Test
        void exitJvm() {
            System.exit(0);
        }
    }

    static class Blocking {
        @Test
        void blockThread() throws InterruptedException, IOException {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                var _ = Path.of("stopped").toFile().mkdir();
            }));
            Files.createFile(Path.of("started"));
            Thread.currentThread().join();
        }
    }

    @Tag("process")
    static class ProcessOnly extends Passing {}

    static class Empty {}

    @Disabled("a module without a passed test must fail")
    static class Skipped extends Passing {}
}
