package org.skyshard.testing.fault;

import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.cluster.file.LocalFileStore;

/** Reads and damages the data directories of a local cluster. Nodes may create and delete files meanwhile. */
public final class NodeDisks {
    private static final int REPLICA_COUNT = 3;
    private static final Pattern RESULT_FILE = Pattern.compile("files/jobs/([^/]+)/result-(\\d+)/.*");

    /** A file's name within a data directory, and the checksum of its contents. */
    record Replica(String name, int checksum) {}

    private NodeDisks() {}

    public static List<Path> listFiles(Path directory) {
        List<Path> files = new ArrayList<>();
        for (File entry : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            files.addAll(entry.isDirectory() ? listFiles(entry.toPath()) : List.of(entry.toPath()));
        }
        Collections.sort(files);
        return files;
    }

    /** Keeps the directory itself, which may be a mount point. */
    static void deleteContents(Path directory) throws IOException {
        for (File entry : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            LocalFileStore.deleteTree(entry.toPath());
        }
    }

    static void replaceContents(Path source, Path destination) throws IOException {
        deleteContents(destination);
        for (Path file : listFiles(source)) {
            Path copy = destination.resolve(source.relativize(file));
            Files.createDirectories(copy.getParent());
            try {
                Files.copy(file, copy);
            } catch (NoSuchFileException _) {
                // SIGSTOP is asynchronous, so the node can still have deleted it.
            }
        }
    }

