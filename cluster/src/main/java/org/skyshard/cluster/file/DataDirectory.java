package org.skyshard.cluster.file;

import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import org.skyshard.common.io.DiskFiles;
import org.skyshard.common.io.SystemError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One disk of a {@link LocalFileStore}: committed files in {@code files}, the others in {@code tmp}. Thread-safe. */
public final class DataDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    /** Distinguishes the node's entries in {@code tmp} from those of other programs. */
    private static final String TEMPORARY_PREFIX = "skyshard-";

    public static final String JOBS_DIRECTORY = "jobs";

    /** Names the node that uses the directory. */
    public static final String IDENTITY_FILE_NAME = "skyshard-node";

    private static final int DIRECT_READ_BYTES = 4096;

    private static final String TEMPORARY_NAME_PATTERN = "[1-9][0-9]*|probe";

    final Path root;
    final ResultDirectoryPool resultPool;

    /** Once this directory is durable, the files of jobs need no sync of the root. */
    private final Path jobsDirectory;

    private volatile boolean isJobsDirectoryDurable;
    private final Path temporaryDirectory;
    private final Path path;
    private volatile boolean writable = true;
    private volatile boolean readable = true;
    private volatile boolean hung;
    private volatile double repairReserveShare;
    private volatile double jobReserveShare;

    /** The node's files and the free bytes, at its start. */
    private volatile long nodeBytes;

    public DataDirectory(Path directory) {
        path = directory.toAbsolutePath().normalize();
        root = path.resolve("files");
        jobsDirectory = root.resolve(JOBS_DIRECTORY);
        temporaryDirectory = path.resolve("tmp");
        resultPool = new ResultDirectoryPool(this, jobsDirectory);
    }

    public Path getPath() {
        return path;
    }

    /** Creates the subdirectories, and discards the uncommitted files of an earlier process. */
    public DataDirectory prepareDirectories() {
        try {
            Files.createDirectories(root);
            // A file is committed by a rename, which a link to another file system would prevent.
            if (Files.isSymbolicLink(temporaryDirectory)) {
                Files.delete(temporaryDirectory);
            }
            Files.createDirectories(temporaryDirectory);
            deleteTemporaryEntries(TEMPORARY_PREFIX + "(" + TEMPORARY_NAME_PATTERN + ")");
            resultPool.deletePool();
            LocalFileStore.syncPath(path);
            LocalFileStore.syncPath(path.resolve(".."));
            return this;
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(root.toString(), failure);
        }
    }

    /** Discards the uncommitted files of an earlier version, whose names have no prefix. */
    public void deleteUnprefixedTemporaryFiles() {
        try {
            if (Files.isDirectory(temporaryDirectory, LinkOption.NOFOLLOW_LINKS)) {
                deleteTemporaryEntries(TEMPORARY_NAME_PATTERN);
            }
        } catch (IOException failure) {
            throw LocalFileStore.convertFailure(temporaryDirectory.toString(), failure);
        }
    }

    private void deleteTemporaryEntries(String namePattern) throws IOException {
        for (Path entry : MoreFiles.listFiles(temporaryDirectory)) {
            if (entry.getFileName().toString().matches(namePattern)) {
                LocalFileStore.deleteTree(entry);
            }
        }
    }

    /** Creates the missing ancestors of {@code file}. */
    void createParents(Path file) throws IOException {
        Path parent = Objects.requireNonNull(file.getParent());
        if (!Files.isDirectory(parent)) {
            if (parent.equals(jobsDirectory)) {
                isJobsDirectoryDurable = false;
            }
            createParents(parent);
            Files.createDirectories(parent);
        }
    }

    /** Syncs them up to the root, because a concurrent writer may have created one without having synced it yet. */
    void syncAncestors(Path file) throws IOException {
        for (Path directory = file.getParent();
                directory != null && !directory.equals(root);
                directory = directory.getParent()) {
            LocalFileStore.syncPath(directory);
        }
        boolean isJobFile = file.startsWith(jobsDirectory);
        if (!isJobFile || !isJobsDirectoryDurable) {
            LocalFileStore.syncPath(root);
            if (isJobFile) {
                isJobsDirectoryDurable = true;
            }
        }
    }

    Path resolveTemporaryPath(String name) {
        return temporaryDirectory.resolve(TEMPORARY_PREFIX + name);
    }

    /** Makes a small synchronous write. A disk that fails it gets no new files, but may still serve its replicas. */
    public void writeProbe() {
        try {
            Files.write(
                    resolveTemporaryPath("probe"),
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

    /** Makes a small read that bypasses the page cache, from which a file system reports the sizes of files after its device has failed. */
    public void readProbe() {
        Path file = path.resolve(IDENTITY_FILE_NAME);
        boolean wasReadable = readable;
        try {
            readUncached(file);
            readable = true;
        } catch (IOException failure) {
            readable = !SystemError.EIO.matchesFailure(failure);
            if (wasReadable && !readable) {
                LOG.warn("data directory {} is not readable: {}", path, failure.toString());
            }
        }
    }

    /** Uses the page cache if the file system supports no direct reads. */
    private static void readUncached(Path file) throws IOException {
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, DiskFiles.DIRECT)) {
            channel.read(arena.allocate(DIRECT_READ_BYTES, DIRECT_READ_BYTES).asByteBuffer(), 0);
        } catch (IOException | UnsupportedOperationException failure) {
            if (SystemError.EIO.matchesFailure(failure)) {
                throw failure;
            }
            var _ = Files.readAllBytes(file);
        }
    }

    /** Accesses the disk. */
    public boolean isPresent() {
        return Files.isDirectory(temporaryDirectory);
    }

    boolean isWritable() {
        return writable && readable;
    }

    boolean isReadable() {
        return readable;
    }

    public boolean isHung() {
        return hung;
    }

    /** The store avoids every access to a hung disk while it has another. */
    public void setHung(boolean isHung) {
        hung = isHung;
    }

    public boolean isHealthy() {
        return isWritable() && !hung;
    }

    /**
     * Reserves shares of the space that the node can use: its files and the free bytes. Other programs' files do not count,
     * so a disk that they have nearly filled stays usable. The node's files are counted in the background.
     */
    public void reserveSpace(double repairShare, double jobShare) {
        repairReserveShare = repairShare;
        jobReserveShare = jobShare;
        nodeBytes = getUsableBytes();
        Thread.ofPlatform()
                .name("disk-usage")
                .daemon()
                .start(() -> nodeBytes = sumFileSizes(path.toFile()) + getUsableBytes());
    }

    /** A file that is deleted meanwhile counts as empty. */
    private static long sumFileSizes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(DataDirectory::sumFileSizes).sum();
    }

    long getRepairReserveBytes() {
        return (long) (repairReserveShare * nodeBytes);
    }

    long getJobReserveBytes() {
        return (long) (jobReserveShare * nodeBytes);
    }

    /** Returns a key that is equal for the directories of one file system. */
    Object getDevice() {
        try {
            return Files.getAttribute(path, "unix:dev");
        } catch (IOException _) {
            return path;
        }
    }

    long getCapacityBytes() {
        return path.toFile().getTotalSpace();
    }

    long getUsableBytes() {
        return temporaryDirectory.toFile().getUsableSpace();
    }
}
