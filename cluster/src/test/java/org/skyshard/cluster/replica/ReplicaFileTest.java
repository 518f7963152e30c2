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

    /** A directory with the size of the file passes the size check, and each read of it fails. */
    @Test
    void marksFileAsDamagedAfterChecksumMismatchButNotAfterReadError(@TempDir Path directory) throws IOException {
        Path unreadablePath = Files.createDirectory(directory.resolve("unreadable"));
        Files.createFile(unreadablePath.resolve("entry"));
        byte[] contents = new byte[(int) Files.size(unreadablePath)];
        LocalFileStore store = new LocalFileStore(directory.resolve("disk"), 0);
        ReplicaFile file = new ReplicaFile(store, store.writeFile("chunk", contents));
        Path path = store.resolvePath("chunk");
        Files.delete(path);
        Files.createSymbolicLink(path, unreadablePath);

        assertThat(file.verifyChecksum(IoClass.REPAIR, _ -> {})).isFalse();
        assertThat(file.getState()).isEqualTo(ReplicaFile.State.SUSPECT);
        assertThat(store.containsFile("chunk" + ReplicaFile.MARKER_SUFFIX)).isTrue();

        Files.delete(path);
        Files.write(path, contents);
        assertThat(file.verifyChecksum(IoClass.REPAIR, _ -> {})).isTrue();
        assertThat(file.isVerified()).isTrue();
        assertThat(store.containsFile("chunk" + ReplicaFile.MARKER_SUFFIX)).isFalse();

        contents[0] = 1;
        Files.write(path, contents);
        assertThat(file.verifyChecksum(IoClass.REPAIR, _ -> {})).isFalse();
        assertThat(file.getState()).isEqualTo(ReplicaFile.State.DAMAGED);
    }
}
