package org.skyshard.cli.release;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.stream.Stream;
import org.skyshard.cli.terminal.OutputFiles;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.release.ReleaseContents;

/** A hidden directory in which an export is written, and from which its tables and then its manifest are moved to the output directory. */
final class StagedExport {
    private static final String MANIFEST_NAME = "release.yaml";

    private final Path outputDirectory;
    private final Path stagingDirectory;
    private final Path existingAncestor;

    /** Throws CONFLICT unless the absolute {@code outputDirectory} is empty or holds an interrupted export of {@code release}. */
    StagedExport(Path outputDirectory, ReleaseContents.Summary release) throws IOException {
        this.outputDirectory = outputDirectory;
        stagingDirectory = outputDirectory.resolve(
                ".partial-" + URLEncoder.encode(release.manifestHash(), StandardCharsets.UTF_8));
        existingAncestor = Stream.iterate(outputDirectory, Path::getParent)
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        for (Path path : MoreFiles.listFiles(Files.createDirectories(outputDirectory))) {
            if (!path.equals(stagingDirectory) && !isComplete()) {
                throw new SkyshardException(
                        ErrorCode.CONFLICT,
                        "the output directory must be empty or hold an interrupted HATS export of " + release.name()
                                + ", but it holds " + path);
            }
        }
        Files.createDirectories(getTableDirectory());
    }

    /** Returns the parent of the tables' directories. */
    Path getTableDirectory() {
        return stagingDirectory.resolve("tables");
    }

    /** Returns a directory whose files outlast an interruption, and are deleted at the end. */
    Path getTemporaryDirectory() {
        return stagingDirectory.resolve("temporary");
    }

    /** Undoes an interrupted {@link #publishFiles}, so that the export verifies the tables' files again. */
    void withdrawTables(Collection<String> tableNames) throws IOException {
        if (isComplete()) {
            for (String name : tableNames) {
                if (Files.exists(outputDirectory.resolve(name))
                        && !Files.exists(getTableDirectory().resolve(name))) {
                    Files.move(
                            outputDirectory.resolve(name), getTableDirectory().resolve(name));
                }
            }
            Files.delete(stagingDirectory.resolve(MANIFEST_NAME));
        }
    }

    /** Returns whether an export has reached {@link #publishFiles}. */
    private boolean isComplete() {
        return Files.exists(stagingDirectory.resolve(MANIFEST_NAME));
    }

    /** The operator may drop the release next, so this makes every file durable. */
    void markComplete(String manifest) throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(getTableDirectory())) {
            LocalFileStore.syncPath(path);
        }
        Path partialPath = Files.writeString(stagingDirectory.resolve(MANIFEST_NAME + ".partial"), manifest);
        LocalFileStore.syncPath(partialPath);
        Files.move(partialPath, stagingDirectory.resolve(MANIFEST_NAME));
        LocalFileStore.syncPath(stagingDirectory);
    }

    /** Returns the manifest's path. */
    Path publishFiles() throws IOException {
        for (Path table : MoreFiles.listFiles(getTableDirectory())) {
            Files.move(table, outputDirectory.resolve(table.getFileName()));
        }
        LocalFileStore.syncPath(outputDirectory);
        Path manifest = Files.move(
                stagingDirectory.resolve(MANIFEST_NAME),
                outputDirectory.resolve(ReleaseExporter.chooseManifestName(outputDirectory)));
        LocalFileStore.deleteTree(stagingDirectory);
        for (Path path = outputDirectory; path != null && path.startsWith(existingAncestor); path = path.getParent()) {
            OutputFiles.syncDirectory(path);
        }
        return manifest;
    }
}
