package org.skyshard.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ProcessSessionTest {
    private static final int GROUP_FIELD_INDEX = 4;
    private static final int SESSION_FIELD_INDEX = 5;

    @Test
    void passesArgumentsVerbatim(@TempDir Path directory) throws IOException {
        String argument = "it's \"$HOME\" `id` \\ * & é\n!;";
        Path logFile = directory.resolve("node's $log");
        try (ProcessSession session = new ProcessSession(directory)) {
            var _ = session.startProcess(List.of("env", "printf", "%s\\n", argument), logFile);
        }
        assertThat(awaitOutput(logFile)).isEqualTo(argument + "\n");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void startsProcessGroupsInOneNewSession(@TempDir Path directory) throws IOException {
        try (ProcessSession session = new ProcessSession(directory)) {
            String sessionId = readSessionId(session, directory.resolve("first"));
            assertThat(readSessionId(session, directory.resolve("second"))).isEqualTo(sessionId);
            assertThat(ProcessHandle.current().children().map(ProcessHandle::pid))
                    .contains(Long.parseLong(sessionId));
        }
    }

    private static String readSessionId(ProcessSession session, Path logFile) throws IOException {
        long pid = session.startProcess(List.of("cat", "/proc/self/stat"), logFile);
        String[] fields = awaitOutput(logFile).split(" ", -1);
        assertThat(fields[GROUP_FIELD_INDEX]).isEqualTo(Long.toString(pid));
        return fields[SESSION_FIELD_INDEX];
    }

    private static String awaitOutput(Path logFile) throws IOException {
        await().until(() -> Files.exists(logFile) && Files.size(logFile) > 0);
        return Files.readString(logFile);
    }
}
