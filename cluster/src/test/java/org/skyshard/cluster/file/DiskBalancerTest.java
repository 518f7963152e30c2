package org.skyshard.cluster.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.skyshard.common.io.IoClass;

/** Three disks of 1, 2 and 4 units, of which the first has all files. */
class DiskBalancerTest {
    private static final int FILE_BYTES = 1000;
    private static final int FILE_COUNT = 70;
    private static final long DISK_UNIT_BYTES = 80 * FILE_BYTES;

    private final List<FileInfo> files = new ArrayList<>();
    private final List<String> invalidatedNames = new ArrayList<>();
    private List<DataDirectory> disks;
    private LocalFileStore store;

    @BeforeEach
    void fillFirstDisk(@TempDir Path directory) {
        disks = IntStream.range(0, 3)
                .mapToObj(index -> new DataDirectory(directory.resolve("disk-" + index)).prepareDirectories())
                .toList();
        LocalFileStore firstStore = new LocalFileStore(disks.subList(0, 1), 0);
        Random random = new Random(1);
        for (int index = 0; index < FILE_COUNT; index++) {
            byte[] data = new byte[FILE_BYTES];
            random.nextBytes(data);
            files.add(firstStore.writeFile("releases/a/" + index, data));
        }
        store = new LocalFileStore(disks, 0);
    }

    private DiskBalancer createBalancer(Duration deletionDelay) {
        return new DiskBalancer(store, deletionDelay, invalidatedNames::add, disk -> {
            long capacityBytes = DISK_UNIT_BYTES << disks.indexOf(disk);
            return new DiskBalancer.DiskSpace(
                    disk,
                    capacityBytes,
                    capacityBytes - (long) FILE_BYTES * listFiles(disk).size());
        });
    }

    private List<FileInfo> listFiles(DataDirectory disk) {
        return files.stream().filter(file -> Files.exists(getPath(disk, file))).toList();
    }

    private static Path getPath(DataDirectory disk, FileInfo file) {
        return LocalFileStore.resolvePath(disk, file.name());
    }

    private void assertIntactFiles() {
        assertThat(files).allMatch(file -> store.isIntact(file, IoClass.SCRUB, _ -> {}));
    }

    @Test
    void fillsDisksInProportionToTheirCapacity() {
        DiskBalancer balancer = createBalancer(Duration.ZERO);
        balancer.balanceDisks(files);

        assertThat(listFiles(disks.get(0))).hasSizeBetween(9, 12);
        assertThat(listFiles(disks.get(1))).hasSizeBetween(18, 22);
        assertThat(disks.stream().mapToInt(disk -> listFiles(disk).size()).sum())
                .isEqualTo(FILE_COUNT);
        assertIntactFiles();
        invalidatedNames.clear();
        balancer.balanceDisks(files);
        assertThat(invalidatedNames).isEmpty();
    }

    @Test
    void keepsOriginalsForRunningReadsAndFinishesTheirMovesAfterARestart() {
        createBalancer(Duration.ofDays(1)).balanceDisks(files);
        assertThat(listFiles(disks.get(0))).hasSize(FILE_COUNT);
        assertThat(listFiles(disks.get(2)))
                .hasSizeBetween(38, 42)
                .allMatch(file -> invalidatedNames.contains(file.name())
                        && store.resolvePath(file.name()).equals(getPath(disks.get(2), file)));

        store = new LocalFileStore(disks, 0);
        createBalancer(Duration.ZERO).balanceDisks(files);

        assertThat(listFiles(disks.get(0))).hasSizeBetween(9, 12);
        assertThat(disks.stream().mapToInt(disk -> listFiles(disk).size()).sum())
                .isEqualTo(FILE_COUNT);
        assertIntactFiles();
    }

    @Test
    void keepsTheOriginalOfADamagedOrDeletedCopy() throws IOException {
        createBalancer(Duration.ofDays(1)).balanceDisks(files);
        List<FileInfo> copiedFiles = listFiles(disks.get(2));
        for (FileInfo file : copiedFiles) {
            Files.write(getPath(disks.get(2), file), new byte[FILE_BYTES]);
        }
        Files.delete(getPath(disks.get(2), copiedFiles.getFirst()));

        createBalancer(Duration.ZERO).balanceDisks(files);

        assertIntactFiles();
    }

    @Test
    void doesNotSpreadADamagedFile() throws IOException {
        for (FileInfo file : files) {
            Files.write(getPath(disks.get(0), file), new byte[FILE_BYTES]);
        }
        createBalancer(Duration.ZERO).balanceDisks(files);
        assertThat(listFiles(disks.get(0))).hasSize(FILE_COUNT);
        assertThat(listFiles(disks.get(2))).isEmpty();
    }
}
