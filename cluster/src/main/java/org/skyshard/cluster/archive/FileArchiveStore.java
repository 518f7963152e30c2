package org.skyshard.cluster.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.skyshard.cluster.file.DurableFiles;
import org.skyshard.cluster.file.LocalFileStore;
import org.skyshard.cluster.s3.S3Store;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/** An archive in a directory that every coordinator and worker has mounted at the same path. */
final class FileArchiveStore implements ArchiveStore {
    private static final String TEMPORARY_SUFFIX = ".partial";
    private static final int BUFFER_BYTES = 256 << 10;

    private final Path root;

    FileArchiveStore(String url) {
        try {
            root = Path.of(new URI(url.replace(" ", "%20"))).normalize();
        } catch (URISyntaxException | IllegalArgumentException _) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "the archive's URL must be file:///DIRECTORY, with an absolute, percent-encoded path and without a host or a query");
        }
        if (root.getParent() == null) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "the archive's directory cannot be the root directory");
        }
    }

    /** Returns whether the archive is in {@code directory}. */
    boolean isInside(Path directory) {
        return root.startsWith(directory.toAbsolutePath().normalize());
    }

    @Override
    public String getUrl() {
        return "file://"
                + Splitter.on('/')
                        .splitToStream(root.toString())
                        .map(UrlEscapers.urlPathSegmentEscaper()::escape)
                        .collect(Collectors.joining("/"));
    }

    @Override
    public Map<String, ObjectState> listObjects(String directory) throws IOException {
        Map<String, ObjectState> objects = new HashMap<>();
        Files.walkFileTree(
                root.resolve(directory),
                Set.of(FileVisitOption.FOLLOW_LINKS),
                Integer.MAX_VALUE,
                new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                        if (!file.toString().endsWith(TEMPORARY_SUFFIX)) {
                            objects.put(
                                    root.relativize(file).toString(),
                                    new ObjectState(
                                            attributes.size(),
                                            attributes.lastModifiedTime().toMillis()));
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                        if (failure instanceof NoSuchFileException) {
                            return FileVisitResult.CONTINUE;
                        }
                        throw failure;
                    }
                });
        return objects;
    }

    @Override
    public void readObject(String key, OutputStream output) throws IOException {
        try (InputStream input = Files.newInputStream(resolveKey(key))) {
            copyStream(input, output);
        }
    }

    @Override
    public void writeObject(String key, long sizeBytes, S3Store.BodyOpener opener) throws IOException {
        Path file = resolveKey(key);
        Path directory = Files.createDirectories(requireNonNull(file.getParent()));
        Path temporaryFile = directory.resolve(UUID.randomUUID() + TEMPORARY_SUFFIX);
        try {
            try (InputStream input = opener.openBody(0);
                    OutputStream output = Files.newOutputStream(temporaryFile)) {
                copyStream(input, output);
            }
            DurableFiles.replaceFile(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        // Another worker may have created a directory without having synced its parent yet.
        for (Path created = directory; created.startsWith(root); created = requireNonNull(created.getParent())) {
            LocalFileStore.syncPath(requireNonNull(created.getParent()));
        }
    }

    private Path resolveKey(String key) {
        Path file = root.resolve(key).normalize();
        if (!file.startsWith(root)) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "key '" + key + "' is outside the archive " + getUrl());
        }
        return file;
    }

    private static void copyStream(InputStream input, OutputStream output) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int byteCount = input.read(buffer); byteCount >= 0; byteCount = input.read(buffer)) {
            output.write(buffer, 0, byteCount);
        }
    }
}
