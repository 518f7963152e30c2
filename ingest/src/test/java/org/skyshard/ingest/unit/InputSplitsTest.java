package org.skyshard.ingest.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.DataType;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.reader.input.ScheduledInputFile;
import org.skyshard.ingest.reader.input.TableFile;

class InputSplitsTest {
    @TempDir
    Path directory;

    @Test
    void distinguishesContentsOfEqualSizeAndModificationTime() throws IOException {
        TableFile file = new TableFile(Files.writeString(directory.resolve("t"), "x\n1\n"), "t");
        InputSplit original = InputSplits.describeFile(0, file);
        FileTime modifiedTime = Files.getLastModifiedTime(file.path());
        assertThat(InputSplits.describeFile(0, file)).isEqualTo(original);
        // The file system's clock has to advance.
        while (Files.getLastModifiedTime(file.path()).equals(modifiedTime)) {
            Files.writeString(file.path(), "x\n2\n");
        }
        Files.setLastModifiedTime(file.path(), modifiedTime);
        assertThat(InputSplits.describeFile(0, file)).isNotEqualTo(original);
    }

    @Test
    void reportsAChangeInsteadOfTheFailureThatItCauses() throws IOException {
        Path path = Files.writeString(directory.resolve("t"), "x\n" + "1\n".repeat(200_000));
        InputSplit split = InputSplits.describeFile(0, new TableFile(path, "t")).toBuilder()
                .setRowCount(200_000)
                .setEndByte(Long.MAX_VALUE)
                .build();
        assertThatThrownBy(() -> InputSplits.readSplit(split, List.of(new ColumnSchema("x", DataType.BIGINT)), _ -> {
                    try {
                        Files.writeString(path, "");
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }))
                .hasMessageStartingWith("t: the file changed during the load");
    }

    @Test
    void keepsARangeOfAParquetFileThatIsOverwritten() throws IOException {
        Path path = Files.write(directory.resolve("t"), new byte[] {1, 2, 3, 4});
        try (ScheduledInputFile file = new ScheduledInputFile(path)) {
            file.open();
            ByteBuffer range = file.readRange(1, 2);
            Files.write(path, new byte[] {0});
            assertThat(range).isEqualTo(ByteBuffer.wrap(new byte[] {2, 3}));
            assertThatThrownBy(() -> file.readRange(1, 2)).isInstanceOf(IOException.class);
        }
    }
}
