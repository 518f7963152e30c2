package org.skyshard.cluster.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One disk of a {@link LocalFileStore}: committed files in {@code files}, the others in {@code tmp}. Thread-safe. */
public final class DataDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    final Path root;
    final Path temporaryDirectory;
    private final Path path;
    private volatile boolean writable = true;
    private volatile boolean hung;

    public DataDirectory(Path directory) {
        path = directory.toAbsolutePath().normalize();
        root = path.resolve("files");
        temporaryDirectory = path.resolve("tmp");
    }

    public Path getPath() {
        return path;
    }

    /** Creates the subdirectories, and discards the uncommitted files of an earlier process. */
    public DataDirectory prepareDirectories() {
        try {
            Files.createDirectories(root);
            LocalFileStore.deleteTree(temporaryDirectory);
            Files.createDirectories(temporaryDirectory);
            LocalFileStore.syncPath(path);
            LocalFileStore.syncPath(path.resolve(".."));
            return this;
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(root.toString(), failure);
        }
    }

    /** Makes a small synchronous write. A disk that fails it gets no new files, but may still serve its replicas. */
    public void writeProbe() {
        try {
            Files.write(
                    temporaryDirectory.resolve("probe"),
                    new byte[1],
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DSYNC);
            writable = true;
        } catch (IOException failure) {
            if (writable && !LocalFileStore.isDiskFull(failure)) {
                writable = false;
                LOG.warn("data directory {} is not writable: {}", path, failure.toString());
            }
        }
    }

    public boolean isHung() {
        return hung;
    }

    /** The store avoids every access to a hung disk while it has another. */
    public void setHung(boolean isHung) {
        hung = isHung;
    }

    public boolean isHealthy() {
        return writable && !hung;
    }

    long getUsableBytes() {
        return temporaryDirectory.toFile().getUsableSpace();
    }
}
