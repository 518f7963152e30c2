package org.skyshard.testrunner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs each shard in a new JVM, with the class path and working directory that Surefire would give it. */
record ShardLauncher(List<String> jvmOptions, Path logDirectory, Duration timeout) {
    ShardResult runShard(Shard shard, String tagExpression) throws IOException, InterruptedException {
        Path reportFile = logDirectory.resolve(shard.getName() + ".report");
        Files.deleteIfExists(reportFile);
        long startNanos = System.nanoTime();
        Process process = new ProcessBuilder(buildCommand(shard, tagExpression, reportFile))
                .directory(shard.moduleDirectory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(getLogFile(shard).toFile())
                .start();
        process.getOutputStream().close();
        boolean hasExited = process.waitFor(timeout);
        if (!hasExited) {
            printThreads(process);
            stopProcess(process);
        }
        long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
        if (!hasExited || process.exitValue() != 0 || !Files.exists(reportFile)) {
            String failure = hasExited
                    ? "the JVM ended abnormally, with status " + process.exitValue()
                    : "the JVM exceeded the timeout of " + timeout.toSeconds() + " s";
            return new ShardResult(shard, seconds, 0, 0, List.of(failure));
        }
        List<String> lines = Files.readAllLines(reportFile);
        return new ShardResult(
                shard,
                seconds,
                Integer.parseInt(lines.get(0)),
                Integer.parseInt(lines.get(1)),
                lines.subList(2, lines.size()));
    }

    Path getLogFile(Shard shard) {
        return logDirectory.resolve(shard.getName() + ".log");
    }

    private List<String> buildCommand(Shard shard, String tagExpression, Path reportFile) throws IOException {
        Path buildDirectory = shard.moduleDirectory().resolve("target");
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-ea"));
        command.addAll(jvmOptions);
        command.addAll(List.of(
                "-Dbasedir=" + shard.moduleDirectory(),
                "-cp",
                String.join(
                        File.pathSeparator,
                        buildDirectory.resolve("test-classes").toString(),
                        buildDirectory.resolve("classes").toString(),
                        Files.readString(buildDirectory.resolve("test-class-path.txt")),
                        System.getProperty("java.class.path")),
                ShardProcess.class.getName(),
                shard.className(),
                String.valueOf(shard.index()),
                String.valueOf(shard.count()),
                tagExpression,
                reportFile.toString()));
        return command;
    }

    /** A cluster's nodes are not descendants of the JVM, so only its shutdown hooks end them. */
    private static void stopProcess(Process process) throws InterruptedException {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroy();
        process.waitFor(Duration.ofMinutes(1));
        process.destroyForcibly();
        descendants.forEach(ProcessHandle::destroyForcibly);
    }

    /** The JVM prints its threads to its own log on SIGQUIT. */
    private static void printThreads(Process process) throws IOException, InterruptedException {
        new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid()).start().waitFor();
        process.waitFor(Duration.ofSeconds(2));
    }
}
