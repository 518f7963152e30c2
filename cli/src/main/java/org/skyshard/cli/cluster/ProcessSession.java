package org.skyshard.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts processes in one new session, so that they outlive the terminal. Linux shares the processors equally between sessions, and
 * applies thread priorities only within each. With a session for each node, scans would compete as equals with the coordinators and
 * with all other programs (journal/peak-day-tail.md).
 */
final class ProcessSession implements AutoCloseable {
    private final Process shell;

    ProcessSession(Path workingDirectory) throws IOException {
        // macOS has no setsid.
        Stream<String> setsid = Stream.of("/usr/bin/setsid", "/bin/setsid")
                .filter(path -> Files.isExecutable(Path.of(path)))
                .limit(1);
        ProcessBuilder builder = new ProcessBuilder(
                        Stream.concat(setsid, Stream.of("bash", "--posix")).toList())
                .directory(workingDirectory.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        shell = builder.start();
    }

    /** Returns the PID. Job control gives the process a group of its own, and leaves its signals enabled. */
    long startProcess(List<String> command, Path logFile) throws IOException {
        String words = command.stream().map(ProcessSession::quoteWord).collect(Collectors.joining(" "));
        shell.outputWriter(UTF_8)
                .append("set -m; " + words + " </dev/null >>" + quoteWord(logFile.toString()) + " 2>&1 & echo $!\n")
                .flush();
        String pid = shell.inputReader(UTF_8).readLine();
        if (pid == null) {
            throw new IOException("bash ended before it started " + command.getFirst());
        }
        return Long.parseLong(pid);
    }

    /** Leaves the processes running. */
    @Override
    public void close() throws IOException {
        shell.getOutputStream().close();
        shell.onExit().join();
    }

    private static String quoteWord(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }
}
