package org.skyshard.cluster.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.IoClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves immutable files from a worker's fullest disk to its emptiest. A move copies the file, makes readers use the copy, and deletes the
 * original after a delay for running reads. It keeps no state on disk: a file that is found on two disks is an unfinished move.
 *
 * <p>The original is deleted only if another healthy disk has a synced copy that has just matched the file's checksum, and that copy has not been
 * replaced since. For one thread.
 */
public final class DiskBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(DiskBalancer.class);

    /** Moves start when the free fractions of two disks differ by this much, and continue until they differ by the next. */
    private static final double STARTING_GAP = 0.1;

    private static final double FINAL_GAP = 0.02;

    /** {@code device} is equal for directories of one file system. */
    record DiskSpace(Object device, long capacityBytes, long freeBytes) {}

    private record Original(FileInfo file, DataDirectory disk, DataDirectory copyDisk, long copiedNanos) {}

    private final LocalFileStore store;
    private final Duration deletionDelay;
    private final Consumer<String> invalidationListener;
    private final Function<DataDirectory, DiskSpace> spaceReader;

    /** Oldest first. */
    private final Queue<Original> originals = new ArrayDeque<>();

    private List<DataDirectory> searchedDisks = List.of();

    /** {@code invalidationListener} receives the name of each file whose path has changed. */
    public DiskBalancer(LocalFileStore store, Duration deletionDelay, Consumer<String> invalidationListener) {
        this(
                store,
                deletionDelay,
                invalidationListener,
                disk -> new DiskSpace(disk.getDevice(), disk.getCapacityBytes(), disk.getUsableBytes()));
    }

    DiskBalancer(
            LocalFileStore store,
            Duration deletionDelay,
            Consumer<String> invalidationListener,
            Function<DataDirectory, DiskSpace> spaceReader) {
        this.store = store;
        this.deletionDelay = deletionDelay;
        this.invalidationListener = invalidationListener;
        this.spaceReader = spaceReader;
    }

    /** Finishes the moves that are due, and moves some of {@code files} if the disks are filled unevenly. */
    public void balanceDisks(List<FileInfo> files) {
        List<DataDirectory> disks = store.listReplicaDirectories();
        if (disks.size() < 2) {
            return;
        }
        if (!disks.equals(searchedDisks)) {
            originals.clear();
            files.forEach(file -> findOriginals(file, disks));
            searchedDisks = disks;
        }
        deleteOriginals();
        Map<DataDirectory, Double> freeFractions = measureFreeFractions(disks);
        if (Collections.max(freeFractions.values()) - Collections.min(freeFractions.values()) > STARTING_GAP) {
            // A random order spreads each release over the disks.
            List<FileInfo> shuffled = new ArrayList<>(files);
            Collections.shuffle(shuffled);
            moveFiles(shuffled, disks);
        }
    }

    private void findOriginals(FileInfo file, List<DataDirectory> disks) {
        DataDirectory current = store.findDisk(file.name());
        disks.stream()
                .filter(disk -> disk != current && Files.exists(LocalFileStore.resolvePath(disk, file.name())))
                .forEach(disk -> originals.add(new Original(file, disk, current, System.nanoTime())));
    }

    /** Counts the originals that await their deletion as free. */
    private Map<DataDirectory, Double> measureFreeFractions(List<DataDirectory> disks) {
        Map<DataDirectory, DiskSpace> spaces = new HashMap<>();
        disks.forEach(disk -> spaces.put(disk, spaceReader.apply(disk)));
        Map<Object, Long> originalBytes = new HashMap<>();
        originals.forEach(original -> originalBytes.merge(
                Objects.requireNonNull(spaces.get(original.disk())).device(),
                original.file().sizeBytes(),
                Long::sum));
        Map<DataDirectory, Double> fractions = new HashMap<>();
        spaces.forEach((disk, space) -> fractions.put(
                disk,
                (double) (space.freeBytes() + originalBytes.getOrDefault(space.device(), 0L))
                        / Math.max(1, space.capacityBytes())));
        return fractions;
    }

    private void moveFiles(List<FileInfo> files, List<DataDirectory> disks) {
        Map<DataDirectory, Double> freeFractions = measureFreeFractions(disks);
        for (FileInfo file : files) {
            Map.Entry<DataDirectory, Double> emptiest =
                    Collections.max(freeFractions.entrySet(), Comparator.comparingDouble(Map.Entry::getValue));
            DataDirectory source = store.findDisk(file.name());
            DataDirectory target = emptiest.getKey();
            if (Thread.currentThread().isInterrupted() || !disks.equals(store.listReplicaDirectories())) {
                return;
            }
            double sourceFraction = freeFractions.getOrDefault(source, 1.0);
            double gap = emptiest.getValue() - sourceFraction;
            double meanFraction = freeFractions.values().stream()
                    .mapToDouble(Double::doubleValue)
                    .average()
                    .orElseThrow();
            if (gap > FINAL_GAP
                    && sourceFraction < meanFraction
                    && gap > computeFraction(file, source) + computeFraction(file, target)
                    && store.getReplicaBytes(target) >= file.sizeBytes()
                    && originals.stream().noneMatch(original -> original.file().equals(file))) {
                copyFile(file, source, target);
                deleteOriginals();
                freeFractions = measureFreeFractions(disks);
            }
        }
    }

    private double computeFraction(FileInfo file, DataDirectory disk) {
        return (double) file.sizeBytes() / Math.max(1, spaceReader.apply(disk).capacityBytes());
    }

    /** A damaged original is left to the scrub. */
    private void copyFile(FileInfo file, DataDirectory source, DataDirectory target) {
        Path sourcePath = LocalFileStore.resolvePath(source, file.name());
        Path temporaryPath = store.createTemporaryPath(target);
        try {
            try {
                try (InputStream input = DiskFiles.newInputStream(sourcePath, IoClass.SCRUB);
                        OutputStream output = Channels.newOutputStream(DiskFiles.openChannel(
                                temporaryPath,
                                IoClass.SCRUB,
                                StandardOpenOption.CREATE_NEW,
                                StandardOpenOption.WRITE))) {
                    byte[] buffer = new byte[FileBlocks.BLOCK_BYTES];
                    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                        output.write(buffer, 0, count);
                    }
                }
                LocalFileStore.syncPath(temporaryPath);
                checkCopy(file, temporaryPath);
                store.changeCopies(file.name(), () -> {
                    // The file may have been deleted or replaced during the copy.
                    if (store.findDisk(file.name()) == source && Files.exists(sourcePath)) {
                        store.addCurrentCopy(temporaryPath, file.name());
                        originals.add(new Original(file, source, target, System.nanoTime()));
                    }
                });
                invalidationListener.accept(file.name());
            } finally {
                Files.deleteIfExists(temporaryPath);
            }
        } catch (IOException | SkyshardException failure) {
            LOG.warn("cannot move {} to {}: {}", sourcePath, target.getPath(), failure.toString());
        }
    }

    private void deleteOriginals() {
        while (!originals.isEmpty()
                && System.nanoTime() - originals.element().copiedNanos() >= deletionDelay.toNanos()) {
            Original original = originals.remove();
            try {
                deleteOriginal(original);
            } catch (IOException | SkyshardException failure) {
                LOG.info(
                        "keeping {} on {}: {}",
                        original.file().name(),
                        original.disk().getPath(),
                        failure.toString());
            }
        }
    }

    private void deleteOriginal(Original original) throws IOException {
        String name = original.file().name();
        Path copy = LocalFileStore.resolvePath(original.copyDisk(), name);
        Object copyKey = readFileKey(copy);
        checkCopy(original.file(), copy);
        // An earlier process may have stopped before it synced the copy's directory.
        LocalFileStore.syncPath(copy);
        original.copyDisk().syncAncestors(copy);
        original.copyDisk().readProbe();
        store.changeCopies(name, () -> {
            Path path = LocalFileStore.resolvePath(original.disk(), name);
            if (original.copyDisk().isHealthy()
                    && store.findDisk(name) == original.copyDisk()
                    && copyKey.equals(readFileKey(copy))
                    && !Files.isSameFile(copy, path)) {
                Files.delete(path);
            }
        });
        invalidationListener.accept(name);
    }

    private static Object readFileKey(Path path) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        return List.of(String.valueOf(attributes.fileKey()), attributes.lastModifiedTime());
    }

    private static void checkCopy(FileInfo file, Path path) throws IOException {
        file.checkContent(LocalFileStore.readFileInfo(file.name(), path, IoClass.SCRUB, _ -> {}));
    }
}
