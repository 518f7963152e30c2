package org.skyshard.testing.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the external clients, which bin/test installs. */
public record Programs(Path workingDirectory, Map<String, String> environment) {
    public record Outcome(int exitStatus, String output) {
        public String getSuccessfulOutput() {
            assertThat(exitStatus).as(output).isZero();
            return output;
        }
    }

    static final Path MODULE_DIRECTORY =
            Path.of(System.getProperty("basedir", "")).toAbsolutePath();

    static File findExecutable(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(name + " is not on PATH; bin/test installs it"));
    }

    Outcome runPython(Path script) throws Exception {
        return runProgram(System.getenv().getOrDefault("SKYSHARD_TEST_PYTHON", "python3"), "-B", script.toString());
    }

    public Outcome runPythonTests(String fileName) throws Exception {
        return runPython(MODULE_DIRECTORY.resolve("src/test/python").resolve(fileName));
    }

    Outcome runStilts(String... arguments) throws Exception {
        return runProgram(findExecutable("stilts").toString(), arguments);
    }

    private Outcome runProgram(String program, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(program));
        command.addAll(List.of(arguments));
        Path outputFile = Files.createTempFile(workingDirectory, "output", ".log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        // Debian's STILTS runs on the system's default Java.
        builder.environment().remove("JAVA_HOME");
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES))
                    .as("%s finished", command)
                    .isTrue();
            return new Outcome(process.exitValue(), Files.readString(outputFile));
        } finally {
            process.destroyForcibly();
        }
    }
}
