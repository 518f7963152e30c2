package org.skyshard.cluster.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LocalizedErrorTest {
    /** Prints the classification and the message of a write to a full device. */
    static final class FullDeviceWriter {
        private FullDeviceWriter() {}

        static void main() {
            try {
                Files.write(Path.of("/dev/full"), new byte[1]);
            } catch (IOException failure) {
                System.out.println("isDiskFull=" + LocalFileStore.isDiskFull(failure) + " " + failure.getMessage());
            }
        }
    }

    @Test
    void recognizesAFullDiskInTheLanguageOfTheProcess() throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullDeviceWriter.class.getName())
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", "C.UTF-8");
        builder.environment().put("LANGUAGE", "de");

        String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

        assertThat(output).contains("isDiskFull=true");
        assumeThat(output).as("the C library has German messages").doesNotContain("No space left");
    }
}