    /** Flips three bits in about a third of the files; within the first 64 KiB in a preallocated metadata log. */
    public static void flipBits(Path directory, Random random) throws IOException {
        for (Path path : listFiles(directory)) {
            long length = Math.min(
                    path.toFile().length(),
                    path.getFileName().toString().startsWith("log.") ? 1 << 16 : Long.MAX_VALUE);
            if (random.nextInt(3) == 0 && length > 0) {
                try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                    for (long position : random.longs(3, 0, length).toArray()) {
                        ByteBuffer buffer = ByteBuffer.allocate(1);
                        channel.read(buffer, position);
                        channel.write(
                                buffer.put(0, (byte) (buffer.get(0) ^ (1 << random.nextInt(8))))
                                        .rewind(),
                                position);
                    }
                } catch (NoSuchFileException _) {
                    // The node has deleted it.
                }
            }
        }
    }

    /** Exchanges the contents of about a third of the files with those of their successors in the same directory. */
    static void swapFiles(Path directory, Random random) throws IOException {
        Path previousFile = null;
        for (Path file : listFiles(directory)) {
            if (previousFile != null && previousFile.getParent().equals(file.getParent()) && random.nextInt(3) == 0) {
                try {
                    byte[] contents = Files.readAllBytes(file);
                    overwriteFile(file, Files.readAllBytes(previousFile));
                    overwriteFile(previousFile, contents);
                } catch (NoSuchFileException _) {
                    // The node has deleted it.
                }
                previousFile = null;
            } else {
                previousFile = file;
            }
        }
    }

    /**
     * Overwrites about half of the files that have a namesake in another release, with the contents of the oldest one.
     * Both directories have one subdirectory for each release.
     */
    static void restoreStaleFiles(Path directory, Path oldDirectory, Random random) throws IOException {
        Map<Path, Path> oldestFilesByName = new HashMap<>();
        for (Path root : List.of(oldDirectory, directory)) {
            Map<Path, Long> modificationTimes = new TreeMap<>();
            listFiles(root)
                    .forEach(file -> modificationTimes.put(file, file.toFile().lastModified()));
            for (Path file : modificationTimes.keySet().stream()
                    .sorted(Comparator.comparing(modificationTimes::get))
                    .toList()) {
                Path releaseDirectory = root.resolve(root.relativize(file).getName(0));
                Path oldestFile = oldestFilesByName.putIfAbsent(releaseDirectory.relativize(file), file);
                if (oldestFile != null && root.equals(directory) && random.nextBoolean()) {
                    try {
                        overwriteFile(file, Files.readAllBytes(oldestFile));
                    } catch (NoSuchFileException _) {
                        // The node has deleted it.
                    }
                }
            }
        }
    }

    private static void overwriteFile(Path file, byte[] contents) throws IOException {
        Files.write(file, contents, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING);
    }

    public static void flipMiddleBit(Path file) throws IOException {
        byte[] contents = Files.readAllBytes(file);
        contents[contents.length / 2] ^= 1;
        Files.write(file, contents, StandardOpenOption.WRITE);
    }

    /** Truncates, at a random length, the files that the operating system may not have written back. */
    static void truncateRecentFiles(Path directory, Random random) throws IOException {
        for (Path path : listFiles(directory)) {
            if (Files.getLastModifiedTime(path)
                    .toInstant()
                    .isAfter(Instant.now().minusSeconds(30))) {
                try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                    channel.truncate(random.nextLong(channel.size() + 1));
                }
            }
        }
    }

    /** Writes {@code file} until its file system is full. */
    static void fillDisk(Path file) throws IOException {
        byte[] block = new byte[1 << 20];
        try (OutputStream output = Files.newOutputStream(file)) {
            while (file.toFile().getUsableSpace() > 0) {
                output.write(block);
            }
        } catch (IOException failure) {
            if (!failure.getMessage().contains("No space left")) {
                throw failure;
            }
        }
    }

    /**
     * Returns the chunk, index and result files that have all their replicas, in groups of which one member must
     * survive. A chunk or index file is its own group. A completed job's group holds the files of its last epoch: each
     * result of the workload is one file, and any other comes from an attempt that did not commit.
     */
    static List<List<Replica>> listReplicatedFiles(List<Path> directories, Predicate<String> isCompletedJob) {
        List<List<Replica>> groups = new ArrayList<>();
        Map<String, TreeMap<Integer, List<Replica>>> resultsByJob = new HashMap<>();
        countReplicas(directories).forEach((file, count) -> {
            Matcher result = RESULT_FILE.matcher(file.name());
            if (!result.matches() && count >= REPLICA_COUNT) {
                groups.add(List.of(file));
            } else if (result.matches() && isCompletedJob.test(result.group(1))) {
                resultsByJob
                        .computeIfAbsent(result.group(1), _ -> new TreeMap<>())
                        .computeIfAbsent(Integer.valueOf(result.group(2)), _ -> new ArrayList<>())
                        .add(file);
            }
        });
        resultsByJob.values().forEach(epochs -> groups.add(epochs.lastEntry().getValue()));
        return groups;
    }

    /** Returns the groups without a fully replicated member. Files of dropped releases and tables may be deleted. */
    static List<List<Replica>> listDegradedFiles(
            List<List<Replica>> groups, List<Path> directories, Predicate<String> isResultRetained) {
        Map<Replica, Integer> counts = countReplicas(directories);
        return groups.stream()
                .filter(group -> {
                    Matcher result = RESULT_FILE.matcher(group.getFirst().name());
                    return !result.matches() || isResultRetained.test(result.group(1));
                })
                .filter(group -> group.stream()
                        .allMatch(
                                file -> counts.getOrDefault(file, file.name().endsWith(".parquet") ? REPLICA_COUNT : 0)
                                        < REPLICA_COUNT))
                .toList();
    }

    private static Map<Replica, Integer> countReplicas(List<Path> directories) {
        Map<Replica, Integer> counts = new HashMap<>();
        for (Path directory : directories) {
            for (Path file : listFiles(directory)) {
                String name = directory.relativize(file).toString();
                try {
                    if (RESULT_FILE.matcher(name).matches()
                            || (name.startsWith("files/releases/") && name.endsWith(".parquet"))) {
                        counts.merge(
                                new Replica(
                                        name,
                                        Hashing.crc32c()
                                                .hashBytes(Files.readAllBytes(file))
                                                .asInt()),
                                1,
                                Integer::sum);
                    }
                } catch (NoSuchFileException _) {
                    // The node has deleted it.
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
            }
        }
        return counts;
    }
}
