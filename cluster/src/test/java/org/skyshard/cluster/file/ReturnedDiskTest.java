package org.skyshard.cluster.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.io.IoClass;

/** A store of three disks, of which one hangs and returns. */
class ReturnedDiskTest {
    private static final byte[] DATA = {1, 2, 3};

    private List<DataDirectory> disks;
    private LocalFileStore store;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        disks = Stream.of("main", "second", "third")
                .map(name -> new DataDirectory(directory.resolve(name)).prepareDirectories())
                .toList();
        store = new LocalFileStore(disks, 0);
    }

    private FileInfo replaceFileDuringHang(byte[] oldData) throws IOException {
        Files.write(disks.getFirst().root.resolve("part"), oldData);
        disks.getFirst().setHung(true);
        FileInfo file = store.writeFile("part", DATA);
        disks.getFirst().setHung(false);
        return file;
    }

    @Test
    void usesReplacementOfTruncatedFile() throws IOException {
        FileInfo file = replaceFileDuringHang(new byte[1]);

        assertThat(store.hasExpectedSize(file)).isTrue();
        assertThat(store.resolvePath("part")).hasBinaryContent(DATA);
    }

    @Test
    void usesReplacementOfDamagedFileAfterRestart() throws IOException {
        FileInfo file = replaceFileDuringHang(new byte[DATA.length]);
        store = new LocalFileStore(disks, 0);

        assertThat(store.isIntact(file, IoClass.REPAIR, _ -> {})).isTrue();
        assertThat(store.resolvePath("part")).hasBinaryContent(DATA);
    }

    @Test
    void usesFileThatReplacesBothCopies() throws IOException {
        assertThat(store.hasExpectedSize(replaceFileDuringHang(new byte[1]))).isTrue();

        store.moveFile(Files.write(disks.getLast().resolveTemporaryPath("1"), new byte[5]), "part");

        assertThat(store.resolvePath("part")).hasSize(5);
        assertThat(disks)
                .filteredOn(disk -> Files.exists(disk.root.resolve("part")))
                .hasSize(1);
    }

    /** The third disk returns while the first move syncs, before it deletes the old file on the second disk. */
    @Test
    void keepsFileThatTwoThreadsMoveWhileDiskReturns() throws Exception {
        for (int round = 0; round < 200; round++) {
            String name = "part" + round;
            Files.write(disks.get(1).root.resolve(name), new byte[1]);
            Path firstSource = Files.write(disks.get(0).resolveTemporaryPath("1"), DATA);
            Path secondSource = Files.write(disks.get(1).resolveTemporaryPath("2"), DATA);
            disks.get(2).setHung(true);
            FutureTask<Void> firstMove = new FutureTask<>(() -> {
                store.moveFile(firstSource, name);
                return null;
            });
            Thread.ofPlatform().start(firstMove);
            while (Files.exists(firstSource) && !firstMove.isDone()) {
                Thread.onSpinWait();
            }
            disks.get(2).setHung(false);
            store.moveFile(secondSource, name);
            firstMove.get();

            assertThat(store.resolvePath(name)).hasBinaryContent(DATA);
        }
    }
}
