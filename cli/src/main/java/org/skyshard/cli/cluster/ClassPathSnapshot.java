package org.skyshard.cli.cluster;

import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cluster.file.LocalFileStore;

/** Copies this process's jars into a cluster's directory, because a JVM fails when a rebuild replaces a jar that it uses. */
final class ClassPathSnapshot {
    private static final String INCOMPLETE_SUFFIX = ".incomplete";
    private static final Pattern SNAPSHOT_NAME =
            Pattern.compile("[0-9a-f]{16}(" + Pattern.quote(INCOMPLETE_SUFFIX) + ")?");

    private ClassPathSnapshot() {}

    /** Deletes the snapshots in {@code libraryRoot}, which may also hold the user's own files. */
    static void deleteSnapshots(Path libraryRoot) throws IOException {
        for (File directory : listFiles(libraryRoot.toFile())) {
            if (SNAPSHOT_NAME.matcher(directory.getName()).matches()
                    && listFiles(directory).stream()
                            .anyMatch(jar -> jar.getName().matches("skyshard-.*\\.jar|zookeeper-.*\\.jar"))) {
                LocalFileStore.deleteTree(directory.toPath());
            }
        }
    }

    private static List<File> listFiles(File directory) {
        File[] files = directory.listFiles();
        return files == null ? List.of() : List.of(files);
    }

    /** Returns a class path whose jars are in a subdirectory of {@code libraryRoot} that is specific to this build. */
    static String createSnapshot(Path libraryRoot) throws IOException {
        List<File> entries = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> !entry.isEmpty())
                .map(File::new)
                .map(File::getAbsoluteFile)
                .toList();
        List<File> jars = entries.stream().filter(File::isFile).toList();
        String build = jars.stream()
                .map(jar -> jar.getName() + " " + jar.length() + " " + jar.lastModified())
                .sorted()
                .collect(Collectors.joining("\n"));
        Path snapshot = libraryRoot.resolve(Hashing.farmHashFingerprint64()
                .hashString(build, StandardCharsets.UTF_8)
                .toString());
        if (!Files.exists(snapshot)) {
            Path incomplete = libraryRoot.resolve(snapshot.getFileName() + INCOMPLETE_SUFFIX);
            LocalFileStore.deleteTree(incomplete);
            Files.createDirectories(incomplete);
            for (File jar : jars) {
                linkOrCopy(jar.toPath(), incomplete.resolve(jar.getName()));
            }
            Files.move(incomplete, snapshot);
        }
        return Stream.concat(
                        entries.stream().filter(File::isDirectory).map(File::getPath),
                        Stream.of(snapshot + File.separator + "*"))
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** A library's jar is never rewritten in place, so a hard link suffices where the file system allows one. */
    private static void linkOrCopy(Path jar, Path destination) throws IOException {
        if (!String.valueOf(jar.getFileName()).startsWith("skyshard-")) {
            try {
                Files.createLink(destination, jar);
                return;
            } catch (FileSystemException _) {
                // Another file system, or another owner.
            }
        }
        Files.copy(jar, destination);
    }
}
