package org.skyshard.cluster.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedSyncTest {
    @Test
    void writesFileAgainAfterItsSyncHasFailed(@TempDir Path directory) throws IOException {
        LocalFileStore store = new LocalFileStore(directory, 0);
        byte[] data = {1, 2, 3};
        FileInfo file = store.writeFile("part", data);
        Path path = store.resolvePath("part");
        Path original = Files.move(path, directory.resolve("original"));
        assertThatThrownBy(() -> store.syncFiles(List.of(file))).hasMessageContaining("part");

        Files.createLink(path, original);
        store.syncFiles(List.of(file));
        assertThat(Files.isSameFile(path, original)).isFalse();
        assertThat(path).hasBinaryContent(data);
    }
}
