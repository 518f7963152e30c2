package org.skyshard.cli.release;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.skyshard.cli.terminal.OutputFiles;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.release.ReleaseContents;
import org.skyshard.ingest.manifest.LoadManifest;

/** Downloads a release as Parquet files and a manifest that loads them again. Intact files are not downloaded twice. */
public final class ReleaseExporter {
    private static final int DOWNLOAD_COUNT = 4;
    private static final String PARTIAL_MANIFEST_NAME = ".release.yaml.partial";

    private final ReleaseClient client;
    private final String release;
    private final Path directory;

    public ReleaseExporter(ReleaseClient client, String release, Path directory) {
        this.client = client;
        this.release = release;
        this.directory = directory.toAbsolutePath().normalize();
    }

    /** Returns the manifest's path. It is written last, so it marks a complete export. */
    public Path exportRelease(BiConsumer<Integer, Integer> progressListener) throws IOException {
        ReleaseContents.Export export = client.planExport(release);
        Path existingAncestor = Stream.iterate(directory, Path::getParent)
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        checkNoOtherFiles(export.files());
        ExecutorService executor =
                Executors.newFixedThreadPool(DOWNLOAD_COUNT, Thread.ofVirtual().factory());
        try {
            List<Future<Path>> downloads = export.files().stream()
                    .map(file -> executor.submit(() -> downloadFile(file)))
                    .toList();
            for (int index = 0; index < downloads.size(); index++) {
                downloads.get(index).get();
                progressListener.accept(index + 1, downloads.size());
            }
        } catch (ExecutionException | InterruptedException e) {
            throw SkyshardException.classify(e);
        } finally {
            executor.shutdownNow();
        }
        // The operator may drop the release next, so everything is durable before the command reports success.
        for (Path tableDirectory : export.files().stream()
                .map(file -> getPath(file).getParent())
                .distinct()
                .toList()) {
            LocalFileStore.syncPath(tableDirectory);
        }
        LocalFileStore.syncPath(directory);
        Path partialPath = Files.writeString(directory.resolve(PARTIAL_MANIFEST_NAME), export.manifest());
        LocalFileStore.syncPath(partialPath);
        Path manifest = Files.move(
                partialPath, directory.resolve(chooseManifestName(directory)), StandardCopyOption.ATOMIC_MOVE);
        for (Path path = manifest; path != null && !path.equals(existingAncestor); path = path.getParent()) {
            LocalFileStore.syncPath(path);
        }
        OutputFiles.syncDirectory(existingAncestor);
        return manifest;
    }

    /** A table's directory may have the usual name. No table's name has a plus sign. */
    static String chooseManifestName(Path directory) {
        return Files.isDirectory(directory.resolve("release.yaml")) ? "release+manifest.yaml" : "release.yaml";
    }

    /** Another file would be overwritten, or would be loaded with the export. */
    private void checkNoOtherFiles(List<ReleaseContents.ExportFile> files) throws IOException {
        Map<Path, ReleaseContents.ExportFile> expectedFiles =
                files.stream().collect(Collectors.toMap(this::getPath, file -> file));
        try (Stream<Path> paths = Files.walk(Files.createDirectories(directory), FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                ReleaseContents.ExportFile file = expectedFiles.get(path);
                if (!path.toString().endsWith(".parquet.partial")
                        && !path.equals(directory.resolve(PARTIAL_MANIFEST_NAME))
                        && (file == null || !isIntact(path, file))) {
                    throw new SkyshardException(
                            ErrorCode.CONFLICT,
                            "the output directory must be empty or hold an interrupted export of " + release
                                    + ", but it holds " + path);
                }
            }
        }
    }

    Path downloadFile(ReleaseContents.ExportFile file) throws IOException {
        Path path = getPath(file);
        if (Files.exists(path) && isIntact(path, file)) {
            LocalFileStore.syncPath(path);
            return path;
        }
        Path partialPath = Files.createDirectories(path.getParent()).resolve(path.getFileName() + ".partial");
        try (InputStream contents = client.openFile(release, file)) {
            Files.copy(contents, partialPath, StandardCopyOption.REPLACE_EXISTING);
        }
        verifyDownload(partialPath, file);
        LocalFileStore.syncPath(partialPath);
        return Files.move(partialPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Throws CORRUPT_DATA if the result of {@link #downloadFile} has changed since that call. */
    void verifyAndDeleteFile(ReleaseContents.ExportFile file) throws IOException {
        verifyDownload(getPath(file), file);
        Files.delete(getPath(file));
    }

    private void verifyDownload(Path path, ReleaseContents.ExportFile file) throws IOException {
        if (!isIntact(path, file)) {
            throw new SkyshardException(
                    ErrorCode.CORRUPT_DATA, "checksum mismatch in the download of " + getPath(file));
        }
    }

    private Path getPath(ReleaseContents.ExportFile file) {
        String problem = LoadManifest.findNameProblem(file.table());
        if (problem != null) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, problem);
        }
        return directory.resolve(file.table()).resolve("chunk-%07d.parquet".formatted(file.chunk()));
    }

    private static boolean isIntact(Path path, ReleaseContents.ExportFile file) throws IOException {
        return Files.size(path) == file.bytes() && computeChecksum(path) == file.checksum();
    }

    static int computeChecksum(Path path) throws IOException {
        return MoreFiles.asByteSource(path).hash(Hashing.crc32c()).asInt();
    }
}
