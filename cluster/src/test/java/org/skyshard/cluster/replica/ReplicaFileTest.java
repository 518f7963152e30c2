package org.skyshard.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.io.IoClass;

class ReplicaFileTest {
    @Test
    void checksFileAgainWhoseDiskWasAbsentDuringItsChecksum(@TempDir Path directory) throws IOException {
        Path disk = directory.resolve("disk");
        LocalFileStore store = new LocalFileStore(disk, 0);
        ReplicaFile file = new ReplicaFile(store, store.writeFile("chunk", new byte[] {1, 2, 3}));
        Path unmountedDisk = Files.move(disk, directory.resolve("unmounted"));
        assertThat(file.verifyChecksum(IoClass.REPAIR, _ -> {})).isFalse();

        Files.move(unmountedDisk, disk);
        file.checkSize();

        assertThat(file.getState()).isEqualTo(ReplicaFile.State.SUSPECT);
    }
}
